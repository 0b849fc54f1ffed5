"""Backups of the catalog, and copies of etcd."""

import shutil
import subprocess

import yaml
from harness.api import configure_coordinator, get_coordinator_config, wait_for_leader
from harness.program import run_pipesort


def run_catalog_command(cluster, command, path, **wait_options):
    return run_pipesort("catalog", command, "--config", get_coordinator_config(cluster), path, **wait_options)


def adopt_workers(cluster):
    cluster.run("catalog", "adopt", "--workers", len(cluster.list_processes("worker")))


def restart_under_prefix(cluster, prefix, backup_path=None):
    """Restarts only the coordinator, after the restore of `backup_path` if that is given."""
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix=prefix)
    if backup_path:
        run_catalog_command(cluster, "restore", backup_path)
    cluster.start_process("coordinator", 0)
    wait_for_leader(cluster)


def restore_under_new_prefix(cluster, backup_path, prefix="/restored/"):
    """Follows the runbook, and starts all processes."""
    restart_under_prefix(cluster, prefix, backup_path)
    cluster.start()
    adopt_workers(cluster)


def copy_etcd_directory(cluster, path):
    """Copies the data of the only etcd member, as a snapshot of its volume does."""
    cluster.pause("etcd", 0)
    shutil.copytree(cluster.directory / "etcd-0" / "data", path, ignore=shutil.ignore_patterns("*.tmp"))
    cluster.resume("etcd", 0)


def read_etcd_config(cluster):
    return yaml.safe_load((cluster.directory / "etcd-0" / "etcd.yaml").read_text())


def run_etcdctl(cluster, *arguments):
    """Runs the command against the first member, and returns its output."""
    config = read_etcd_config(cluster)
    security = config["client-transport-security"]
    options = ["--endpoints", config["advertise-client-urls"], "--cert", security["cert-file"],
               "--key", security["key-file"], "--cacert", security["trusted-ca-file"]]
    return subprocess.check_output(["etcdctl", *options, *arguments], cwd=cluster.directory / "etcd-0", text=True)


def restore_etcdctl_snapshot(cluster, path):
    """Writes the data directory that `etcdctl snapshot restore` makes of a current snapshot to `path`."""
    config = read_etcd_config(cluster)
    snapshot_path = path.with_suffix(".db")
    restore_options = [f"--{key}={config[key]}" for key in ("name", "initial-cluster", "initial-advertise-peer-urls")]
    run_etcdctl(cluster, "snapshot", "save", snapshot_path)
    run_etcdctl(cluster, "snapshot", "restore", "--data-dir", path, *restore_options, snapshot_path)


def restart_from_etcd_copy(cluster, path):
    """Restarts all processes with the data at `path` in etcd, or with none if that is None."""
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    if path is not None:
        shutil.copytree(path, cluster.directory / "etcd-0" / "data")
    cluster.start()


def list_data_files(cluster):
    return {path for path in cluster.list_managed_files() if path.suffix == ".dat"}


def run_job_on_every_worker(cluster):
    """Workers handle commands in order, so any deletion that the leader had ordered before is done afterwards."""
    cluster.run("generate", "later", "--records", 1000, "--replicas", 2)
