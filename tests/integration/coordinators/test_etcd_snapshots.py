"""A snapshot of etcd is safe through a backup. A leader that starts directly on one stops when it notices that."""

import json

import pytest
from harness.api import Api
from harness.backups import copy_etcd_directory, restart_under_prefix, restore_etcdctl_snapshot, run_catalog_command
from harness.busy_queue import end_blocking_job, start_blocking_job
from harness.clients import NamedClient, get_listing_status
from harness.exports import list_export_directories, read_latest_export
from harness.program import EXIT_REFUSED
from harness.records import make_records
from harness.snapshots import (
    restore_outdated_catalog,
    restore_snapshot_without_workers,
    start_workers,
    wait_for_etcd_processes,
    wait_for_refusal,
)
from harness.waiting import wait_until

RECORDS = make_records(30_000)


def parametrize_runbook(reason):
    """The test passes with the runbook for snapshots, and is expected to fail without it."""
    failure = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("follows_runbook", [True, pytest.param(False, marks=failure)])


def get_stored_version(cluster, index):
    return int(json.loads((cluster.list_disks(index)[0] / "leader.json").read_text()).get("catalog_version", 0))


def take_snapshot_before_revocation(start_cluster, path, take_snapshot=copy_etcd_directory, nodes=2):
    """Returns the cluster and the revoked writer. Worker 1 has missed the revocation."""
    cluster = start_cluster(nodes=nodes, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "writer", "former")
    wait_for_etcd_processes(cluster)
    take_snapshot(cluster, path)
    cluster.kill_workers_and_wait(1)
    version = get_stored_version(cluster, 0)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    cluster.run("generate", "later", "--records", 0)
    wait_until(lambda: get_stored_version(cluster, 0) >= version + 2, "the version is stored")
    return cluster, client


def test_leader_on_a_snapshot_serves_no_revoked_token_and_stops_for_good(start_cluster, tmp_path):
    cluster, client = take_snapshot_before_revocation(start_cluster, tmp_path / "etcd")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    for method, path in (("GET", "/v1/datasets"), ("DELETE", "/v1/datasets/data")):
        assert Api(cluster).request(method, path, token=client.token).status == 503
    cluster.start_process("worker", 0)
    wait_for_refusal(cluster, "etcd has lost changes")
    # The next leader refuses even a worker that knows no more than the snapshot.
    cluster.kill("worker", 0)
    restart_under_prefix(cluster, "/pipesort/")
    cluster.start_process("worker", 1)
    wait_for_refusal(cluster, "etcd has lost changes")
    assert get_listing_status(cluster, client.token) == 503
    assert "restore that under a new catalog_prefix" in Api(cluster).request("DELETE", "/v1/datasets/data").text
    cluster.run("catalog", "adopt", "--workers", 2, expected_exit_code=EXIT_REFUSED)
    restore_outdated_catalog(cluster)
    client.run("ls", expected_exit_code=EXIT_REFUSED)
    assert cluster.get_bytes("data") == RECORDS


def test_leader_notices_etcdctl_snapshot_restore_without_a_worker(start_cluster, tmp_path):
    cluster, client = take_snapshot_before_revocation(start_cluster, tmp_path / "etcd", restore_etcdctl_snapshot)
    for index in range(2):
        restore_snapshot_without_workers(cluster, tmp_path / "etcd")
        cluster.start_process("worker", 1)
        wait_for_refusal(cluster, "etcd has lost changes")
        for method, path in (("GET", "/v1/datasets"), ("DELETE", "/v1/datasets/data")):
            assert Api(cluster).request(method, path, token=client.token).status == (401 if index else 503)
        # The backup opens in the restored etcd, and a later snapshot of that is noticed too.
        restore_outdated_catalog(cluster, f"/restored-{index}/")
        client.run("ls", expected_exit_code=EXIT_REFUSED)
        assert cluster.get_bytes("data") == RECORDS
        restore_etcdctl_snapshot(cluster, tmp_path / "etcd")


def test_minority_that_has_missed_a_revocation_does_not_revive_the_token(start_cluster, tmp_path):
    cluster, client = take_snapshot_before_revocation(start_cluster, tmp_path / "etcd", nodes=3)
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    start_workers(cluster, 1)
    wait_for_etcd_processes(cluster)
    response = Api(cluster).request("DELETE", "/v1/datasets/data", token=client.token)
    assert response.status == 503 and "half of the worker_count=3" in response.text
    cluster.start_process("worker", 0)
    wait_for_refusal(cluster, "etcd has lost changes")
    assert get_listing_status(cluster, client.token) == 503


@parametrize_runbook("half of the workers have missed it, so it equals a failover during the outage of the others")
def test_worker_that_has_missed_a_revocation_does_not_revive_the_token(start_cluster, tmp_path, follows_runbook):
    cluster, client = take_snapshot_before_revocation(start_cluster, tmp_path / "etcd")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd", follows_runbook)
    start_workers(cluster, 1)
    assert get_listing_status(cluster, client.token) == 401


def test_worker_that_reveals_a_snapshot_late_keeps_the_files_of_its_removals(start_cluster, tmp_path):
    cluster, client = take_snapshot_before_revocation(start_cluster, tmp_path / "etcd")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    start_workers(cluster, 1)
    # The snapshot catches up with the version of worker 0.
    for index in range(5):
        cluster.run("generate", f"empty-{index}", "--records", 0)
    restart_under_prefix(cluster, "/pipesort/")
    client.run("rm", "data")
    restore_outdated_catalog(cluster)
    # It starts after the commands that the workers get when they register.
    cluster.run("generate", "last", "--records", 1000, "--replicas", 2)
    restart_under_prefix(cluster, "/earlier/", tmp_path / "backup")
    cluster.run("catalog", "adopt", "--workers", 2)
    assert cluster.get_bytes("data") == RECORDS


def test_worker_reveals_a_snapshot_by_the_revocation_of_a_leader_without_workers(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "writer", "former")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill("worker", 0)
    restart_under_prefix(cluster, "/pipesort/")
    cluster.run("credentials", "token", "revoke", "--name", "former")
    cluster.start()
    # The worker has stored the leader before it serves this read.
    assert cluster.get_bytes("data") == RECORDS
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    restore_outdated_catalog(cluster)
    client.run("rm", "data", expected_exit_code=EXIT_REFUSED)


@parametrize_runbook("a failover must not stop a queued job")
@pytest.mark.parametrize("kind", ["sort", "export"])
def test_cancelled_replacement_stays_cancelled(start_cluster, tmp_path, follows_runbook, kind):
    """It is queued in the snapshot. The worker that has missed its cancellation starts first."""
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s", disk_bandwidth="500MB/s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    cluster.put_bytes("wrong", make_records(10))
    start_blocking_job(cluster)
    arguments = ["data", "--replicas", 1] if kind == "sort" else ["night"]
    cluster.run(kind, "wrong", *arguments, "--replace", "--job-id", "mistake", "--detach")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill_workers_and_wait(1)
    cluster.run("cancel", "mistake")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd", follows_runbook)
    end_blocking_job(cluster)
    start_workers(cluster, 1)
    assert cluster.run("wait", "mistake", expected_exit_code=None).exit_code != 0
    cluster.start()
    assert cluster.get_bytes("data") == RECORDS
    assert read_latest_export(list_export_directories(cluster)) == RECORDS
