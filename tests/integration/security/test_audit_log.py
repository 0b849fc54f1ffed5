"""The audit log describes denied requests, and keeps a record of reads and changes through a crash."""

import http.client
import socket
import struct

import pytest

from harness.api import Api
from harness.clients import NamedClient, list_audit_events
from harness.program import EXIT_REFUSED
from harness.waiting import wait_until


def test_reads_from_a_killed_worker_are_logged(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 100_000)
    download = NamedClient(cluster, "reader", "analyst").spawn("get", "input", "-")
    assert len(download.process.stdout.read(9_000_000)) == 9_000_000
    download.process.kill()
    download.wait(expected_exit_code=None)
    cluster.kill("worker", 0)
    events = list_audit_events(cluster, client="analyst", action="serve_reads")
    assert 4_500_000 <= sum(int(event["byte_count"]) for event in events) <= 10_000_000


def test_change_is_logged_before_its_commit(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("coordinator", 0, election_timeout="60s")
    cluster.restart("coordinator", 0)
    cluster.run("generate", "input", "--records", 10)
    cluster.pause("etcd", 0)
    read_response = Api(cluster).start_request("DELETE", "/v1/datasets/input")
    try:
        fields = {"event": "audit_attempt", "client": "administrator", "action": "remove_dataset", "datasets": "input"}
        wait_until(lambda: list_audit_events(cluster, **fields), "the attempt is logged", timeout_seconds=20)
    finally:
        cluster.kill("coordinator", 0)
        cluster.resume("etcd", 0)
    with pytest.raises((OSError, http.client.HTTPException)):
        read_response()


def test_submission_that_is_denied_by_role_is_logged_with_its_datasets(cluster):
    NamedClient(cluster, "reader", "viewer").run("sort", "input", "output", expected_exit_code=EXIT_REFUSED)
    [event] = list_audit_events(cluster, client="viewer", action="submit_job")
    assert (event["outcome"], event.get("datasets")) == ("denied", "input output")


def test_request_on_a_reset_connection_is_logged_with_its_address(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("coordinator", 0, election_timeout="60s")
    cluster.restart("coordinator", 0)
    cluster.run("generate", "input", "--records", 10)
    api = Api(cluster)
    cluster.pause("coordinator", 0)
    connection = http.client.HTTPConnection(api.address)
    connection.request("DELETE", "/v1/datasets/input", headers={"Authorization": f"Bearer {api.token}"})
    host = connection.sock.getsockname()[0]
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
    cluster.resume("coordinator", 0)
    events = wait_until(lambda: list_audit_events(cluster, action="remove_dataset"), "the request is logged")
    assert {event["address"] for event in events} == {host}
