"""A mount outlasts the changes and the faults of its cluster."""

import errno
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from harness.backups import restore_under_new_prefix, run_catalog_command, run_job_on_every_worker
from harness.clients import NamedClient
from harness.mounts import mount_cluster, read_partitions, requires_fuse, start_mount
from harness.network import CLIENTS, Network
from harness.records import assert_same_records, make_records
from harness.stored_files import get_node_index, list_locations, set_repair_delay, wait_for_repair_job
from harness.waiting import wait_until

pytestmark = requires_fuse
RECORDS = make_records(200_000)
# Half of the time for which the mount retries a request.
KILL_TIMEOUT_SECONDS = 30


def open_partitions(directory):
    return [open(path, "rb") for path in sorted(directory.iterdir())]


def read_uncached(files):
    for file in files:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.seek(0)
    return b"".join(file.read() for file in files)


@pytest.mark.parametrize("is_replaced_first", [False, True])
def test_open_file_follows_a_drain_although_its_name_is_replaced(start_cluster, tmp_path, is_replaced_first):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    assert list(cluster.directory.glob("worker-1/*/data/*/*.dat"))
    commands = [["nodes", "drain", "worker-1"], ["repair"]]
    commands.insert(0 if is_replaced_first else 2, ["generate", "data", "--records", 10, "--replace"])
    with mount_cluster(NamedClient(cluster, "reader", "consumer"), tmp_path) as mount:
        files = open_partitions(mount / "data")
        for command in commands:
            cluster.run(*command)
        cluster.kill("worker", 1)
        assert_same_records(read_uncached(files), RECORDS)


@pytest.mark.parametrize("is_automatic", [False, True])
def test_open_file_of_a_removed_dataset_outlasts_two_losses_with_a_repair_between(
    start_cluster, tmp_path, is_automatic
):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1s" if is_automatic else "1h")
    cluster.put_bytes("data", RECORDS)
    first_index, second_index = map(get_node_index, list_locations(cluster)[0])
    with mount_cluster(cluster, tmp_path) as mount:
        files = open_partitions(mount / "data")
        cluster.run("rm", "data")
        cluster.kill_workers_and_wait(first_index)
        if is_automatic:
            cluster.run("wait", wait_for_repair_job(cluster))
        else:
            cluster.run("repair")
        cluster.kill_workers_and_wait(second_index)
        assert_same_records(read_uncached(files), RECORDS)


def test_open_file_does_not_keep_records_on_a_retiring_worker(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    with mount_cluster(cluster, tmp_path) as mount:
        files = open_partitions(mount / "data")
        cluster.run("nodes", "retire", "worker-1")
        assert not list(cluster.directory.glob("worker-1/*/data/*/*.dat"))
        assert_same_records(read_uncached(files), RECORDS)


@pytest.mark.parametrize("is_named", [False, True])
def test_mount_outlasts_a_rotation(start_cluster, tmp_path, is_named):
    cluster = start_cluster(nodes=2, disks=1, tls=True)
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "reader", "consumer") if is_named else cluster
    with mount_cluster(client, tmp_path) as mount:
        files = open_partitions(mount / "data")
        cluster.put_bytes("data", RECORDS[:1000], "--replace")
        for stage in (1, 2, 3):
            cluster.stop()
            cluster.run("credentials", "rotate", "--directory", cluster.directory / "credentials")
            cluster.start()
            if is_named and stage == 1:
                new_client = NamedClient(cluster, "reader", "consumer")
                shutil.copytree(new_client.directory, client.directory, dirs_exist_ok=True)
            assert_same_records(read_uncached(files), RECORDS)
        assert_same_records(read_partitions(mount / "data"), RECORDS[:1000])


def test_mount_starts_again_after_all_of_its_processes_were_killed(cluster, tmp_path):
    cluster.put_bytes("data", RECORDS[:1000])
    invocation = start_mount(cluster, tmp_path)
    files = open_partitions(tmp_path / "data")
    pid = invocation.process.pid
    # The child is fusermount3, which would remove the mount.
    for process_id in [*Path(f"/proc/{pid}/task/{pid}/children").read_text().split(), pid]:
        os.kill(int(process_id), signal.SIGKILL)
    invocation.wait(expected_exit_code=None)
    try:
        assert files and str(tmp_path) in Path("/proc/self/mounts").read_text()
        with mount_cluster(cluster, tmp_path) as mount:
            assert_same_records(read_partitions(mount / "data"), RECORDS[:1000])
    finally:
        subprocess.run(["fusermount3", "-uzq", tmp_path])


def test_waiting_reader_can_be_killed_and_is_not_failed_by_other_signals(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS[:1000])
    program = "import os, signal, sys; signal.signal(signal.SIGUSR1, print); print(flush=True); os.stat(sys.argv[1])"

    def start_waiting_reader(signal_number):
        reader = subprocess.Popen([sys.executable, "-c", program, mount / "data"], stdout=subprocess.PIPE)
        reader.stdout.readline()
        wait_until(lambda: "State:\tS" in Path(f"/proc/{reader.pid}/status").read_text(), "the reader waits")
        reader.send_signal(signal_number)
        return reader

    with mount_cluster(cluster, tmp_path) as mount:
        assert (mount / "data").exists()
        cluster.kill("coordinator", 0)
        surviving_reader = start_waiting_reader(signal.SIGUSR1)
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            assert start_waiting_reader(signal_number).wait(KILL_TIMEOUT_SECONDS) == -signal_number
        cluster.start()
        assert surviving_reader.wait() == 0


def test_consumers_share_one_timeout_while_no_coordinator_answers(start_cluster, tmp_path):
    consumer_count, retry_timeout_seconds = 20, 3
    cluster = start_cluster(nodes=1, disks=1)
    config_path = Path(cluster.client_config)
    config_path.write_text(f'retry_timeout = "{retry_timeout_seconds}s"\n' + config_path.read_text())
    with mount_cluster(cluster, tmp_path) as mount, ThreadPoolExecutor(consumer_count) as threads:
        cluster.kill("coordinator", 0)
        start_time = time.monotonic()
        lookups = [threads.submit(os.stat, mount / f"data-{index}") for index in range(consumer_count)]
        assert {lookup.exception().errno for lookup in lookups} == {errno.EIO}
        assert time.monotonic() - start_time < consumer_count * retry_timeout_seconds / 2
        cluster.start()
        cluster.put_bytes("data", RECORDS[:1000])
        wait_until(lambda: os.path.exists(mount / "data"), "the mount has found the leader")


def test_open_file_of_a_replaced_dataset_outlasts_a_catalog_restore(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("data", RECORDS)
    with mount_cluster(cluster, tmp_path) as mount:
        files = open_partitions(mount / "data")
        cluster.run("generate", "data", "--records", 10, "--replace")
        run_catalog_command(cluster, "backup", cluster.directory / "backup")
        restore_under_new_prefix(cluster, cluster.directory / "backup")
        run_job_on_every_worker(cluster)
        assert_same_records(read_uncached(files), RECORDS)


def test_mount_waits_only_once_for_an_unreachable_holder(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, disks=1)
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "data", "--parity")
    holder_index = get_node_index(list_locations(cluster)[0][0])
    cluster.stop()
    with closing(Network(cluster)) as network:
        cluster.start()
        with mount_cluster(cluster, tmp_path) as mount, network.block((holder_index, CLIENTS)):
            for _ in range(2):
                start_seconds = time.monotonic()
                with open(mount / "data" / "part-0000000.dat", "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    assert file.read(100) in RECORDS
                elapsed_seconds = time.monotonic() - start_seconds
    # A second wait would take the client's failure_timeout of 10 s.
    assert elapsed_seconds < 8
