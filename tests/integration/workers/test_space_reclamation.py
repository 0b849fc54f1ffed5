"""Files that no manifest lists are deleted without a restart, whenever they were written."""

from pathlib import Path

import pytest
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

RECORDS = make_records(240_000)


def list_data_files(cluster):
    return {path for path in cluster.list_managed_files() if path.suffix == ".dat"}


def wait_until_only_listed_files_remain(cluster, name):
    def has_only_listed_files():
        listed_paths = {
            Path(location["path"])
            for partition in cluster.run_json("manifest", name)["partitions"]
            for file in partition["files"]
            for location in file["locations"]
        }
        node_indexes = range(len(cluster.list_processes("worker")))
        return list_data_files(cluster) == listed_paths and not any(map(cluster.list_scratch_files, node_indexes))

    wait_until(has_only_listed_files, "the disks hold only the files of the manifest", timeout_seconds=30)
    assert_same_records(cluster.get_bytes(name), RECORDS)


@pytest.mark.core
def test_worker_that_was_paused_during_a_put_frees_its_files(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    (tmp_path / "records").write_bytes(RECORDS)
    # The worker completes no file before the pause, however late that comes.
    cluster.set_disk_fault(2, 0, "hang")
    client = cluster.spawn("put", "data", tmp_path / "records", "--replicas", 2)
    wait_until(lambda: cluster.list_scratch_files(2), "the upload has reached the worker")
    cluster.pause("worker", 2)
    try:
        client.wait()
        cluster.set_disk_fault(2, 0, "none")
    finally:
        cluster.resume("worker", 2)
    wait_until_only_listed_files_remain(cluster, "data")


def test_copies_of_a_cancelled_repair_are_deleted(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 2)
    original_files = list_data_files(cluster)
    cluster.run("nodes", "drain", "worker-0")
    cluster.set_disk_fault(1, 0, "hang")
    cluster.run("repair", "--job-id", "repair", "--detach")
    wait_until(lambda: list_data_files(cluster) - original_files, "the repair has copied a file")
    cluster.run("nodes", "undrain", "worker-0")
    assert cluster.run_json("cancel", "repair")["state"] == "cancelled"
    cluster.set_disk_fault(1, 0, "none")
    wait_until_only_listed_files_remain(cluster, "data")
    assert list_data_files(cluster) == original_files
