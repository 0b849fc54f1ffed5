"""A partition that --partition-like leaves empty keeps its worker."""

import os

from harness.mounts import mount_cluster, requires_fuse
from harness.records import make_records, sort_records

RECORDS = make_records(30_000)


def list_workers(cluster, name):
    partitions = cluster.run_json("manifest", name)["partitions"]
    return [partition["files"][0]["locations"][0]["worker"] if partition["files"] else None for partition in partitions]


def create_table(cluster):
    """Sorts `accounts` onto two workers, and a `table` like it, whose second partition is empty."""
    cluster.put_bytes("input", RECORDS)
    cluster.put_bytes("rows", sort_records(RECORDS)[:1000])
    cluster.run("nodes", "drain", "worker-0")
    cluster.run("sort", "input", "accounts")
    cluster.run("nodes", "undrain", "worker-0")
    cluster.run("sort", "rows", "table", "--partition-like", "accounts")
    assert list_workers(cluster, "table") == ["worker-1", None]


def test_later_records_go_to_the_worker_of_the_empty_partition(cluster):
    create_table(cluster)
    cluster.run("sort", "table", "rows", "table", "--replace", "--partition-like", "table")
    cluster.run("sort", "table", "input", "table", "--replace", "--partition-like", "table")
    assert list_workers(cluster, "table") == list_workers(cluster, "accounts")


@requires_fuse
def test_empty_partition_is_local_to_its_worker(cluster, tmp_path):
    create_table(cluster)
    for index in range(3):
        with mount_cluster(cluster, tmp_path / str(index), "--worker", f"worker-{index}") as root:
            assert os.listdir(root / ".local" / "table") == os.listdir(root / ".local" / "accounts")
