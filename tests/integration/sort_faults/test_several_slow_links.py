"""A sort leaves out several slow links, whatever the interval of the heartbeats."""

import time

import pytest


@pytest.mark.parametrize("failure_timeout_seconds", [10, pytest.param(45, marks=pytest.mark.slow)])
def test_sort_leaves_out_three_slow_links(start_cluster, failure_timeout_seconds):
    heartbeat_interval_seconds = failure_timeout_seconds / 10
    rates = {"disk_bandwidth": "4MB/s", "link_bandwidth": "20MB/s"}
    cluster = start_cluster(nodes=12, disks=1, threads=1, memory="64MiB",
                            failure_timeout=f"{failure_timeout_seconds}s", **rates)
    cluster.run("generate", "input", "--records", 1_200_000, "--replicas", 4)
    # Workers that start together send their heartbeats together. These pauses spread them over the interval.
    for index in (1, 5, 9):
        cluster.pause("worker", index)
    time.sleep(1.2 * heartbeat_interval_seconds)
    for index in (1, 5, 9):
        cluster.resume("worker", index)
        time.sleep(heartbeat_interval_seconds / 3)
    for index in (1, 5, 9):
        cluster.throttle_link(index, "150kB/s")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["state"] == "succeeded", "the sort has succeeded")
