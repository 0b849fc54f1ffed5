"""How a mount treats the threads and processes that call it."""

import os
import signal
import subprocess
import sys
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
