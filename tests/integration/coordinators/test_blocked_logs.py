"""A process whose writes to stderr block is replaced like a paused one."""

import fcntl
import os
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.api import Api
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(10_000)
# The line `task_started` fits, so the first write that blocks is one of the task, not of the heartbeat thread.
TASK_STARTED_LINE_BYTES = 260


@contextmanager
def start_with_log_pipe(cluster, role, index):
    """Starts a process that has exited, and yields a descriptor for both ends of the pipe that is its stderr."""
    log_path = Path(cluster.get_process(role, index)["log"])
    saved_path = log_path.rename(log_path.with_suffix(".saved"))
    os.mkfifo(log_path)
    descriptor = os.open(log_path, os.O_RDWR | os.O_NONBLOCK)
    cluster.start_process(role, index)
    saved_path.rename(log_path)
    try:
        yield descriptor
    finally:
        cluster.kill(role, index)
        os.close(descriptor)


def drain_pipe(descriptor):
    with suppress(BlockingIOError):
        os.read(descriptor, fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ))


def fill_pipe(descriptor, free_bytes=0):
    drain_pipe(descriptor)
    os.write(descriptor, b"\n" * (fcntl.fcntl(descriptor, fcntl.F_GETPIPE_SZ) - free_bytes))


def test_standby_replaces_a_leader_whose_log_blocks(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, coordinators=2)
    for index in range(2):
        cluster.kill("coordinator", index)
    with start_with_log_pipe(cluster, "coordinator", 0) as descriptor:
        cluster.put_bytes("input", RECORDS)
        cluster.start_process("coordinator", 1)
        fill_pipe(descriptor)
        cluster.run("sort", "input", "output")
        wait_until(lambda: Api(cluster, 1).get_role() == "leader", "the standby leads")
        assert Api(cluster, 0).get_role() != "leader"
        drain_pipe(descriptor)
        cluster.kill("coordinator", 1)
        assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_sort_leaves_out_a_worker_whose_log_blocks(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="4s")
    cluster.kill_workers_and_wait(0)
    with start_with_log_pipe(cluster, "worker", 0) as descriptor:
        wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] == "up", "worker-0 is up")
        cluster.put_bytes("input", RECORDS, "--replicas", 2)
        fill_pipe(descriptor, TASK_STARTED_LINE_BYTES)
        cluster.run("sort", "input", "output", "--replicas", 2)
        assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
        cluster.wait_until_down(0)
        drain_pipe(descriptor)
        wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] == "up", "worker-0 is up again")
