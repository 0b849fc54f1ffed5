"""Restores of etcd snapshots, after which a test starts the workers itself."""

import shutil

from harness.api import Api, configure_coordinator
from harness.backups import run_catalog_command
from harness.waiting import wait_until


def start_leader(cluster, worker_count):
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    wait_until(
        lambda: sum(node["state"] == "up" for node in cluster.list_nodes().values()) == worker_count,
        f"{worker_count} workers are up",
    )


def restore_snapshot_without_workers(cluster, path, follows_runbook=False):
    """With `follows_runbook`, backs the snapshot up and restores that backup before the coordinator starts."""
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    shutil.move(path, cluster.directory / "etcd-0" / "data")
    cluster.start_process("etcd", 0)
    if follows_runbook:
        backup_path = path.with_suffix(".backup")
        wait_until(
            lambda: not run_catalog_command(cluster, "backup", backup_path, expected_exit_code=None).exit_code,
            "the snapshot is backed up",
        )
        configure_coordinator(cluster, catalog_prefix="/restored/")
        run_catalog_command(cluster, "restore", backup_path)
    start_leader(cluster, worker_count=0)
