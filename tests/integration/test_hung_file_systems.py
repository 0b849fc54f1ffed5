"""A disk, import root or export root that really hangs costs only its own requests.

The emulated fault `hang` delays only transfers and syncs. A frozen file system and a paused FUSE daemon also block
open, stat, rename and close, and their system calls keep the memory that they were given.
"""

import signal
from contextlib import contextmanager

import pytest

from harness.cluster import is_stopped
from harness.disk_images import use_disk_images
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(120_000)
SORTED_RECORDS = sort_records(RECORDS)
SHORT_IO_TIMEOUT = "4s"
# A test with this value passes only if it does not depend on a timeout.
LONG_IO_TIMEOUT = "1h"


def get_disk_failures(cluster):
    return [disk.get("failure", "") for disk in cluster.list_nodes()["worker-0"]["disks"]]


def assert_sort_succeeds(cluster, *arguments):
    cluster.run("sort", "input", "output", *arguments)
    assert_same_records(cluster.get_bytes("output"), SORTED_RECORDS)


def pause_daemon(daemon):
    daemon.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(daemon.pid), "the FUSE daemon has stopped")


@contextmanager
def use_frozen_disk(cluster, io_timeout, **image_options):
    """Stores the dataset `input`, and freezes the first disk of worker 0."""
    cluster.configure("worker", 0, io_timeout=io_timeout)
    with use_disk_images(cluster, cluster.list_disks(0)[:1], **image_options) as (image,):
        cluster.put_bytes("input", RECORDS)
        image.freeze()
        yield image


@pytest.mark.parametrize("file_system_type", [pytest.param("ext4", marks=pytest.mark.core), "xfs"])
def test_frozen_disk_fails_no_job_and_returns_after_the_thaw(start_cluster, file_system_type):
    cluster = start_cluster(nodes=3, disks=2)
    with use_frozen_disk(cluster, SHORT_IO_TIMEOUT, file_system_type=file_system_type) as image:
        assert_sort_succeeds(cluster)
        assert_same_records(cluster.get_bytes("input"), RECORDS)
        cluster.put_bytes("second", RECORDS)
        assert "io_timeout" in wait_until(lambda: get_disk_failures(cluster)[0], "the disk has failed")
        assert get_disk_failures(cluster)[1] == ""
        image.thaw()
        wait_until(lambda: get_disk_failures(cluster) == ["", ""], "the disk has returned")
        cluster.run("repair", "--scrub")
        assert_same_records(cluster.get_bytes("second"), RECORDS)


def test_put_drops_its_replicas_on_a_frozen_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    with use_frozen_disk(cluster, SHORT_IO_TIMEOUT):
        cluster.put_bytes("second", RECORDS)
        assert cluster.list_datasets()["second"]["health"] == "healthy"
        assert "io_timeout" in get_disk_failures(cluster)[0]


def test_sort_with_parity_does_not_wait_for_the_timeout_of_a_frozen_disk(start_cluster):
    cluster = start_cluster(nodes=5, disks=2)
    with use_frozen_disk(cluster, LONG_IO_TIMEOUT):
        assert_sort_succeeds(cluster, "--parity")


def test_sort_survives_a_disk_that_freezes_with_its_runs(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, memory="48MiB")
    cluster.configure("worker", 0, io_timeout=SHORT_IO_TIMEOUT)
    with use_disk_images(cluster, cluster.list_disks(0)[:1]) as (image,):
        cluster.run("generate", "input", "--records", 1_500_000)
        cluster.throttle_workers("5MB/s")
        client = cluster.spawn("sort", "input", "output")

        def has_runs():
            return any(path.stat().st_dev == image.mount_point.stat().st_dev for path in cluster.list_scratch_files(0))

        wait_until(has_runs, "the disk has runs")
        image.freeze()
        cluster.throttle(0, 1, "1GB/s")
        cluster.throttle_workers("1GB/s", node_indexes=[1, 2])
        client.wait()
        cluster.run("verify", "output", "--input", "input")
