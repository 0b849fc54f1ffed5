"""Restores of etcd snapshots, after which a test starts the workers itself."""

import re
import shutil
from pathlib import Path

from harness.api import Api, configure_coordinator, wait_for_leader
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.waiting import wait_until


def wait_for_workers(cluster, worker_count):
    wait_until(
        lambda: sum(node["state"] == "up" for node in cluster.list_nodes().values()) == worker_count,
        f"{worker_count} workers are up",
    )


def start_workers(cluster, *indexes):
    for index in indexes:
        cluster.start_process("worker", index)
        wait_until(lambda: cluster.list_nodes().get(f"worker-{index}", {}).get("state") == "up", "the worker is up")


def start_leader(cluster, worker_count):
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    wait_for_workers(cluster, worker_count)


def wait_for_etcd_processes(cluster):
    """Waits until the leader has compared the start times of all members of etcd with the stored ones."""
    log_path = Path(cluster.get_process("coordinator", wait_for_leader(cluster))["log"])
    pattern = rf"answering_count\W+{len(cluster.list_processes('etcd'))}\b"
    wait_until(lambda: re.search(pattern, log_path.read_text().rpartition("term_started")[2]), "all members answer")


def wait_for_refusal(cluster, expected_text, worker_count=1):
    def count_refusals():
        workers = Api(cluster).request("GET", "/v1/catalog").parse_json().get("refused_workers", [])
        return sum(expected_text in worker["reason"] for worker in workers)

    wait_until(lambda: count_refusals() >= worker_count, f"{worker_count} workers are refused: {expected_text}")


def restore_outdated_catalog(cluster, prefix="/restored/"):
    """Starts the workers, waits until the leader has noticed its snapshot, and follows the advice of its error."""
    cluster.start()
    wait_for_refusal(cluster, "etcd has lost changes")
    backup_path = cluster.directory / "outdated.backup"
    backup_path.unlink(missing_ok=True)
    run_catalog_command(cluster, "backup", backup_path)
    restore_under_new_prefix(cluster, backup_path, prefix)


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
