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
DISK_COUNT = 3
FAULTY_INDEX = 0
WAIT_TIMEOUT_SECONDS = 50
# A disk at 100 kB/s reads up to 3 MB until it counts as slow, and waiting for another 1.4 MB is faster than a round.
MIN_UNREAD_RUN_BYTES = 5_000_000
# With --unique these are 2 MB of output. At most 0.4 MB more waits in the queue of a disk.
MIN_MERGED_RECORD_COUNT = 50_000


def count_output_records(status):
    return sum(node["output_record_count"] for node in status["nodes"] if node["name"] == f"worker-{FAULTY_INDEX}")


def submit_sort(start_cluster, data, *options):
    cluster = start_cluster(nodes=4, disks=DISK_COUNT, memory="48MiB", failure_timeout="3s")
    cluster.put_bytes("input", data, "--replicas", 2)
    cluster.throttle_workers("8MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, *options, "--detach")
    return cluster


def list_disk_descriptors(cluster, disk_index):
    """Returns the target of each of the faulty worker's descriptors for a nameless file, by its path in /proc."""
    descriptors = cluster.list_descriptors("worker", FAULTY_INDEX)
    return {path: target for path, target in descriptors.items() if f"/disk-{disk_index}/#" in target}


def count_output_bytes(cluster, disk_index, expected_records):
    """Tells the faulty worker's output from its runs and from the parity of other workers by the first record."""
    byte_count = 0
    for path in list_disk_descriptors(cluster, disk_index):
        with suppress(FileNotFoundError), path.open("rb") as file:
            record = file.read(100)
            if len(record) == 100 and expected_records.find(record, 0, len(expected_records) // 5) >= 0:
                byte_count += path.stat().st_size
    return byte_count


def try_start_sort_with_fault(start_cluster, data, fault, options, expected_records):
    """Injects `fault` into a disk whose worker has merged records. Returns None if most of its runs had been read.

    A partition with parity is rightly sorted again if more than half of it is lost. So that fault hits the disk with
    the least output.
    """
    cluster = submit_sort(start_cluster, data, *options)
    run_targets = set()

    def count_unread_run_bytes(disk_index):
        """A run cannot be recognized once its first page has been read and freed, so each poll looks for runs."""
        byte_count = 0
        for path, target in list_disk_descriptors(cluster, disk_index).items():
            if target in run_targets or is_run_file(path):
                run_targets.add(target)
                with suppress(FileNotFoundError):
                    byte_count += path.stat().st_blocks * 512
        return byte_count

    def has_merge_begun(status):
        for disk_index in range(DISK_COUNT):
            count_unread_run_bytes(disk_index)
        return count_output_records(status) > (MIN_MERGED_RECORD_COUNT if "--parity" in options else 0)

    cluster.wait_for_status(JOB_ID, has_merge_begun, "the merge has begun")
    disk_index = 0
    if "--parity" in options:
        disk_index = min(range(DISK_COUNT), key=lambda index: count_output_bytes(cluster, index, expected_records))
    if fault == "slow":
        cluster.throttle(FAULTY_INDEX, disk_index, "100kB/s")
    if count_unread_run_bytes(disk_index) < MIN_UNREAD_RUN_BYTES:
        cluster.destroy()
        return None
    if fault != "slow":
        cluster.set_disk_fault(FAULTY_INDEX, disk_index, fault)
    return cluster


def start_sort_with_fault(*arguments):
    return wait_until(lambda: try_start_sort_with_fault(*arguments), "the fault meets unread runs", timeout_seconds=300)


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
    expected_records = keep_unique_records(data, unique, key_size) if unique else sort_records(data)
    options = [*options, "--key", f"0:{key_size}", *["--unique", unique] * bool(unique)]
    cluster = start_sort_with_fault(start_cluster, data, fault, options, expected_records)
    assert count_output_records(wait_for_event(cluster, "recovery_round")) > 0
    counters = finish_sort(cluster, expected_records)
    assert counters["ranges_abandoned"] == counters["recovery_round"] == 1
    assert not {"round_truncated", "task_failed", "divided_key_lost", "finished_ranges_lost"} & set(counters)


@pytest.mark.parametrize(
    "event, lost_index", [("ranges_abandoned", FAULTY_INDEX + 1), ("recovery_round", FAULTY_INDEX)]
)
def test_worker_is_lost_after_a_merge_was_interrupted(start_cluster, event, lost_index):
    data = make_records_with_duplicates(RECORD_COUNT)
    expected_records = keep_unique_records(data, "last")
    cluster = start_sort_with_fault(start_cluster, data, "hang", ["--replicas=2", "--unique=last"], expected_records)
    wait_for_event(cluster, event)
    cluster.set_disk_fault(FAULTY_INDEX, 0, "none")
    cluster.kill("worker", lost_index)
    assert finish_sort(cluster, expected_records)["ranges_abandoned"] == 1
