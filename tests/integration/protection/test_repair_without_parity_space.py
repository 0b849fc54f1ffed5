"""A repair that has space for copies, but not for new parity, keeps the originals."""

import shutil

import pytest
from harness.program import EXIT_FAILED
from harness.small_disks import resize_disk, use_small_disks
from harness.stored_files import get_condition, list_data_files, set_repair_delay
from harness.waiting import wait_until

NODE_COUNT = 8
SMALL_FREE_BYTES = 200_000


def limit_free_space(cluster, node_indexes, free_bytes):
    for node_index in node_indexes:
        (disk,) = cluster.list_disks(node_index)
        resize_disk(disk, shutil.disk_usage(disk).used + free_bytes)
    cluster.stop()
    cluster.start()


@pytest.fixture
def cluster(start_cluster):
    """Only worker 0 has space, and it has a column of each parity group."""
    with use_small_disks(start_cluster(nodes=NODE_COUNT, disks=1, threads=1, failure_timeout="3s")) as cluster:
        set_repair_delay(cluster, "1h")
        cluster.run("generate", "data", "--records", 1_200_000, "--parity")
        limit_free_space(cluster, range(1, NODE_COUNT), SMALL_FREE_BYTES)
        assert get_condition(cluster) == ("healthy", 2)
        yield cluster


@pytest.mark.parametrize("fault", ["outage", "drain"])
def test_originals_restore_the_protection(cluster, fault):
    own_paths = set(list_data_files(cluster, 0))
    if fault == "outage":
        cluster.kill_workers_and_wait(6, 7)
        cluster.run("repair", expected_exit_code=EXIT_FAILED)
    else:
        cluster.run("nodes", "retire", "worker-7", expected_exit_code=EXIT_FAILED)
    assert set(list_data_files(cluster, 0)) > own_paths
    cluster.start()
    cluster.run("nodes", "undrain", "worker-7")
    cluster.run("repair")
    wait_until(lambda: set(list_data_files(cluster, 0)) == own_paths, "the copies are deleted")
    assert get_condition(cluster) == ("healthy", 2)
    cluster.kill_workers_and_wait(0, 1)
    cluster.run("verify", "data")


def test_returned_workers_restore_the_parity_that_two_workers_could_not_keep(start_cluster):
    with use_small_disks(start_cluster(nodes=4, disks=1, threads=1, failure_timeout="3s")) as cluster:
        set_repair_delay(cluster, "1h")
        cluster.run("generate", "data", "--records", 2_000_000, "--parity")
        limit_free_space(cluster, range(4), 175_000_000)
        cluster.kill_workers_and_wait(0, 1)
        cluster.run("repair", expected_exit_code=EXIT_FAILED)
        assert get_condition(cluster) == ("degraded", 1)
        cluster.start()
        # The first repair frees the space of the copies, and the second encodes.
        set_repair_delay(cluster, "1s")
        wait_until(lambda: get_condition(cluster) == ("healthy", 2), "the dataset is repaired", 90)
        cluster.kill_workers_and_wait(2, 3)
        cluster.run("verify", "data")
