"""A worker that has missed a removal keeps an export that a user has restored, and removes one that nobody has."""

import glob
import os
import re
import shutil
import signal
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.disk_images import use_disk_images
from harness.exports import (
    count_started_tasks,
    find_export_error,
    list_export_directories,
    read_latest_export,
    restart_with_roots,
    submit_blocked_export,
    wait_for_tasks,
)
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.records import make_records
from harness.small_disks import mount_tmpfs
from harness.waiting import wait_until

RECORDS = make_records(30_000)


class RestoredPartDeletedError(Exception):
    pass


class LeftoverPartError(Exception):
    pass


def check_restored_part(cluster, worker_index, directory):
    # The first task of the job on that worker is its deferred removal.
    wait_for_tasks(cluster, worker_index, "removal")
    if not (directory / "_SUCCESS").exists():
        raise RestoredPartDeletedError(directory)


def remove_and_restore_in_place(cluster, directory):
    """Worker 1 is down, and `directory` has its part of the export `night`."""
    backup = shutil.copytree(directory, cluster.directory / "backup")
    cluster.run("unexport", "night", "--job-id", "removal")
    # The kernel's timestamps lag behind the clock.
    ctime_ns = time.time_ns() + 1_000_000
    while (directory / "_SUCCESS").stat().st_ctime_ns <= ctime_ns:
        shutil.copytree(backup, directory, dirs_exist_ok=True)


def check_restore_in_place_survives_removal(cluster, directory):
    remove_and_restore_in_place(cluster, directory)
    cluster.start()
    check_restored_part(cluster, 1, directory)


def restart_with_clock_offset(cluster, monkeypatch, clock_offset, *stopped_processes):
    """Applies to the coordinator and to each (role, index) of `stopped_processes`, also in the results of stat()."""
    cluster.kill("coordinator", 0)
    with monkeypatch.context() as context:
        context.setenv("LD_PRELOAD", glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0])
        context.setenv("FAKETIME", clock_offset)
        context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        for role, index in [("coordinator", 0), *stopped_processes]:
            cluster.start_process(role, index)
    cluster.start()


@pytest.mark.parametrize("clock_offset", ["+0d", "+1d"])
def test_restore_in_place_survives_a_removal_by_a_leader_with_a_clock_offset(start_cluster, monkeypatch, clock_offset):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    restart_with_clock_offset(cluster, monkeypatch, clock_offset)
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


@contextmanager
def kill_worker_during_replacement(cluster):
    """Kills worker 0 after its backup of the export `night`, and yields the frozen image that blocks the job `job`."""
    roots = [cluster.list_disks(index)[0] / "export" for index in range(2)]
    with use_disk_images(cluster, roots[1:]) as [image]:
        submit_blocked_export(cluster, "job", "export", "data", "night", "--replace", "--job-id", "job")
        image.freeze()
        cluster.throttle_workers("1GB/s")
        wait_until(lambda: list(roots[0].glob("night/.attempt-*/retired")), "worker 0 has made its backup")
        cluster.kill("worker", 0)
        yield image


@pytest.mark.xfail(strict=True, raises=LeftoverPartError, reason="a rollback changes the ctime, as a restore does")
def test_returning_worker_removes_an_export_after_its_own_rollback(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "night")
    with kill_worker_during_replacement(cluster) as image:
        cluster.run("cancel", "job")
        image.thaw()
        try:
            check_missed_removal(cluster, 0, cluster.list_disks(0)[0] / "export/night")
        except LeftoverPartError:
            wait_until(lambda: not list_export_directories(cluster, node_pattern="[12]"), "the other parts are gone")
            cluster.run("unexport", "night")
            raise
        finally:
            wait_until(lambda: not list_export_directories(cluster), "the export is gone")


@pytest.mark.xfail(strict=False, raises=LeftoverPartError, reason="a rollback changes the ctime, as a restore does")
def test_returning_worker_removes_its_old_part_after_a_retried_replacement(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    records = make_records(90_000)
    cluster.put_bytes("data", records)
    cluster.run("export", "data", "night")
    with kill_worker_during_replacement(cluster) as image:
        cluster.run("cancel", "job")
        image.thaw()
        cluster.wait_until_down(0)
        cluster.run("export", "data", "night", "--replace", "--job-id", "job", "--retry-failed")
        directory = cluster.list_disks(0)[0] / "export/night"
        log_path = cluster.directory / "worker-0" / "worker.log"
        cluster.start()
        wait_until(lambda: not directory.exists() or "export_kept" in log_path.read_text(), "the cleanup has run")
        has_old_part = directory.exists()
        assert read_latest_export(list_export_directories(cluster)) == records
        cluster.run("export", "data", "night", "--replace")
        # The workers delete their backups after the confirmation.
        wait_until(lambda: find_export_error(list_export_directories(cluster)) is None, "only the new export remains")
        if has_old_part:
            raise LeftoverPartError(directory)


def test_rollback_of_another_export_does_not_delete_a_restore_in_place(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "day")
    cluster.run("export", "data", "night")
    directory = cluster.list_disks(0)[0] / "export/day"
    backup = shutil.copytree(directory, cluster.directory / "backup")
    with kill_worker_during_replacement(cluster) as image:
        cluster.run("cancel", "job")
        image.thaw()
        cluster.wait_until_down(0)
        cluster.run("unexport", ".", "--older-than", "0s", "--job-id", "removal")
        shutil.copytree(backup, directory, dirs_exist_ok=True)
        cluster.start()
        check_restored_part(cluster, 0, directory)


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


def start_with_export(start_cluster, node_count):
    """Returns the cluster, and each worker's directory of the export `night`. Its roots lie outside the disks."""
    cluster = start_cluster(nodes=node_count, disks=1, failure_timeout="3s")
    restart_with_roots(cluster, lambda index: [cluster.directory / f"root-{index}"])
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    return cluster, [cluster.directory / f"root-{index}" / "night" for index in range(node_count)]


def remove_and_restore_part(cluster, worker_index, directory, **wait_options):
    """The restore skips equal files, as rsync does, so it changes nothing on a worker that has missed the removal."""
    backup = shutil.copytree(directory, cluster.directory / "backup")
    cluster.run("unexport", "night", "--job-id", "removal", **wait_options)
    if wait_options:
        # A worker with an unusable root has a cleanup after the inspection and the removal.
        wait_for_tasks(cluster, worker_index, "removal", 2)
    shutil.copytree(backup, directory)


@pytest.mark.parametrize("has_staging_directory", [False, True])
def test_restore_in_place_survives_a_removal_if_the_marker_has_a_second_link(start_cluster, has_staging_directory):
    cluster, directories = start_with_export(start_cluster, 2)
    cluster.kill_workers_and_wait(1)
    os.link(directories[1] / "_SUCCESS", cluster.directory / "link")
    if has_staging_directory:
        # A worker that dies during a replacement leaves one. The cleanup of a real job would race with the removal.
        (directories[1] / f".attempt-{1:016x}-{1:016x}").mkdir()
    check_restore_in_place_survives_removal(cluster, directories[1])


@pytest.mark.parametrize("has_pending_cleanup", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=RestoredPartDeletedError, reason="a worker with a pending cleanup is asked only four times"))])
def test_removal_waits_for_a_reference_worker_with_an_unusable_root(start_cluster, has_pending_cleanup):
    cluster, directories = start_with_export(start_cluster, 2)
    root = directories[0].parent
    if has_pending_cleanup:
        cluster.configure("worker", 0, export_roots=[str(root), str(cluster.directory / "missing")])
        cluster.restart("worker", 0)
    cluster.kill_workers_and_wait(1)
    wait_options = {"expected_exit_code": EXIT_FAILED} if has_pending_cleanup else {}
    remove_and_restore_part(cluster, 0, directories[0], **wait_options)
    hidden_root = root.rename(root.with_name("hidden"))
    task_count = count_started_tasks(cluster, 0, "removal")
    cluster.start()
    wait_until(
        lambda: not directories[1].exists() or (
            not has_pending_cleanup and count_started_tasks(cluster, 0, "removal") > task_count + 4),
        "the part is gone, or the fifth inspection has begun",
        timeout_seconds=120,
    )
    hidden_root.rename(root)
    if not has_pending_cleanup:
        # A registration ends the backoff.
        cluster.restart("worker", 1)
    check_restored_part(cluster, 1, directories[1])


@pytest.mark.parametrize("restored_index", [0, 1, 2, pytest.param(3, marks=pytest.mark.xfail(
    strict=True, raises=RestoredPartDeletedError, reason="only the first three holders are asked"))])
def test_restore_on_one_other_holder_keeps_the_missed_part(start_cluster, restored_index):
    cluster, directories = start_with_export(start_cluster, 5)
    cluster.kill_workers_and_wait(4)
    remove_and_restore_part(cluster, restored_index, directories[restored_index])
    cluster.start()
    check_restored_part(cluster, 4, directories[4])


@requires_fuse
@pytest.mark.parametrize("has_late_answer", [False, True])
def test_restore_during_the_inspection_of_a_hung_holder_keeps_the_missed_part(start_cluster, tmp_path, has_late_answer):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    roots = [tmp_path / f"root-{index}" for index in range(3)]
    (tmp_path / "backing").mkdir()
    with mount_bindfs(tmp_path / "backing", roots[1]) as daemon:
        restart_with_roots(cluster, lambda index: [roots[index]])
        cluster.put_bytes("data", RECORDS)
        cluster.run("export", "data", "night")
        backup = shutil.copytree(roots[0] / "night", tmp_path / "backup")
        cluster.kill_workers_and_wait(2)
        cluster.run("unexport", "night", "--job-id", "removal")
        task_count = count_started_tasks(cluster, 1, "removal")
        daemon.send_signal(signal.SIGSTOP)
        cluster.start_process("worker", 2)
        wait_until(lambda: count_started_tasks(cluster, 1, "removal") > task_count, "worker 1 is asked")
        shutil.copytree(backup, roots[0] / "night")
        if has_late_answer:
            # Longer than kMaxInspectionSeconds.
            time.sleep(2.5)
            daemon.send_signal(signal.SIGCONT)
        else:
            # This fails the inspection, as io_timeout would.
            daemon.kill()
        check_restored_part(cluster, 2, roots[2] / "night")


def test_missed_removal_asks_the_other_holders_of_each_export_if_one_has_lost_its_root(start_cluster):
    """Worker 1 is the second holder of `monday`, and the first of `tuesday`."""
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    roots = [cluster.directory / f"root-{index}" for index in range(4)]
    restart_with_roots(cluster, lambda index: [roots[index]])
    cluster.put_bytes("data", RECORDS, "--replicas", 4)
    for name, down_index in [("monday", 2), ("tuesday", 0)]:
        cluster.kill_workers_and_wait(down_index)
        cluster.run("export", "data", name)
        cluster.start()
    cluster.kill_workers_and_wait(3)
    cluster.run("unexport", ".", "--older-than", "0s")
    assert sorted(os.listdir(roots[3])) == ["monday", "tuesday"]
    roots[1].rename(cluster.directory / "hidden")
    cluster.start()
    wait_until(lambda: not os.listdir(roots[3]), "worker 3 has removed its parts")


@pytest.mark.parametrize("has_clock_caught_up", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=RestoredPartDeletedError, reason="the restore's ctime lies between the birth and the limit"))])
def test_restore_in_place_survives_a_removal_after_the_worker_clock_is_set_back(
        start_cluster, monkeypatch, has_clock_caught_up):
    """The clocks of the leader and of worker 1 are a day ahead, the latter only until that worker stops.

    The offset does not reach the birth time of _SUCCESS, which so looks a day older than the worker's last export.
    """
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.kill_workers_and_wait(1)
    restart_with_clock_offset(cluster, monkeypatch, "+1d", ("worker", 1))
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(1)
    directory = cluster.list_disks(1)[0] / "export/night"
    remove_and_restore_in_place(cluster, directory)
    if has_clock_caught_up:
        restart_with_clock_offset(cluster, monkeypatch, "+1d", ("worker", 1))
    else:
        cluster.start()
    check_restored_part(cluster, 1, directory)


def check_missed_removal(cluster, worker_index, directory):
    """The worker is down, and `directory` has its original part of the export `night`."""
    cluster.wait_until_down(worker_index)
    cluster.run("unexport", "night", "--job-id", "removal")
    cluster.start()
    wait_for_tasks(cluster, worker_index, "removal")
    if (directory / "_SUCCESS").exists():
        raise LeftoverPartError(directory)


@pytest.mark.parametrize("is_export_in_backup", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=LeftoverPartError, reason="the restored catalog lacks the ctime of the export"))])
def test_returning_worker_removes_an_export_after_a_catalog_restore(start_cluster, tmp_path, is_export_in_backup):
    cluster, directories = start_with_export(start_cluster, 2)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    if not is_export_in_backup:
        cluster.run("export", "data", "night", "--replace")
        wait_until(lambda: not list(directories[1].glob(".*")), "the backup of the replaced export is gone")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    cluster.kill("worker", 1)
    check_missed_removal(cluster, 1, directories[1])


@pytest.mark.xfail(strict=True, raises=LeftoverPartError, reason="a chmod changes the ctime, as a restore does")
def test_returning_worker_removes_an_export_after_a_chmod_before_the_job(start_cluster):
    cluster, directories = start_with_export(start_cluster, 2)
    cluster.kill_workers_and_wait(1)
    (directories[1] / "_SUCCESS").chmod(0o644)
    check_missed_removal(cluster, 1, directories[1])


def wait_for_removal(directory):
    with suppress(AssertionError):
        wait_until(lambda: not directory.exists(), "the part is gone", timeout_seconds=10)
    if directory.exists():
        raise LeftoverPartError(directory)


@pytest.mark.xfail(strict=False, raises=LeftoverPartError, reason="only the last writer reports the final ctime")
def test_returning_worker_clears_a_root_that_it_shares_with_a_dead_worker(start_cluster):
    """Worker 2 has further roots, so it usually writes the shared _SUCCESS after worker 1."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    shared_root, *local_roots = [cluster.directory / f"root-{index}" for index in range(6)]
    restart_with_roots(cluster, lambda index: [local_roots[:1], [shared_root], [*local_roots[1:], shared_root]][index])
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(1, 2)
    cluster.run("unexport", "night")
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker 1 is up")
    wait_for_removal(shared_root / "night")


@pytest.mark.xfail(strict=False, raises=LeftoverPartError, reason="only the last writer reports the final ctime")
def test_shared_root_is_cleared_after_its_outage(start_cluster):
    """Worker 2 has further roots, so it usually writes the shared _SUCCESS last."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    shared_root, *local_roots = [cluster.directory / f"root-{index}" for index in range(7)]
    roots_by_worker = [local_roots[:1], local_roots[1:2], local_roots[2:]]
    restart_with_roots(cluster, lambda index: [*roots_by_worker[index], shared_root])
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "night")
    offline_root = shared_root.rename(cluster.directory / "offline")
    cluster.run("unexport", "night", expected_exit_code=EXIT_FAILED)
    # Its cleanup must run last. With all workers up, that order is a matter of chance.
    cluster.kill_workers_and_wait(2)
    offline_root.rename(shared_root)
    wait_until(
        lambda: not (shared_root / "night").exists()
        or any("export_kept" in path.read_text(errors="replace") for path in cluster.list_logs()),
        "a cleanup has run",
    )
    cluster.start()
    wait_for_removal(shared_root / "night")


@pytest.mark.xfail(strict=False, raises=LeftoverPartError, reason="the later revocation restores the backup first")
def test_returning_worker_removes_its_backup_after_a_later_cancelled_export(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", make_records(90_000))
    cluster.run("export", "data", "night")
    with kill_worker_during_replacement(cluster) as image:
        image.thaw()
        cluster.run("wait", "job")
        cluster.throttle_workers("10kB/s", [2])
        cluster.run("export", "data", "night", "--replace", "--job-id", "later", "--detach")
        cluster.wait_for_status("later", lambda status: status["phase"] == "write", "it writes")
        cluster.run("cancel", "later")
        cluster.throttle_workers("1GB/s")
        cluster.run("unexport", "night")
        cluster.start()
        wait_for_removal(cluster.list_disks(0)[0] / "export/night")


def is_waiting_for_thaw(cluster, worker_index):
    """Returns whether a thread stays in one uninterruptible sleep for a second."""

    def read_blocked_threads():
        threads = set()
        for path in Path(f"/proc/{cluster.get_process('worker', worker_index)['pid']}/task").glob("*/status"):
            with suppress(FileNotFoundError, ProcessLookupError):
                if "State:\tD" in (status := path.read_text()):
                    threads.add((path, *re.findall(r"ctxt_switches:\s*(\d+)", status)))
        return threads

    threads = read_blocked_threads()
    time.sleep(1)
    return bool(threads & read_blocked_threads())


@pytest.mark.xfail(strict=True, raises=LeftoverPartError, reason="only the report of a rollback has its new ctime")
def test_returning_worker_removes_an_export_after_a_rollback_without_a_report(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", make_records(90_000))
    roots = [cluster.list_disks(index)[0] / "export" for index in range(3)]
    with use_disk_images(cluster, roots[:2]) as images:
        cluster.run("export", "data", "night")
        submit_blocked_export(cluster, "job", "export", "data", "night", "--replace", "--job-id", "job")
        images[1].freeze()
        cluster.throttle_workers("1GB/s")
        wait_until(lambda: list(roots[0].glob("night/.attempt-*/retired")), "worker 0 has made its backup")
        wait_for_tasks(cluster, 0, "job")
        images[0].freeze()
        cluster.run("cancel", "job")
        wait_until(lambda: is_waiting_for_thaw(cluster, 0), "worker 0 has begun its rollback")
        cluster.kill("coordinator", 0)
        for image in images:
            image.thaw()
        wait_until(lambda: not list(roots[0].glob("night/.*")), "worker 0 has ended its rollback")
        cluster.kill("worker", 0)
        cluster.start_process("coordinator", 0)
        check_missed_removal(cluster, 0, roots[0] / "night")
