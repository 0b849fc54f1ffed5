"""Exports and their cleanups delete only what pipesort has written, and what their job has selected."""

import os
import shutil
import subprocess

import pytest

from harness.api import Api
from harness.exports import (
    get_shared_export_root,
    list_containers,
    list_export_directories,
    list_exported_files,
    make_exports_importable,
    read_export,
    restart_with_roots,
    snapshot_files,
    submit_blocked_export,
    wait_for_cleanups,
)
from harness.program import EXIT_CANCELLED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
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
    wait_for_cleanups(list_export_directories(cluster, ""))


def start_workers_and_wait_for_cleanups(cluster):
    cluster.start()
    # Each worker runs its pending cleanups before it inspects a directory.
    cluster.run("unexport", "absent", expected_exit_code=EXIT_NOT_FOUND)


def test_returning_worker_leaves_an_export_that_was_renamed_into_a_removed_directory(cluster):
    root = get_shared_export_root(cluster)
    restart_with_roots(cluster, lambda _: [root])
    cluster.run("export", "data", "current")
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "new", "next")
    cluster.run("unexport", "current")
    (root / "next").rename(root / "current")
    start_workers_and_wait_for_cleanups(cluster)
    cluster.run("import", "archive", "--shared", "--glob", "current")
    assert_same_records(cluster.get_bytes("archive"), NEW_RECORDS)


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
    cluster.run(*command)
    cluster.run("import", "archive", "--shared", "--glob", "copy")
    (root / "night").unlink(missing_ok=True)
    (root / "copy").rename(root / "night")
    start_workers_and_wait_for_cleanups(cluster)
    assert_same_records(read_export([root / "night"]), OLD_RECORDS)


def test_copy_of_the_directory_of_a_down_worker_can_be_imported(cluster):
    cluster.run("export", "data", "night")
    shutil.copytree(cluster.list_disks(2)[0] / "export/night", cluster.list_disks(0)[0] / "import/copy")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    cluster.run("import", "archive", "--glob", "copy", "--worker", "worker-0")


def test_returning_worker_keeps_a_restored_copy_in_its_own_root(cluster):
    cluster.run("export", "data", "night")
    directories = list_export_directories(cluster)
    for directory in directories:
        shutil.copytree(directory, directory.with_name("backup"))
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    for directory in directories:
        directory.unlink(missing_ok=True)
        directory.with_name("backup").rename(directory)
    start_workers_and_wait_for_cleanups(cluster)
    assert list_containers(cluster) == []
    assert_same_records(read_export(directories), OLD_RECORDS)


@pytest.mark.parametrize("removed_name, kept_name", [("2027", "backup"), ("backup", "2027")])
def test_copy_of_a_parent_directory_is_another_export(cluster, removed_name, kept_name):
    """The copy has the ID of the original."""
    cluster.run("export", "data", "2027/night")
    for directory in list_export_directories(cluster, "2027"):
        wait_for_cleanups([directory])
        shutil.copytree(directory, directory.with_name("backup"), symlinks=True)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", f"{removed_name}/night")
    start_workers_and_wait_for_cleanups(cluster)
    assert list_export_directories(cluster, f"{removed_name}/*") == []
    assert_same_records(read_export(list_export_directories(cluster, f"{kept_name}/night")), OLD_RECORDS)


def test_renamed_export_is_replaced_and_removed_only_under_its_new_name(cluster):
    cluster.run("export", "data", "night")
    archives = [directory.rename(directory.with_name("archive")) for directory in list_export_directories(cluster)]
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.run("export", "new", "night", "--replace")
    cluster.run("unexport", "night")
    assert_same_records(read_export(archives), OLD_RECORDS)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "archive")
    start_workers_and_wait_for_cleanups(cluster)
    assert list_export_directories(cluster, "*") == []


def test_generation_without_a_link_is_deleted_only_on_request(cluster):
    cluster.run("export", "data", "night")
    generations = [directory.resolve() for directory in list_export_directories(cluster)]
    for directory in list_export_directories(cluster):
        directory.unlink()
    cluster.run("export", "data", "night")
    start_workers_and_wait_for_cleanups(cluster)
    assert_same_records(read_export(generations), OLD_RECORDS)
    cluster.run("unexport", "night")
    assert list_export_directories(cluster, "*") == []


def test_replacement_leaves_the_export_at_the_former_target_of_a_link(cluster):
    for year, records in (("2027", OLD_RECORDS), ("2028", NEW_RECORDS)):
        for root in list_export_directories(cluster, ""):
            (root / year).mkdir()
            (root / "current").unlink(missing_ok=True)
            (root / "current").symlink_to(year)
        cluster.put_bytes("data", records, "--replace")
        cluster.run("export", "data", "current/night", "--replace")
    cluster.run("unexport", "current/night")
    assert_same_records(read_export(list_export_directories(cluster, "2027/night")), OLD_RECORDS)


def test_replacement_keeps_the_hidden_files_of_a_user(cluster):
    cluster.run("export", "data", "night")
    directory = list_export_directories(cluster)[0]
    (directory / "_schema").write_text("foreign")
    cluster.run("export", "data", "night", "--replace")
    wait_for_cleanups([directory.parent])
    assert [path.name for path in directory.parent.glob("night.kept-*/*")] == ["_schema"]


@pytest.mark.parametrize("command", [["unexport", "night"], ["export", "data", "night", "--replace"]])
def test_files_beside_a_generation_outlive_it(cluster, command):
    cluster.run("export", "data", "night")
    generation = list_export_directories(cluster)[0].resolve()
    paths = [generation.parent / "report.txt", generation.parent / "work/notes.txt"]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("foreign")
    cluster.run(*command)
    wait_until(lambda: not generation.exists(), "the generation is deleted")
    assert "export_root_skipped" not in cluster.run_json("export", "data", "night", "--replace")["counters"]
    assert [path.read_text() for path in paths] == ["foreign"] * 2


@pytest.mark.parametrize("command", [["unexport", "backup"], ["export", "data", "backup", "--replace"]])
def test_copy_of_the_link_does_not_select_the_export(cluster, command):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        subprocess.run(["cp", "-r", "night", "backup"], cwd=directory.parent, check=True)
    assert "is no copy" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), cluster.get_bytes("data"))


def test_export_does_not_move_an_export_below_its_directory(cluster):
    cluster.run("export", "data", "night/_day")
    assert "holds the directory" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster, "night/_day")), cluster.get_bytes("data"))


def test_returning_worker_removes_an_original_after_a_change_of_its_metadata(cluster):
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night")
    [directory] = list_export_directories(cluster)
    directory.chmod(0o700)
    (directory / "_SUCCESS").chmod(0o600)
    (directory / "_SUCCESS").touch()
    os.link(list_exported_files([directory])[0], cluster.directory / "link")
    cluster.start()
    wait_until(lambda: not directory.exists(), "the export is gone")


def test_copy_of_an_export_is_removed_only_by_the_workers_that_find_it(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.copytree(directory, directory.with_name("copy"))
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "copy")
    start_workers_and_wait_for_cleanups(cluster)
    assert list_export_directories(cluster, "copy") == [cluster.list_disks(2)[0] / "export/copy"]
    cluster.run("unexport", "copy")
    assert list_export_directories(cluster, "copy") == []
    assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)


def test_cancelled_retry_keeps_the_confirmed_export(cluster):
    cluster.run(*RETRY)
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    submit_blocked_export(cluster, "job", *RETRY)
    cancel_export(cluster, "job")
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
    assert "imported file" in cluster.run("wait", "job", expected_exit_code=EXIT_REFUSED).stderr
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


@pytest.mark.parametrize("arguments", [["night/"], [".", "--older-than", "0s"]], ids=["by-name", "by-age"])
def test_export_replaces_a_part_whose_removal_is_pending(start_cluster, arguments):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run("export", "data", "night")
    cluster.put_bytes("new", NEW_RECORDS, "--replicas", 3)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", *arguments)
    cluster.kill_workers_and_wait(0, 1)
    cluster.start_process("worker", 2)
    wait_until(lambda: cluster.list_nodes()["worker-2"]["state"] == "up", "worker 2 is up")
    cluster.run("export", "new", "night")
    assert_same_records(read_export(list_export_directories(cluster)), NEW_RECORDS)
