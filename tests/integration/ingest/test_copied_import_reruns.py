"""A repeated import with parity notices every file that it has not copied, and never shrinks to a remainder."""

import resource
import shutil
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from harness.exports import restart_with_permission_checks
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until


def deliver_files(cluster, directory, seed=0):
    return [
        cluster.write_import_file(index // 2, 0, f"{directory}/part-{index}", make_records(100, seed=[seed, index]))
        for index in range(6)
    ]


def read_files(paths):
    return b"".join(path.read_bytes() for path in paths)


def import_night(cluster, *options):
    """Returns the command that repeats the import."""
    command = ["import", "raw", "--glob", "night/part-*", "--parity", "--retry-failed", "--job-id", uuid.uuid4().hex]
    cluster.run(*command, *options)
    return command


def test_delivery_with_older_change_times_is_imported(cluster):
    staged_paths = deliver_files(cluster, "_staging", seed=1)
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    for directory in {path.parent for path in staged_paths}:
        directory.with_name("night").rename(directory.with_name("_withdrawn"))
        directory.rename(directory.with_name("night"))
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


@pytest.mark.parametrize("options", [["--expect-files", 6], ["--expect-records", 600]], ids=["files", "records"])
def test_rerun_with_a_count_succeeds_at_each_point_of_a_cleanup(cluster, options):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster, *options)
    for path in paths:
        path.unlink()
        assert cluster.run_json(*command, *options)["is_unchanged"]
        assert_same_records(cluster.get_bytes("raw"), expected_records)


@pytest.mark.parametrize("deleted_count", [1, 3, 5])
@pytest.mark.parametrize("fault", ["other-count", "changed-file", "new-file"])
def test_count_excuses_only_deleted_files(cluster, deleted_count, fault):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster, "--expect-files", 6)
    for path in paths[:deleted_count]:
        path.unlink()
    assert cluster.run_json(*command, "--expect-files", 6)["is_unchanged"]
    if fault == "changed-file":
        paths[-1].write_bytes(make_records(100, seed=99))
    elif fault == "new-file":
        for index in range(deleted_count + 1):
            paths[-1].with_name(f"part-new-{index}").write_bytes(make_records(100, seed=index))
    expected_count = 7 if fault == "other-count" else 6
    file_count = 7 if fault == "new-file" else 6 - deleted_count
    stderr = cluster.run(*command, "--expect-files", expected_count, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert f"matches file_count={file_count} files, but expected_file_count={expected_count}" in stderr
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def test_partly_deleted_input_without_a_count_is_reported_until_all_of_it_is_deleted(cluster):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster)
    for path in paths[:-1]:
        path.unlink()
        assert "are gone" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    paths[-1].unlink()
    assert cluster.run_json(*command)["is_unchanged"]
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def test_withdrawn_file_is_dropped_once_the_count_is_corrected(cluster):
    paths = deliver_files(cluster, "night")
    command = import_night(cluster, "--expect-files", 6)
    paths.pop(3).unlink()
    cluster.run(*command, "--expect-files", 5)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


def test_one_corrected_file_does_not_replace_the_copy_of_deleted_files(cluster):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster)
    for path in paths:
        path.unlink()
    paths[0].write_bytes(make_records(10))
    assert "deliver all of the input again" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("raw"), expected_records)
    deliver_files(cluster, "night", seed=1)
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


def test_files_of_a_dead_machine_do_not_count_as_withdrawn(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    deliver_files(cluster, "night")
    command = import_night(cluster)
    cluster.kill("worker", 1)
    status = cluster.run_json(*command)
    assert status["is_unchanged"]
    assert "[worker-1]" in next(event for event in status["events"] if event["kind"] == "input_not_checked")["message"]


@pytest.mark.parametrize("options, exit_code", [(["--expect-files", 6], 0), ([], EXIT_REFUSED)], ids=["count", "none"])
def test_files_of_a_replaced_machine_count_as_deleted(start_cluster, options, exit_code):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    expected_records = read_files(deliver_files(cluster, "night"))
    command = import_night(cluster, *options)
    cluster.kill_workers_and_wait(1)
    [disk] = cluster.list_disks(1)
    for name in ("data", "import/night"):
        shutil.rmtree(disk / name)
    (disk / "pipesort-disk").unlink()
    cluster.start()
    cluster.run(*command, *options, expected_exit_code=exit_code)
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def add_import_root(cluster, node_index, root):
    cluster.configure("worker", node_index, import_roots=[str(cluster.list_disks(node_index)[0] / "import"), str(root)])
    cluster.restart("worker", node_index)


def test_rerun_does_not_confirm_a_missing_import_root(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    (tmp_path / "root/night").mkdir(parents=True)
    (tmp_path / "root/night/part-6").write_bytes(make_records(10))
    add_import_root(cluster, 0, tmp_path / "root")
    deliver_files(cluster, "night")
    command = import_night(cluster)
    (tmp_path / "root").rename(tmp_path / "moved")
    assert str(tmp_path / "root") in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    (tmp_path / "moved").rename(tmp_path / "root")
    assert cluster.run_json(*command)["is_unchanged"]


def test_import_root_on_a_lost_disk_neither_fails_a_rerun_nor_hides_a_correction(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    paths = deliver_files(cluster, "night")
    cluster.write_import_file(0, 1, "night/part-6", make_records(10))
    command = import_night(cluster)
    disk = cluster.list_disks(0)[1]
    disk.rename(disk.with_name("unmounted"))
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][1]["failure"], "the disk has failed")
    status = cluster.run_json(*command)
    assert status["is_unchanged"] and "input_not_checked" in status["counters"]
    paths[0].write_bytes(make_records(10))
    command.remove("--retry-failed")
    assert "changed on worker worker-0" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr


def test_correction_is_noticed_on_a_worker_with_a_failed_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    (cluster.list_disks(0)[1] / "pipesort-disk").unlink()
    cluster.restart("worker", 0)
    assert cluster.list_nodes()["worker-0"]["disks"][1]["failure"]
    assert cluster.run_json(*command)["is_unchanged"]
    paths[0].write_bytes(make_records(10))
    command.remove("--retry-failed")
    assert "changed on worker worker-0" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr


@requires_fuse
def test_hung_import_root_does_not_hide_a_correction(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    (tmp_path / "backing/night").mkdir(parents=True)
    with mount_bindfs(tmp_path / "backing", tmp_path / "root") as daemon:
        cluster.configure("worker", 0, io_timeout="8s")
        add_import_root(cluster, 0, tmp_path / "root")
        deliver_files(cluster, "night")
        command = import_night(cluster)
        (tmp_path / "backing/night/part-6").write_bytes(make_records(10))
        daemon.send_signal(signal.SIGSTOP)
        assert str(tmp_path / "root") in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
        daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.run(*command, expected_exit_code=None).exit_code == 0, "the root works again")
    assert cluster.list_datasets()["raw"]["record_count"] == 610


def test_mirrored_file_is_gone_only_with_its_last_copy(cluster):
    copies = [cluster.write_import_file(index, 0, "night/part-0", make_records(10)) for index in range(3)]
    other_path = cluster.write_import_file(0, 0, "night/part-1", make_records(20))
    command = import_night(cluster, "--mirrored")
    copies.pop().unlink()
    assert cluster.run_json(*command, "--mirrored")["is_unchanged"]
    other_path.write_bytes(make_records(30))
    assert cluster.run_json(*command, "--mirrored")["record_count"] == 40
    for path in copies:
        path.unlink()
    assert "1 of the file_count=2" in cluster.run(*command, "--mirrored", expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize(
    "options, exit_code", [(["--parity"], EXIT_REFUSED), ([], EXIT_INVALID_INPUT)], ids=["copied", "in-place"]
)
def test_old_files_of_a_returned_worker_are_reported_until_they_are_deleted(start_cluster, options, exit_code):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="2s")
    old_path = cluster.write_import_file(3, 0, "night/part-5", make_records(10))
    cluster.kill_workers_and_wait(3)
    cluster.run("nodes", "drain", "worker-3")
    deliver_files(cluster, "night")
    command = ["import", "raw", "--glob", "night/part-*", "--expect-files", 6, "--job-id", "import", "--retry-failed"]
    cluster.run(*command, *options)
    cluster.start()
    cluster.run(*command, *options, expected_exit_code=exit_code)
    old_path.unlink()
    assert cluster.run_json(*command, *options)["is_unchanged"]


def test_old_files_of_a_returned_worker_do_not_replace_the_copy(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="2s")
    for index in range(6):
        cluster.write_import_file(3, 0, f"night/part-{index}", make_records(1))
    cluster.kill_workers_and_wait(3)
    cluster.run("nodes", "remove", "worker-3", "--force")
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster)
    for path in paths:
        path.unlink()
    cluster.start()
    assert "without worker worker-3" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def test_reruns_during_the_deletion_of_the_files_keep_the_copy(cluster):
    paths = [cluster.write_import_file(0, 0, f"night/part-{index}", make_records(1)) for index in range(1000)]
    expected_records = read_files(paths)
    command = import_night(cluster)
    while paths:
        rerun = cluster.spawn(*command)
        while paths and rerun.process.poll() is None:
            paths.pop().unlink()
            # Spreads the deletions over the rerun.
            time.sleep(0.001)
        assert rerun.wait(expected_exit_code=None).exit_code in (0, EXIT_INVALID_INPUT, EXIT_REFUSED), rerun.stderr
    assert cluster.run_json(*command)["is_unchanged"]
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def test_rerun_of_many_files_outlasts_a_sort_that_holds_the_memory(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="96MiB", threads=1, disk_bandwidth="2GB/s", seek_time="0ms")
    records = make_records(150)
    for index in range(20_000):
        cluster.write_import_file(0, 0, f"night/part-{index}", records)
    command = import_night(cluster)
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "raw", "sorted", "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["phase"] == "exchange", "the exchange has begun")
    cluster.run(*command, "--detach")
    cluster.wait_for_status(command[-1], lambda status: "main_pool_needed" in status["counters"], "the rerun waits")
    cluster.run("cancel", "sort")
    cluster.throttle_workers("2GB/s")
    assert cluster.run_json("wait", command[-1])["is_unchanged"]


def test_rerun_waits_for_a_listing_that_outlasts_the_retry_timeout(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    deliver_files(cluster, "night")
    command = import_night(cluster)
    cluster.pause("worker", 0)
    try:
        cluster.client_config.write_text('retry_timeout = "1s"\n' + cluster.client_config.read_text())
        rerun = cluster.spawn(*command)
        cluster.wait_for_status(
            command[-1], lambda status: status["attempt"] == 2 and status["elapsed_seconds"] > 3, "the rerun has waited"
        )
    finally:
        cluster.resume("worker", 0)
    rerun.wait()


@pytest.mark.parametrize("fault", ["descriptor-limit", "unusable-path", "link-cycle"])
def test_rerun_does_not_confirm_a_root_whose_listing_has_failed(start_cluster, fault):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    pid = cluster.get_process("worker", 0)["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    new_path = paths[0].with_name("part-new")
    try:
        if fault == "link-cycle":
            new_path.symlink_to(new_path.name)
            assert "cycle of symbolic links" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
        else:
            if fault == "descriptor-limit":
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
            else:
                # ENAMETOOLONG stands for any error of one directory on an intact volume.
                subprocess.run(["mkdir", "-p", Path(new_path.name, *["d" * 250] * 20)], cwd=new_path.parent, check=True)
            assert "worker-0" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    finally:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        subprocess.run(["rm", "-rf", new_path], check=True)
    paths[0].write_bytes(make_records(10))
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


@pytest.mark.parametrize("name", ["part-0", "."], ids=["file", "directory"])
def test_unreadable_correction_fails_a_rerun(start_cluster, name):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    paths[0].write_bytes(make_records(10))
    (paths[0].parent / name).chmod(0)
    assert "Permission denied" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    (paths[0].parent / name).chmod(0o700)
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


def test_correction_is_noticed_on_a_worker_that_restarts_during_the_rerun(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    paths[0].write_bytes(make_records(10))
    cluster.pause("worker", 0)
    rerun = cluster.spawn(*command)
    cluster.wait_for_status(command[-1], lambda status: status["phase"] == "check", "the rerun lists the files")
    cluster.kill("worker", 0)
    cluster.start()
    rerun.wait()
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


@pytest.mark.xfail(strict=True, reason="a rerun must work with a machine dead, and cannot read that machine's files")
def test_correction_is_noticed_on_a_worker_that_is_down(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    paths[0].write_bytes(make_records(10))
    cluster.kill_workers_and_wait(0)
    assert cluster.run(*command, expected_exit_code=None).exit_code != 0
