"""A worker whose spilled runs are on a bad disk keeps what it has merged, and the next round sorts the rest."""

import pytest
from harness.records import (
    assert_same_records,
    keep_unique_records,
    make_records_with_duplicates,
    make_records_with_ties,
    sort_records,
)

JOB_ID = "nightly"
RECORD_COUNT = 1_600_000
FAULTY_INDEX = 0
WAIT_TIMEOUT_SECONDS = 50


def count_output_records(status):
    return sum(node["output_record_count"] for node in status["nodes"] if node["name"] == f"worker-{FAULTY_INDEX}")


def start_sort(start_cluster, data, *options):
    """Returns the cluster once the faulty worker has merged some records."""
    cluster = start_cluster(nodes=4, disks=3, memory="48MiB", failure_timeout="3s")
    cluster.put_bytes("input", data, "--replicas", 2)
    cluster.throttle_workers("8MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, *options, "--detach")
    cluster.wait_for_status(JOB_ID, count_output_records, "the merge has begun")
    return cluster


def wait_for_event(cluster, event):
    return cluster.wait_for_status(JOB_ID, lambda status: event in status["counters"], event)


def finish_sort(cluster, expected_records):
    """Checks the output, and returns the job's counters."""
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    assert_same_records(cluster.get_bytes("output"), expected_records)
    cluster.run("verify", "output", "--input=input")
    return counters


@pytest.mark.parametrize(
    "fault, options, key_size, unique",
    [
        ("slow", ["--parity"], 10, None),
        ("slow", ["--replicas=2", "--exchange=direct", "--group-prefix=1"], 10, None),
        ("slow", ["--replicas=2"], 62, "first"),
        ("slow", ["--parity"], 10, "last"),
        ("io_error", ["--parity"], 10, None),
        ("io_error", ["--replicas=2"], 10, "last"),
    ],
    ids=["parity", "groups", "first", "last", "failed-parity", "failed-last"],
)
def test_merged_output_is_kept(start_cluster, fault, options, key_size, unique):
    if "--group-prefix=1" in options:
        # Heavy groups could leave the faulty worker a range so small that waiting for its runs is faster.
        data = make_records_with_ties(RECORD_COUNT, key_count=100)
    else:
        data = make_records_with_duplicates(RECORD_COUNT, key_size)
    key = f"0:{key_size}"
    cluster = start_sort(start_cluster, data, *options, "--key", key, *["--unique", unique] * bool(unique))
    if fault == "slow":
        cluster.throttle(FAULTY_INDEX, 0, "100kB/s")
    else:
        cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    assert count_output_records(wait_for_event(cluster, "recovery_round")) > 0
    counters = finish_sort(cluster, keep_unique_records(data, unique, key_size) if unique else sort_records(data))
    assert counters["ranges_abandoned"] == counters["recovery_round"] == 1
    assert not {"round_truncated", "task_failed", "divided_key_lost", "finished_ranges_lost"} & set(counters)


@pytest.mark.parametrize(
    "event, lost_index", [("ranges_abandoned", FAULTY_INDEX + 1), ("recovery_round", FAULTY_INDEX)]
)
def test_worker_is_lost_after_a_merge_was_interrupted(start_cluster, event, lost_index):
    data = make_records_with_duplicates(RECORD_COUNT)
    cluster = start_sort(start_cluster, data, "--replicas=2", "--unique=last")
    cluster.set_disk_fault(FAULTY_INDEX, 0, "hang")
    wait_for_event(cluster, event)
    cluster.set_disk_fault(FAULTY_INDEX, 0, "none")
    cluster.kill("worker", lost_index)
    assert finish_sort(cluster, keep_unique_records(data, "last"))["ranges_abandoned"] == 1
