"""A sort whose input has parity keeps what it has merged when it loses a member, and rebuilds the lost input."""

import pytest
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.sort_passes import SECOND_PASS, wait_for_passes

RECORDS = make_records_with_ties(600_000)
SORTED_RECORDS = sort_records(RECORDS)
JOB_ID = "nightly"
WORKER_COUNT = 6
# Each worker needs 5 s to read its input.
SLOW_BANDWIDTH = "1MB/s"
FAST_BANDWIDTH = "1GB/s"
FAST_DISKS = {"disk_bandwidth": FAST_BANDWIDTH, "seek_time": "0s"}
WAIT_TIMEOUT_SECONDS = 90


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", failure_timeout="3s", **FAST_DISKS)
    cluster.put_bytes("input", RECORDS, "--parity")
    return cluster


def start_sort(cluster, pass_count):
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "deferred", "--detach")
    wait_for_passes(cluster, JOB_ID, pass_count)


def wait_for_rebuilding_rounds(cluster, count):
    cluster.wait_for_status(
        JOB_ID, lambda status: status["counters"].get("input_rebuilt", 0) == count, f"{count} rounds rebuild input"
    )


def finish_sort(cluster, recovery_round_count=1):
    """Checks the output, and returns the job's counters."""
    cluster.throttle_workers(FAST_BANDWIDTH)
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert_same_records(cluster.get_bytes("output"), SORTED_RECORDS)
    assert status["recovery_round_count"] == recovery_round_count
    assert "finished_ranges_lost" not in status["counters"]
    return status["counters"]


@pytest.mark.core
def test_loss_in_the_second_pass_keeps_the_output_and_restores_its_parity(cluster):
    start_sort(cluster, SECOND_PASS)
    cluster.kill("worker", 1)
    wait_for_rebuilding_rounds(cluster, 1)
    counters = finish_sort(cluster)
    assert counters["bytes_shared"] > 0 and counters["encoding_overlapped"] > 0 and "parity_reduced" not in counters
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] == 2


def test_shares_of_a_second_lost_member_are_divided_again_under_a_new_leader(cluster):
    start_sort(cluster, pass_count=0)
    cluster.kill("worker", 1)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "recovery_exchange", "the members rebuild")
    cluster.throttle_workers("100kB/s")
    cluster.kill("coordinator", 0)
    cluster.kill("worker", 4)
    cluster.start_process("coordinator", 0)
    wait_for_rebuilding_rounds(cluster, 2)
    assert finish_sort(cluster, recovery_round_count=2)["round_resumed"] == 1
