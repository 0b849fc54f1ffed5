"""A repeated import that waits for the memory of a sort does not affect the other users of its root."""

import signal
from contextlib import contextmanager

from harness.exports import restart_with_roots
from harness.mounts import mount_bindfs, requires_fuse
from harness.records import make_records
from harness.waiting import wait_until

IMPORT_COMMAND = ["import", "raw", "--glob", "night", "--parity", "--replace", "--retry-failed", "--job-id", "import",
                  "--record-format", "binary"]
CORRECTED_RECORD = b"c" * 100
ROOT_CALL_THREAD_COUNT = 8


def start_low_memory_cluster(start_cluster):
    return start_cluster(nodes=3, disks=1, memory="160MiB", threads=1, disk_bandwidth="2GB/s", seek_time="0ms")


def write_input_files(root):
    """Returns the path of one file. Long paths make the listing exceed kSpareTaskHeapBytes with few files."""
    directory = root.joinpath("night", *["d" * 250] * 12)
    directory.mkdir(parents=True)
    for index in range(1600):
        (directory / f"part-{index}").write_bytes(b"a" * 100)
    (root / "small").write_bytes(b"s" * 100)
    return directory / "part-7"


def import_input_files(cluster):
    cluster.run(*IMPORT_COMMAND)
    cluster.run("import", "small", "--glob", "small", "--record-format", "binary")


def is_rerun_waiting(status):
    return status["attempt"] > 1 and "main_pool_needed" in status["counters"]


@contextmanager
def run_imports_during_sort(cluster, rerun_count):
    """Yields the Invocations of `rerun_count` imports that wait for a throttled sort of the dataset `other`."""
    reruns = []
    cluster.throttle_workers("1MB/s")
    try:
        cluster.run("sort", "other", "sorted", "--replicas", 1, "--job-id", "sort", "--detach")
        cluster.wait_for_status("sort", lambda status: status["phase"] == "exchange", "the exchange has begun")
        reruns.extend(cluster.spawn(*IMPORT_COMMAND) for _ in range(rerun_count))
        cluster.wait_for_status("import", is_rerun_waiting, "the import waits")
        yield reruns
    finally:
        for rerun in reruns:
            rerun.process.kill()
            rerun.process.wait()
        cluster.throttle_workers("2GB/s")


@requires_fuse
def test_root_that_recovers_during_a_memory_wait_is_usable(start_cluster, tmp_path):
    cluster = start_low_memory_cluster(start_cluster)
    backing_directory, root = cluster.directory / "backing", tmp_path / "root"
    corrected_path = write_input_files(backing_directory)
    # Without cached lookups, a listing of these paths takes about 20 s.
    with mount_bindfs(backing_directory, root, "-o", "attr_timeout=1,entry_timeout=1") as daemon:
        cluster.configure("worker", 0, io_timeout="5s")
        restart_with_roots(cluster, lambda index: [root if index == 0 else tmp_path / f"root-{index}"])
        import_input_files(cluster)
        cluster.run("generate", "other", "--records", 3_000_000, "--replicas", 1)
        corrected_path.write_bytes(CORRECTED_RECORD)
        with run_imports_during_sort(cluster, rerun_count=1) as (rerun,):
            daemon.send_signal(signal.SIGSTOP)
            try:
                cluster.run("get", "small", "-", expected_exit_code=None, timeout_seconds=20)
            finally:
                daemon.send_signal(signal.SIGCONT)
            wait_until(lambda: cluster.run("get", "small", "-", expected_exit_code=None).stdout, "the root is usable")
            cluster.run("cancel", "sort")
            cluster.throttle_workers("2GB/s")
            rerun.wait()
        assert CORRECTED_RECORD in cluster.get_bytes("raw")


def test_imports_that_wait_for_memory_delay_no_read_of_their_root(start_cluster):
    cluster = start_low_memory_cluster(start_cluster)
    write_input_files(cluster.list_disks(0)[0] / "import")
    import_input_files(cluster)
    cluster.run("generate", "other", "--records", 3_000_000, "--replicas", 1)
    with run_imports_during_sort(cluster, ROOT_CALL_THREAD_COUNT):
        assert cluster.run("get", "small", "-").stdout == b"s" * 100


def test_imports_that_wait_for_memory_fail_no_sort_of_their_root(start_cluster):
    cluster = start_low_memory_cluster(start_cluster)
    cluster.configure("worker", 0, io_timeout="5s")
    cluster.restart("worker", 0)
    cluster.configure("coordinator", 0, no_progress_timeout="15s")
    cluster.restart("coordinator", 0)
    write_input_files(cluster.list_disks(0)[0] / "import")
    cluster.run(*IMPORT_COMMAND)
    records = make_records(10_000)
    for index in range(300):
        cluster.write_import_file(0, 0, f"other/part-{index}", records)
    cluster.run("import", "other", "--glob", "other", "--record-format", "binary")
    with run_imports_during_sort(cluster, ROOT_CALL_THREAD_COUNT):
        cluster.throttle_workers("2GB/s")
        cluster.run("wait", "sort")
