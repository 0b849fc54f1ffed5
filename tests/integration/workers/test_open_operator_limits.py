"""Retirements and restores with unreadable directories and read-only disks."""

import shutil
import subprocess
from contextlib import suppress

import pytest
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.corruption import put_with_read_only_bad_block
from harness.disk_images import use_disk_images
from harness.exports import restart_with_permission_checks
from harness.records import make_records
from harness.stored_files import get_condition, list_data_files, set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records(60_000)


class KnownIssueError(Exception):
    """Distinguishes the expected failure from one of the set-up."""


def restart_with_unreadable_directory(cluster, directory):
    cluster.stop()
    directory.chmod(0)
    restart_with_permission_checks(cluster)


def test_retirement_waits_for_the_deletions_on_another_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    with use_disk_images(cluster, [cluster.list_disks(0)[1]]) as (image,):
        for index in range(6):
            cluster.put_bytes(f"data{index}", RECORDS)
        restart_with_unreadable_directory(cluster, next(cluster.list_disks(0)[0].glob("data/*/*.dat")).parent)
        image.freeze()
        try:
            retirement = cluster.spawn("nodes", "retire", "worker-0")
            with suppress(subprocess.TimeoutExpired):
                retirement.process.wait(timeout=8)
            has_exited = retirement.process.poll() is not None
            file_count = len(list(image.mount_point.glob("data/*/*.dat")))
        finally:
            image.thaw()
        retirement.wait(expected_exit_code=None)
        assert not (has_exited and file_count), f"file_count={file_count} on a disk that the error does not name"


def test_retirement_succeeds_after_the_deletion_of_an_unreadable_directory(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.put_bytes("data", RECORDS)
    directory = list_data_files(cluster, 0)[0].parent
    restart_with_unreadable_directory(cluster, directory)
    directory.chmod(0o700)
    shutil.rmtree(directory)
    wait_until(lambda: not cluster.list_nodes()["worker-0"]["disks"][0]["scan_failure"], "the worker has checked it")
    cluster.run("nodes", "retire", "worker-0")
    assert cluster.get_bytes("data") == RECORDS


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a restore keeps the unstored bad blocks of its backup")
def test_restore_does_not_mark_a_repaired_replica(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=2)
    set_repair_delay(cluster, "1h")
    with use_disk_images(cluster, [cluster.list_disks(0)[0]]) as (image,):
        put_with_read_only_bad_block(cluster, image, RECORDS)
        cluster.run("get", "data", tmp_path / "output")
        wait_until(lambda: get_condition(cluster) == ("degraded", 0), "the leader knows the bad block")
        # These commit the worker's record, which has the bad block.
        for command in ("drain", "undrain"):
            cluster.run("nodes", command, "worker-0")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        cluster.run("repair")
        assert get_condition(cluster) == ("healthy", 1)
        restore_under_new_prefix(cluster, tmp_path / "backup")
        condition = get_condition(cluster)
        assert cluster.get_bytes("data") == RECORDS
        if condition != ("healthy", 1):
            raise KnownIssueError(f"condition={condition}")
