"""Expected failures for the known issues of exports."""

import shutil

import pytest

from harness.exports import list_export_directories, list_exported_files, restart_with_roots, wait_for_tasks
from harness.mounts import mount_bindfs, requires_fuse
from harness.records import make_records
from harness.small_disks import mount_tmpfs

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
