"""Runs `pipesort mount`."""

import os
import signal
from contextlib import contextmanager

import pytest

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


def read_partitions(directory):
    return b"".join(path.read_bytes() for path in sorted(directory.iterdir()))
