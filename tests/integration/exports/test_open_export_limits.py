"""Expected failures for the known issues of exports."""

import os
import shutil
import time

import pytest

from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, list_exported_files, restart_with_roots, wait_for_tasks
from harness.exports import export_one_file
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_FAILED
from harness.records import make_records
from harness.small_disks import mount_tmpfs
from harness.waiting import wait_until

RECORDS = make_records(30_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removal deletes only what its job has inspected")
def test_returning_worker_removes_a_replaced_export_that_no_other_worker_had(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.kill_workers_and_wait(0)
    cluster.run("export", "data", "night")
    cluster.start()
    cluster.kill_workers_and_wait(1)
    cluster.run("export", "data", "night", "--replace", "--job-id", "replacement")
    cluster.start()
    wait_for_tasks(cluster, 1, "replacement")
    assert list_exported_files(list_export_directories(cluster, node_pattern="1")) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the space of a worker's roots is added up")
def test_file_that_fits_no_root_is_refused_before_it_is_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, threads=1)
    cluster.put_bytes("data", RECORDS)
    roots = [tmp_path / name for name in "ab"]
    with mount_tmpfs(roots[0], 2 << 20), mount_tmpfs(roots[1], 2 << 20):
        try:
            restart_with_roots(cluster, lambda _: roots)
            cluster.run("export", "data", "night", expected_exit_code=None)
            assert not (roots[0] / "night").exists()
        finally:
            cluster.stop()


@requires_fuse
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only a birth time proves a copy; FUSE may report none")
def test_copy_without_birth_times_is_imported_while_a_removal_is_pending(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    (tmp_path / "volume").mkdir()
    with mount_bindfs(tmp_path / "volume", tmp_path / "mount"):
        try:
            restart_with_roots(cluster, lambda index: [tmp_path / f"mount/root-{index}"])
            cluster.run("export", "data", "night")
            shutil.copytree(tmp_path / "mount/root-1/night", tmp_path / "mount/root-0/copy")
            cluster.kill_workers_and_wait(1)
            cluster.run("unexport", "night")
            cluster.run("import", "archive", "--glob", "copy", "--worker", "worker-0")
        finally:
            cluster.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a chown changes the ctime, as a restore in place does")
def test_returning_worker_removes_an_export_after_a_chown(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(1)
    cluster.run("unexport", "night", "--job-id", "removal")
    [directory] = list_export_directories(cluster)
    marker = directory / "_SUCCESS"
    # The kernel's timestamps lag behind the clock.
    ctime_ns = time.time_ns()
    while marker.stat().st_ctime_ns <= ctime_ns:
        os.chown(marker, os.getuid(), -1)
    mtime_ns = directory.stat().st_mtime_ns
    cluster.start()
    wait_until(lambda: not directory.exists() or directory.stat().st_mtime_ns != mtime_ns, "the removal has begun")
    wait_for_tasks(cluster, 1, "removal")
    assert not directory.exists()


@requires_fuse
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="they have the same name, inode, size and times")
def test_distinct_files_on_two_new_fuse_volumes_are_imported(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    volumes = [tmp_path / f"volume-{index}" for index in range(2)]
    with mount_tmpfs(volumes[0], 4 << 20), mount_tmpfs(volumes[1], 4 << 20):
        for index in range(40):
            # The fstat of open() would make a recent kernel use finer timestamps.
            descriptor = os.open(volumes[index % 2] / f"part-{index // 2}", os.O_CREAT | os.O_WRONLY)
            os.write(descriptor, RECORDS[index * 1000:index * 1000 + 1000])
            os.close(descriptor)
        with mount_bindfs(volumes[0], tmp_path / "mount-0"), mount_bindfs(volumes[1], tmp_path / "mount-1"):
            try:
                restart_with_roots(cluster, lambda index: [tmp_path / f"mount-{index}"])
                cluster.run("import", "raw", "--glob", "part-*")
            finally:
                cluster.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback changes the ctime, as a restore does")
def test_deferred_removal_takes_an_export_that_a_rollback_has_restored(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, threads=1, failure_timeout="3s")
    page_size = os.sysconf("SC_PAGESIZE")
    cluster.put_bytes("data", RECORDS)
    cluster.put_bytes("new", make_records(page_size), "--replicas", 2)
    root = tmp_path / "root-1"
    with mount_tmpfs(root, 16 << 20):
        try:
            restart_with_roots(cluster, lambda index: [tmp_path / f"root-{index}"])
            cluster.run("export", "data", "night")
            cluster.kill_workers_and_wait(1)
            cluster.run("unexport", "night", "--job-id", "removal")
            cluster.kill_workers_and_wait(0)
            # The replacement has room for its records and _INCOMPLETE, but not for _SUCCESS.
            (root / "filler").write_bytes(bytes((os.statvfs(root).f_bavail - 101) * page_size))
            cluster.start_process("worker", 1)
            wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker 1 is up")
            cluster.run("export", "new", "night", "--replace", expected_exit_code=None)
            wait_until(lambda: (root / "night/_SUCCESS").exists(), "the rollback has ended")
            cluster.start()
            wait_until(lambda: not (root / "night").exists(), "the export is gone", 10)
        finally:
            cluster.stop()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker that is down may still have the export")
def test_unexport_ignores_an_earlier_export_that_a_consumer_has_deleted(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    holder_index = export_one_file(cluster, "night")
    for directory in list_export_directories(cluster):
        shutil.rmtree(directory)
    cluster.kill_workers_and_wait(holder_index)
    cluster.run("export", "small", "night")
    cluster.run("unexport", "night")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one task removes all exports of a job")
def test_deferred_removal_does_not_wait_for_the_holder_of_another_export(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    cluster.run("export", "data", "night")
    holder_index = export_one_file(cluster, "summary")
    returning_index = (holder_index + 1) % 3
    cluster.kill_workers_and_wait(returning_index)
    cluster.run("unexport", ".", "--older-than", "0s")
    cluster.kill_workers_and_wait(holder_index)
    cluster.start_process("worker", returning_index)
    wait_until(lambda: not list_export_directories(cluster), "the export is gone", 10)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only a removal with the same spelling counts")
@pytest.mark.parametrize("arguments", [[".", "--older-than", "0s"], ["night/"]], ids=["by-age", "trailing-slash"])
def test_export_replaces_a_part_whose_removal_is_pending_under_another_path(start_cluster, arguments):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    cluster.kill_workers_and_wait(1)
    cluster.run("unexport", *arguments)
    cluster.kill_workers_and_wait(0)
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker 1 is up")
    cluster.run("export", "data", "night")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an absolute directory may be the root of any export")
def test_unexport_by_age_does_not_wait_for_an_export_into_another_directory(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    root = cluster.directory / "shared"
    restart_with_roots(cluster, lambda _: [root])
    cluster.put_bytes("scratch", RECORDS, "--replicas", 1)
    cluster.run("export", "scratch", "old/night")
    cluster.kill_workers_and_wait(2)
    cluster.run("export", "scratch", "other", "--detach")
    cluster.run("unexport", root / "old", "--older-than", "0s", "--detach")
    wait_until(lambda: not (root / "old/night/_SUCCESS").exists(), "the removal has begun", 10)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the mount of a root itself is remembered")
@pytest.mark.parametrize("is_below_root", [True, False], ids=["below-a-root", "never-seen-mounted"])
def test_unexport_takes_no_unmounted_volume_for_empty(start_cluster, is_below_root):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    mount_point = cluster.directory / "root/volume"
    with use_disk_images(cluster, [mount_point]) as [image]:
        restart_with_roots(cluster, lambda _: [mount_point.parent])
        cluster.run("export", "data", "volume/night")
        image.unmount()
        if not is_below_root:
            restart_with_roots(cluster, lambda _: [mount_point])
        cluster.run("unexport", ".", "--older-than", "0s", expected_exit_code=EXIT_FAILED)


@requires_fuse
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each mount of a volume counts with all of its space")
def test_export_that_exceeds_a_shared_volume_is_refused_before_it_is_written(start_cluster, tmp_path):
    """Two mounts of the volume stand for two machines."""
    cluster = start_cluster(nodes=2, disks=1, threads=1)
    cluster.put_bytes("data", RECORDS)
    volume = tmp_path / "volume"
    with mount_tmpfs(volume, len(RECORDS) * 9 // 10):
        with mount_bindfs(volume, tmp_path / "mount-0"), mount_bindfs(volume, tmp_path / "mount-1"):
            try:
                restart_with_roots(cluster, lambda index: [tmp_path / f"mount-{index}"])
                cluster.run("export", "data", "night", expected_exit_code=None)
                assert not (volume / "night").exists()
            finally:
                cluster.stop()
