"""A failover with half of the workers down defers the deletions of named clients, and has no other effect."""

import pytest
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.busy_queue import start_blocking_job
from harness.clients import NamedClient
from harness.records import make_records
from harness.snapshots import start_leader
from harness.waiting import wait_until

RECORDS = make_records(30_000)


@pytest.fixture
def cluster(start_cluster):
    """Has the datasets "copied" and "spread". Worker 1 is then lost with the leader."""
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.put_bytes("copied", RECORDS)
    cluster.put_bytes("spread", RECORDS, "--replicas", 1)
    cluster.kill("coordinator", 0)
    cluster.kill("worker", 1)
    start_leader(cluster, worker_count=1)
    return cluster


def test_administrator_frees_space_and_deletes_exports(cluster):
    [directory] = cluster.list_disks(0)[0].glob("data/" + cluster.list_datasets()["copied"]["dataset_id"])
    cluster.run("generate", "copied", "--records", 1, "--replicas", 1, "--replace")
    wait_until(lambda: not directory.exists(), "the replaced generation is deleted")
    cluster.run("export", "copied", "other", "--replace")
    cluster.run("unexport", "other")


@pytest.mark.parametrize("command", ["sort", "export"])
def test_queued_replacement_completes_after_the_failover(start_cluster, command):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s", disk_bandwidth="500MB/s")
    cluster.put_bytes("old", RECORDS)
    cluster.run("export", "old", "old")
    cluster.put_bytes("new", make_records(10))
    [directory] = cluster.list_disks(0)[0].glob("data/" + cluster.list_datasets()["old"]["dataset_id"])
    start_blocking_job(cluster)
    options = ["--replicas", 1] if command == "sort" else []
    cluster.run(command, "new", "old", *options, "--replace", "--job-id", "queued", "--detach")
    cluster.kill("coordinator", 0)
    cluster.kill("worker", 1)
    start_leader(cluster, worker_count=1)
    cluster.run("cancel", "blocker", expected_exit_code=None)
    cluster.run("wait", "queued")
    if command == "sort":
        wait_until(lambda: not directory.exists(), "the replaced generation is deleted")


def test_removed_dataset_does_not_block_the_removal_of_a_worker(cluster):
    NamedClient(cluster, "writer", "nightly").run("rm", "spread")
    cluster.run("nodes", "remove", "worker-1")


def test_restore_does_not_list_a_dataset_that_was_removed_before_the_backup(cluster, tmp_path):
    NamedClient(cluster, "writer", "nightly").run("rm", "spread")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    assert list(cluster.list_datasets()) == ["copied"]


def test_workers_that_were_down_before_a_complete_outage_are_not_missing(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.kill_workers_and_wait(1)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(0)
    # Its commit includes the loss of the worker.
    cluster.run("nodes", "undrain", "worker-0")
    cluster.kill("coordinator", 0)
    cluster.start_process("worker", 0)
    start_leader(cluster, worker_count=1)
    NamedClient(cluster, "writer", "nightly").run("rm", "data")
    wait_until(lambda: not list(cluster.list_disks(0)[0].glob("data/*/*.dat")), "the files are deleted")
