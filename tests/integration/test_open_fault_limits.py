"""The expected failure for the README's known issue of slow links."""

import time

import pytest

HEARTBEAT_INTERVAL_SECONDS = 4.5


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the last removal waits less than a heartbeat interval")
def test_sort_leaves_out_three_slow_links_with_a_long_failure_timeout(start_cluster):
    rates = {"disk_bandwidth": "4MB/s", "link_bandwidth": "20MB/s"}
    cluster = start_cluster(nodes=12, disks=1, threads=1, memory="64MiB", failure_timeout="45s", **rates)
    cluster.run("generate", "input", "--records", 1_200_000, "--replicas", 4)
    # Workers that start together send their heartbeats together. These pauses spread them over the interval.
    for index in (1, 5, 9):
        cluster.pause("worker", index)
    time.sleep(1.2 * HEARTBEAT_INTERVAL_SECONDS)
    for index in (1, 5, 9):
        cluster.resume("worker", index)
        time.sleep(HEARTBEAT_INTERVAL_SECONDS / 3)
    for index in (1, 5, 9):
        cluster.throttle_link(index, "150kB/s")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["state"] == "succeeded", "the sort has succeeded")
