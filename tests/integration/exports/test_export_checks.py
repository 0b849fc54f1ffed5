"""An export's space, age, identity and holders are checked against their current state."""

import glob
import json
import os
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, list_exported_files, read_export, restart_with_roots
from harness.exports import export_one_file
from harness.exports import count_started_tasks, read_markers, restart_with_permission_checks, wait_for_tasks
from harness.program import BINARY, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.stored_files import set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records(60_000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    return cluster


@pytest.mark.parametrize("node_count", [1, 2])
def test_export_writes_nothing_to_a_root_that_lacks_space(start_cluster, node_count):
    cluster = start_cluster(nodes=node_count, disks=1)
    cluster.put_bytes("data", RECORDS)
    root = cluster.list_disks(0)[0] / "export"
    with use_disk_images(cluster, [root]):
        (root / "filler").write_bytes(bytes(shutil.disk_usage(root).free - 1_000_000))
        if node_count == 1:
            assert "not enough space" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr
            assert not (root / "night").exists()
        else:
            assert "task_retried" not in cluster.run_json("export", "data", "night")["counters"]
            assert list_exported_files([root / "night"]) == []
            assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_new_export_is_not_old_after_a_clock_correction(cluster, monkeypatch):
    cluster.run("export", "data", "night")
    cluster.kill("coordinator", 0)
    with monkeypatch.context() as context:
        context.setenv("LD_PRELOAD", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0])
        context.setenv("FAKETIME", "+30d")
        context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.start_process("coordinator", 0)
    cluster.run("export", "data", "other")
    cluster.restart("coordinator", 0)
    assert cluster.run_json("unexport", ".", "--older-than", "7d")["export_directories"] == []
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == ["night", "other"]


def test_unexport_begins_no_removal_if_every_inspection_fails(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    restart_with_permission_checks(cluster)
    root = cluster.list_disks(0)[0] / "export"
    root.chmod(0)
    try:
        cluster.run("unexport", ".", "--older-than", "0s", "--job-id", "removal", expected_exit_code=EXIT_FAILED)
    finally:
        root.chmod(0o755)
    assert count_started_tasks(cluster, 0, "removal") == 1
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == ["night"]


def test_repeated_export_notices_a_file_of_an_older_export(cluster):
    for name in ("old", "night"):
        command = ["export", "data", name, "--job-id", name]
        cluster.run(*command)
    old_paths, new_paths = (list_exported_files(list_export_directories(cluster, name)) for name in ("old", "night"))
    cluster.run(*command)
    new_paths[0].write_bytes(bytes(new_paths[0].stat().st_size))
    shutil.copystat(old_paths[0], new_paths[0])
    cluster.run(*command, expected_exit_code=EXIT_REFUSED)


def test_repeated_export_accepts_an_export_that_tar_has_restored(cluster):
    command = ["export", "data", "night", "--job-id", "night"]
    cluster.run(*command)
    for directory in list_export_directories(cluster):
        subprocess.run(["tar", "-cf", "night.tar", "--remove-files", "night"], cwd=directory.parent, check=True)
        subprocess.run(["tar", "-xf", "night.tar"], cwd=directory.parent, check=True)
    cluster.run(*command)


def test_repeated_verify_fails_for_an_unavailable_dataset(cluster):
    command = ["verify", "data", "--job-id", "first", "--retry-failed"]
    cluster.run(*command)
    for path in cluster.list_managed_files():
        if path.suffix == ".dat":
            path.unlink()
    cluster.run("verify", "data", expected_exit_code=EXIT_FAILED)
    assert cluster.run(*command, expected_exit_code=None).exit_code in (EXIT_FAILED, EXIT_REFUSED)


def test_directory_of_a_running_spark_job_is_refused(cluster):
    (cluster.list_disks(0)[0] / "export/night/_temporary").mkdir(parents=True)
    assert "_temporary" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("is_absolute", [False, True])
def test_export_that_waits_for_input_delays_no_other_export(cluster, is_absolute):
    set_repair_delay(cluster, "1h")
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    cluster.put_bytes("scratch", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(2)
    directory = cluster.directory / "shared/other" if is_absolute else "other"
    cluster.run("export", "scratch", directory, "--job-id", "waiting", "--detach")
    cluster.run("unexport", ".", "--older-than", "7d", "--job-id", "removal", "--detach")
    cluster.run("export", "data", "night")
    cluster.run("wait", "removal")
    # No job runs now, so the submission itself must start an export.
    assert cluster.run_json("export", "data", "day", "--detach")["state"] != "queued"
    assert cluster.run_json("status", "waiting")["state"] == "queued"


def test_export_stays_behind_a_waiting_export_whose_absolute_path_may_be_its_own(cluster):
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    cluster.put_bytes("scratch", RECORDS[100:], "--replicas", 1)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", cluster.directory / "shared/night", "--job-id", "first", "--detach")
    cluster.run("export", "data", "night", "--replace", "--job-id", "second", "--detach")
    cluster.start()
    for job_id in ("first", "second"):
        cluster.run("wait", job_id)
    assert_same_records(read_export([cluster.directory / "shared/night"]), RECORDS)


def start_worker_and_wait_for_removal(cluster, directory):
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start()
    wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, 2, "removal")


@pytest.mark.parametrize("has_identity", [True, False], ids=["overwritten-in-place", "release-0.4.1"])
def test_returning_worker_keeps_a_copy_with_the_identity_of_the_original(cluster, has_identity):
    cluster.run("export", "data", "night")
    directory = cluster.list_disks(2)[0] / "export/night"
    backup = shutil.copytree(directory, cluster.directory / "backup")
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night", "--job-id", "removal")
    if not has_identity:
        marker = json.loads((backup / "_SUCCESS").read_text())
        del marker["identity"]
        (backup / "_SUCCESS").write_text(json.dumps(marker))
        shutil.rmtree(directory)
    shutil.copytree(backup, directory, dirs_exist_ok=True)
    start_worker_and_wait_for_removal(cluster, directory)
    assert list_exported_files([directory])
    assert "export_kept" in Path(cluster.get_process("worker", 2)["log"]).read_text()


def test_export_without_an_identity_is_removed_only_if_all_workers_inspect_it(cluster):
    cluster.run("export", "data", "night")
    for directory, marker in read_markers(list_export_directories(cluster)).items():
        del marker["identity"]
        (directory / "_SUCCESS").write_text(json.dumps(marker))
    cluster.kill_workers_and_wait(2)
    assert "release 0.4.1" in cluster.run("unexport", "night", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)
    cluster.start()
    cluster.run("unexport", "night")
    assert list_export_directories(cluster) == []


def test_returning_worker_removes_a_touched_export(cluster):
    cluster.run("export", "data", "night")
    directory = cluster.list_disks(2)[0] / "export/night"
    list_exported_files([directory])[0].touch()
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night", "--job-id", "removal")
    start_worker_and_wait_for_removal(cluster, directory)
    assert list_exported_files([directory]) == []


def test_holder_of_a_deleted_export_is_removed_without_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.rmtree(directory)
    cluster.run("unexport", "night", expected_exit_code=EXIT_NOT_FOUND)
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")


def test_holder_of_a_renamed_export_is_removed_only_by_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.copytree(directory.rename(directory.with_name("archive")), directory)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED)


def test_holder_of_a_removed_copy_is_removed_without_force_if_the_original_is_gone(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        backup = shutil.copytree(directory, directory.with_name("backup"))
        shutil.rmtree(directory)
        backup.rename(directory)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")


def test_unexport_of_the_former_name_does_not_release_the_holder_of_a_renamed_export(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        directory.rename(directory.with_name("archive"))
    cluster.run("unexport", "night", expected_exit_code=EXIT_NOT_FOUND)
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an export job creates the record of its holders")
def test_holder_of_an_export_without_a_record_is_removed_only_by_force(cluster):
    """The copies stand for an export of release 0.4.1."""
    cluster.run("export", "data", "night")
    directories = list_export_directories(cluster)
    for directory in directories:
        shutil.copytree(directory, directory.parents[1] / "backup")
    cluster.run("unexport", "night")
    for directory in directories:
        (directory.parents[1] / "backup").rename(directory)
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED)


def test_group_can_read_an_export_under_any_umask(start_cluster):
    previous_umask = os.umask(0o077)
    try:
        cluster = start_cluster(nodes=1, disks=1)
    finally:
        os.umask(previous_umask)
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "nights/1")
    [directory] = list_export_directories(cluster, "nights")
    assert all(path.stat().st_mode & stat.S_IRGRP for path in [directory, *directory.rglob("*")])


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory to another group")
def test_export_inherits_the_group_of_its_root_under_any_umask(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    cluster.stop()
    root = cluster.list_disks(0)[0] / "export"
    os.chown(root, 0, 4321)
    root.chmod(0o2750)
    command = ["setpriv", "--bounding-set=-fsetid", BINARY, "cluster", "start", "--directory", cluster.directory]
    subprocess.run(command, check=True, umask=0o077)
    cluster.run("export", "data", "night")
    assert {path.stat().st_gid for path in root.rglob("*")} == {4321}


def test_export_that_lies_only_on_a_down_worker_is_reported(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.kill_workers_and_wait(0)
    cluster.run("export", "data", "night")
    cluster.start()
    cluster.kill_workers_and_wait(1)
    assert "export_kept" in cluster.run_json("export", "data", "night", "--replace")["counters"]
    assert "only on workers [worker-1]" in cluster.run("unexport", "night", expected_exit_code=EXIT_FAILED).stderr
    cluster.start()
    cluster.run("unexport", "night")
    assert list_exported_files(list_export_directories(cluster)) == []


def test_unexport_of_an_absolute_root_stays_behind_a_waiting_export(cluster):
    root = cluster.directory / "shared"
    restart_with_roots(cluster, lambda _: [root])
    cluster.put_bytes("scratch", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", "night", "--job-id", "first", "--detach")
    cluster.run("unexport", root, "--older-than", "0s", "--job-id", "second", "--detach")
    cluster.start()
    for job_id in ("first", "second"):
        cluster.run("wait", job_id)
    assert list_exported_files([root / "night"]) == []


def test_unexport_remembers_the_export_of_a_down_holder_after_a_failover(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    roots = [cluster.list_disks(index)[0] / "export" for index in range(2)]
    with use_disk_images(cluster, roots) as images:
        holder_index = export_one_file(cluster, "night")
        root, image = roots[1 - holder_index], images[1 - holder_index]
        cluster.kill_workers_and_wait(holder_index)
        image.freeze()
        cluster.run("unexport", "night", "--job-id", "removal", "--detach")
        cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "it removes")
        wait_until(lambda: count_started_tasks(cluster, 1 - holder_index, "removal") > 1, "the attempt is committed")
        cluster.kill("coordinator", 0)
        image.thaw()
        # The worker may abandon its task without a leader, so the test completes the removal.
        shutil.rmtree(root / "night", ignore_errors=True)
        cluster.start_process("coordinator", 0)
        cluster.run("wait", "removal")
