"""No request or job makes the leaders step down, and a leader that can take no request does not stay."""

import resource
import socket
from pathlib import Path

import pytest
from harness.api import Api, wait_for_leader
from harness.dead_connections import duplicate_sockets
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(30_000)
MAX_RECORD_COUNT = 2**48


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    # A coordinator that exceeds this gets std::bad_alloc, and does not exhaust the machine.
    resource.prlimit(cluster.get_process("coordinator", 0)["pid"], resource.RLIMIT_DATA, (3 * 2**30, 3 * 2**30))
    return cluster


def assert_first_leader_works(cluster):
    log = "".join(path.read_text() for path in cluster.directory.glob("coordinator-0/*.log"))
    assert log.count('"term_started"') == 1 and "bad_alloc" not in log
    cluster.run("generate", "later", "--records", 1000)


def test_commit_of_a_huge_file_fails_only_its_put(cluster):
    api = Api(cluster)
    api.call("POST", "/v1/jobs", {"job_id": "upload", "put": {"name": "huge", "parity": True}})
    cluster.wait_for_status("upload", lambda status: status["state"] == "running", "state=running")
    file = api.call("POST", "/v1/jobs/upload/allocations", {"record_counts": [1000]})["files"][0]
    size = {"record_count": MAX_RECORD_COUNT}
    api.call("POST", "/v1/jobs/upload/commit", {"files": [{**file, **size}], "tally": size})
    assert "missing or differ" in cluster.run("wait", "upload", expected_exit_code=EXIT_FAILED).stderr
    assert_first_leader_works(cluster)


def test_import_of_a_huge_sparse_file_is_refused(cluster):
    with cluster.write_import_file(0, 0, "sparse.dat", b"").open("wb") as file:
        file.truncate(100 * MAX_RECORD_COUNT)
    cluster.run("import", "huge", "--glob", "sparse.dat", "--parity", expected_exit_code=EXIT_REFUSED)
    assert_first_leader_works(cluster)


@pytest.mark.parametrize("protection", [["--parity"], ["--replicas", 2]])
def test_huge_generate_is_refused(cluster, protection):
    cluster.run("generate", "huge", "--records", MAX_RECORD_COUNT, *protection, expected_exit_code=EXIT_REFUSED)
    assert_first_leader_works(cluster)


def test_worker_is_removed_only_after_the_jobs_that_have_used_it(cluster):
    cluster.put_bytes("input", RECORDS)
    cluster.throttle_workers("20KB/s")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["state"] == "running", "state=running")
    cluster.kill_workers_and_wait(2)
    for options in ([], ["--force"]):
        removal = cluster.run("nodes", "remove", "worker-2", *options, expected_exit_code=EXIT_REFUSED)
        assert "job sort" in removal.stderr
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "sort")
    cluster.run("nodes", "remove", "worker-2", "--force")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_standby_replaces_a_leader_whose_accept_has_failed(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, coordinators=2)
    leader_index = wait_for_leader(cluster)
    leader = cluster.get_process("coordinator", leader_index)
    host, port = leader["address"].rsplit(":", 1)
    for connection in duplicate_sockets(leader):
        is_listening = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
        if is_listening and connection.getsockname() == (host, int(port)):
            # accept() then fails with EINVAL.
            connection.shutdown(socket.SHUT_RDWR)
            break
    wait_until(lambda: not cluster.is_running("coordinator", leader_index), "the leader has exited")
    assert '"api_accept_failed","error":"Invalid argument"' in Path(leader["log"]).read_text()
    cluster.run("generate", "later", "--records", 1000)
