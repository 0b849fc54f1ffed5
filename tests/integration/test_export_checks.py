"""An export's space, age, identity and holders are checked against their current state."""

import glob
import json
import shutil

import pytest

from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, list_exported_files, read_export, restart_with_roots
from harness.exports import wait_for_tasks
from harness.program import EXIT_FAILED, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records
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


def test_repeated_export_notices_a_file_of_an_older_export(cluster):
    for name in ("old", "night"):
        command = ["export", "data", name, "--job-id", name]
        cluster.run(*command)
    old_paths, new_paths = (list_exported_files(list_export_directories(cluster, name)) for name in ("old", "night"))
    cluster.run(*command)
    new_paths[0].write_bytes(bytes(new_paths[0].stat().st_size))
    shutil.copystat(old_paths[0], new_paths[0])
    cluster.run(*command, expected_exit_code=EXIT_REFUSED)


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


@pytest.mark.parametrize(
    "is_absolute", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="the paths may be equal"))]
)
def test_export_that_waits_for_input_delays_no_other_export(cluster, is_absolute):
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    cluster.put_bytes("scratch", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", cluster.directory / "shared/other" if is_absolute else "other", "--detach")
    cluster.run("unexport", ".", "--older-than", "7d", "--detach")
    cluster.run("export", "data", "night", timeout_seconds=10 if is_absolute else 120)


def start_worker_and_wait_for_removal(cluster, directory):
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start()
    wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, 2, "removal")


@pytest.mark.xfail(strict=True, reason="the marker's identity does not distinguish the copy from the original")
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


@pytest.mark.xfail(strict=True, reason="a touched file cannot be told from one that a copy has overwritten")
def test_returning_worker_removes_a_touched_export(cluster):
    cluster.run("export", "data", "night")
    directory = cluster.list_disks(2)[0] / "export/night"
    list_exported_files([directory])[0].touch()
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "night", "--job-id", "removal")
    start_worker_and_wait_for_removal(cluster, directory)
    assert list_exported_files([directory]) == []


@pytest.mark.xfail(strict=True, reason="the catalog does not learn that a user has deleted an export")
def test_holder_of_a_deleted_export_is_removed_without_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.rmtree(directory)
    cluster.run("unexport", "night", expected_exit_code=EXIT_NOT_FOUND)
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")


@pytest.mark.xfail(strict=True, reason="the catalog has no record of the export, as for one of release 0.4.1")
def test_holder_of_an_export_without_a_record_is_removed_only_by_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.copytree(directory.rename(directory.with_name("archive")), directory)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED)
