"""Runs FUSE daemons: `pipesort mount`, and bindfs."""

import os
import signal
import subprocess
from contextlib import contextmanager

import pytest

from harness.waiting import wait_until

requires_fuse = pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs /dev/fuse")


def start_mount(cluster, directory, *arguments):
    """Returns the Invocation once `directory` shows the datasets."""
    directory.mkdir(exist_ok=True)
    invocation = cluster.spawn("mount", directory, *arguments)
    assert invocation.process.stdout.readline().startswith(b"mounted"), invocation.wait(expected_exit_code=None).stderr
    return invocation


@contextmanager
def mount_cluster(cluster, directory, *arguments):
    invocation = start_mount(cluster, directory, *arguments)
    try:
        yield directory
    finally:
        invocation.process.send_signal(signal.SIGTERM)
        invocation.wait()
    assert not os.path.ismount(directory)


@contextmanager
def mount_bindfs(backing_directory, mount_point, *extra_options, command_prefix=()):
    """Yields the Popen of the daemon. While it is paused, the file system hangs, as NFS does without its server."""
    mount_point.mkdir(exist_ok=True)
    options = ["-f", "--no-allow-other", "-o", "nonempty,attr_timeout=0,entry_timeout=0"]
    command = [*command_prefix, "bindfs", *options, *extra_options, backing_directory, mount_point]
    daemon = subprocess.Popen(command, stderr=subprocess.PIPE)
    wait_until(lambda: daemon.poll() is not None or mount_point.is_mount(), f"{mount_point} is mounted")
    if daemon.returncode is not None:
        pytest.skip(f"this user cannot mount FUSE file systems: {daemon.stderr.read()}")
    try:
        yield daemon
    finally:
        daemon.kill()
        daemon.communicate()
        subprocess.run(["fusermount", "-u", "-z", mount_point], check=True)


def read_partitions(directory):
    return b"".join(path.read_bytes() for path in sorted(directory.iterdir()))
