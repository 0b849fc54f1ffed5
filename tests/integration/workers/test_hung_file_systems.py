"""A disk, import root or export root that really hangs costs only its own requests.

The emulated fault `hang` delays only transfers and syncs. A frozen file system and a paused FUSE daemon also block
open, stat, rename and close, and their system calls keep the memory that they were given.
"""

import re
import signal
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from harness.cluster import is_stopped
from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, read_export
from harness.mounts import mount_bindfs
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(120_000)
SORTED_RECORDS = sort_records(RECORDS)
IMPORTED_FILE_COUNT = 8
SHORT_IO_TIMEOUT = "6s"
# A test with this value passes only if it does not depend on a timeout.
LONG_IO_TIMEOUT = "1h"


def get_disk_failures(cluster):
    return [disk.get("failure", "") for disk in cluster.list_nodes()["worker-0"]["disks"]]


def assert_sort_succeeds(cluster, *arguments):
    cluster.run("sort", "input", "output", *arguments)
    assert_same_records(cluster.get_bytes("output"), SORTED_RECORDS)


def has_scratch_file(cluster, image):
    return any(target.startswith(f"{image.mount_point}/#") for target in cluster.list_descriptors("worker", 0).values())


def pause_daemon(daemon):
    daemon.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(daemon.pid), "the FUSE daemon has stopped")


@contextmanager
def use_frozen_disk(cluster, io_timeout, **image_options):
    """Stores the dataset `input`, and freezes the first disk of worker 0."""
    cluster.configure("worker", 0, io_timeout=io_timeout)
    with use_disk_images(cluster, cluster.list_disks(0)[:1], **image_options) as (image,):
        cluster.put_bytes("input", RECORDS)
        image.freeze()
        yield image


@pytest.mark.parametrize("file_system_type", [pytest.param("ext4", marks=pytest.mark.core), "xfs"])
def test_frozen_disk_fails_no_job_and_returns_after_the_thaw(start_cluster, file_system_type):
    cluster = start_cluster(nodes=3, disks=2)
    with use_frozen_disk(cluster, SHORT_IO_TIMEOUT, file_system_type=file_system_type) as image:
        assert_sort_succeeds(cluster)
        assert_same_records(cluster.get_bytes("input"), RECORDS)
        cluster.put_bytes("second", RECORDS)
        assert "io_timeout" in wait_until(lambda: get_disk_failures(cluster)[0], "the disk has failed")
        assert get_disk_failures(cluster)[1] == ""
        image.thaw()
        wait_until(lambda: get_disk_failures(cluster) == ["", ""], "the disk has returned")
        cluster.run("repair", "--scrub")
        assert_same_records(cluster.get_bytes("second"), RECORDS)


def test_put_drops_its_replicas_on_a_frozen_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    with use_frozen_disk(cluster, SHORT_IO_TIMEOUT):
        cluster.put_bytes("second", RECORDS)
        assert cluster.list_datasets()["second"]["health"] == "healthy"
        assert "io_timeout" in get_disk_failures(cluster)[0]


def test_sort_with_parity_does_not_wait_for_the_timeout_of_a_frozen_disk(start_cluster):
    cluster = start_cluster(nodes=5, disks=2)
    with use_frozen_disk(cluster, LONG_IO_TIMEOUT):
        assert_sort_succeeds(cluster, "--parity")


def test_sort_survives_a_disk_that_freezes_with_its_runs(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, memory="48MiB")
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT)
    with use_disk_images(cluster, cluster.list_disks(0)[:1]) as (image,):
        cluster.run("generate", "input", "--records", 1_500_000)
        cluster.throttle_workers("5MB/s")
        client = cluster.spawn("sort", "input", "output")
        wait_until(lambda: has_scratch_file(cluster, image), "the disk has runs")
        image.freeze()
        cluster.throttle(0, 1, "1GB/s")
        cluster.throttle_workers("1GB/s", node_indexes=[1, 2])
        client.wait()
        cluster.run("verify", "output", "--input", "input")


def test_frozen_disk_does_not_delay_deletions_on_the_other_disk(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    with use_frozen_disk(cluster, LONG_IO_TIMEOUT) as image:
        assert list(cluster.list_disks(0)[1].glob("data/*/*.dat"))
        cluster.run("rm", "input")
        wait_until(lambda: not list(cluster.list_disks(0)[1].glob("data/*")), "the other disk is empty")
        image.thaw()
        wait_until(lambda: not cluster.list_managed_files(), "the thawed disk is empty")


def test_deletion_that_exceeds_the_timeout_ends_after_the_thaw(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    with use_frozen_disk(cluster, SHORT_IO_TIMEOUT) as image:
        cluster.run("rm", "input")
        assert "io_timeout" in wait_until(lambda: get_disk_failures(cluster)[0], "the disk has failed")
        image.thaw()
        wait_until(lambda: get_disk_failures(cluster) == ["", ""] and not cluster.list_managed_files(), "it is empty")


def test_cancelled_put_on_a_frozen_disk_leaves_the_worker_running(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, failure_timeout="5s", link_bandwidth="1MB/s")
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT)
    with use_disk_images(cluster, cluster.list_disks(0)[:1]) as (image,):
        (tmp_path / "records").write_bytes(RECORDS * 4)
        client = cluster.spawn("put", "cancelled", tmp_path / "records", "--job-id", "put")
        wait_until(lambda: has_scratch_file(cluster, image), "the upload has reached the disk")
        # Closing a file without a name deletes it, which blocks on a frozen file system.
        image.freeze()
        cluster.run("cancel", "put")
        cluster.throttle_link(0, "1GB/s")
        client.wait(expected_exit_code=None)
        assert "io_timeout" in wait_until(lambda: get_disk_failures(cluster)[0], "the disk has failed")
        cluster.put_bytes("input", RECORDS)
        assert_sort_succeeds(cluster)


def test_disk_whose_path_hangs_does_not_stop_the_heartbeats(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, failure_timeout="5s")
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT)
    cluster.restart("worker", 0)
    with mount_bindfs(tmp_path, cluster.list_disks(0)[0]) as daemon:
        pause_daemon(daemon)
        # It has lost its marker, or a query has exceeded io_timeout.
        wait_until(lambda: get_disk_failures(cluster)[0], "the disk has failed")
        cluster.put_bytes("input", RECORDS)
        assert_sort_succeeds(cluster)


@contextmanager
def use_fuse_roots(cluster, backing_directory, io_timeout):
    """Gives worker 0 a further import and export root on FUSE, imports `imported` from it, and yields the daemon."""
    (backing_directory / "night").mkdir()
    for index in range(IMPORTED_FILE_COUNT):
        (backing_directory / "night" / f"part-{index}").write_bytes(RECORDS)
    # The harness copies the logs of a failed test, but no directory with this prefix.
    root = cluster.directory / "disk-fuse"
    with mount_bindfs(backing_directory, root) as daemon:
        disk = cluster.list_disks(0)[0]
        roots = {f"{name}_roots": [str(root), str(disk / name)] for name in ("import", "export")}
        cluster.configure("worker", 0, io_timeout=io_timeout, **roots)
        cluster.restart("worker", 0)
        cluster.run("import", "imported", "--glob", root / "night", "--worker", "worker-0")
        cluster.put_bytes("input", RECORDS)
        yield daemon


def wait_for_blocked_thread(cluster):
    """Waits until a thread of worker 0 waits for the FUSE daemon."""

    def has_blocked_thread():
        for path in Path(f"/proc/{cluster.get_process('worker', 0)['pid']}/task").glob("*/wchan"):
            with suppress(FileNotFoundError, ProcessLookupError):
                if re.search("fuse|request_wait_answer", path.read_text()):
                    return True
        return False

    wait_until(has_blocked_thread, "a thread waits for the FUSE daemon")


def test_reader_of_a_hung_import_root_delays_no_other_reader(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, memory="128MiB")
    with use_fuse_roots(cluster, tmp_path, LONG_IO_TIMEOUT) as daemon:
        pause_daemon(daemon)
        client = cluster.spawn("get", "imported", "-")
        wait_for_blocked_thread(cluster)
        assert_same_records(cluster.get_bytes("input"), RECORDS)
        cluster.run("import", "local", "--glob", cluster.write_import_file(0, 0, "part", RECORDS[:1000]))
        assert cluster.get_bytes("local") == RECORDS[:1000]
        daemon.send_signal(signal.SIGCONT)
        assert_same_records(client.wait().stdout, RECORDS * IMPORTED_FILE_COUNT)


@pytest.mark.core
def test_requests_to_a_hung_root_fail_until_it_answers(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, memory="64MiB")
    with use_fuse_roots(cluster, tmp_path, SHORT_IO_TIMEOUT) as daemon:
        # Reads are then queued when the daemon pauses, and hang with their buffers.
        cluster.throttle_workers("4MB/s")
        client = cluster.spawn("get", "imported", "-", bufsize=0)
        client.process.stdout.read(1)
        pause_daemon(daemon)
        cluster.throttle_workers("1GB/s")
        assert "io_timeout" in client.wait(expected_exit_code=EXIT_FAILED).stderr
        failed_import = cluster.run("import", "second", "--glob", "night", expected_exit_code=EXIT_INVALID_INPUT)
        assert "io_timeout" in failed_import.stderr
        # This sort needs all of the worker's memory.
        cluster.run("generate", "large", "--records", 600_000)
        cluster.run("sort", "large", "sorted")
        cluster.run("export", "input", "result")
        assert_same_records(read_export(list_export_directories(cluster, "result")), RECORDS)
        assert get_disk_failures(cluster) == ["", ""]
        daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.run("verify", "imported", expected_exit_code=None).exit_code == 0, "it answers")
        cluster.run("verify", "sorted", "--input", "large")


def test_export_leaves_out_a_root_that_freezes_while_it_writes(start_cluster):
    cluster = start_cluster(nodes=1, disks=2, memory="64MiB")
    root = cluster.directory / "disk-volume"
    roots = [str(root), str(cluster.list_disks(0)[1] / "export")]
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT, export_roots=roots)
    with use_disk_images(cluster, [root], file_system_type="xfs") as (image,):
        cluster.run("generate", "input", "--records", 600_000)
        cluster.throttle_workers("4MB/s")
        client = cluster.spawn("export", "input", "night")
        wait_until(lambda: list(root.glob(".export-*/night/.part-*")), "a file is staged")
        image.freeze()
        cluster.throttle_workers("1GB/s")
        client.wait()
        assert_same_records(read_export(list_export_directories(cluster)), cluster.get_bytes("input"))
        cluster.run("sort", "input", "output")
        assert get_disk_failures(cluster) == ["", ""]


def test_worker_starts_while_a_root_hangs(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    with use_fuse_roots(cluster, tmp_path, SHORT_IO_TIMEOUT) as daemon:
        cluster.kill("worker", 0)
        pause_daemon(daemon)
        cluster.start()
        assert_sort_succeeds(cluster)


def test_hung_import_root_fails_only_the_repair_of_its_dataset(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("older", RECORDS)
    with use_fuse_roots(cluster, tmp_path, SHORT_IO_TIMEOUT) as daemon:
        pause_daemon(daemon)
        cluster.kill_workers_and_wait(1)
        assert "dataset imported" in cluster.run("repair", expected_exit_code=EXIT_FAILED, timeout_seconds=60).stderr
        assert cluster.list_datasets()["older"]["health"] == "healthy"


@pytest.mark.parametrize("file_system_type", ["ext4", "xfs"])
def test_worker_starts_with_a_frozen_disk_and_adds_it_after_the_thaw(start_cluster, file_system_type):
    cluster = start_cluster(nodes=1, disks=2, failure_timeout="3s")
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT)
    with use_disk_images(cluster, cluster.list_disks(0)[:1], file_system_type=file_system_type) as (image,):
        cluster.put_bytes("input", RECORDS)
        cluster.kill_workers_and_wait(0)
        image.freeze()
        cluster.start_process("worker", 0)
        wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] != "down", "worker 0 is up")
        frozen_disk_failure, other_disk_failure = get_disk_failures(cluster)
        assert "io_timeout" in frozen_disk_failure and other_disk_failure == ""
        cluster.put_bytes("second", RECORDS)
        image.thaw()
        wait_until(lambda: get_disk_failures(cluster) == ["", ""], "the disk has returned")
        assert_sort_succeeds(cluster)


def stop_worker_and_disable_emulation(cluster):
    """A local cluster keeps its emulation files on the disks, and reads them without a deadline."""
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT, import_roots=[], export_roots=[])
    cluster.kill_workers_and_wait(0)
    config = Path(cluster.get_process("worker", 0)["config"])
    config.write_text(re.sub("disk_files = .*", "", config.read_text()))


def test_disk_without_a_marker_is_not_initialized_while_the_other_hangs(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, failure_timeout="3s")
    stop_worker_and_disable_emulation(cluster)
    hung_disk, unmounted_disk = cluster.list_disks(0)
    (unmounted_disk / "pipesort-disk").unlink()
    log_path = Path(cluster.get_process("worker", 0)["log"])
    with mount_bindfs(tmp_path, hung_disk) as daemon:
        pause_daemon(daemon)
        cluster.start_process("worker", 0)
        wait_until(lambda: "waiting_for_disks" in log_path.read_text(), "the worker waits", timeout_seconds=60)
        assert not (unmounted_disk / "pipesort-disk").exists()
        cluster.kill("worker", 0)


def test_worker_starts_while_one_of_its_disks_hangs(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=2, failure_timeout="3s")
    stop_worker_and_disable_emulation(cluster)
    with mount_bindfs(tmp_path, cluster.list_disks(0)[0]) as daemon:
        pause_daemon(daemon)
        cluster.start_process("worker", 0)
        wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] != "down", "worker 0 is up", timeout_seconds=20)


def test_resolution_of_a_hung_disk_path_ends_at_io_timeout(start_cluster, tmp_path):
    """Each of the 16 paths takes io_timeout=100ms. At the 10 s of other paths, they would take 160 s."""
    cluster = start_cluster(nodes=1, disks=1, failure_timeout="3s")
    stop_worker_and_disable_emulation(cluster)
    mount_point = cluster.list_disks(0)[0]
    disks = [str(mount_point / f"disk-{index}") for index in range(16)]
    cluster.configure("worker", 0, io_timeout="100ms", disks=disks)
    log_path = Path(cluster.get_process("worker", 0)["log"])
    with mount_bindfs(tmp_path, mount_point) as daemon:
        pause_daemon(daemon)
        cluster.start_process("worker", 0)
        wait_until(lambda: "waiting_for_disks" in log_path.read_text(), "the worker waits", timeout_seconds=60)
        cluster.kill("worker", 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="queued writes take all of the memory for transfers")
def test_writes_to_a_frozen_disk_delay_no_reader_of_another_disk(start_cluster, tmp_path):
    """The reads race with the writes for the memory, so an attempt may pass."""
    cluster = start_cluster(nodes=1, disks=2, memory="64MiB")
    (tmp_path / "records").write_bytes(RECORDS * 8)
    with use_frozen_disk(cluster, LONG_IO_TIMEOUT) as image:
        cluster.run("import", "local", "--glob", cluster.write_import_file(0, 1, "part", RECORDS))
        clients = [cluster.spawn("put", f"blocked-{index}", tmp_path / "records") for index in range(3)]
        try:
            for _ in range(20):
                assert_same_records(cluster.run("get", "local", "-", timeout_seconds=15).stdout, RECORDS)
        finally:
            image.thaw()
            for client in clients:
                client.wait()
