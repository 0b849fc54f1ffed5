"""A file that the manifest does not list is listed if it exists and is needed, and otherwise deleted."""

from pathlib import Path

from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.corruption import flip_byte
from harness.records import assert_same_records, make_records
from harness.stored_files import (
    acquire_lease,
    fill_disk,
    get_condition,
    get_node_index,
    list_data_files,
    list_locations,
    list_missing_paths,
    set_repair_delay,
)
from harness.waiting import wait_until

RECORDS = make_records(60_000)


def test_copies_of_a_cancelled_repair_are_listed_only_if_they_exist(start_cluster):
    cluster = start_cluster(nodes=2, disks=2, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", RECORDS)
    cluster.start(nodes=4)
    release_lease = acquire_lease(cluster)
    cluster.kill_workers_and_wait(0)
    cluster.run("nodes", "drain", "worker-2")
    cluster.throttle(1, 1, "10kB/s")
    cluster.run("repair", "--job-id", "cancelled", "--detach")
    names = {path.name for path in cluster.list_disks(1)[0].glob("data/*/*.dat")}
    wait_until(lambda: names & {path.name for path in list_data_files(cluster, 3)}, "a file has been copied")
    cluster.run("cancel", "cancelled")
    cluster.throttle(1, 1, "1GB/s")
    cluster.run("nodes", "undrain", "worker-2")
    for disk_index in range(2):
        fill_disk(cluster, 3, disk_index)
    cluster.run("repair")

    cluster.kill_workers_and_wait(1)
    release_lease()
    wait_until(lambda: "worker-3" in str(list_locations(cluster)), "the copies are listed")
    assert list_missing_paths(cluster) == []


def test_damaged_replica_is_deleted_although_its_worker_has_the_replacement(start_cluster):
    cluster = start_cluster(nodes=2, disks=2)
    cluster.put_bytes("data", RECORDS)
    location = list_locations(cluster)[0][0]
    path, node_index = Path(location["path"]), get_node_index(location)
    flip_byte(path, 7)
    fill_disk(cluster, node_index, cluster.list_disks(node_index).index(path.parents[2]))
    release_lease = acquire_lease(cluster)
    cluster.run("repair", "--scrub")
    cluster.restart("coordinator", 0)
    release_lease()
    wait_until(lambda: not path.exists(), "the damaged replica is deleted", 30)
    cluster.kill("worker", 1 - node_index)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_restore_keeps_the_copy_that_has_replaced_an_imported_file(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    set_repair_delay(cluster, "1h")
    source_path = cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--replicas", 2)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    source_path.unlink()
    cluster.run("repair")
    expected_files = list_data_files(cluster)
    restore_under_new_prefix(cluster, tmp_path / "backup")
    wait_until(lambda: all(str(path) in str(list_locations(cluster)) for path in expected_files), "all are listed", 30)
    assert (get_condition(cluster), list_data_files(cluster)) == (("healthy", 1), expected_files)


def test_repair_keeps_a_mirror_whose_directory_is_missing_for_a_while(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    for node_index in (0, 1):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--mirrored")
    root = next(cluster.directory.glob("worker-0/**/part")).parent
    moved_root = root.rename(root.with_name("unmounted"))
    cluster.run("repair")
    moved_root.rename(root)
    cluster.restart("worker", 0)
    cluster.kill_workers_and_wait(1)
    assert cluster.get_bytes("data") == RECORDS
