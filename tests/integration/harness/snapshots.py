"""Restores of etcd snapshots, after which a test starts the workers itself."""

import shutil

from harness.api import Api
from harness.waiting import wait_until


def start_leader(cluster, worker_count):
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    wait_until(
        lambda: sum(node["state"] == "up" for node in cluster.list_nodes().values()) == worker_count,
        f"{worker_count} workers are up",
    )


def restore_snapshot_without_workers(cluster, path):
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    shutil.move(path, cluster.directory / "etcd-0" / "data")
    cluster.start_process("etcd", 0)
    start_leader(cluster, worker_count=0)
