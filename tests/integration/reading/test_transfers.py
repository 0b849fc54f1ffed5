"""put and get while processes fail, and the start and stop of a worker."""

import resource
import signal
import subprocess
from pathlib import Path

import pytest

from harness.program import EXIT_REFUSED, EXIT_UNAVAILABLE, Invocation
from harness.records import assert_same_records, compute_checksum, make_records
from harness.stored_files import list_locations
from harness.waiting import wait_until

# Several files per worker, in a stream whose first files have 4 MiB.
RECORDS = make_records(600_000)
HALF_SIZE = len(RECORDS) // 2


@pytest.mark.parametrize("record_size", [1, 4099, 1 << 20])
@pytest.mark.parametrize("from_stream", [False, True])
def test_round_trip_keeps_bytes_and_checksum(cluster, tmp_path, record_size, from_stream):
    data = make_records(min(11_000_000 // record_size, 300_000), record_size)
    if from_stream:
        cluster.run("put", "input", "-", "--record-size", record_size, stdin_bytes=data)
    else:
        cluster.put_bytes("input", data, "--record-size", record_size)
    cluster.run("get", "input", tmp_path / "output")
    assert_same_records((tmp_path / "output").read_bytes(), data, record_size)
    assert cluster.list_datasets()["input"]["checksum"] == compute_checksum(data, record_size)


@pytest.mark.parametrize(
    "fault, role", [("kill", "worker"), ("pause", "worker"), ("restart", "worker"), ("restart", "coordinator")]
)
def test_put_survives_a_fault_in_mid_stream(start_cluster, fault, role):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    client = cluster.spawn("put", "input", "-")
    client.process.stdin.write(RECORDS[:HALF_SIZE])
    getattr(cluster, fault)(role, 0)
    client.wait(stdin_bytes=RECORDS[HALF_SIZE:])
    assert cluster.list_datasets()["input"]["health"] == "healthy"
    assert_same_records(cluster.get_bytes("input"), RECORDS)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_get_fails_over_in_mid_stream(start_cluster, fault):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    cluster.put_bytes("input", RECORDS)
    # Otherwise the client may have read all records ahead before the fault.
    cluster.throttle_workers("5MB/s", node_indexes=[0])
    # This disk lacks the first file, and keeps a read pending however late the fault is.
    assert "/worker-0/disk-1/" not in list_locations(cluster, "input")[0][0]["path"]
    cluster.set_disk_fault(0, 1, "hang")
    client = cluster.spawn("get", "input", "-", bufsize=0)
    first_byte = client.process.stdout.read(1)
    getattr(cluster, fault)("worker", 0)
    assert_same_records(first_byte + client.wait().stdout, RECORDS)
    assert "replica_failover" in client.stderr


def start_paused_get(start_cluster):
    """Returns a cluster and a stopped get of `input`, for which the worker holds replies that it cannot send."""
    cluster = start_cluster(nodes=1, disks=2, failure_timeout="2s", link_bandwidth="20MB/s")
    cluster.run("generate", "input", "--records", 600_000)
    client = cluster.spawn("get", "input", "-", bufsize=0)
    client.process.stdout.read(1)
    client.process.send_signal(signal.SIGSTOP)
    return cluster, client


def test_paused_get_is_disconnected_when_a_sort_needs_its_memory(start_cluster):
    cluster, client = start_paused_get(start_cluster)
    try:
        cluster.run("sort", "input", "output")
    finally:
        client.process.send_signal(signal.SIGCONT)
    assert "stalled_caller_disconnected" in Path(cluster.get_process("worker", 0)["log"]).read_text()
    assert client.wait().stdout == cluster.get_bytes("input")[1:]


def test_paused_get_continues_if_no_memory_was_needed(start_cluster):
    cluster, client = start_paused_get(start_cluster)
    try:
        # The throttled link makes this outlast the failure timeout.
        expected_records = cluster.get_bytes("input")
    finally:
        client.process.send_signal(signal.SIGCONT)
    assert client.wait().stdout == expected_records[1:]


def test_paused_put_does_not_block_a_sort(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2, memory="48MiB", failure_timeout="2s", link_bandwidth="10MB/s")
    cluster.run("generate", "input", "--records", 600_000)
    (tmp_path / "records").write_bytes(RECORDS)
    client = cluster.spawn("put", "upload", tmp_path / "records")
    wait_until(lambda: cluster.list_scratch_files(0), "the upload has reached a disk")
    client.process.send_signal(signal.SIGSTOP)
    try:
        cluster.run("sort", "input", "output")
    finally:
        client.process.send_signal(signal.SIGCONT)
    client.wait()
    assert_same_records(cluster.get_bytes("upload"), RECORDS)


def test_get_without_a_replica_keeps_the_previous_output(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=2)
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.kill("worker", 1)
    output_path = tmp_path / "output"
    output_path.write_bytes(b"previous")
    cluster.run("get", "input", output_path, expected_exit_code=EXIT_UNAVAILABLE)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == {output_path: b"previous"}


def test_worker_stops_cleanly_while_a_disk_hangs(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    cluster.kill("worker", 0)
    config_path = cluster.get_process("worker", 0)["config"]
    worker = Invocation(["worker", "--config", config_path], stdin=subprocess.DEVNULL)
    try:
        wait_until(lambda: cluster.list_nodes()["worker-0"]["process_id"] == worker.process.pid, "the worker is back")
        cluster.set_disk_fault(0, 0, "hang")
        client = cluster.spawn("generate", "input", "--records", 100_000, "--job-id", "blocked")
        wait_until(cluster.list_managed_files, "the other disk has a file")
    finally:
        worker.process.terminate()
    assert "worker_stopped" in worker.wait(timeout_seconds=30).stderr
    cluster.run("cancel", "blocked", expected_exit_code=None)
    client.wait(expected_exit_code=None)


def test_low_descriptor_limit_is_refused_with_the_value_needed(cluster):
    worker = Invocation(
        ["worker", "--config", cluster.get_process("worker", 0)["config"]],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64)),
    )
    assert "is 64, but 512 are needed" in worker.wait(expected_exit_code=EXIT_REFUSED).stderr


def test_get_to_a_file_joins_the_files_of_each_partition(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=3)
    cluster.run("generate", "input", "--records", 100_001, "--replicas", 1)
    assert all(len(partition["files"]) == 3 for partition in cluster.run_json("manifest", "input")["partitions"])
    for options in ([], ["--partition", 1]):
        cluster.run("get", "input", tmp_path / "records", *options)
        assert_same_records((tmp_path / "records").read_bytes(), cluster.get_bytes("input", *options))
