"""The protection and the placement of output."""

import pytest
from harness.records import make_records
from harness.sort_passes import SECOND_PASS, wait_for_passes

RECORDS = make_records(100_000)


def test_default_merge_keeps_the_rack_protection_of_replicas_on_four_racks(start_cluster):
    cluster = start_cluster(nodes=12, racks=4, disks=1, memory="64MiB")
    cluster.put_bytes("history", RECORDS)
    cluster.run("sort", "history", "history", "--replace")
    assert cluster.list_datasets()["history"]["survives_rack_loss"]


def assert_one_worker_per_partition(cluster):
    for partition in cluster.run_json("manifest", "output")["partitions"]:
        assert len({file["locations"][0]["worker"] for file in partition["files"]}) == 1


@pytest.mark.parametrize("protection, lost_indexes", [("--parity", (1, 2)), ("--replicas=2", (1,))])
def test_repair_keeps_a_grouped_partition_on_one_worker(start_cluster, protection, lost_indexes):
    cluster = start_cluster(nodes=5, disks=4, memory="64MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 1_000_000)
    cluster.run("sort", "input", "output", "--group-prefix", 1, protection)
    cluster.kill_workers_and_wait(*lost_indexes)
    cluster.run("rm", "input")
    cluster.run("repair")
    assert_one_worker_per_partition(cluster)


@pytest.mark.xfail(strict=True, reason="a replica that is dropped on a stalled disk is copied to any worker")
def test_stalled_disk_leaves_a_grouped_partition_on_one_worker(start_cluster):
    cluster = start_cluster(nodes=4, disks=3)
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2)
    cluster.throttle_workers("3MB/s")
    cluster.run("sort", "input", "output", "--group-prefix", 1, "--replicas", 2, "--job-id", "sort", "--detach")
    wait_for_passes(cluster, "sort", SECOND_PASS)
    cluster.set_disk_fault(0, 0, "hang")
    cluster.run("wait", "sort")
    assert_one_worker_per_partition(cluster)
