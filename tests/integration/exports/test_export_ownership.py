"""Exports and their cleanups delete only the files that pipesort has written, and that their job has inspected."""

import os
import shutil
import time

import pytest

from harness.api import Api
from harness.exports import (
    find_export_error,
    get_shared_export_root,
    list_export_directories,
    list_exported_files,
    make_exports_importable,
    read_export,
    read_latest_export,
    restart_with_roots,
    snapshot_files,
    submit_blocked_export,
    wait_for_tasks,
)
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

OLD_RECORDS, NEW_RECORDS = make_records(60_000, seed=1), make_records(70_000, seed=2)
RETRY = ["export", "data", "night", "--job-id", "job", "--retry-failed"]
UNLISTED_NAME = "part-0000099-000000000000000.dat"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", OLD_RECORDS)
    return cluster


def cancel_export(cluster, job_id):
    cluster.run("cancel", job_id)
    cluster.throttle_workers("1GB/s")
    wait_until(lambda: find_export_error(list_export_directories(cluster)) is None, "only the old export is left", 30)


def test_returning_worker_leaves_an_export_that_was_renamed_into_a_removed_directory(cluster):
    root = get_shared_export_root(cluster)
    restart_with_roots(cluster, lambda _: [root])
    cluster.run("export", "data", "current")
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "new", "next")
    cluster.run("unexport", "current", "--job-id", "removal")
    (root / "next").rename(root / "current")
    cluster.start()
    wait_for_tasks(cluster, 2, "removal")
    cluster.run("import", "archive", "--shared", "--glob", "current")
    assert_same_records(cluster.get_bytes("archive"), NEW_RECORDS)


def test_returning_worker_finishes_a_removal_that_has_left_no_marker(cluster):
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(2)
    [directory] = list_export_directories(cluster, node_pattern="2")
    content = directory.rename(cluster.directory / "content")
    directory.mkdir()
    content.rename(directory / ".attempt-0000000000000001-0000000000000001")
    cluster.run("unexport", "night")
    cluster.start()
    wait_until(lambda: not directory.exists(), "the staged records are gone")


def test_export_whose_removal_is_pending_is_not_imported(cluster):
    """Worker 0 can read the export root of worker 2."""
    cluster.run("export", "data", "night")
    cluster.configure("worker", 0, import_roots=[str(cluster.list_disks(2)[0] / "export")])
    cluster.restart("worker", 0)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    command = ["import", "archive", "--glob", "night", "--worker", "worker-0"]
    assert "being removed" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    cluster.start()
    wait_until(lambda: not list_export_directories(cluster), "the export is gone")


def test_files_that_another_worker_has_imported_from_a_down_worker_are_not_removed(cluster):
    cluster.run("export", "data", "night")
    cluster.configure("worker", 0, import_roots=[str(cluster.list_disks(2)[0] / "export")])
    cluster.restart("worker", 0)
    cluster.run("import", "archive", "--glob", "night", "--worker", "worker-0")
    cluster.kill_workers_and_wait(2)
    for command in (["unexport", "night"], ["export", "data", "night", "--replace"]):
        assert "imported file" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("command", [["unexport", "night"], ["export", "data", "night", "--replace"]])
def test_copy_of_a_removed_export_can_be_imported_and_restored_while_a_worker_is_down(cluster, command):
    root = get_shared_export_root(cluster)
    restart_with_roots(cluster, lambda _: [root])
    cluster.run("export", "data", "night")
    shutil.copytree(root / "night", root / "copy")
    cluster.kill_workers_and_wait(2)
    cluster.run(*command, "--job-id", "removal")
    wait_until(lambda: not list(root.glob("night/.replaced-*")), "the backup is gone")
    cluster.run("import", "archive", "--shared", "--glob", "copy")
    shutil.rmtree(root / "night", ignore_errors=True)
    (root / "copy").rename(root / "night")
    cluster.start()
    wait_for_tasks(cluster, 2, "removal")
    wait_until(lambda: find_export_error([root / "night"]) is None, "the worker has released its claim", 30)
    assert_same_records(read_export([root / "night"]), OLD_RECORDS)


def test_copy_of_the_directory_of_a_down_worker_can_be_imported(cluster):
    cluster.run("export", "data", "night")
    shutil.copytree(cluster.list_disks(2)[0] / "export/night", cluster.list_disks(0)[0] / "import/copy")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    cluster.run("import", "archive", "--glob", "copy", "--worker", "worker-0")


def rename_directory(backup, directory):
    shutil.rmtree(directory, ignore_errors=True)
    backup.rename(directory)


def copy_directory(backup, directory):
    """The copy has the mtimes of the original, and can get its inode numbers."""
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(backup, directory)


def overwrite_files(backup, directory):
    shutil.copytree(backup, directory, copy_function=shutil.copyfile, dirs_exist_ok=True)


def copy_missing_files(backup, directory):
    """Like rsync, it leaves the directory of the down worker untouched."""
    if not directory.exists():
        shutil.copytree(backup, directory)


@pytest.mark.parametrize("restore_export", [rename_directory, copy_directory, overwrite_files, copy_missing_files])
def test_returning_worker_keeps_a_restored_copy_in_its_own_root(cluster, restore_export):
    cluster.run("export", "data", "night")
    directories = list_export_directories(cluster)
    for directory in directories:
        shutil.copytree(directory, directory.with_name("backup"))
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night", "--job-id", "removal")
    for directory in directories:
        restore_export(directory.with_name("backup"), directory)
    expected_files = list_exported_files(directories)
    restored_directory = cluster.list_disks(2)[0] / "export/night"
    mtime_ns = restored_directory.stat().st_mtime_ns
    cluster.start()
    wait_until(
        lambda: not restored_directory.exists() or restored_directory.stat().st_mtime_ns != mtime_ns,
        "the removal has claimed the directory",
    )
    wait_for_tasks(cluster, 2, "removal")
    assert list_exported_files(directories) == expected_files


def test_returning_worker_removes_an_original_after_a_change_of_its_metadata(cluster):
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    [directory] = list_export_directories(cluster)
    directory.chmod(0o700)
    os.link(list_exported_files([directory])[0], cluster.directory / "link")
    cluster.start()
    wait_until(lambda: not directory.exists(), "the export is gone")


def test_copy_of_an_export_is_removed_only_if_all_workers_inspect_it(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.copytree(directory, directory.with_name("copy"))
    cluster.kill_workers_and_wait(2)
    assert "[worker-2] are down" in cluster.run("unexport", "copy", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster, "copy")), OLD_RECORDS)
    cluster.start()
    cluster.run("unexport", "copy")
    assert list_export_directories(cluster, "copy") == []
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_cancelled_retry_keeps_the_confirmed_export(cluster):
    cluster.run(*RETRY)
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    submit_blocked_export(cluster, "job.2", *RETRY)
    cancel_export(cluster, "job.2")
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_cancelled_replacement_with_a_forgotten_job_id_keeps_the_confirmed_export(cluster):
    cluster.configure("coordinator", 0, max_finished_job_count=1)
    cluster.restart("coordinator", 0)
    cluster.run(*RETRY, "--replace")
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    cluster.run("status", "job", expected_exit_code=EXIT_NOT_FOUND)
    submit_blocked_export(cluster, "job", *RETRY, "--replace")
    cancel_export(cluster, "job")
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_retry_leaves_the_export_of_a_job_whose_id_resembles_an_attempt(cluster):
    cluster.run("export", "data", "night", "--job-id", "job.11")
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    assert "completed export" in cluster.run(*RETRY, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_restored_export_has_no_incomplete_marker(cluster):
    cluster.kill_workers_and_wait(0)
    cluster.run("export", "data", "night", "--job-id", "first")
    cluster.start()
    wait_for_tasks(cluster, 0, "first")
    submit_blocked_export(cluster, "job", *RETRY, "--replace")
    cancel_export(cluster, "job")
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_retry_is_refused_if_a_worker_that_is_down_has_imported_files(cluster):
    make_exports_importable(cluster)
    cluster.run(*RETRY)
    cluster.run("import", "archive", "--glob", "night", "--worker", "worker-2")
    cluster.kill_workers_and_wait(2)
    assert "imported file of dataset archive" in cluster.run(*RETRY, expected_exit_code=EXIT_REFUSED).stderr


def test_link_does_not_hide_the_imported_files_of_a_worker_that_is_down(cluster):
    make_exports_importable(cluster)
    cluster.run("export", "data", "night")
    cluster.run("import", "archive", "--glob", "night", "--worker", "worker-2")
    for root in list_export_directories(cluster, ""):
        (root / "latest").symlink_to("night")
    cluster.kill_workers_and_wait(2)
    assert "imported file" in cluster.run("unexport", "latest", expected_exit_code=EXIT_REFUSED).stderr


def test_retry_waits_for_a_running_import_of_its_files(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    make_exports_importable(cluster)
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run(*RETRY)
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    cluster.pause("worker", 1)
    cluster.run("import", "archive", "--glob", "night", "--job-id", "import", "--detach")
    assert cluster.run_json(*RETRY, "--detach")["state"] == "queued"
    cluster.resume("worker", 1)
    cluster.run("wait", "import")
    assert "imported file" in cluster.run("wait", "job.2", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_imported_files_of_a_removed_dataset_stay_while_it_has_a_reader(cluster):
    make_exports_importable(cluster)
    cluster.run("export", "data", "night")
    cluster.run("import", "archive", "--glob", "night")
    lease_id = Api(cluster).call("POST", "/v1/datasets/archive/leases")["lease_id"]
    cluster.run("rm", "archive")
    directories = list_export_directories(cluster)
    for command in (["get", "data", list_exported_files(directories)[0]], ["unexport", "night"]):
        assert "imported file" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(directories), OLD_RECORDS)
    Api(cluster).call("DELETE", f"/v1/leases/{lease_id}")
    cluster.run("unexport", "night")


def test_get_leaves_a_file_that_was_imported_during_the_download(cluster):
    path = cluster.write_import_file(0, 0, "part-0", NEW_RECORDS)
    cluster.throttle_workers("10kB/s")
    download = cluster.spawn("get", "data", path)
    wait_until(lambda: any(b"read_dataset" in log.read_bytes() for log in cluster.list_logs()), "the download starts")
    cluster.run("import", "raw", "--glob", "part-0")
    cluster.throttle_workers("1GB/s")
    assert "imported file of dataset raw" in download.wait(EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("raw"), NEW_RECORDS)


@pytest.mark.parametrize("name", ["part-0000000-000000000000000.totals.dat", UNLISTED_NAME])
def test_file_that_the_marker_does_not_list_is_foreign(cluster, name):
    cluster.run("export", "data", "night")
    directory = list_export_directories(cluster)[0]
    (directory / name).write_text("foreign")
    assert name in cluster.run("export", "data", "night", "--replace", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("unexport", "night")
    assert list_export_directories(cluster) == [directory] and os.listdir(directory) == [name]


def test_unfinished_directory_of_a_producer_is_no_export(cluster):
    make_exports_importable(cluster)
    directory = cluster.list_disks(0)[0] / "export" / "night"
    directory.mkdir()
    (directory / "_INCOMPLETE").touch()
    (directory / "part-00001-20270108.dat").write_bytes(NEW_RECORDS)
    expected_files = snapshot_files([directory])
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == []
    assert "another program" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr
    assert "unfinished" in cluster.run("import", "raw", "--glob", "night", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert snapshot_files([directory]) == expected_files


def test_unexport_that_is_cancelled_during_its_inspection_removes_nothing(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="120s")
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run("export", "data", "night")
    cluster.pause("worker", 1)
    cluster.run("unexport", "night", "--job-id", "removal", "--detach")
    cluster.run("cancel", "removal")
    cluster.resume("worker", 1)
    cluster.run("wait", "removal", expected_exit_code=EXIT_CANCELLED)
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def create_backups(cluster, name):
    directories = list_export_directories(cluster, name)
    return {path: shutil.copytree(path, cluster.directory / f"copy-{index}") for index, path in enumerate(directories)}


def restore_and_start_worker(cluster, backups):
    """Returns once worker 2 has run its part of the job `removal`."""
    for directory, backup in backups.items():
        copy_missing_files(backup, directory)
    directory = list(backups)[-1]
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start()
    wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, 2, "removal")


def test_restored_export_stays_although_the_first_worker_never_had_it(cluster):
    cluster.run("export", "data", "out/earlier")
    cluster.kill_workers_and_wait(0)
    cluster.run("export", "data", "out/night")
    cluster.start()
    backups = create_backups(cluster, "out/night")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "out", "--older-than", "0s", "--job-id", "removal")
    restore_and_start_worker(cluster, backups)
    assert read_latest_export(list(backups)) == OLD_RECORDS


def test_restored_export_stays_after_a_failover_during_the_removal(cluster):
    """The failover hits the step remove in most runs."""
    for index in range(1200):
        cluster.write_import_file(index % 3, 0, f"in/{index}", OLD_RECORDS[:1000])
    cluster.run("import", "small", "--glob", "in")
    cluster.run("export", "small", "night")
    backups = create_backups(cluster, "night")
    cluster.kill_workers_and_wait(2)
    removal = cluster.spawn("unexport", "night", "--job-id", "removal")
    deadline = time.monotonic() + 60
    while any((directory / "_SUCCESS").exists() for directory in list(backups)[:2]):
        assert time.monotonic() < deadline
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    removal.wait()
    restore_and_start_worker(cluster, backups)
    assert read_latest_export(list(backups)) == 1200 * OLD_RECORDS[:1000]


def test_export_replaces_a_part_whose_removal_is_pending(start_cluster):
    """The removal on worker 2 waits for workers 0 and 1, which are down."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run("export", "data", "night")
    cluster.put_bytes("new", NEW_RECORDS, "--replicas", 3)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(0, 1)
    cluster.start_process("worker", 2)
    wait_until(lambda: cluster.list_nodes()["worker-2"]["state"] == "up", "worker 2 is up")
    cluster.run("export", "new", "night")
    assert_same_records(read_export(list_export_directories(cluster)), NEW_RECORDS)


def test_holder_of_a_replaced_export_with_a_copied_directory_is_removed_without_force(cluster):
    cluster.run("export", "data", "night")
    directory = list_export_directories(cluster)[0]
    shutil.copytree(directory.rename(cluster.directory / "old-disk"), directory)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "data", "night", "--replace")
    cluster.run("nodes", "remove", "worker-2")


def test_export_does_not_replace_a_restored_part_whose_removal_has_ended(start_cluster):
    """The removal stays pending for worker 3, which has no part."""
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", OLD_RECORDS, "--replicas", 4)
    cluster.kill_workers_and_wait(3)
    cluster.run("export", "data", "night")
    backups = create_backups(cluster, "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night", "--job-id", "removal")
    for directory, backup in backups.items():
        copy_missing_files(backup, directory)
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start_process("worker", 2)
    wait_until(lambda: directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, 2, "removal")
    cluster.kill_workers_and_wait(0, 1)
    cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED)
    assert read_latest_export(list(backups)) == OLD_RECORDS


@pytest.mark.parametrize("node_count", [4, 5])
def test_restored_export_stays_although_three_workers_had_an_unusable_root(start_cluster, node_count):
    cluster = start_cluster(nodes=node_count, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run("export", "data", "night")
    backups = create_backups(cluster, "night")
    spare_roots = [cluster.directory / f"spare-{index}" for index in range(node_count)]
    restart_with_roots(cluster, lambda index: [cluster.list_disks(index)[0] / "export", spare_roots[index]])
    for root in spare_roots[:3]:
        root.rmdir()
    cluster.kill_workers_and_wait(node_count - 1)
    cluster.run("unexport", "night", "--job-id", "removal", expected_exit_code=EXIT_FAILED)
    for directory, backup in backups.items():
        copy_missing_files(backup, directory)
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start()
    wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, node_count - 1, "removal")
    assert (directory / "_SUCCESS").exists()
