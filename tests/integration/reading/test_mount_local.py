"""Each partition is in exactly one worker's `.local`, while workers leave and partitions move."""

import os
from contextlib import ExitStack

import pytest
from harness.mounts import mount_cluster, read_partitions, requires_fuse
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import get_node_index, list_locations, set_repair_delay
from harness.waiting import wait_until

pytestmark = requires_fuse
RECORDS = make_records(100_000)


@pytest.fixture
def mount_workers(start_cluster, tmp_path):
    """A function that returns a mount for each of the first `worker_count` workers of a cluster."""
    with ExitStack() as stack:
        yield lambda cluster, worker_count: [
            stack.enter_context(mount_cluster(cluster, tmp_path / f"mount-{index}", "--worker", f"worker-{index}"))
            for index in range(worker_count)
        ]


def assert_partitions_are_local_once(mounts):
    local_names = [name for mount in mounts for name in os.listdir(mount / ".local" / "data")]
    assert sorted(local_names) == os.listdir(mounts[0] / "data")
    local_records = b"".join(read_partitions(mount / ".local" / "data") for mount in mounts)
    assert_same_records(sort_records(local_records), sort_records(RECORDS))


def test_shared_files_of_a_removed_worker_belong_to_other_workers(start_cluster, mount_workers, tmp_path):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="2s")
    cluster.stop()
    (tmp_path / "shared").mkdir()
    (tmp_path / "shared" / "part").write_bytes(RECORDS)
    for index in range(4):
        cluster.configure("worker", index, import_roots=[str(tmp_path / "shared")])
    cluster.start()
    cluster.run("import", "data", "--shared", "--glob", "part")
    mounts = mount_workers(cluster, 3)
    cluster.kill_workers_and_wait(3)
    cluster.run("nodes", "remove", "worker-3")
    assert_partitions_are_local_once(mounts)


def test_partition_that_only_parity_has_belongs_to_one_worker(start_cluster, mount_workers):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--parity")
    mounts = mount_workers(cluster, 4)
    cluster.kill_workers_and_wait(4)
    cluster.run("nodes", "remove", "worker-4", "--force")
    assert_partitions_are_local_once(mounts)


def test_move_shows_at_once_and_leaves_open_directories_readable(start_cluster, mount_workers):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.put_bytes("data", RECORDS)
    mounts = mount_workers(cluster, 3)
    directories = [os.open(mount / ".local" / "data", os.O_RDONLY) for mount in mounts]
    cluster.run("nodes", "drain", "worker-2")
    cluster.run("repair")
    assert os.listdir(directories[2]) and not os.listdir(mounts[2] / ".local" / "data")
    assert_partitions_are_local_once(mounts)
    contents = {}
    for directory in directories:
        for name in os.listdir(directory):
            with open(os.open(name, os.O_RDONLY, dir_fd=directory), "rb") as file:
                contents[name] = file.read()
        os.close(directory)
    assert_same_records(b"".join(contents[name] for name in sorted(contents)), RECORDS)


def repair_on_two_failure_domains(start_cluster):
    """Returns a cluster whose manifest lists the originals on worker 0, which is down, and their copies."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="4s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "data", "--parity")
    cluster.kill_workers_and_wait(0)
    assert "replicas_restored: dataset data" in cluster.run("repair", expected_exit_code=None).stderr
    return cluster


def test_rebuilt_partition_passes_to_a_live_worker_although_its_original_stays_listed(start_cluster, mount_workers):
    cluster = repair_on_two_failure_domains(start_cluster)
    assert_partitions_are_local_once(mount_workers(cluster, 3)[1:])
    cluster.run("nodes", "remove", "worker-0")
    assert all(locations[0]["path"] for locations in list_locations(cluster))


def test_partition_passes_back_to_its_original_if_the_copy_is_lost(start_cluster, mount_workers):
    cluster = repair_on_two_failure_domains(start_cluster)
    copy_index = next(get_node_index(locations[-1]) for locations in list_locations(cluster) if len(locations) > 1)
    cluster.start_process("worker", 0)
    wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] != "down", "worker 0 is up")
    cluster.kill_workers_and_wait(copy_index)
    cluster.run("repair", expected_exit_code=None)
    mounts = mount_workers(cluster, 3)
    del mounts[copy_index]
    assert_partitions_are_local_once(mounts)


def test_partition_of_a_draining_worker_stays_on_a_live_worker(start_cluster, mount_workers):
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
    owners = ["part-0000001.dat" in os.listdir(mount / ".local/data") for mount in mount_workers(cluster, 3)]
    assert owners.count(True) == 1 and not owners[second_index]
