"""A worker that has missed a removal keeps an export that a user has restored, and removes one that nobody has."""

import glob
import os
import shutil
import time
from contextlib import suppress

import pytest

from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, restart_with_roots, submit_blocked_export, wait_for_tasks
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.records import make_records
from harness.small_disks import mount_tmpfs
from harness.waiting import wait_until

RECORDS = make_records(30_000)


def check_restore_in_place_survives_removal(cluster, directory):
    """Worker 1 is down, and `directory` has its part of the export `night`."""
    backup = shutil.copytree(directory, cluster.directory / "backup")
    cluster.run("unexport", "night", "--job-id", "removal")
    # The kernel's timestamps lag behind the clock.
    ctime_ns = time.time_ns() + 1_000_000
    while (directory / "_SUCCESS").stat().st_ctime_ns <= ctime_ns:
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.start()
    # The first task of the job on worker 1 is its deferred removal.
    wait_for_tasks(cluster, 1, "removal")
    assert (directory / "_SUCCESS").exists()


@pytest.mark.parametrize("clock_offset", ["+0d", "+1d"])
def test_restore_in_place_survives_a_removal_by_a_leader_with_a_clock_offset(start_cluster, monkeypatch, clock_offset):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    cluster.kill("coordinator", 0)
    with monkeypatch.context() as context:
        context.setenv("LD_PRELOAD", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0])
        context.setenv("FAKETIME", clock_offset)
        context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        cluster.start_process("coordinator", 0)
    cluster.start()
    cluster.kill_workers_and_wait(1)
    check_restore_in_place_survives_removal(cluster, cluster.list_disks(1)[0] / "export/night")


def test_restore_in_place_survives_a_removal_after_a_failed_replacement(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, threads=1, failure_timeout="3s")
    page_size = os.sysconf("SC_PAGESIZE")
    cluster.put_bytes("data", RECORDS)
    cluster.put_bytes("new", make_records(page_size), "--replicas", 2)
    root = tmp_path / "root-0"
    with mount_tmpfs(root, 16 << 20):
        try:
            restart_with_roots(cluster, lambda index: [tmp_path / f"root-{index}"])
            cluster.run("export", "data", "night")
            cluster.kill_workers_and_wait(1)
            # The replacement has room for its records and _INCOMPLETE, but not for _SUCCESS.
            (root / "filler").write_bytes(bytes((os.statvfs(root).f_bavail - 101) * page_size))
            cluster.run("export", "new", "night", "--replace", expected_exit_code=None)
            wait_until(lambda: (root / "night/_SUCCESS").exists(), "the rollback has ended")
            (root / "filler").unlink()
            check_restore_in_place_survives_removal(cluster, tmp_path / "root-1/night")
        finally:
            cluster.stop()


def test_restore_on_a_worker_that_is_no_reference_survives_a_cancelled_removal(start_cluster):
    """Workers 0 to 2 have an unusable root, worker 3 gets its part back, and worker 4 is down."""
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    roots = [cluster.list_disks(index)[0] / "export" for index in range(5)]
    spare_roots = [cluster.directory / f"spare-{index}" for index in range(5)]
    with use_disk_images(cluster, roots[:1]) as [image]:
        cluster.run("export", "data", "night")
        backup = shutil.copytree(roots[3] / "night", cluster.directory / "backup")
        restart_with_roots(cluster, lambda index: [roots[index], spare_roots[index]])
        for root in spare_roots[:3]:
            root.rmdir()
        cluster.kill_workers_and_wait(4)
        image.freeze()
        cluster.run("unexport", "night", "--job-id", "removal", "--detach")
        wait_until(lambda: not (roots[3] / "night").exists(), "worker 3 has removed its part")
        cluster.run("cancel", "removal", expected_exit_code=EXIT_REFUSED)
        image.thaw()
        wait_for_tasks(cluster, 3, "removal", 2)
        # The coordinator gets the report of the cleanup before those of this job.
        cluster.run("unexport", "night", "--dry-run", expected_exit_code=EXIT_FAILED)
        shutil.copytree(backup, roots[3] / "night")
        directory = roots[4] / "night"
        mtime_ns = directory.stat().st_mtime_ns
        cluster.start()
        wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
        wait_for_tasks(cluster, 4, "removal")
        assert (directory / "_SUCCESS").exists()


def test_returning_worker_removes_an_export_after_its_own_rollback(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "night")
    roots = [cluster.list_disks(index)[0] / "export" for index in range(3)]
    with use_disk_images(cluster, roots[1:2]) as [image]:
        submit_blocked_export(cluster, "job", "export", "data", "night", "--replace", "--job-id", "job")
        image.freeze()
        cluster.throttle_workers("1GB/s")
        wait_until(lambda: list(roots[0].glob("night/.attempt-*/retired")), "worker 0 has made its backup")
        cluster.kill("worker", 0)
        cluster.run("cancel", "job")
        image.thaw()
        cluster.wait_until_down(0)
        cluster.run("unexport", "night")
        cluster.start()
        wait_until(lambda: not list_export_directories(cluster), "the export is gone")


def test_export_that_replaces_a_pending_removal_survives_a_failover(start_cluster):
    """The failover races with the job's commit."""
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    marker = cluster.list_disks(1)[0] / "export/night/_SUCCESS"
    inode = marker.stat().st_ino
    cluster.kill_workers_and_wait(1)
    cluster.run("unexport", "night")
    cluster.kill_workers_and_wait(0)
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker 1 is up")
    export = cluster.spawn("export", "data", "night")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        with suppress(FileNotFoundError):
            if marker.stat().st_ino != inode:
                break
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    export.wait()
