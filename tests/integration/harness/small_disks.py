"""Disks of a limited size. Each is a tmpfs, so a test that uses them is skipped without the privilege to mount one."""

import shutil
import subprocess
from contextlib import ExitStack, contextmanager, suppress

import pytest
from harness.waiting import wait_until

INITIAL_DISK_BYTES = 10**9


@contextmanager
def mount_tmpfs(directory, size_bytes):
    directory.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory]).returncode != 0:
        pytest.skip("mounting a tmpfs needs privileges")
    try:
        yield
    finally:
        subprocess.run(["umount", directory], check=True)


def sum_file_sizes(directory):
    size_bytes = 0
    # A worker may delete the files meanwhile.
    with suppress(FileNotFoundError):
        for path in directory.iterdir():
            size_bytes += path.stat().st_blocks * 512
    return size_bytes


def resize_disk(directory, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", directory], check=True)


def set_free_space(cluster, free_bytes, worker_indexes=None):
    """Resizes the only disk of each worker, or of those with `worker_indexes`."""
    indexes = worker_indexes or range(len(cluster.list_nodes()))
    for index in indexes:
        [disk] = cluster.list_disks(index)
        resize_disk(disk, shutil.disk_usage(disk).used + int(free_bytes))

    def have_workers_reported():
        nodes = cluster.list_nodes()
        return all(abs(nodes[f"worker-{index}"]["disks"][0]["available_bytes"] - free_bytes) < 1e6 for index in indexes)

    wait_until(have_workers_reported, "the workers have reported their space")


@contextmanager
def use_small_disks(cluster):
    """Restarts `cluster` with a tmpfs for each disk, and stops it on exit."""
    with ExitStack() as teardown:
        cluster.stop()
        for disk in list(cluster.directory.glob("worker-*/disk-*")):
            old_disk = disk.rename(disk.with_name("old-disk"))
            teardown.enter_context(mount_tmpfs(disk, INITIAL_DISK_BYTES))
            shutil.copytree(old_disk, disk, dirs_exist_ok=True)
            shutil.rmtree(old_disk)
        teardown.callback(cluster.stop)
        yield cluster.start()
