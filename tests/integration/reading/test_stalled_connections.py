"""A connection that stalls, as behind a saturated uplink, is not the failure of a worker."""

import time
from contextlib import closing

import pytest
from harness.dead_connections import DROP_LARGE_INSTRUCTIONS, drop_bulk_connections
from harness.network import CLIENTS, Network
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(100_000)
FAILURE_TIMEOUT_SECONDS = 2
STALL_SECONDS = 4 * FAILURE_TIMEOUT_SECONDS


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, disks=1, failure_timeout=f"{FAILURE_TIMEOUT_SECONDS}s")


@pytest.fixture
def network(cluster):
    cluster.stop()
    with closing(Network(cluster)) as network:
        cluster.start()
        yield network


def start_slow_sort(cluster):
    cluster.put_bytes("input", RECORDS)
    for index in range(3):
        cluster.throttle_link(index, "300KB/s")
    # A running worker would apply the limit only after its next poll.
    cluster.stop()
    cluster.start()
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")

    def is_exchanging(status):
        return sum(node["link_bytes_sent"] > 300_000 for node in status["nodes"]) == 3

    cluster.wait_for_status("sort", is_exchanging, "all members send records")


def remove_link_limits(cluster):
    for index in range(3):
        cluster.throttle_link(index, "1GB/s")


def test_stalled_exchange_connections_evict_no_member(cluster, network):
    start_slow_sort(cluster)
    with network.stall((0, 1), (0, 2)):
        time.sleep(STALL_SECONDS)
        remove_link_limits(cluster)
    counters = cluster.run_json("wait", "sort")["counters"]
    assert not {"member_evicted", "member_lost", "task_failed"} & counters.keys()
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_exchange_connection_that_never_recovers_costs_only_a_round(cluster, network):
    start_slow_sort(cluster)
    with network.stall((0, 1)):
        remove_link_limits(cluster)
        assert cluster.run_json("wait", "sort")["recovery_round_count"] > 0
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_stalled_connections_do_not_fail_a_put_of_one_copy(cluster, network, tmp_path):
    (tmp_path / "input.dat").write_bytes(RECORDS)
    cluster.throttle_workers("50KB/s")
    upload = cluster.spawn("put", "input", tmp_path / "input.dat", "--replicas", 1)
    wait_until(lambda: cluster.list_scratch_files(0), "the upload has begun")
    # The client opens its connection for probes once a write is overdue.
    time.sleep(FAILURE_TIMEOUT_SECONDS)
    with network.stall((0, CLIENTS)):
        time.sleep(2 * STALL_SECONDS)
        cluster.throttle_workers("1GB/s")
    upload.wait()
    assert cluster.get_bytes("input") == RECORDS


@pytest.mark.parametrize("direction", ["sent", "received"])
def test_job_outlasts_a_dead_connection_that_carries_records(start_cluster, direction):
    """The worker's other connections, on which it probes its peers, keep working."""
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB", failure_timeout=f"{FAILURE_TIMEOUT_SECONDS}s")
    generate = ["generate", "data", "--records", 1_500_000]
    if direction == "received":
        cluster.run(*generate, "--replicas", 2)
    for index in range(3):
        cluster.throttle_link(index, "1MB/s")
    # This applies the limit at once.
    cluster.stop()
    cluster.start()
    if direction == "received":
        cluster.run("nodes", "drain", "worker-0")
    job = cluster.spawn(*([*generate, "--parity"] if direction == "sent" else ["repair"]))
    # The measurement of the links, which also sends many bytes, has ended by then.
    wait_until(lambda: cluster.list_scratch_files(1), "the job writes a file")
    wait_until(lambda: any(drop_bulk_connections(cluster, index, direction) for index in (1, 2)),
               "a connection carries records")
    remove_link_limits(cluster)
    job.wait()
    logs = "".join(path.read_text() for path in cluster.directory.glob("worker-*/worker.log"))
    assert "no packet on one connection" in logs + job.stderr
    cluster.run("verify", "data")


def test_read_outlasts_a_connection_that_loses_only_large_packets(cluster):
    """A worker reads like a client, but with a shorter failure_timeout. A probe that times out ends the wait too."""
    cluster.run("generate", "data", "--records", 1_500_000, "--replicas", 2)
    for index in range(3):
        cluster.throttle_link(index, "1MB/s")
    cluster.stop()
    cluster.start()
    cluster.run("nodes", "drain", "worker-0")
    job = cluster.spawn("repair")
    wait_until(lambda: cluster.list_scratch_files(1), "the job writes a file")
    wait_until(lambda: any(drop_bulk_connections(cluster, index, "received", DROP_LARGE_INSTRUCTIONS)
                           for index in (1, 2)), "a connection carries records")
    remove_link_limits(cluster)
    try:
        job.process.wait(timeout=20 * FAILURE_TIMEOUT_SECONDS)
    finally:
        job.process.kill()
    job.wait()


@pytest.mark.parametrize("offset", [None, 1], ids=["payload", "header_size"])
def test_get_outlasts_a_changed_byte_without_tls(cluster, network, offset):
    """The changed header_size exceeds the whole response."""
    cluster.put_bytes("data", RECORDS[:30_000], "--replicas", 3)
    for index in range(3):
        network.corrupt((index, CLIENTS), offset)
    client = cluster.run("get", "data", "-")
    assert client.stdout == RECORDS[:30_000]
    assert "checksum" in client.stderr
