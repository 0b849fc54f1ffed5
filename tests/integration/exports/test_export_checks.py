"""An export's space, age, identity and holders are checked against their current state."""

import glob
import os
import shutil
import stat
import struct
import subprocess

import pytest

from harness.disk_images import use_disk_images
from harness.exports import (
    delete_export_directory,
    export_one_file,
    list_containers,
    list_export_directories,
    list_exported_files,
    read_export,
    restart_with_permission_checks,
    restart_with_roots,
    wait_for_cleanups,
)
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
            assert not list_containers(cluster)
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


def test_unexport_that_cannot_inspect_any_root_removes_nothing(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    restart_with_permission_checks(cluster)
    root = cluster.list_disks(0)[0] / "export"
    root.chmod(0)
    try:
        cluster.run("unexport", ".", "--older-than", "0s", expected_exit_code=EXIT_FAILED)
    finally:
        root.chmod(0o755)
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == ["night"]


@pytest.mark.parametrize("damage", [None, "overwrite", "truncation", "deletion", "unlinked_directory"])
@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_retry_writes_the_export_again_only_if_it_is_damaged(cluster, damage, options):
    command = ["export", "data", "night", *options, "--job-id", "night"]
    cluster.run(*command)
    directories = list_export_directories(cluster)
    path = list_exported_files(directories)[0]
    generation = path.parent.resolve()
    if damage == "overwrite":
        # The kernel's timestamps lag behind the clock.
        while path.stat().st_mtime_ns <= (path.parent / "_SUCCESS").stat().st_mtime_ns:
            path.write_bytes(bytes(path.stat().st_size))
    elif damage == "truncation":
        os.truncate(path, 100)
        os.utime(path, (0, 0))
    elif damage:
        (path if damage == "deletion" else path.parent).unlink()
    cluster.run(*command, expected_exit_code=EXIT_REFUSED if damage else 0)
    assert cluster.run_json(*command, "--retry-failed")["is_unchanged"] == (damage is None)
    assert (path.parent.resolve() == generation) == (damage is None)
    assert_same_records(read_export(directories), RECORDS)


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
        subprocess.run(["tar", "-chf", "night.tar", "night"], cwd=directory.parent, check=True)
        for path in directory.iterdir():
            path.unlink()
        subprocess.run(["tar", "-xf", "night.tar", "--keep-directory-symlink"], cwd=directory.parent, check=True)
    cluster.run(*command)


@pytest.mark.parametrize("options", [[], ["--retry-failed"]])
def test_repeated_export_checks_its_files_without_its_dataset(cluster, options):
    command = ["export", "data", "night", "--job-id", "night", *options]
    record_count = cluster.run_json(*command)["record_count"]
    cluster.run("rm", "data")
    for _ in range(2):
        status = cluster.run_json(*command)
        assert status["is_unchanged"] and status["record_count"] == record_count
    list_exported_files(list_export_directories(cluster))[0].unlink()
    exit_code = EXIT_NOT_FOUND if options else EXIT_REFUSED
    assert "missing or modified" in cluster.run(*command, expected_exit_code=exit_code).stderr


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


def test_waiting_export_does_not_undo_a_later_one_with_another_spelling(cluster):
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    cluster.put_bytes("scratch", RECORDS[100:], "--replicas", 1)
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", cluster.directory / "shared/night", "--replace", "--job-id", "first", "--detach")
    cluster.run("export", "data", "night", "--replace", "--job-id", "second", "--detach")
    cluster.start()
    cluster.run("wait", "second")
    assert cluster.run("wait", "first", expected_exit_code=None).exit_code in (0, EXIT_REFUSED)
    assert_same_records(read_export([cluster.directory / "shared/night"]), RECORDS)


def test_holder_of_a_deleted_export_is_removed_without_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        delete_export_directory(directory)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")


def test_holder_of_a_renamed_export_is_removed_only_by_force(cluster):
    cluster.run("export", "data", "night")
    for directory in list_export_directories(cluster):
        shutil.copytree(directory.rename(directory.with_name("archive")), directory)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED)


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
    for directory in list_export_directories(cluster):
        shutil.copytree(directory, directory.with_name("copy"))
    cluster.run("unexport", "night")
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
    wait_for_cleanups([directory])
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
    wait_for_cleanups([root])
    assert {path.stat().st_gid for path in root.rglob("*")} == {4321}


def test_unexport_succeeds_after_a_failover_during_its_removal(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    roots = [cluster.list_disks(index)[0] / "export" for index in range(2)]
    with use_disk_images(cluster, roots) as images:
        holder_index = export_one_file(cluster, "night")
        wait_for_cleanups(roots)
        cluster.kill_workers_and_wait(holder_index)
        images[1 - holder_index].freeze()
        cluster.run("unexport", "night", "--job-id", "removal", "--detach")
        cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "it removes")
        cluster.kill("coordinator", 0)
        images[1 - holder_index].thaw()
        cluster.start_process("coordinator", 0)
        cluster.run("wait", "removal")
        cluster.start()
        wait_until(lambda: not list_containers(cluster), "the export is gone")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a directory to another group")
def test_export_keeps_the_permissions_of_the_directory_that_it_replaces(cluster):
    directory = cluster.list_disks(0)[0] / "export/night"
    directory.mkdir()
    os.chown(directory, 0, 4321)
    directory.chmod(0o2710)
    # Version 2, and the entries user::rwx, user:1234:r-x, group::---, mask::r-x and other::---.
    entries = [(0x01, 7, -1), (0x02, 5, 1234), (0x04, 0, -1), (0x10, 5, -1), (0x20, 0, -1)]
    default_acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(directory, "system.posix_acl_default", default_acl)
    for options in ([], ["--replace"]):
        cluster.run("export", "data", "night", *options)
        assert directory.is_symlink() and stat.S_IMODE(directory.stat().st_mode) == 0o2710
        assert directory.resolve().parent.stat().st_mode & stat.S_IXOTH
        assert os.getxattr(directory, "system.posix_acl_default") == default_acl
        assert {path.stat().st_gid for path in [directory, *directory.iterdir()]} == {4321}
    wait_for_cleanups([directory.parent])
    assert len(list(directory.parent.iterdir())) == 2


def test_unexport_by_age_does_not_wait_for_an_export_into_another_directory(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    root = cluster.directory / "shared"
    restart_with_roots(cluster, lambda _: [root])
    cluster.put_bytes("scratch", RECORDS, "--replicas", 1)
    cluster.run("export", "scratch", "old/night")
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", "other", "--detach")
    cluster.run("unexport", root / "old", "--older-than", "0s")
    assert not (root / "old/night").exists()


def test_removal_by_age_ignores_a_foreign_path_beyond_path_max(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    root, name = cluster.list_disks(0)[0] / "export", "d" * 250
    try:
        subprocess.run(["mkdir", "-p", os.path.join(*[name] * 20)], cwd=root, check=True)
        result = cluster.run("unexport", ".", "--older-than", "0s", expected_exit_code=None)
    finally:
        subprocess.run(["rm", "-rf", name], cwd=root, check=True)
    assert result.exit_code == 0, result.stderr
    assert list_export_directories(cluster) == []


def test_removal_by_age_searches_a_deep_tree_within_the_memory_limit(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, threads=1, memory="64MiB")
    root = cluster.list_disks(0)[0] / "export"
    try:
        subprocess.run(["mkdir", "-p", root.joinpath(*["d"] * 1500)], check=True)
        cluster.run("unexport", ".", "--older-than", "0s")
    finally:
        subprocess.run(["rm", "-rf", root / "d"], check=True)
    assert cluster.get_peak_rss_bytes("worker", 0) <= 64 << 20


def test_cancelled_removal_is_not_undone_by_an_earlier_export(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.put_bytes("single", make_records(90_000), "--replicas", 1)
    roots = [cluster.list_disks(index)[0] / "export" for index in range(3)]
    with use_disk_images(cluster, roots[:1]) as (image,):
        cluster.run("export", "data", "night")
        for root in roots:
            (root / "latest").symlink_to("night")
        cluster.kill_workers_and_wait(2)
        cluster.run("export", "single", "night", "--replace", "--job-id", "earlier", "--detach")
        image.freeze()
        try:
            cluster.run("unexport", "latest", "--job-id", "removal", "--detach")
            cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "the removal has begun")
            cluster.run("cancel", "removal", expected_exit_code=EXIT_REFUSED)
        finally:
            image.thaw()
        wait_until(lambda: not list_export_directories(cluster, node_pattern="[01]"), "the export is gone")
        cluster.start()
        cluster.run("wait", "earlier", expected_exit_code=EXIT_REFUSED)
