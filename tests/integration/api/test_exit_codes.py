"""Exit code 0 means that the command's own effect holds, 5 that it is unknown, and any other that it has none."""

import http.client
import json
import signal
import threading
from contextlib import closing

import pytest

from harness.api import Api
from harness.api_proxy import run_api_proxy
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.program import (
    COMMAND_TIMEOUT_SECONDS,
    EXIT_CANCELLED,
    EXIT_INVALID_INPUT,
    EXIT_REFUSED,
    EXIT_UNAVAILABLE,
    Invocation,
    run_pipesort,
)
from harness.puts import start_parity_put, start_stream_put, wait_for_phase
from harness.records import assert_same_records, make_records

RECORDS, OTHER_RECORDS = make_records(500), make_records(500, seed=1)


@pytest.fixture
def busy_cluster(start_cluster):
    cluster = start_idle_cluster(start_cluster, nodes=3)
    start_blocking_job(cluster)
    return cluster


@pytest.fixture
def input_path(tmp_path):
    path = tmp_path / "input.dat"
    path.write_bytes(RECORDS)
    return path


def run_before_request(path_suffix, action):
    """Returns a handler for run_api_proxy() that calls `action` before the first request with `path_suffix`."""
    actions = [action]

    def handle_request(method, path, forward_request):
        if path.split("?")[0].endswith(path_suffix) and actions:
            actions.pop()()
        return forward_request()

    return handle_request


def drop_first_response(dropped_method, action):
    """Returns a handler that calls `action` in place of sending the first response to `dropped_method`."""
    actions = [action]

    def handle_request(method, path, forward_request):
        response = forward_request()
        if method != dropped_method or not actions:
            return response
        actions.pop()()
        return None

    return handle_request


@pytest.mark.parametrize("records, exit_code", [(RECORDS, 0), (OTHER_RECORDS, EXIT_REFUSED)], ids=["same", "other"])
def test_submitter_of_a_put_is_compared_with_the_first_commit(busy_cluster, input_path, records, exit_code):
    arguments = ["put", "data", "-", "--parity", "--job-id", "load"]

    def end_blocking_job_after_commit(method, path, forward_request):
        response = forward_request()
        if path.endswith("/commit"):
            end_blocking_job(busy_cluster)
        return response

    with run_api_proxy(busy_cluster, end_blocking_job_after_commit) as client_config, open(input_path) as file:
        submitter = Invocation(arguments, client_config)
        wait_for_phase(busy_cluster, "load", "upload")
        duplicate = busy_cluster.spawn(*arguments, stdin=file)
        wait_for_phase(busy_cluster, "load", "waiting_to_encode")
        submitter.wait(exit_code, stdin_bytes=records)
    duplicate.wait()
    assert_same_records(busy_cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("records, exit_code", [(RECORDS, 0), (OTHER_RECORDS, EXIT_REFUSED)], ids=["same", "other"])
def test_submitter_of_a_put_is_compared_with_the_job_that_has_succeeded(cluster, records, exit_code):
    arguments = ["put", "data", "-", "--job-id", f"succeeded-{exit_code}"]
    handler = run_before_request("/commit", lambda: cluster.run(*arguments, stdin_bytes=RECORDS))
    with run_api_proxy(cluster, handler) as client_config:
        Invocation(arguments, client_config).wait(exit_code, stdin_bytes=records)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("records, exit_code", [(RECORDS, 0), (OTHER_RECORDS, EXIT_REFUSED)], ids=["same", "other"])
def test_submitter_of_a_put_is_compared_after_a_lost_response(cluster, records, exit_code):
    arguments = ["put", "data", "-", "--job-id", f"resent-{exit_code}"]
    handler = drop_first_response("POST", lambda: cluster.run(*arguments, stdin_bytes=RECORDS))
    with run_api_proxy(cluster, handler) as client_config:
        Invocation(arguments, client_config).wait(exit_code, stdin_bytes=records)


def test_put_succeeds_if_another_client_completes_its_job_during_the_upload(cluster, input_path):
    arguments = ["put", "data", input_path, "--job-id", "completed"]
    with run_api_proxy(cluster, run_before_request("/allocations", lambda: cluster.run(*arguments))) as client_config:
        run_pipesort(*arguments, client_config=client_config)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_repeated_put_waits_for_a_job_whose_upload_is_complete(busy_cluster, input_path):
    client = start_parity_put(busy_cluster, "data", input_path, "load")
    client.process.kill()
    client.wait(None)

    def finish_job():
        end_blocking_job(busy_cluster)
        busy_cluster.run("wait", "load")

    with run_api_proxy(busy_cluster, run_before_request(("/allocations", "/commit"), finish_job)) as client_config:
        run_pipesort(*client.arguments, client_config=client_config)
    assert_same_records(busy_cluster.get_bytes("data"), RECORDS)


def test_failed_duplicate_client_does_not_cancel_the_put(cluster):
    client = start_stream_put(cluster, "data", "duplicated")
    cluster.run(*client.arguments, stdin_bytes=RECORDS[:150], expected_exit_code=EXIT_INVALID_INPUT)
    client.wait(stdin_bytes=RECORDS)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_interrupt_cancels_a_put_after_its_upload(busy_cluster, input_path):
    client = start_parity_put(busy_cluster, "data", input_path, "load")
    client.process.send_signal(signal.SIGINT)
    client.wait(EXIT_CANCELLED)
    assert busy_cluster.run_json("status", "load")["state"] == "cancelled"


def test_put_that_is_interrupted_during_its_commit_does_not_claim_a_cancellation(cluster, input_path):
    has_committed = threading.Event()

    def drop_commit_responses(method, path, forward_request):
        response = forward_request()
        return has_committed.set() if path.endswith("/commit") else response

    with run_api_proxy(cluster, drop_commit_responses) as client_config:
        client = Invocation(["put", "data", input_path, "--job-id", "committed"], client_config)
        assert has_committed.wait(COMMAND_TIMEOUT_SECONDS)
        cluster.run("wait", "committed")
        client.process.send_signal(signal.SIGINT)
        client.wait(EXIT_UNAVAILABLE)


def test_second_signal_leaves_the_outcome_unknown(cluster):
    has_submitted, has_exited = threading.Event(), threading.Event()

    def hold_response(method, path, forward_request):
        forward_request()
        has_submitted.set()
        has_exited.wait(COMMAND_TIMEOUT_SECONDS)

    with run_api_proxy(cluster, hold_response) as client_config:
        client = Invocation(["generate", "data", "--records", 10, "--job-id", "signalled", "--json"], client_config)
        assert has_submitted.wait(COMMAND_TIMEOUT_SECONDS)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            client.process.send_signal(signal_number)
        client.wait(None)
        has_exited.set()
    assert client.exit_code == json.loads(client.stdout)["error"]["code"] == EXIT_UNAVAILABLE
    cluster.run("wait", "signalled")


def test_client_that_is_revoked_while_it_waits_leaves_the_outcome_unknown(busy_cluster):
    client = NamedClient(busy_cluster, "writer", "team").spawn("generate", "data", "--records", 10, "--job-id", "job")
    assert b"job" in client.process.stderr.readline()
    Api(busy_cluster).call("POST", "/v1/clients/team/revoke")
    client.wait(EXIT_UNAVAILABLE)
    end_blocking_job(busy_cluster)
    busy_cluster.run("wait", "job")


def test_command_whose_result_cannot_be_printed_does_not_count_as_failed(cluster, tmp_path):
    commands = [
        ["generate", "data", "--records", 10],
        ["get", "data", tmp_path / "data"],
        ["rm", "data"],
        ["sort-file", tmp_path / "data", tmp_path / "sorted"],
    ]
    with open("/dev/full", "w") as full_device:
        for command in commands:
            cluster.spawn(*command, "--json", stdout=full_device).wait(EXIT_UNAVAILABLE)
    assert (tmp_path / "sorted").stat().st_size == 1000 and cluster.list_datasets() == {}


def test_rm_removes_a_generation_that_is_published_while_it_runs(cluster):
    cluster.put_bytes("data", RECORDS)
    handler = run_before_request("/data", lambda: cluster.run("sort", "data", "data", "--replace"))
    with run_api_proxy(cluster, handler) as client_config:
        run_pipesort("rm", "data", client_config=client_config)
    assert cluster.list_datasets() == {}


@pytest.mark.parametrize(
    "method, arguments", [("DELETE", ["rm", "data"]), ("POST", ["expire", "--prefix", "data", "--older-than", "1ms"])]
)
def test_removal_reports_its_result_after_a_lost_response_and_a_failover(start_cluster, method, arguments):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)

    def create_dataset_under_new_leader():
        cluster.restart("coordinator", 0)
        cluster.put_bytes("data", OTHER_RECORDS)

    with run_api_proxy(cluster, drop_first_response(method, create_dataset_under_new_leader)) as client_config:
        assert run_pipesort(*arguments, "--json", client_config=client_config).parse_json() == {"removed": ["data"]}
    assert_same_records(cluster.get_bytes("data"), OTHER_RECORDS)


@pytest.mark.parametrize(
    "method, path",
    [
        ("DELETE", "/v1/datasets/data"),
        ("DELETE", "/v1/nodes/worker-0"),
        ("POST", "/v1/nodes/unknown/drain"),
        ("POST", "/v1/nodes/worker-0/undrain"),
        ("POST", "/v1/jobs/unknown/cancel"),
    ],
)
def test_route_without_a_request_document_refuses_fields(cluster, method, path):
    cluster.put_bytes("data", RECORDS)
    response = Api(cluster).request(method, path, {"dataset_id": "0000000000000001"})
    assert response.status == 400 and "dataset_id" in response.text
    assert "data" in cluster.list_datasets()


def test_chunked_body_of_a_removal_is_not_ignored(cluster):
    cluster.put_bytes("data", RECORDS)
    api, document = Api(cluster), b'{"dataset_id": "0000000000000001"}'
    headers = {"Authorization": f"Bearer {api.token}", "Transfer-Encoding": "chunked"}
    with closing(http.client.HTTPConnection(api.address)) as connection:
        connection.request("DELETE", "/v1/datasets/data", b"%x\r\n%s\r\n0\r\n\r\n" % (len(document), document), headers)
        assert connection.getresponse().status == 400
    assert "data" in cluster.list_datasets()


@pytest.mark.parametrize("command", [("rm", "raw"), ("sort", "raw", "raw", "--replace")], ids=["rm", "sort"])
def test_denied_retry_after_a_lost_response_has_an_unknown_outcome(start_cluster, command):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("raw", RECORDS)
    client = NamedClient(cluster, "writer", "nightly")

    def handle_request(method, path, forward_request):
        response = forward_request()
        if method == "GET" or response[0] != 200:
            return response
        cluster.run("credentials", "token", "revoke", "--name", "nightly")
        return None

    with run_api_proxy(cluster, handle_request) as config_path, open(config_path) as config:
        client.client_config.write_text(config.read())
        assert "may have taken effect" in client.run(*command, expected_exit_code=EXIT_UNAVAILABLE).stderr
