"""`import --parity` copies the matched files into an evenly spread dataset that no longer depends on them."""

from collections import Counter
from pathlib import Path
from random import Random

import pytest
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

WORKER_COUNT = 5
DISK_COUNT = 2
IMPORT = ["import", "input", "--glob", "part-*", "--parity", "--job-id", "import", "--retry-failed"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, failure_timeout="2s")


def write_files(cluster, record_counts_by_disk, record_size=100):
    """Returns the paths in input order. Disks are counted over all workers."""
    return [
        cluster.write_import_file(
            *divmod(disk_index, DISK_COUNT),
            f"part-{index}",
            Random(f"{disk_index} {index}").randbytes(record_count * record_size),
        )
        for disk_index, record_counts in sorted(record_counts_by_disk.items())
        for index, record_count in enumerate(record_counts)
    ]


def read_files(paths):
    return b"".join(path.read_bytes() for path in paths)


def count_records_by_disk(cluster):
    record_counts = Counter()
    for partition in cluster.run_json("manifest", "input")["partitions"]:
        for file in partition["files"]:
            record_counts[Path(file["locations"][0]["path"]).parents[2]] += file["record_count"]
    return record_counts


@pytest.mark.parametrize(
    "record_counts_by_disk, record_size",
    [
        pytest.param({index: [20_000] for index in range(10)}, 100, id="equal", marks=pytest.mark.core),
        pytest.param({0: [1, 0, 7000], 3: [150_000], 4: [3], 9: [40_001, 0]}, 100, id="unequal"),
        pytest.param({index: range(250, 450) for index in range(1, 7)}, 37, id="small-unaligned"),
    ],
)
def test_copy_is_even_and_survives_its_files_and_two_workers(cluster, record_counts_by_disk, record_size):
    paths = write_files(cluster, record_counts_by_disk, record_size)
    expected_records = read_files(paths)
    status = cluster.run_json(*IMPORT, "--record-size", record_size)
    bytes_read = sum(disk["bytes_read"] for node in status["nodes"] for disk in node["disks"])
    assert "task_retried" not in status["counters"]
    assert bytes_read < 1.5 * len(expected_records), "the parity is computed without reading the copy"
    record_counts = count_records_by_disk(cluster).values()
    assert len(record_counts) == WORKER_COUNT * DISK_COUNT and max(record_counts) < 1.05 * min(record_counts)
    for path in paths:
        path.unlink()
    assert cluster.list_datasets()["input"]["tolerated_loss_count"] == 2
    assert cluster.run_json("verify", "input")["checksum"] == status["checksum"]
    cluster.kill_workers_and_wait(1, 3)
    assert_same_records(cluster.get_bytes("input"), expected_records, record_size)


@pytest.mark.parametrize("record_count", [0, 1, 1000])
def test_input_may_be_smaller_than_one_unit_for_each_disk(cluster, record_count):
    paths = write_files(cluster, {2: [record_count]})
    cluster.run(*IMPORT)
    cluster.kill_workers_and_wait(1)
    assert cluster.get_bytes("input") == read_files(paths)


def test_mirrored_lines_are_copied_without_header_and_with_the_last_terminator(cluster):
    lines = b"".join(b"%9d\n" % index for index in range(300_000))
    for node_index in (0, 4):
        cluster.write_import_file(node_index, 0, "part-0", b"header\n" + lines[:-1])
    cluster.run(*IMPORT, "--mirrored", "--record-size", 10, "--header-bytes", 7)
    cluster.kill_workers_and_wait(0, 4)
    assert_same_records(cluster.get_bytes("input"), lines, 10)


def test_invalid_request_or_line_is_refused_and_leaves_no_files(cluster):
    path = cluster.write_import_file(0, 0, "part-0", b"123456789\n" * 200_000 + b"1234567890" + b"123456789\n" * 99_999)
    arguments = ["import", "input", "--glob", "part-*", "--parity", "--record-size", 10]
    assert "replica_count=2" in cluster.run(*arguments, "--replicas", 2, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert str(path) in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.list_datasets() == {}
    wait_until(lambda: cluster.list_managed_files() == [], "the copies are deleted")


def start_import_with_slow_disk(start_cluster, slow_record_count=250_000, record_count=250_000, **options):
    """Returns the cluster, the job's ID and its files. Disk 1 of worker 1 has turned slow since its last request."""
    cluster = start_cluster(
        nodes=WORKER_COUNT, disks=DISK_COUNT, failure_timeout="2s", disk_bandwidth="60MB/s", **options
    )
    paths = write_files(cluster, {index: [record_count] for index in range(10)} | {3: [slow_record_count]})
    cluster.throttle(1, 1, "8MB/s")
    return cluster, cluster.run_json(*IMPORT, "--detach")["job_id"], paths


@pytest.mark.parametrize(
    "slow_record_count, options",
    [
        pytest.param(250_000, {}, id="with-input"),
        # The copy has three files for each disk, and the first exceeds the write buffers.
        pytest.param(0, {"record_count": 400_000, "memory": "96MiB"}, id="without-input"),
    ],
)
def test_slow_disk_is_read_once_and_its_share_is_written_elsewhere(start_cluster, slow_record_count, options):
    cluster, job_id, paths = start_import_with_slow_disk(start_cluster, slow_record_count, **options)
    status = cluster.run_json("wait", job_id)
    assert "task_retried" not in status["counters"] and status["counters"]["output_offloaded"] >= 1
    assert status["nodes"][1]["disks"][1]["bytes_read"] < 1.1 * 100 * slow_record_count + 2**20
    # Without a read, only the write of the first file reveals that the disk is slow.
    assert count_records_by_disk(cluster)[cluster.list_disks(1)[1]] < (1 if slow_record_count else 200_000)
    assert cluster.list_datasets()["input"]["tolerated_loss_count"] == 2
    cluster.throttle_workers("1GB/s")
    cluster.kill_workers_and_wait(0, 2)
    assert_same_records(cluster.get_bytes("input"), read_files(paths))


def test_import_with_a_slow_disk_finishes_after_its_fallback_targets_fill_up(start_cluster):
    cluster, job_id, paths = start_import_with_slow_disk(start_cluster)
    cluster.wait_for_status(job_id, lambda status: status["progress"] > 0.9, "only the slow disk has files left")
    for node_index in (0, 2, 3, 4):
        cluster.set_disk_fault(node_index, 0, "no_space")
    cluster.run("wait", job_id)
    cluster.throttle_workers("1GB/s")
    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("input"), read_files(paths))


def start_slow_import(cluster):
    """Returns the job's ID and its files. Worker 1, whose disks are slow, has the input of several workers."""
    paths = write_files(cluster, {0: [20_000], 2: [60_000], 3: [60_000], 8: [20_000]})
    cluster.throttle_workers("1MB/s", [1])
    job_id = cluster.run_json(*IMPORT, "--detach")["job_id"]
    cluster.wait_for_status(job_id, lambda status: status["progress"] > 0, "the copy has started")
    return job_id, paths


@pytest.mark.parametrize("fault", ["source_restart", "target_loss", "target_disk_error", "failover"])
def test_import_finishes_after_a_fault(cluster, fault):
    job_id, paths = start_slow_import(cluster)
    {
        "source_restart": lambda: cluster.restart("worker", 1),
        "target_loss": lambda: cluster.kill("worker", 2),
        "target_disk_error": lambda: cluster.set_disk_fault(2, 0, "io_error"),
        "failover": lambda: cluster.restart("coordinator", 0),
    }[fault]()
    cluster.throttle_workers("1GB/s", [1])
    cluster.run("wait", job_id)
    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("input"), read_files(paths))


@pytest.mark.parametrize("fault, message", [("source_loss", "worker-1 went down"), ("changed_file", "has changed")])
def test_import_fails_without_its_files(cluster, fault, message):
    job_id, paths = start_slow_import(cluster)
    if fault == "source_loss":
        cluster.kill("worker", 1)
    else:
        paths[1].touch()
    cluster.throttle_workers("1GB/s", [1])
    assert message in cluster.run("wait", job_id, expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}


def test_repeated_copies_avoid_a_disk_that_has_filled_up_without_a_failed_write(start_cluster):
    # The restart of worker 1 must end within failure_timeout.
    cluster = start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, failure_timeout="30s")
    job_id, paths = start_slow_import(cluster)
    cluster.kill("worker", 1)
    cluster.set_disk_fault(1, 0, "no_space")
    cluster.start()
    cluster.throttle_workers("1GB/s", [1])
    cluster.run("wait", job_id)
    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("input"), read_files(paths))


def test_repeated_import_ignores_a_full_cleanup_and_lost_workers_but_not_corrections(cluster):
    records = make_records(9000)
    paths = [cluster.write_import_file(0, 0, f"part-{index}", records) for index in range(2)]
    cluster.run(*IMPORT)
    paths[0].unlink()
    cluster.kill_workers_and_wait(2)
    assert "are gone" in cluster.run(*IMPORT, expected_exit_code=EXIT_REFUSED).stderr
    paths[1].unlink()
    assert cluster.run_json(*IMPORT)["is_unchanged"]
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(2 * records))

    cluster.start()
    for path in paths:
        path.write_bytes(records[:500])
    assert not cluster.run_json(*IMPORT)["is_unchanged"]
    assert cluster.get_bytes("input") == read_files(paths)
