"""Expected failures for the README's known issues of repairs, restores, slow links and thread limits."""

import os
import time
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator
from harness.backups import run_catalog_command
from harness.corruption import flip_byte
from harness.stored_files import acquire_lease, get_condition, get_node_index, list_locations, set_repair_delay
from harness.waiting import wait_until
from test_mount_local import RECORDS, mount_workers  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repair also answers for held generations")
def test_repair_ignores_a_corrupt_removed_dataset(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    location = list_locations(cluster)[0][0]
    acquire_lease(cluster)
    flip_byte(location["path"], 7)
    cluster.run("get", "data", "-", expected_exit_code=1)
    wait_until(lambda: get_condition(cluster)[0] == "unavailable", "the bad block is known")
    cluster.run("rm", "data")
    cluster.run("repair")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restores are ordered by the clocks of their hosts")
def test_old_prefix_is_refused_after_a_restore_with_a_slower_clock(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    for name, offset in (("first", "+1h"), ("second", "+0h")):
        run_catalog_command(cluster, "backup", tmp_path / name)
        cluster.kill("coordinator", 0)
        configure_coordinator(cluster, catalog_prefix=f"/{name}/")
        with monkeypatch.context() as context:
            context.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
            context.setenv("FAKETIME", offset)
            context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            run_catalog_command(cluster, "restore", tmp_path / name)
        cluster.start()
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix="/first/")
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    # A refused registration changes no state for which the test could wait.
    time.sleep(15)
    assert [node["state"] for node in cluster.list_nodes().values()] == ["down", "down"]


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
