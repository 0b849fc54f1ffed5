"""An export finishes on what still works, and nothing that is stale, refused or lost damages it."""

import pytest

from harness.exports import (
    add_shared_export_root,
    delete_export_directory,
    get_shared_export_root,
    list_containers,
    list_export_directories,
    read_export,
    snapshot_files,
    wait_for_cleanups,
)
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

WORKER_COUNT = 3
RECORDS = make_records(150_000)
EXPORT = ["export", "data", "night", "--job-id", "job", "--retry-failed"]
PAUSE_COUNT = 4


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    return cluster


def wait_until_idle(cluster, node_index):
    """Waits until the worker has joined again, and has ended all its tasks."""
    name = f"worker-{node_index}"
    wait_until(lambda: cluster.list_nodes()[name]["state"] == "up", f"{name} is up")
    wait_until(lambda: not cluster.count_threads("worker", node_index, "task"), f"{name} has no tasks")


def start_blocked_export(cluster, directory="night"):
    """Returns once worker 0 has written its files. Worker 2 continues after unblock_export()."""
    cluster.throttle_workers("50kB/s", [2])
    cluster.run("export", "data", directory, "--job-id", "job", "--retry-failed", "--detach")
    cluster.wait_for_status("job", lambda status: status["phase"] == "write" and status["progress"] > 0.6, "it writes")


def unblock_export(cluster):
    cluster.throttle_workers("1GB/s", [2])


def list_names(directories):
    return {path.name for directory in directories for path in directory.glob("*")}


@pytest.mark.parametrize("phase", [pytest.param("submission", marks=pytest.mark.slow), "write"])
def test_resumed_worker_leaves_the_finished_export_alone(cluster, phase):
    add_shared_export_root(cluster)
    cluster.stop()
    cluster.start()
    for index in range(PAUSE_COUNT if phase == "submission" else 1):
        directory = get_shared_export_root(cluster) / f"night-{index}"
        if phase == "write":
            start_blocked_export(cluster, directory)
        cluster.pause("worker", 2)
        cluster.run(*(["wait", "job"] if phase == "write" else ["export", "data", directory]))
        expected_files = snapshot_files([directory])
        unblock_export(cluster)
        cluster.resume("worker", 2)
        wait_until_idle(cluster, 2)
        assert snapshot_files([directory]) == expected_files
        assert_same_records(read_export([directory]), RECORDS)


@pytest.mark.core
def test_export_finishes_without_a_worker_that_had_written_its_part(cluster):
    start_blocked_export(cluster)
    cluster.kill("worker", 0)
    unblock_export(cluster)
    cluster.run("wait", "job")
    assert "_SUCCESS" not in list_names(list_export_directories(cluster, node_pattern="0"))
    assert_same_records(read_export(list_export_directories(cluster, node_pattern="[12]")), RECORDS)

    cluster.restart("coordinator", 0)
    wait_until(lambda: not list_containers(cluster, "0"), "worker 0 has removed its stale files")
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_worker_that_missed_a_rerun_removes_the_earlier_export(cluster):
    cluster.run(*EXPORT)
    corrected_records = make_records(1000, seed=1)
    cluster.put_bytes("data", corrected_records, "--replace")
    cluster.kill("worker", 0)
    cluster.run(*EXPORT)
    cluster.start()
    wait_until(lambda: not list_export_directories(cluster, node_pattern="0"), "worker 0 has removed the old export")
    assert_same_records(read_export(list_export_directories(cluster)), corrected_records)


@pytest.mark.parametrize("interruption", ["cancel", "loss_of_the_only_replica"])
def test_unsuccessful_export_leaves_no_marker_and_is_retried(cluster, interruption):
    if interruption == "loss_of_the_only_replica":
        cluster.configure("coordinator", 0, input_wait_timeout="0s")
        cluster.restart("coordinator", 0)
    cluster.put_bytes("data", RECORDS, "--replace", "--replicas", 1)
    start_blocked_export(cluster)
    if interruption == "cancel":
        cluster.run("cancel", "job")
    else:
        cluster.kill("worker", 0)
    unblock_export(cluster)
    cluster.run("wait", "job", expected_exit_code=EXIT_CANCELLED if interruption == "cancel" else EXIT_FAILED)
    assert list_export_directories(cluster) == []
    cluster.start()
    wait_until(lambda: not list_containers(cluster), "the files are removed")
    cluster.run(*EXPORT)
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_refused_export_changes_nothing(cluster):
    cluster.run("export", "data", "night")
    directories = list_export_directories(cluster)
    (directories[0] / "_SUCCESS").rename(directories[0] / "_INCOMPLETE")
    roots = [directory.parent for directory in directories]
    wait_for_cleanups(roots)
    delete_export_directory(directories[1])
    expected_files = snapshot_files(roots)
    assert "completed export" in cluster.run(*EXPORT, expected_exit_code=EXIT_REFUSED).stderr
    assert snapshot_files(roots) == expected_files


def test_rerun_does_not_replace_imported_files(cluster):
    for index in range(WORKER_COUNT):
        cluster.configure("worker", index, import_roots=[str(disk / "export") for disk in cluster.list_disks(index)])
        cluster.kill("worker", index)
    cluster.start()
    cluster.run(*EXPORT)
    cluster.run("import", "exported", "--glob", "night")
    cluster.put_bytes("data", make_records(10), "--replace")
    assert "imported file of dataset exported" in cluster.run(*EXPORT, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


@pytest.mark.parametrize("full_disk_indexes", [[0], [0, 1]])
def test_export_avoids_full_disks(cluster, full_disk_indexes):
    cluster.put_bytes("data", RECORDS, "--replace", "--replicas", 1)
    for disk_index in full_disk_indexes:
        cluster.set_disk_fault(1, disk_index, "no_space")

    def count_full_disks():
        return sum(disk["available_bytes"] == 0 for disk in cluster.list_nodes()["worker-1"]["disks"])

    wait_until(lambda: count_full_disks() == len(full_disk_indexes), "the disks are full")
    cluster.run(*EXPORT)
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)
    assert list_names([cluster.list_disks(1)[0] / "export" / "night"]) == {"_SUCCESS"}


def test_export_avoids_a_root_that_cannot_be_written(cluster):
    root = cluster.list_disks(1)[0] / "export"
    root.rmdir()
    # Permissions do not stop root, but no directory can be created below a dangling link.
    root.symlink_to(root.parent / "unmounted" / "export")
    status = cluster.run_json(*EXPORT)
    assert status["counters"]["export_root_skipped"] == 1
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_export_writes_nothing_below_the_mount_point_of_a_disk_that_has_just_gone(cluster):
    disk = cluster.list_disks(1)[0]
    disk.rename(disk.with_name("disk-unmounted"))
    disk.mkdir()
    cluster.run(*EXPORT)
    assert list(disk.iterdir()) == []
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)
