"""Expected failures for the known issues of exports."""

import os

import pytest

from harness.disk_images import use_disk_images
from harness.exports import restart_with_roots
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_FAILED
from harness.records import make_records
from harness.small_disks import mount_tmpfs

RECORDS = make_records(30_000)


def assert_refused_before_writing(cluster):
    cluster.run("export", "data", "night", "--job-id", "job", expected_exit_code=None)
    assert "write" not in cluster.run_json("status", "job")["phases"]


def write_files_with_equal_identities(volumes):
    """Writes a file with other records on each new tmpfs, until the two have the same times."""
    for index in range(500):
        paths = [volume / f"part-{index}" for volume in volumes]
        for offset, path in enumerate(paths):
            # The fstat of open() would make a recent kernel use finer timestamps.
            descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
            os.write(descriptor, RECORDS[offset * 1000:offset * 1000 + 1000])
            os.close(descriptor)
        if len({(status.st_ino, status.st_mtime_ns, status.st_ctime_ns) for status in map(os.stat, paths)}) == 1:
            return
    pytest.skip("this kernel gives the two files different inode numbers or times")


@requires_fuse
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they have the same name, inode, size and times")
def test_distinct_files_on_two_new_fuse_volumes_are_imported(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    volumes = [tmp_path / f"volume-{index}" for index in range(2)]
    with mount_tmpfs(volumes[0], 4 << 20), mount_tmpfs(volumes[1], 4 << 20):
        write_files_with_equal_identities(volumes)
        with mount_bindfs(volumes[0], tmp_path / "mount-0"), mount_bindfs(volumes[1], tmp_path / "mount-1"):
            try:
                restart_with_roots(cluster, lambda index: [tmp_path / f"mount-{index}"])
                cluster.run("import", "raw", "--glob", "part-*")
            finally:
                cluster.stop()


@pytest.mark.parametrize("case", ["below-a-root", "becomes-a-root", pytest.param("never-seen", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the mount point is an ordinary empty directory"))])
def test_unexport_takes_no_unmounted_volume_for_empty(start_cluster, case):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    mount_point = cluster.directory / "root/volume"
    with use_disk_images(cluster, [mount_point]) as [image]:
        restart_with_roots(cluster, lambda _: [mount_point.parent])
        cluster.run("export", "data", "volume/night")
        image.unmount()
        if case == "never-seen":
            cluster.stop()
            (cluster.list_disks(0)[0] / "root-mounts.json").unlink()
        if case != "below-a-root":
            restart_with_roots(cluster, lambda _: [mount_point])
        cluster.run("unexport", ".", "--older-than", "0s", expected_exit_code=EXIT_FAILED)


@requires_fuse
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each mount of a volume counts with all of its space")
def test_export_that_exceeds_a_shared_volume_is_refused_before_it_is_written(start_cluster, tmp_path):
    """Two mounts of the volume stand for two machines."""
    cluster = start_cluster(nodes=2, disks=1, threads=1)
    cluster.put_bytes("data", RECORDS)
    volume = tmp_path / "volume"
    with mount_tmpfs(volume, len(RECORDS) * 9 // 10):
        with mount_bindfs(volume, tmp_path / "mount-0"), mount_bindfs(volume, tmp_path / "mount-1"):
            try:
                restart_with_roots(cluster, lambda index: [tmp_path / f"mount-{index}"])
                assert_refused_before_writing(cluster)
            finally:
                cluster.stop()
