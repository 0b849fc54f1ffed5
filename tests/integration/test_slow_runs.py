"""A worker whose spilled runs are on a bad disk keeps what it has merged, and the next round sorts the rest."""

from contextlib import suppress

import pytest
from harness.corruption import is_run_file
from harness.records import (
    assert_same_records,
    keep_unique_records,
    make_records_with_duplicates,
    make_records_with_ties,
    sort_records,
)
from harness.waiting import wait_until

JOB_ID = "nightly"
RECORD_COUNT = 1_600_000
FAULTY_INDEX = 0
WAIT_TIMEOUT_SECONDS = 50
# A disk at 100 kB/s reads up to 3 MB until it counts as slow, and waiting for another 1.4 MB is faster than a round.
MIN_UNREAD_RUN_BYTES = 5_000_000


def count_output_records(status):
    return sum(node["output_record_count"] for node in status["nodes"] if node["name"] == f"worker-{FAULTY_INDEX}")


def submit_sort(start_cluster, data, *options):
    cluster = start_cluster(nodes=4, disks=3, memory="48MiB", failure_timeout="3s")
    cluster.put_bytes("input", data, "--replicas", 2)
    cluster.throttle_workers("8MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, *options, "--detach")
    return cluster


def start_sort(start_cluster, data, *options):
    """Returns the cluster once the faulty worker has merged some records."""
    cluster = submit_sort(start_cluster, data, *options)
    cluster.wait_for_status(JOB_ID, count_output_records, "the merge has begun")
    return cluster


def try_start_sort_with_slow_runs(start_cluster, data, *options):
    """Slows a disk once its worker has merged some records. Returns None if the merge had read most runs by then."""
    cluster = submit_sort(start_cluster, data, *options)
    run_targets = set()

    def count_unread_run_bytes():
        """A run cannot be recognized once its first page has been read and freed, so each poll looks for runs."""
        byte_count = 0
        for path, target in cluster.list_descriptors("worker", FAULTY_INDEX).items():
            if target in run_targets or ("/disk-0/#" in target and is_run_file(path)):
                run_targets.add(target)
                with suppress(FileNotFoundError):
                    byte_count += path.stat().st_blocks * 512
        return byte_count

    def has_merge_begun(status):
        count_unread_run_bytes()
        return count_output_records(status) > 0

    cluster.wait_for_status(JOB_ID, has_merge_begun, "the merge has begun")
    cluster.throttle(FAULTY_INDEX, 0, "100kB/s")
    if count_unread_run_bytes() >= MIN_UNREAD_RUN_BYTES:
        return cluster
    cluster.destroy()
    return None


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
    elif unique == "first":
        # The faulty worker's range ends in the lower heavy key, whose records take almost no time to merge.
        data = make_records_with_duplicates(RECORD_COUNT, key_size, lower_key_prefix=0x78)
    else:
        data = make_records_with_duplicates(RECORD_COUNT, key_size)
    key = f"0:{key_size}"
    arguments = [start_cluster, data, *options, "--key", key, *["--unique", unique] * bool(unique)]
    if fault == "slow":
        cluster = wait_until(
            lambda: try_start_sort_with_slow_runs(*arguments), "the fault meets unread runs", timeout_seconds=300
        )
    else:
        cluster = start_sort(*arguments)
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
