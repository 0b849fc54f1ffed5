"""A request that its client has given up does not undo a later command."""

import time

import pytest
from harness.api_proxy import run_api_proxy
from harness.program import EXIT_UNAVAILABLE, run_pipesort

TICKET_LIFETIME_SECONDS = 10
UNAVAILABLE_RESPONSE = (503, b"{}")


def run_with_delayed_first_request(cluster, *arguments, coordinator_index=0):
    """The command succeeds with its retry. Returns a function that delivers its first request."""
    delayed_requests = []

    def delay_first_change(method, path, forward_request):
        if method == "GET" or delayed_requests:
            return forward_request()
        delayed_requests.append(forward_request)
        return UNAVAILABLE_RESPONSE

    with run_api_proxy(cluster, delay_first_change, coordinator_index) as client_config:
        run_pipesort(*arguments, client_config=client_config)
    return delayed_requests[0]


def assert_expired(forward_request):
    status, body = forward_request()
    assert status == 503 and b"has expired" in body


@pytest.mark.parametrize("coordinator_index", range(2))
def test_delayed_drain_does_not_undo_a_later_undrain(start_cluster, coordinator_index):
    """One of the two coordinators is a standby, which forwards the request."""
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    drain = run_with_delayed_first_request(cluster, "nodes", "drain", "worker-0", coordinator_index=coordinator_index)
    cluster.run("nodes", "undrain", "worker-0")
    assert_expired(drain)
    assert cluster.list_nodes()["worker-0"]["state"] == "up"


def test_delayed_cancellation_does_not_cancel_a_later_attempt(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.set_disk_fault(0, 0, "hang")
    command = ["generate", "data", "--records", 1, "--job-id", "night", "--retry-failed", "--detach"]
    cluster.run(*command)
    cancel = run_with_delayed_first_request(cluster, "cancel", "night")
    cluster.run(*command)
    assert_expired(cancel)
    cluster.set_disk_fault(0, 0, "none")
    assert cluster.run_json("wait", "night")["attempt"] == 2


def test_last_request_of_a_client_that_has_given_up_expires(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.client_config.write_text('retry_timeout = "1s"\n' + cluster.client_config.read_text())
    delayed_requests = []

    def delay_all_changes(method, path, forward_request):
        if method == "GET":
            return forward_request()
        delayed_requests.append(forward_request)
        return UNAVAILABLE_RESPONSE

    with run_api_proxy(cluster, delay_all_changes) as client_config:
        run_pipesort("nodes", "drain", "worker-0", client_config=client_config, expected_exit_code=EXIT_UNAVAILABLE)
    time.sleep(TICKET_LIFETIME_SECONDS)
    for forward_request in delayed_requests:
        assert_expired(forward_request)
    assert cluster.list_nodes()["worker-0"]["state"] == "up"
