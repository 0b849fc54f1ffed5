"""put and get outlast broken connections, returning workers and the pauses of other clients."""

import fcntl
import re
import signal
import subprocess
import time
from contextlib import closing
from pathlib import Path

import pytest

from harness.clients import NamedClient
from harness.exports import list_export_directories, read_export, submit_blocked_export
from harness.network import CLIENTS, Network
from harness.program import COMMAND_TIMEOUT_SECONDS, EXIT_FAILED
from harness.puts import wait_for_phase
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import set_repair_delay
from harness.small_disks import resize_disk, use_small_disks
from harness.waiting import wait_until

RECORDS = make_records(300_000)


def wait_for_connection(cluster, client, node_index):
    command = ["ss", "--tcp", "--numeric", "--processes", "dst", cluster.get_process("worker", node_index)["address"]]
    wait_until(lambda: f"pid={client.process.pid}," in subprocess.check_output(command, text=True), "the client reads")


@pytest.mark.core
@pytest.mark.parametrize("protection", [["--replicas", 2], ["--parity"]], ids=["replicas", "parity"])
def test_get_uses_a_worker_that_has_returned_since_its_start(start_cluster, protection):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("input", RECORDS, *protection)
    down_indexes = [0, 1] if protection == ["--parity"] else [0]
    cluster.kill_workers_and_wait(*down_indexes)
    # The reads of worker 2 are still pending when it is killed.
    cluster.set_disk_fault(2, 0, "hang")
    client = NamedClient(cluster, "reader", "consumer").spawn("get", "input", "-")
    wait_for_connection(cluster, client, 2)
    cluster.start()
    cluster.kill("worker", 2)
    assert_same_records(client.wait().stdout, RECORDS)


def prepare_lookup(start_cluster, tmp_path, node_count, *protection):
    """Returns the cluster, the arguments of a `get` of 6,000 keys, and its expected output."""
    cluster = start_cluster(nodes=node_count, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "sorted", *protection)
    records = [RECORDS[offset:offset + 100] for offset in range(0, len(RECORDS), 5000)]
    (tmp_path / "keys").write_text("".join(record[:10].hex() + "\n" for record in records))
    return cluster, ["get", "sorted", "-", "--hex", "--keys-from", tmp_path / "keys"], sort_records(b"".join(records))


def count_received_bytes(client):
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--oneline", "--processes"], text=True)
    return sum(map(int, re.findall(rf"pid={client.process.pid},.* bytes_received:(\d+)", sockets)))


def wait_for_further_bytes(client, byte_count):
    min_bytes = count_received_bytes(client) + byte_count

    def has_received_bytes():
        assert client.process.poll() is None, client.wait(expected_exit_code=None).stderr
        return count_received_bytes(client) > min_bytes

    wait_until(has_received_bytes, f"the client has received {min_bytes} bytes")


def test_lookup_of_many_keys_outlasts_a_rolling_reboot(start_cluster, tmp_path):
    cluster, arguments, expected = prepare_lookup(start_cluster, tmp_path, 3, "--replicas", 2)
    cluster.throttle_workers("1MB/s")
    cluster.kill_workers_and_wait(0)
    client = cluster.spawn(*arguments)
    # A pipe of the default size could fill with the warnings of the failovers.
    fcntl.fcntl(client.process.stderr, fcntl.F_SETPIPE_SZ, 2**20)
    for source_index, rebooted_index in ((1, 1), (0, 2)):
        wait_for_connection(cluster, client, source_index)
        wait_for_further_bytes(client, 4_000_000)
        # The client learns of each return only together with the next loss.
        client.process.send_signal(signal.SIGSTOP)
        try:
            cluster.start()
            cluster.kill_workers_and_wait(rebooted_index)
        finally:
            client.process.send_signal(signal.SIGCONT)
    cluster.throttle_workers("1GB/s")
    assert_same_records(client.wait().stdout, expected)


def test_lookup_of_many_keys_waits_only_once_for_a_silent_worker(start_cluster, tmp_path):
    cluster, arguments, expected = prepare_lookup(start_cluster, tmp_path, 6, "--parity")
    cluster.set_disk_fault(0, 0, "hang")
    client = cluster.spawn(*arguments)
    wait_for_connection(cluster, client, 0)
    cluster.pause("worker", 0)
    assert_same_records(client.wait().stdout, expected)
    # The worker has about 1,000 of the keys, and 64 are searched at once.
    assert client.stderr.count("replica_failover") < 500


def test_lookup_of_many_keys_returns_to_a_worker_after_a_broken_connection(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, disks=1, threads=1)
    with closing(Network(cluster)) as network:
        for index in range(5):
            cluster.kill("worker", index)
        cluster.start()
        cluster.put_bytes("input", RECORDS)
        cluster.run("sort", "input", "sorted", "--parity")
        partition = cluster.get_bytes("sorted", "--partition", 0)
        records = [partition[offset:offset + 100] for offset in range(0, len(partition), 1000)]
        (tmp_path / "keys").write_text("".join(record[:10].hex() + "\n" for record in records))
        # Worker 0 has all keys. Rebuilding their records from the other disks would take several minutes.
        cluster.throttle_workers("1MB/s")
        with (tmp_path / "stderr").open("w") as log:
            client = cluster.spawn("get", "sorted", "-", "--hex", "--keys-from", tmp_path / "keys", stderr=log)
        wait_for_further_bytes(client, 1_000_000)
        network.corrupt((0, CLIENTS))
        wait_until(lambda: "replica_failover" in (tmp_path / "stderr").read_text(), "the connection has broken")
        cluster.throttle_workers("1GB/s", [0])
        output, _ = client.process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        assert client.process.returncode == 0
        assert_same_records(output, b"".join(records))


def test_key_range_waits_only_once_for_a_silent_worker(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, threads=1)
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "sorted", "--parity")
    records = cluster.get_bytes("sorted", "--partition", 0)
    bounds = ["--from", records[100_000:][:10].hex(), "--to", records[-100_000:][:10].hex()]
    cluster.pause("worker", 0)
    # The client's failure_timeout is 10 s.
    result = cluster.run("get", "sorted", "-", "--hex", *bounds, timeout_seconds=18)
    assert_same_records(result.stdout, records[100_000:-100_000])


def test_lookup_with_a_pending_key_outlasts_two_broken_connections(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, threads=1)
    with closing(Network(cluster)) as network:
        cluster.kill("worker", 0)
        cluster.restart("worker", 1)
        cluster.put_bytes("input", RECORDS)
        cluster.run("sort", "input", "sorted", "--replicas", 1)
        first, second = (cluster.get_bytes("sorted", "--partition", index) for index in (0, 1))
        records = [first[500_000:500_100]] + [second[offset:offset + 100] for offset in range(0, len(second), 3000)]
        (tmp_path / "keys").write_text("".join(record[:10].hex() + "\n" for record in records))
        # The searches must not end before the second corruption.
        cluster.throttle_workers("2MB/s")
        cluster.set_disk_fault(0, 0, "hang")
        client = cluster.spawn("get", "sorted", "-", "--hex", "--keys-from", tmp_path / "keys")
        for _ in range(2):
            wait_for_further_bytes(client, 3_000_000)
            network.corrupt((1, CLIENTS))
        deadline = time.monotonic() + 2
        wait_until(lambda: client.process.poll() is not None or time.monotonic() > deadline, "the read is corrupted")
        cluster.set_disk_fault(0, 0, "none")
        cluster.throttle_workers("1GB/s")
        assert_same_records(client.wait().stdout, b"".join(records))


@pytest.mark.core
def test_transfers_of_one_copy_outlast_a_broken_connection(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    with closing(Network(cluster)) as network:
        cluster.restart("worker", 0)
        # The receiver of a corrupt frame closes the connection.
        network.corrupt((CLIENTS, 0))
        cluster.put_bytes("input", RECORDS)
        network.corrupt((0, CLIENTS))
        assert_same_records(cluster.get_bytes("input"), RECORDS)
        cluster.run("verify", "input")


def test_paused_gets_do_not_take_the_memory_in_turns(start_cluster):
    paused_count = 6
    cluster = start_cluster(nodes=1, disks=2, memory="64MiB", failure_timeout="6s")
    cluster.run("generate", "large", "--records", 1_500_000)
    cluster.put_bytes("small", RECORDS[:10_000_000])
    cluster.throttle_workers("100kB/s")
    clients = []
    try:
        for index in range(paused_count):
            clients.append(cluster.spawn("get", "large", cluster.directory / f"download-{index}.dat"))
            wait_for_connection(cluster, clients[-1], 0)
        for client in clients:
            client.process.send_signal(signal.SIGSTOP)
        cluster.throttle_workers("5GB/s")
        assert_same_records(cluster.get_bytes("small"), RECORDS[:10_000_000])
        # Each disconnection follows a failure_timeout in which that client has held the memory.
        log = Path(cluster.get_process("worker", 0)["log"]).read_text()
        assert 0 < log.count("stalled_caller_disconnected") <= paused_count // 2
    finally:
        for client in clients:
            client.process.send_signal(signal.SIGCONT)
    for client in clients:
        client.wait()


@pytest.mark.parametrize("is_stream", [True, False], ids=["during_upload", "during_encoding"])
def test_put_with_parity_survives_the_loss_of_a_target(start_cluster, tmp_path, is_stream):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s")
    records = RECORDS * 2
    if is_stream:
        client = cluster.spawn("put", "input", "-", "--parity")
        client.process.stdin.write(RECORDS)
        cluster.kill("worker", 0)
        client.wait(stdin_bytes=RECORDS)
    else:
        (tmp_path / "records").write_bytes(records)
        cluster.throttle_workers("8MB/s")
        client = cluster.spawn("put", "input", tmp_path / "records", "--parity", "--job-id", "put")
        wait_for_phase(cluster, "put", "encode")
        cluster.kill("worker", 0)
        cluster.throttle_workers("1GB/s")
        client.wait()
    assert cluster.list_datasets()["input"]["tolerated_loss_count"] >= 1

    def has_one_copy_of_each_file():
        names = [path.name for path in cluster.directory.glob("worker-[1-4]/disk-0/data/*/*.dat")]
        return len(names) == len(set(names))

    wait_until(has_one_copy_of_each_file, "the second replicas are deleted")
    cluster.kill("worker", 1)
    assert_same_records(cluster.get_bytes("input"), records)


def test_put_with_parity_on_small_disks_survives_the_loss_of_a_target(start_cluster, tmp_path):
    with use_small_disks(start_cluster(nodes=5, disks=1, failure_timeout="3s")) as cluster:
        for index in range(5):
            resize_disk(cluster.list_disks(index)[0], len(RECORDS))
        wait_until(
            lambda: all(node["disks"][0]["available_bytes"] <= len(RECORDS) for node in cluster.list_nodes().values()),
            "the leader knows the free space",
        )
        (tmp_path / "records").write_bytes(RECORDS)
        cluster.set_disk_fault(0, 0, "hang")
        client = cluster.spawn("put", "input", tmp_path / "records", "--parity")
        wait_until(lambda: cluster.list_scratch_files(0), "the upload has reached worker 0")
        cluster.kill("worker", 0)
        client.wait()


def test_export_of_one_copy_waits_for_its_worker_as_a_sort_does(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(1)
    cluster.run("export", "input", "night", "--job-id", "export", "--detach")
    cluster.put_bytes("other", RECORDS[:1000], "--replicas", 1)
    cluster.run("export", "other", "other")
    cluster.start()
    cluster.run("wait", "export")
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_running_export_of_one_copy_waits_for_its_worker(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    submit_blocked_export(cluster, "export", "export", "input", "night", "--job-id", "export")
    cluster.kill_workers_and_wait(2)
    cluster.wait_for_status("export", lambda status: status["state"] != "running", "the job has noticed the loss")
    cluster.throttle_workers("1GB/s")
    cluster.start()
    cluster.run("wait", "export")
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_export_of_one_copy_fails_after_input_wait_timeout(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.configure("coordinator", 0, input_wait_timeout="3s")
    cluster.restart("coordinator", 0)
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(1)
    assert "workers that are down" in cluster.run("export", "input", "night", expected_exit_code=EXIT_FAILED).stderr
