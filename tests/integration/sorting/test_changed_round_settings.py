"""A later round continues the partitions of an earlier one, although it divides its memory differently."""

import pytest
from harness.records import assert_same_records, sort_records
from harness.sort_passes import SECOND_PASS, wait_for_passes

JOB_ID = "nightly"


def finish_sort(cluster):
    cluster.throttle_workers("1GB/s")
    return cluster.run_json("wait", JOB_ID, timeout_seconds=180)


def test_parity_that_only_the_recovery_round_has_memory_for_is_right(start_cluster):
    record_size = 32760
    cluster = start_cluster(nodes=6, disks=4, memory="48MiB", threads=1, failure_timeout="3s", disk_bandwidth="5MB/s",
                            seek_time="8ms")
    cluster.throttle_workers("1GB/s")
    cluster.run("generate", "input", "--records", 3663, "--record-size", record_size, "--parity")
    expected = sort_records(cluster.get_bytes("input"), record_size)
    cluster.throttle_workers("2MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach", "--exchange", "deferred")
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    cluster.kill("worker", 2)
    status = finish_sort(cluster)
    assert status["recovery_round_count"] >= 1
    assert not [event for event in status["events"] if "checksum" in event["message"] or "changed" in event["message"]]
    assert_same_records(cluster.get_bytes("output"), expected, record_size)
    cluster.kill_workers_and_wait(0)
    assert_same_records(cluster.get_bytes("output"), expected, record_size)


def test_recovery_round_rebuilds_large_records_in_the_memory_of_the_first(start_cluster):
    cluster = start_cluster(nodes=6, disks=4, memory="82MiB", threads=1, failure_timeout="3s", disk_bandwidth="10MB/s",
                            seek_time="8ms")
    cluster.run("generate", "input", "--records", 240, "--record-size", "1MiB", "--parity")
    cluster.throttle_workers("3MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    wait_for_passes(cluster, JOB_ID, 0)
    cluster.kill("worker", 1)
    assert finish_sort(cluster)["counters"]["input_rebuilt"] >= 1
    cluster.run("verify", "output", "--input", "input")


@pytest.mark.parametrize("record_size", [100, 101])
def test_partition_of_the_main_pool_is_continued_in_the_reserve(start_cluster, record_size):
    cluster = start_cluster(nodes=5, disks=8, memory="1.6GB", failure_timeout="3s", disk_bandwidth="5MB/s",
                            seek_time="8ms")
    cluster.run("generate", "small", "--records", 150_000)
    cluster.run("generate", "input", "--records", 200_000, "--record-size", record_size, "--replicas", 1)
    expected = sort_records(cluster.get_bytes("input"), record_size)
    cluster.throttle_workers("250kB/s")
    cluster.run("sort", "small", "small-sorted", "--job-id", "small", "--detach")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    status = cluster.wait_for_status(JOB_ID, lambda status: status["phase"] in ("merge", "sync"), "the merge runs")
    cluster.kill("worker", 2)
    assert status["reserve_bytes"] == 0
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "waiting_for_input", "the sort waits")
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "small")
    cluster.start_process("worker", 2)
    assert finish_sort(cluster)["recovery_round_count"] >= 1
    assert_same_records(cluster.get_bytes("output"), expected, record_size)
    cluster.kill_workers_and_wait(0)
    assert_same_records(cluster.get_bytes("output"), expected, record_size)
