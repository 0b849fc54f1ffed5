"""Clients that reach their limit of threads, or wait for their output."""

import os
import subprocess

import pytest

from harness.api import Api
from harness.program import BINARY, COMMAND_TIMEOUT_SECONDS, EXIT_FAILED
from harness.records import make_records
from harness.waiting import wait_until

RECORDS = make_records(1000)
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="runs the client as another user")


def run_with_thread_limit(cluster, thread_limit, *arguments, timeout_seconds=COMMAND_TIMEOUT_SECONDS):
    """Runs in the cluster's directory, as a user without other threads. RLIMIT_NPROC does not apply to root."""
    user_id = 64000 + os.getpid() % 1000
    for path in [cluster.directory, cluster.client_config, cluster.directory / "credentials",
                 *cluster.directory.glob("credentials/**/*"), *cluster.directory.glob("input.dat")]:
        os.chown(path, user_id, user_id)
    command = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups", "prlimit",
               f"--nproc={thread_limit}", BINARY, *arguments, "--cluster", "."]
    return subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=timeout_seconds)


@requires_root
@pytest.mark.parametrize("thread_limit", [3, 5])
def test_mount_ends_if_it_cannot_create_its_threads(start_cluster, thread_limit):
    cluster = start_cluster(nodes=1, disks=1)
    (cluster.directory / "mount").mkdir()
    assert run_with_thread_limit(cluster, thread_limit, "mount", "mount").returncode == EXIT_FAILED


@requires_root
def test_put_that_cannot_start_its_transfer_ends_and_cancels_its_job(start_cluster):
    """The two threads of the transfer are the first that the client creates after its submission."""
    cluster = start_cluster(nodes=1, disks=1)
    (cluster.directory / "input.dat").write_bytes(RECORDS)
    for thread_limit in range(1, 200):
        name = f"put-{thread_limit}"
        result = run_with_thread_limit(cluster, thread_limit, "put", name, "input.dat", "--job-id", name)
        assert result.returncode == EXIT_FAILED, result.stderr
        states = [job["state"] for job in cluster.run_json("jobs")["jobs"] if job["kind"] == "put"]
        if len(states) == 2:
            break
    assert states == ["cancelled"] * 2


def test_get_renews_its_lease_while_its_fifo_has_no_reader(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("coordinator", 0, read_lease_ttl="30s")
    cluster.restart("coordinator", 0)
    cluster.put_bytes("data", RECORDS)
    os.mkfifo(tmp_path / "fifo")
    download = cluster.spawn("get", "data", tmp_path / "fifo")
    try:
        wait_until(lambda: any('"/v1/leases/' in series and count > 0
                               for series, count in Api(cluster).get_metrics().items()), "the lease is renewed")
        cluster.run("rm", "data")
        assert (tmp_path / "fifo").read_bytes() == RECORDS
        download.wait()
    finally:
        download.process.kill()
