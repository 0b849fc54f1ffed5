"""An export root that is full, unreadable or unmounted, or that loses power, is taken for neither empty nor done."""

import os
import subprocess
from contextlib import contextmanager, suppress

import pytest

from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.disk_images import use_disk_images
from harness.exports import (
    list_containers,
    list_export_directories,
    list_exported_files,
    make_exports_importable,
    read_export,
    restart_with_permission_checks,
    restart_with_roots,
    snapshot_files,
    submit_blocked_export,
    wait_for_cleanups,
    wait_for_tasks,
)
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records
from harness.small_disks import mount_tmpfs
from harness.waiting import wait_until

OLD_RECORDS, NEW_RECORDS = make_records(90_000, seed=1), make_records(70_000, seed=2)
REPLACEMENT = ["export", "new", "night", "--replace", "--job-id", "job"]


def start_exported_cluster(start_cluster, failure_timeout="3s", disks=1):
    cluster = start_cluster(nodes=3, disks=disks, failure_timeout=failure_timeout)
    cluster.put_bytes("old", OLD_RECORDS)
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.run("export", "old", "night")
    wait_for_cleanups(list_export_directories(cluster, ""))
    return cluster


@pytest.fixture
def cluster(start_cluster):
    return start_exported_cluster(start_cluster)


def get_root(cluster):
    return cluster.list_disks(0)[0] / "export"


def wait_for_export(cluster, expected_records):
    wait_for_cleanups(list_export_directories(cluster, ""))
    assert_same_records(read_export(list_export_directories(cluster)), expected_records)


def cut_power(cluster, image):
    cluster.kill("worker", 0)
    image.shut_down()
    image.unmount()
    image.mount()
    cluster.start()


def fill_file_system(directory):
    with (directory / "filler").open("wb") as file:
        for size_bytes in (1 << 20, 4096):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size_bytes)
    with pytest.raises(OSError, match="No space"):
        for index in range(1000):
            (directory / f"filler-{index}").mkdir()


@contextmanager
def block_replacement_after_first_link(cluster):
    """Yields the images of workers 0 and 1 once worker 0 has the link of job `job`. The second one is frozen."""
    roots = [cluster.list_disks(index)[0] / "export" for index in range(2)]
    with use_disk_images(cluster, roots, file_system_type="xfs") as images:
        old_target = os.readlink(roots[0] / "night")
        submit_blocked_export(cluster, "job", *REPLACEMENT)
        # The coordinator gets the reports of the step write before those of this job.
        cluster.run("unexport", "night", "--dry-run")
        images[0].freeze()
        cluster.throttle_workers("1GB/s")
        cluster.wait_for_status("job", lambda status: status["phase"] == "seal", "it seals")
        wait_until(lambda: not list(roots[1].glob(".export-*/night/.part-*")), "worker 1 has sealed its files")
        wait_for_tasks(cluster, 1, "job")
        images[1].freeze()
        images[0].thaw()
        wait_until(lambda: os.readlink(roots[0] / "night") != old_target, "worker 0 has the new link")
        yield images


def test_old_files_do_not_return_after_a_power_loss_during_a_retry(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    retry = ["export", "data", "night", "--job-id", "job", "--retry-failed"]
    with use_disk_images(cluster, [get_root(cluster)], file_system_type="xfs") as [image]:
        cluster.put_bytes("data", OLD_RECORDS)
        cluster.run(*retry)
        cluster.run("nodes", "drain", "worker-0")
        cluster.put_bytes("data", NEW_RECORDS, "--replace")
        submit_blocked_export(cluster, "job", *retry)
        cut_power(cluster, image)
        cluster.throttle_workers("1GB/s")
        cluster.run("wait", "job")
        wait_for_export(cluster, NEW_RECORDS)


def test_staged_files_do_not_return_after_a_power_loss(cluster):
    with use_disk_images(cluster, [get_root(cluster)], file_system_type="xfs") as [image]:
        submit_blocked_export(cluster, "job", *REPLACEMENT)
        assert list(get_root(cluster).glob(".export-*/night/.part-*"))
        cluster.run("cancel", "job")
        cluster.throttle_workers("1GB/s")
        wait_for_export(cluster, OLD_RECORDS)
        # Each worker confirms its pending cleanups before it inspects a directory.
        cluster.run("export", "new", "night", expected_exit_code=EXIT_REFUSED)
        cut_power(cluster, image)
        wait_for_export(cluster, OLD_RECORDS)


@pytest.mark.parametrize("file_system_type", ["ext4", "xfs"])
def test_unexport_frees_a_full_root(cluster, file_system_type):
    with use_disk_images(cluster, [get_root(cluster)], file_system_type=file_system_type):
        fill_file_system(get_root(cluster))
        cluster.run("unexport", "night")
        assert list_export_directories(cluster) == []


def test_cancelled_replacement_restores_the_export_on_a_full_root(start_cluster):
    cluster = start_exported_cluster(start_cluster, failure_timeout="120s")
    with block_replacement_after_first_link(cluster) as images:
        expected_files = snapshot_files(list_export_directories(cluster, node_pattern="1"))
        fill_file_system(get_root(cluster))
        cluster.run("cancel", "job")
        images[1].thaw()
        wait_for_export(cluster, OLD_RECORDS)
        assert snapshot_files(list_export_directories(cluster, node_pattern="1")) == expected_files


@pytest.mark.parametrize("later_command", [None, ["unexport", "night"], ["export", "new", "night", "--replace"]])
def test_worker_that_died_with_the_link_of_a_cancelled_replacement_catches_up(start_cluster, later_command):
    cluster = start_exported_cluster(start_cluster)
    with block_replacement_after_first_link(cluster) as images:
        cluster.kill("worker", 0)
        cluster.run("cancel", "job")
        images[1].thaw()
        cluster.wait_until_down(0)
        if later_command:
            cluster.run(*later_command)
        cluster.start()
        if later_command:
            wait_until(lambda: not list_containers(cluster, "0"), "worker 0 has removed both generations")
            assert not (get_root(cluster) / "night").is_symlink()
        if later_command != ["unexport", "night"]:
            wait_for_export(cluster, NEW_RECORDS if later_command else OLD_RECORDS)


def test_root_that_misses_a_step_keeps_no_part_of_the_replaced_export(start_cluster):
    cluster = start_exported_cluster(start_cluster, failure_timeout="120s", disks=2)
    cluster.run("nodes", "drain", "worker-0")
    submit_blocked_export(cluster, "job", *REPLACEMENT)
    unmounted_root = get_root(cluster).rename(cluster.directory / "unmounted")
    cluster.throttle_workers("1GB/s", [2])
    assert cluster.run_json("wait", "job")["counters"]["export_root_skipped"] == 1
    unmounted_root.rename(get_root(cluster))
    wait_until(lambda: not (get_root(cluster) / "night").is_symlink(), "the link to the old generation is gone")
    assert_same_records(read_export(list_export_directories(cluster)), NEW_RECORDS)


def test_replacement_skips_a_full_root(start_cluster):
    cluster = start_exported_cluster(start_cluster, disks=2)
    with use_disk_images(cluster, [get_root(cluster)]):
        fill_file_system(get_root(cluster))
        assert cluster.run_json(*REPLACEMENT)["counters"]["export_root_skipped"] > 0
        wait_for_export(cluster, NEW_RECORDS)


def test_file_that_fits_no_root_is_divided_among_them(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, threads=1)
    records = make_records(30_000)
    cluster.put_bytes("data", records)
    roots = [tmp_path / name for name in "ab"]
    with mount_tmpfs(roots[0], 1 << 20), mount_tmpfs(roots[1], 5 << 19):
        try:
            restart_with_roots(cluster, lambda _: roots)
            cluster.run("export", "data", "night")
            assert_same_records(read_export([root / "night" for root in roots]), records)
        finally:
            cluster.stop()


def test_unexport_that_has_begun_to_remove_is_not_cancelled(cluster):
    with use_disk_images(cluster, [get_root(cluster)]) as [image]:
        image.freeze()
        cluster.run("unexport", "night", "--job-id", "removal", "--detach")
        cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "it removes")
        cluster.run("cancel", "removal", expected_exit_code=EXIT_REFUSED)
        image.thaw()
        error = cluster.run("wait", "removal", expected_exit_code=EXIT_FAILED).stderr
        assert "cancelled during its removal" in error and "next step: let the workers finish the removal" in error
        wait_until(lambda: not list_export_directories(cluster), "the export is gone")


def test_cancellation_does_not_hide_an_unusable_root_from_an_unexport(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("data", OLD_RECORDS)
    cluster.run("export", "data", "night")
    roots = [cluster.list_disks(index)[0] / "export" for index in range(2)]
    with use_disk_images(cluster, roots[:1]) as [image]:
        restart_with_permission_checks(cluster)
        roots[1].chmod(0)
        command = ["unexport", ".", "--older-than", "0s"]
        cluster.run(*command, "--dry-run", expected_exit_code=EXIT_FAILED)
        image.freeze()
        cluster.run(*command, "--job-id", "removal", "--detach")
        cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "it removes")
        cluster.run("cancel", "removal", expected_exit_code=EXIT_REFUSED)
        image.thaw()
        exit_code = cluster.run("wait", "removal", expected_exit_code=None).exit_code
        roots[1].chmod(0o755)
        assert exit_code == EXIT_FAILED


def test_cancellation_does_not_hide_a_read_only_root(cluster):
    with use_disk_images(cluster, [cluster.list_disks(index)[0] / "export" for index in range(2)]) as images:
        images[1].remount_read_only()
        images[0].freeze()
        cluster.run("unexport", "night", "--job-id", "removal", "--detach")
        cluster.wait_for_status("removal", lambda status: status["phase"] == "remove", "it removes")
        cluster.run("cancel", "removal", expected_exit_code=EXIT_REFUSED)
        images[0].thaw()
        cluster.run("wait", "removal", expected_exit_code=EXIT_FAILED)


def test_cancellation_of_an_unexport_that_has_failed_exits_with_zero(cluster):
    cluster.configure("worker", 0, export_roots=[str(get_root(cluster)), str(cluster.directory / "missing")])
    cluster.restart("worker", 0)
    cluster.run("unexport", "night", "--job-id", "removal", expected_exit_code=EXIT_FAILED)
    cluster.run("cancel", "removal")


def test_import_waits_until_a_cancelled_replacement_has_restored_the_export(start_cluster):
    cluster = start_exported_cluster(start_cluster, failure_timeout="120s")
    make_exports_importable(cluster)
    expected_records = b"".join(path.read_bytes() for path in list_exported_files([get_root(cluster) / "night"]))
    with block_replacement_after_first_link(cluster) as images:
        images[0].freeze()
        cluster.run("import", "archive", "--glob", "night", "--worker", "worker-0", "--job-id", "import", "--detach")
        cluster.run("cancel", "job")
        cluster.run("wait", "job", expected_exit_code=EXIT_CANCELLED)
        cluster.wait_for_status("import", lambda status: status["phase"] == "waiting_for_export", "it waits")
        for image in images:
            image.thaw()
        cluster.run("wait", "import")
        wait_for_export(cluster, OLD_RECORDS)
        assert_same_records(sort_records(cluster.get_bytes("archive")), sort_records(expected_records))


def test_lost_and_found_hides_no_export(cluster):
    for root in list_export_directories(cluster, ""):
        (root / "lost+found").mkdir(mode=0)
    restart_with_permission_checks(cluster)
    assert "[night]" in cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("unexport", ".", "--older-than", "0s")
    assert not list(cluster.directory.glob("worker-*/disk-*/export/night"))
    cluster.run("nodes", "retire", "worker-0")


def test_unreadable_directory_is_reported_and_hides_no_other_export(cluster):
    (get_root(cluster) / "closed").mkdir(mode=0)
    restart_with_permission_checks(cluster)
    assert "closed" in cluster.run("unexport", ".", "--older-than", "0s", expected_exit_code=EXIT_FAILED).stderr
    assert list_export_directories(cluster) == []
    assert "closed" in cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr


def test_directory_with_the_name_of_a_marker_hides_no_export(cluster):
    cluster.run("export", "new", "other/_SUCCESS")
    assert "night" in cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr


def test_unmounted_disk_hides_no_export(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="3s")
    disk = cluster.list_disks(0)[0]
    cluster.configure("worker", 0, export_roots=[str(get_root(cluster))])
    cluster.restart("worker", 0)
    cluster.put_bytes("old", OLD_RECORDS)
    cluster.run("export", "old", "night")
    unmounted_disk = disk.rename(cluster.directory / "unmounted")
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][0]["failure"], "the disk has failed")
    assert "failed disk" in cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr
    assert "failed disk" in cluster.run("unexport", "night", expected_exit_code=EXIT_FAILED).stderr
    unmounted_disk.rename(disk)
    cluster.restart("worker", 0)
    wait_until(lambda: not list_export_directories(cluster), "the worker has removed its part")


def test_unexport_that_finds_nothing_while_a_worker_is_down_is_refused(cluster):
    cluster.kill_workers_and_wait(0)
    assert "[worker-0] are down" in cluster.run("unexport", "day", expected_exit_code=EXIT_REFUSED).stderr


@contextmanager
def keep_mounted(mount_point, second_mount_point):
    """Yields a function that mounts the file system at `mount_point` again."""
    second_mount_point.mkdir()
    subprocess.run(["mount", "--bind", mount_point, second_mount_point], check=True)
    try:
        yield lambda: subprocess.run(["mount", "--bind", second_mount_point, mount_point], check=True)
    finally:
        subprocess.run(["umount", "--lazy", second_mount_point], check=True)


def test_mount_point_of_a_volume_without_a_disk_is_no_export_root(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    roots = [cluster.directory / f"disk-{index}" for index in range(2)]
    restart_with_roots(cluster, lambda _: roots)
    cluster.put_bytes("old", OLD_RECORDS)
    with use_disk_images(cluster, roots[1:]) as [image]:
        cluster.run("export", "old", "night")
        # image.mount() can wait minutes for the loop device, while the interval of the removal's retries doubles.
        with keep_mounted(roots[1], cluster.directory / "volume") as remount_volume:
            image.unmount()
            cluster.run("export", "old", "other")
            assert os.listdir(roots[1]) == []
            assert "not mounted" in cluster.run("unexport", "night", expected_exit_code=EXIT_FAILED).stderr
            remount_volume()
        wait_until(lambda: not (roots[1] / "night").exists(), "the removal has ended")


def test_new_leader_knows_that_a_stopped_worker_holds_an_export(cluster):
    cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED)
    cluster.kill_workers_and_wait(0)
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    cluster.wait_until_down(0)
    assert "[night]" in cluster.run("nodes", "remove", "worker-0", expected_exit_code=EXIT_REFUSED).stderr


def test_worker_that_has_died_with_an_export_is_removed_only_by_force(cluster):
    cluster.kill_workers_and_wait(0)
    command = ["nodes", "remove", "worker-0"]
    assert "[night]" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("nodes", "drain", "worker-0")
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    cluster.wait_until_down(0)
    assert "[night]" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    wait_until(lambda: cluster.run(*command, "--force", expected_exit_code=None).exit_code == 0, "it is removed")


@pytest.mark.parametrize(
    "command", [["unexport", "night"], ["unexport", ".", "--older-than", "0s"], REPLACEMENT], ids=" ".join
)
def test_dead_worker_whose_export_is_gone_is_removed_without_force(cluster, command):
    cluster.kill_workers_and_wait(0)
    cluster.run(*command)
    cluster.run("nodes", "remove", "worker-0")


def test_dead_worker_with_a_shared_export_root_is_removed_without_force(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    cluster.put_bytes("old", OLD_RECORDS)
    cluster.run("export", "old", "night")
    cluster.kill_workers_and_wait(0)
    cluster.run("nodes", "remove", "worker-0")


def test_returning_worker_runs_more_than_100_cleanups(cluster):
    cluster.kill_workers_and_wait(0)
    cluster.run("unexport", "night")
    cluster.put_bytes("empty", b"")
    for _ in range(101):
        cluster.run("export", "empty", "other", "--replace")
    cluster.start()
    wait_until(lambda: not list_export_directories(cluster), "the worker has removed its part")


def test_restored_catalog_keeps_the_cleanups_of_ended_jobs(cluster, tmp_path):
    cluster.kill_workers_and_wait(0)
    cluster.run("unexport", "night")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    wait_until(lambda: not list_export_directories(cluster), "the worker has removed its part")


def test_empty_export_fails_if_no_directory_gets_a_marker(cluster):
    restart_with_permission_checks(cluster)
    cluster.put_bytes("empty", b"")
    directories = list_export_directories(cluster)
    for directory in directories:
        directory.chmod(0o555)
    result = cluster.run("export", "empty", "night", "--replace", expected_exit_code=None)
    for directory in directories:
        directory.chmod(0o755)
    assert result.exit_code == EXIT_FAILED and "no worker can write" in result.stderr
    wait_for_export(cluster, OLD_RECORDS)


def test_root_that_a_worker_may_not_enter_is_skipped(start_cluster):
    cluster = start_cluster(nodes=2, disks=2)
    restart_with_permission_checks(cluster)
    cluster.put_bytes("old", OLD_RECORDS)
    get_root(cluster).chmod(0)
    counters = cluster.run_json("export", "old", "night")["counters"]
    directories = [cluster.list_disks(0)[1] / "export/night", *list_export_directories(cluster, node_pattern="1")]
    assert "export_root_skipped" in counters
    assert_same_records(read_export(directories), OLD_RECORDS)
    cluster.run("unexport", "night", expected_exit_code=EXIT_FAILED)
    get_root(cluster).chmod(0o755)
    assert not any(directory.exists() for directory in directories)


@requires_fuse
def test_file_system_without_symbolic_links_is_refused_before_any_record_is_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("old", OLD_RECORDS)
    (tmp_path / "volume").mkdir()
    with mount_bindfs(tmp_path / "volume", tmp_path / "root", "--resolve-symlinks"):
        try:
            restart_with_roots(cluster, lambda _: [tmp_path / "root"])
            error = cluster.run("export", "old", "night", "--job-id", "job", expected_exit_code=EXIT_REFUSED).stderr
            assert f"{tmp_path}/root cannot take an export, because it does not support symbolic links" in error
            assert "write" not in cluster.run_json("status", "job")["phases"]
            wait_until(lambda: not os.listdir(tmp_path / "volume"), "the generation is gone")
        finally:
            cluster.stop()


def test_mount_point_is_refused(cluster):
    with mount_tmpfs(get_root(cluster) / "volume", 16 << 20):
        assert "mount point" in cluster.run("export", "old", "volume", expected_exit_code=EXIT_REFUSED).stderr
        cluster.run("export", "old", "volume/night")
        assert_same_records(read_export(list_export_directories(cluster, "volume/night")), OLD_RECORDS)
        cluster.stop()
