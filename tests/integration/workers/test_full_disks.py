"""A merge into a history with parity loses one of its workers, on calibrated disks that have little free space."""

import shutil
from contextlib import contextmanager

import pytest
from harness.small_disks import resize_disk, use_small_disks
from harness.sort_passes import kill_worker_within_passes
from harness.waiting import wait_until

JOB_ID = "nightly"
LOST_INDEX = 3
MERGE = ["sort", "history", "tonight", "output"]


@contextmanager
def provide_history(start_cluster, tonight_record_count, free_space_factor, **options):
    """Yields a cluster whose free space is `free_space_factor` times the reservation of MERGE."""
    cluster = start_cluster(nodes=8, memory="64MiB", failure_timeout="3s", seek_time="8ms", **options)
    with use_small_disks(cluster):
        cluster.throttle_workers("200MB/s")
        cluster.run("generate", "history", "--records", 4_000_000, "--parity")
        cluster.run("sort", "history", "history", "--replace")
        cluster.run("generate", "tonight", "--records", tonight_record_count, "--parity", "--seed", 1)
        disks = list(cluster.directory.glob("worker-*/disk-*"))
        wait_until(lambda: all(len(list(disk.glob("data/*"))) <= 2 for disk in disks), "the old generation is deleted")
        cluster.throttle_workers(options["disk_bandwidth"])
        reserved_bytes = cluster.run_json(*MERGE, "--dry-run")["reserved_bytes_per_node"] / options["disks"]
        for disk in disks:
            resize_disk(disk, shutil.disk_usage(disk).used + int(free_space_factor * reserved_bytes))
        yield cluster


def finish_merge(cluster):
    """Verifies the output, and returns the job's status."""
    status = cluster.wait_for_status(
        JOB_ID,
        lambda status: status["state"] not in ("queued", "running") or "task_failed" in status["counters"],
        "the job has ended, or a task has failed",
        timeout_seconds=180,
    )
    assert status["state"] == "succeeded" and "task_failed" not in status["counters"], status["events"]
    cluster.throttle_workers("1GB/s")
    cluster.run("verify", "output", "--input", "history", "--input", "tonight")
    return status


@pytest.mark.slow
def test_unfinished_output_of_a_lost_round_does_not_fill_the_disks(start_cluster):
    hardware = {"disks": 2, "disk_bandwidth": "20MB/s", "link_bandwidth": "500Mb/s"}
    with provide_history(start_cluster, tonight_record_count=400_000, free_space_factor=1.02, **hardware) as cluster:
        cluster.run(*MERGE, "--job-id", JOB_ID, "--detach")
        cluster.wait_for_status(JOB_ID, lambda status: status["progress"] > 0.6, "progress > 0.6")
        kill_worker_within_passes(cluster, JOB_ID, LOST_INDEX, max_pass_count=1.75)
        status = finish_merge(cluster)
    assert status["recovery_round_count"] == 1


@pytest.mark.slow
def test_partitions_stay_comparable_while_a_holder_of_the_history_is_down(start_cluster):
    hardware = {"disks": 4, "disk_bandwidth": "5MB/s", "link_bandwidth": "250Mb/s"}
    with provide_history(start_cluster, tonight_record_count=40_000, free_space_factor=3, **hardware) as cluster:
        cluster.kill_workers_and_wait(LOST_INDEX)
        cluster.run(*MERGE, "--job-id", JOB_ID, "--detach")
        record_counts = [node["output_record_count"] for node in finish_merge(cluster)["nodes"]]
    assert max(record_counts) < 4 * min(record_counts)
