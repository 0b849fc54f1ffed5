"""Expected failures for the README's known issues of drains and slow links."""

import os
import time

import pytest
from harness.stored_files import get_node_index, list_locations, set_repair_delay
from test_mount_local import RECORDS, mount_workers  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the latest copy owns a partition even if it is down")
def test_partition_of_a_draining_worker_stays_on_a_live_worker(start_cluster, mount_workers):  # noqa: F811
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "data", "--parity")
    cluster.run("nodes", "drain", "worker-1")
    cluster.run("repair", expected_exit_code=None)
    first_index = get_node_index(list_locations(cluster)[1][-1])
    cluster.kill_workers_and_wait(first_index)
    cluster.run("repair", expected_exit_code=None)
    cluster.start()
    second_index = 2 - first_index
    cluster.kill_workers_and_wait(second_index)
    cluster.run("repair", expected_exit_code=None)
    assert "part-0000001.dat" not in os.listdir(mount_workers(cluster, 3)[second_index] / ".local/data")


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each of the two rounds may remove only one slow worker")
def test_sort_leaves_out_three_slow_links(start_cluster):
    rates = {"disk_bandwidth": "4MB/s", "link_bandwidth": "20MB/s"}
    cluster = start_cluster(nodes=12, disks=1, threads=1, memory="64MiB", **rates)
    cluster.run("generate", "input", "--records", 1_200_000, "--replicas", 4)
    # Workers that start together send their heartbeats together. These pauses spread them over the interval of 1 s.
    for index in (1, 5, 9):
        cluster.pause("worker", index)
    time.sleep(1.2)
    for index in (1, 5, 9):
        cluster.resume("worker", index)
        time.sleep(1 / 3)
    for index in (1, 5, 9):
        cluster.throttle_link(index, "150kB/s")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["state"] == "succeeded", "the sort has succeeded")
