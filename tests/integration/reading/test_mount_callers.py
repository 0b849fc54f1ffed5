"""How a mount treats the threads and processes that call it."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness.mounts import mount_cluster, requires_fuse
from harness.program import BINARY, COMMAND_TIMEOUT_SECONDS
from harness.records import make_records
from harness.waiting import wait_until

pytestmark = requires_fuse

# It runs as the first process of a PID namespace, and prints the partition's size as a later thread sees it.
THREAD_ID_REUSE_PROGRAM = """
import os, subprocess, sys, threading, time

binary, directory = sys.argv[1:]
subprocess.Popen([binary, "mount", directory], stdout=subprocess.PIPE).stdout.readline()
entries = os.scandir(f"{directory}/data")
lister = threading.Thread(target=next, args=[entries])
lister.start()
lister.join()
subprocess.run([binary, "generate", "data", "--records=1", "--replace"], stdout=subprocess.DEVNULL, check=True)
# The kernel reports the start of a thread in clock ticks.
time.sleep(2 / os.sysconf("SC_CLK_TCK"))

def print_size_if_id_is_reused():
    if threading.get_native_id() == lister.native_id:
        print(os.path.getsize(f"{directory}/data/part-0000000.dat"), flush=True)
        os._exit(0)

while True:
    with open("/proc/sys/kernel/ns_last_pid", "w") as file:
        file.write(str(lister.native_id - 1))
    thread = threading.Thread(target=print_size_if_id_is_reused)
    thread.start()
    thread.join()
"""


def test_thread_with_the_id_of_an_unfinished_listing_gets_the_current_generation(cluster, tmp_path):
    unshare = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*unshare, "sh", "-c", "echo 9 > /proc/sys/kernel/ns_last_pid"]).returncode != 0:
        pytest.skip("choosing a thread ID needs privileges")
    cluster.put_bytes("data", b"old", "--record-size", 3)
    process = subprocess.run(
        [*unshare, sys.executable, "-c", THREAD_ID_REUSE_PROGRAM, BINARY, tmp_path],
        env={**os.environ, "PIPESORT_CLUSTER": str(cluster.client_config)},
        capture_output=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
    )
    assert process.stdout == b"100\n", process.stderr


@pytest.mark.xfail(strict=True, reason="the kernel's wait for another process's lookup of a name is uninterruptible")
def test_reader_behind_the_first_lookup_of_another_can_be_killed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", make_records(10))
    program = "import os, sys; print(flush=True); os.path.exists(sys.argv[1])"
    with mount_cluster(cluster, tmp_path) as mount:
        os.stat(mount)
        cluster.kill("coordinator", 0)
        readers = []
        for _ in range(2):
            readers.append(subprocess.Popen([sys.executable, "-c", program, mount / "data"], stdout=subprocess.PIPE))
            readers[-1].stdout.readline()
            wait_until(lambda: "State:\tR" not in Path(f"/proc/{readers[-1].pid}/status").read_text(), "it waits")
        readers[1].kill()
        assert readers[1].wait(timeout=5) == -signal.SIGKILL


def start_waiting_caller(statement, path):
    """Runs a Python statement with `path` in sys.argv[1], and returns once its process sleeps."""
    program = f"import os, signal, sys; signal.signal(signal.SIGUSR1, lambda *_: None); print(flush=True); {statement}"
    caller = subprocess.Popen([sys.executable, "-c", program, path], stdout=subprocess.PIPE)
    caller.stdout.readline()
    wait_until(lambda: "State:\tR" not in Path(f"/proc/{caller.pid}/status").read_text(), "the caller waits")
    return caller


def start_cluster_with_long_retries(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", make_records(10))
    cluster.client_config.write_text('retry_timeout = "1h"\n' + cluster.client_config.read_text())
    return cluster


@pytest.mark.skipif(os.geteuid() != 0, reason="creates a PID namespace")
@pytest.mark.parametrize("signal_number", [signal.SIGUSR1, pytest.param(signal.SIGKILL, marks=pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="the mount cannot see which signal is pending"))],
    ids=["handled", "fatal"])
def test_caller_outside_the_pid_namespace_is_interrupted_only_to_terminate(start_cluster, tmp_path, signal_number):
    cluster = start_cluster_with_long_retries(start_cluster)
    command = ["unshare", "--pid", "--kill-child", BINARY, "mount", tmp_path, "--cluster", cluster.client_config]
    mount = subprocess.Popen(command, stdout=subprocess.PIPE)
    try:
        assert mount.stdout.readline().startswith(b"mounted")
        assert (tmp_path / "data").exists()
        cluster.kill("coordinator", 0)
        caller = start_waiting_caller("print(os.path.exists(sys.argv[1]))", tmp_path / "data")
        # The kernel withdraws a request that the mount has not read yet. It reads them in order.
        os.statvfs(tmp_path)
        caller.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            assert caller.wait(timeout=3) == -signal.SIGKILL
            return
        # The mount looks for signals twice per second.
        time.sleep(2)
        cluster.start()
        assert caller.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0] == b"True\n"
    finally:
        mount.kill()
        mount.wait()
        subprocess.run(["fusermount3", "-uzq", tmp_path])


def test_requests_that_wait_for_a_leader_delay_no_read(start_cluster, tmp_path):
    cluster = start_cluster_with_long_retries(start_cluster)
    with mount_cluster(cluster, tmp_path) as mount, open(mount / "data/part-0000000.dat", "rb") as file:
        cluster.kill("coordinator", 0)
        try:
            callers = [start_waiting_caller("os.listdir(sys.argv[1])", mount) for _ in range(40)]
            reader = subprocess.Popen(["head", "--bytes=100"], stdin=file, stdout=subprocess.PIPE)
            assert reader.communicate(timeout=60)[0] == make_records(10)[:100]
        finally:
            cluster.start()
        assert [caller.wait(timeout=COMMAND_TIMEOUT_SECONDS) for caller in callers] == [0] * len(callers)


def test_lookups_that_wait_for_a_leader_delay_no_open_in_an_open_dataset(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, threads=1)
    cluster.put_bytes("data", make_records(1000))
    cluster.client_config.write_text('retry_timeout = "1h"\n' + cluster.client_config.read_text())
    with mount_cluster(cluster, tmp_path) as mount_point:
        directory_descriptor = os.open(mount_point / "data", os.O_RDONLY)
        try:
            cluster.kill("coordinator", 0)
            for _ in range(8):
                subprocess.run(["timeout", "0.3", "stat", mount_point / "data"])
            subprocess.run(["head", "--bytes=0", f"/dev/fd/{directory_descriptor}/part-0000000.dat"], check=True,
                           pass_fds=[directory_descriptor], timeout=COMMAND_TIMEOUT_SECONDS)
        finally:
            os.close(directory_descriptor)
            cluster.start()
