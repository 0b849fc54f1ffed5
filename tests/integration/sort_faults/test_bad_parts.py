"""One full, unmounted, hung or damaged disk, or one absent import root, must not stop a job."""

import os
import signal
import subprocess
from contextlib import contextmanager

import pytest

from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(120_000)
SORTED_RECORDS = sort_records(RECORDS)
NODE_COUNT = 3
DISK_COUNT = 2
# Enough that each disk queue of a worker serves some.
SHARED_FILE_COUNT = 24


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=NODE_COUNT, disks=DISK_COUNT, memory="64MiB")


def get_disk(cluster, node_index, disk_index):
    return cluster.list_nodes()[f"worker-{node_index}"]["disks"][disk_index]


def wait_for_disk_failure(cluster, node_index, disk_index):
    return wait_until(lambda: get_disk(cluster, node_index, disk_index).get("failure"), "the disk has failed")


def wait_for_health(cluster, name, health):
    wait_until(lambda: cluster.list_datasets()[name]["health"] == health, f"dataset {name} is {health}")


def wait_for_input_wait(cluster):
    status = cluster.wait_for_status(
        "sort", lambda status: status["phase"] == "waiting_for_input" or status["state"] == "failed", "it waits")
    assert status["state"] == "running", status["error"]


def assert_sorted_output(cluster):
    cluster.run("sort", "input", "output", "--job-id", "sort")
    assert_same_records(cluster.get_bytes("output"), SORTED_RECORDS)


@contextmanager
def unmount(directory):
    """Leaves an empty directory in place of `directory`, as an unmounted file system does."""
    hidden_directory = directory.with_name("unmounted-" + directory.name)
    directory.rename(hidden_directory)
    directory.mkdir()
    try:
        yield
    finally:
        # This fails if the worker has written to the mount point.
        hidden_directory.rename(directory)


def test_jobs_write_around_a_full_disk(cluster):
    cluster.set_disk_fault(1, 0, "no_space")
    wait_until(lambda: get_disk(cluster, 1, 0).get("available_bytes", 0) == 0, "the disk is full")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.run("put", "stream", "-", "--replicas", 1, stdin_bytes=RECORDS * 3)
    cluster.run("generate", "generated", "--records", 120_000)
    assert_sorted_output(cluster)
    assert {dataset["health"] for dataset in cluster.list_datasets().values()} == {"healthy"}
    assert not list(cluster.list_disks(1)[0].glob("data/*/*.dat"))
    assert " 100%," in cluster.run("nodes").stdout.decode()


def test_unmounted_disk_is_shown_and_left_out(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 2)
    with unmount(cluster.list_disks(1)[0]):
        assert "may not be mounted" in wait_for_disk_failure(cluster, 1, 0)
        assert "failed disk:" in cluster.run("nodes").stdout.decode()
        assert_sorted_output(cluster)


def test_sort_waits_for_the_unmounted_disk_of_its_only_copy(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    with unmount(cluster.list_disks(1)[0]):
        cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
        wait_for_input_wait(cluster)
    assert_sorted_output(cluster)


def test_worker_takes_up_disks_that_mount_late(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.kill("worker", 1)
    first_disk, second_disk = cluster.list_disks(1)
    log_path = cluster.directory / "worker-1" / "worker.log"
    hidden_disk = first_disk.rename(first_disk.with_name("unmounted"))
    with unmount(second_disk):
        second_disk.rmdir()
        cluster.start_process("worker", 1)
        wait_until(lambda: "waiting_for_disks" in log_path.read_text() or not cluster.is_running("worker", 1),
                   "the worker has looked for its disks")
        assert cluster.is_running("worker", 1)
        hidden_disk.rename(first_disk)
        wait_for_disk_failure(cluster, 1, 1)
        wait_for_health(cluster, "input", "unavailable")
    wait_for_health(cluster, "input", "healthy")
    assert_sorted_output(cluster)


def test_disk_returns_after_a_hang(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.configure("worker", 1, io_timeout="3s")
    cluster.restart("worker", 1)
    cluster.set_disk_fault(1, 0, "hang")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    wait_for_input_wait(cluster)
    cluster.set_disk_fault(1, 0, "none")
    assert_sorted_output(cluster)


def test_bad_sector_costs_one_replica_and_not_the_disk(cluster):
    cluster.put_bytes("damaged", RECORDS, "--replicas", 2)
    disk = cluster.list_disks(1)[0]
    damaged_path = next(disk.glob("data/*/*.dat"))
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    with open(disk / "emulation.toml", "a") as emulation_file:
        emulation_file.write(f'unreadable_file = "{damaged_path.name}"\n')
    assert cluster.run_json("repair", "--scrub")["counters"]["replicas_restored"] == 1
    assert not get_disk(cluster, 1, 0).get("failure")
    assert_sorted_output(cluster)


def test_disk_with_write_errors_still_serves_its_only_copy(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.set_disk_fault(1, 0, "write_error")
    # Output goes to the faster disk, and must try the faulty one.
    cluster.throttle(1, 1, "5MB/s")
    assert_sorted_output(cluster)
    wait_until(lambda: b"read-only disk:" in cluster.run("nodes").stdout, "the disk is reported as read-only")


@pytest.fixture
def shared_root(cluster, tmp_path):
    """Imports "input" from a root that all workers share. Returns the root, and the process that serves it."""
    backing_directory, root = tmp_path / "backing", tmp_path / "shared"
    (backing_directory / "night").mkdir(parents=True)
    root.mkdir()
    file_size = len(RECORDS) // SHARED_FILE_COUNT
    for index in range(SHARED_FILE_COUNT):
        (backing_directory / "night" / f"part-{index}").write_bytes(RECORDS[index * file_size:(index + 1) * file_size])
    server = subprocess.Popen(["bindfs", "-f", "--no-allow-other", backing_directory, root])
    wait_until(lambda: os.path.ismount(root) or server.poll() is not None, "bindfs has started")
    if server.poll() is not None:
        pytest.skip("FUSE is not available")
    for index in range(NODE_COUNT):
        cluster.configure("worker", index, import_roots=[str(root)], io_timeout="3s")
        cluster.kill("worker", index)
    cluster.start()
    cluster.run("import", "input", "--glob", "night/part-*", "--shared")
    yield root, server
    server.send_signal(signal.SIGCONT)
    server.terminate()
    server.wait()


def set_all_disk_faults(cluster, fault):
    for node_index in range(NODE_COUNT):
        for disk_index in range(DISK_COUNT):
            cluster.set_disk_fault(node_index, disk_index, fault)


def test_sort_outlasts_a_pause_of_its_import_root(cluster, shared_root):
    root, server = shared_root
    # The emulated hang holds the first reads in their queues until the server is paused.
    set_all_disk_faults(cluster, "hang")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    wait_until(lambda: all(str(root) in str(cluster.list_descriptors("worker", index)) for index in range(NODE_COUNT)),
               "each worker has opened the input")
    server.send_signal(signal.SIGSTOP)
    set_all_disk_faults(cluster, "none")
    wait_until(lambda: any("exceeded io_timeout" in path.read_text() for path in cluster.list_logs()),
               "a read has timed out")
    server.send_signal(signal.SIGCONT)
    assert_sorted_output(cluster)
    assert not any(disk.get("failure") for node in cluster.list_nodes().values() for disk in node["disks"])


def test_sort_outlasts_the_absence_of_its_imported_files(cluster, shared_root):
    root, _ = shared_root
    with unmount(root / "night"):
        cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
        wait_for_input_wait(cluster)
    assert_sorted_output(cluster)
    wait_for_health(cluster, "input", "healthy")


def test_file_on_another_file_system_does_not_depend_on_a_disk(cluster, shared_root):
    cluster.run("import", "input", "--glob", "night/part-*", "--worker", "worker-1", "--replace")
    with unmount(cluster.list_disks(1)[0]):
        wait_for_disk_failure(cluster, 1, 0)
        assert_sorted_output(cluster)


def test_replicas_that_need_a_worker_that_is_down_are_refused_as_valid(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="1s")
    cluster.kill("worker", 1)
    wait_until(lambda: b"down" in cluster.run("nodes").stdout, "the worker is down")
    for replica_count, exit_code in [(2, EXIT_REFUSED), (3, EXIT_INVALID_INPUT)]:
        cluster.run("generate", "input", "--records", 10, "--replicas", replica_count, expected_exit_code=exit_code)
