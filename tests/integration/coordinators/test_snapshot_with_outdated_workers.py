"""Workers that have missed the commits after an etcd snapshot do not make its leader delete confirmed data."""

import json
import shutil

import pytest
from harness.api import Api, configure_coordinator
from harness.backups import copy_etcd_directory, restart_from_etcd_copy, run_catalog_command
from harness.busy_queue import end_blocking_job, start_blocking_job
from harness.clients import NamedClient
from harness.exports import list_export_directories, read_latest_export, submit_blocked_export
from harness.program import EXIT_REFUSED
from harness.puts import wait_for_phase
from harness.records import assert_same_records, make_records
from harness.snapshots import restore_snapshot_without_workers, start_leader
from harness.waiting import wait_until

RECORDS = make_records(30_000)


def parametrize_runbook(reason):
    """The test passes with the runbook for snapshots, and is expected to fail without it."""
    failure = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("follows_runbook", [True, pytest.param(False, marks=failure)])


def get_stored_version(cluster, index):
    return int(json.loads((cluster.list_disks(index)[0] / "leader.json").read_text()).get("catalog_version", 0))


def restore_snapshot_before_revocation(cluster, tmp_path, outdated_indexes, **coordinator_options):
    """Returns the revoked writer. No worker runs afterwards. Worker 0 knows of the revocation."""
    cluster.put_bytes("data", RECORDS, "--replicas", len(cluster.list_nodes()))
    client = NamedClient(cluster, "writer", "former")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    if outdated_indexes:
        cluster.kill_workers_and_wait(*outdated_indexes)
    version = get_stored_version(cluster, 0)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    cluster.run("generate", "later", "--records", 0)
    wait_until(lambda: get_stored_version(cluster, 0) >= version + 2, "the version is stored")
    configure_coordinator(cluster, **coordinator_options)
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    return client


def start_workers(cluster, *indexes):
    for index in indexes:
        cluster.start_process("worker", index)
        wait_until(lambda: cluster.list_nodes().get(f"worker-{index}", {}).get("state") == "up", "the worker is up")


def wait_for_renewal(cluster):
    cluster.start()
    log_path = cluster.directory / "coordinator-0" / "coordinator.log"
    wait_until(lambda: "catalog_id_renewed" in log_path.read_text(), "the snapshot is noticed")


@pytest.mark.parametrize("is_new_worker", [False, True])
def test_first_worker_does_not_confirm_a_snapshot(start_cluster, tmp_path, is_new_worker):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    if is_new_worker:
        cluster.kill_workers_and_wait(1)
        cluster.run("nodes", "remove", "worker-1")
    client = restore_snapshot_before_revocation(cluster, tmp_path, [] if is_new_worker else [1], failure_timeout="300s")
    start_workers(cluster, 1)
    assert Api(cluster).request("DELETE", "/v1/datasets/data", token=client.token).status == 503
    cluster.kill("coordinator", 0)
    start_leader(cluster, worker_count=1)
    start_workers(cluster, 0)
    client.run("ls", expected_exit_code=EXIT_REFUSED)


@pytest.mark.parametrize("worker_count, outdated_indexes", [
    (2, [1]),
    (3, [2]),
    pytest.param(3, [1, 2], marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="it equals a failover during the outage of one worker")),
])
@pytest.mark.parametrize("command", ["rm", "replace"])
def test_revoked_token_deletes_no_dataset(start_cluster, tmp_path, worker_count, outdated_indexes, command):
    cluster = start_cluster(nodes=worker_count, disks=1, failure_timeout="2s")
    client = restore_snapshot_before_revocation(cluster, tmp_path, outdated_indexes)
    start_workers(cluster, *outdated_indexes)
    # The snapshot catches up with the version of worker 0, and the next leader awaits only the outdated workers.
    for index in range(5):
        cluster.run("generate", f"empty-{index}", "--records", 0)
    cluster.kill("coordinator", 0)
    start_leader(cluster, worker_count=len(outdated_indexes))
    if command == "rm":
        client.run("rm", "data")
    else:
        client.run("put", "data", "-", "--replace", "--replicas", 1, stdin_bytes=make_records(1))
    wait_for_renewal(cluster)
    names = [name for name in cluster.list_datasets() if not name.startswith("empty-")]
    assert len(names) == (1 if command == "rm" else 2)
    assert_same_records(cluster.get_bytes("data" if command == "rm" else max(names)), RECORDS)
    client.run("ls", expected_exit_code=EXIT_REFUSED)


def test_worker_that_reveals_a_snapshot_keeps_the_files_of_its_removals(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    client = restore_snapshot_before_revocation(cluster, tmp_path, [1, 2])
    copy_etcd_directory(cluster, tmp_path / "etcd")
    start_workers(cluster, 1, 2)
    client.run("rm", "data")
    wait_for_renewal(cluster)
    # It starts after the commands that the workers get when they register.
    cluster.run("generate", "later", "--records", 1000, "--replicas", 3)
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    cluster.start()
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_revoked_token_deletes_no_export(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    client = restore_snapshot_before_revocation(cluster, tmp_path, [1])
    start_workers(cluster, 1)
    client.run("ls")
    replacement = {"name": "data", "directory": "night", "replace": True}
    for request in [{"unexport": {"directory": "night"}}, {"export": replacement}]:
        response = Api(cluster).request("POST", "/v1/jobs", request, token=client.token)
        assert response.status == 503 and "most workers" in response.text


@pytest.mark.parametrize("is_forgotten", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the workers know that the job has run before"))])
def test_retry_of_a_revoked_token_replaces_no_export(start_cluster, tmp_path, is_forgotten):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    client = NamedClient(cluster, "writer", "former")
    cluster.put_bytes("data", RECORDS)
    client.run("export", "data", "night", "--job-id", "night")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill_workers_and_wait(1)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    if is_forgotten:
        configure_coordinator(cluster, max_finished_job_count=1)
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    start_workers(cluster, 1)
    client.run("put", "data", "-", "--replace", "--replicas", 1, stdin_bytes=make_records(1))
    request = {"job_id": "night", "retry_failed": True, "export": {"name": "data", "directory": "night"}}
    response = Api(cluster).request("POST", "/v1/jobs", request, token=client.token)
    assert response.status == 503 and "most workers" in response.text


def test_worker_reveals_a_snapshot_by_a_leader_that_it_lacks(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    client = NamedClient(cluster, "writer", "former")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill_workers_and_wait(2)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    for index in range(3):
        cluster.run("generate", f"later-{index}", "--records", 0)
    cluster.kill("coordinator", 0)
    start_leader(cluster, worker_count=2)
    assert cluster.get_bytes("data") == RECORDS
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    start_workers(cluster, 2)
    # The snapshot catches up with the version and the revision that the other workers know.
    for index in range(12):
        cluster.run("generate", f"empty-{index}", "--records", 0)
    cluster.kill("coordinator", 0)
    start_leader(cluster, worker_count=1)
    client.run("rm", "data")
    wait_for_renewal(cluster)
    assert cluster.get_bytes("data") == RECORDS


def test_workers_reveal_a_snapshot_from_before_a_restore_whose_version_they_lack(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "writer", "former")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.kill_workers_and_wait(0, 1)
    # The end of each job increments the version.
    for _ in range(2):
        assert cluster.run("verify", "data", expected_exit_code=None).exit_code != 0
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start_process("etcd", 0)
    wait_until(
        lambda: not run_catalog_command(cluster, "restore", tmp_path / "backup", expected_exit_code=None).exit_code,
        "the backup is restored",
    )
    cluster.start()
    client.run("ls", expected_exit_code=EXIT_REFUSED)
    assert cluster.get_bytes("data") == RECORDS
    restart_from_etcd_copy(cluster, tmp_path / "etcd")
    client.run("rm", "data", expected_exit_code=EXIT_REFUSED)
    assert cluster.get_bytes("data") == RECORDS


@parametrize_runbook("it equals a cluster that has shrunk to one worker")
def test_only_live_worker_of_a_snapshot_does_not_confirm_it(start_cluster, tmp_path, follows_runbook):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    client = NamedClient(cluster, "writer", "former")
    cluster.kill_workers_and_wait(0, 1)
    cluster.run("generate", "empty", "--records", 0)
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill_workers_and_wait(2)
    start_workers(cluster, 0, 1)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd", follows_runbook)
    start_workers(cluster, 2)
    client.run("rm", "data", expected_exit_code=EXIT_REFUSED if follows_runbook else 0)
    cluster.start()
    assert "data" in cluster.list_datasets()


def revive_cancelled_replacement(start_cluster, tmp_path, follows_runbook, *command):
    """`command` is queued in the snapshot, and cancelled afterwards. The worker that has missed that starts first."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s", disk_bandwidth="500MB/s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    cluster.run("export", "data", "night")
    cluster.put_bytes("wrong", make_records(10), "--replicas", 3)
    start_blocking_job(cluster)
    cluster.run(*command, "--replace", "--job-id", "mistake", "--detach")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.kill_workers_and_wait(2)
    cluster.run("cancel", "mistake")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd", follows_runbook)
    end_blocking_job(cluster)
    start_workers(cluster, 2)
    cluster.run("wait", "mistake", expected_exit_code=None)
    if follows_runbook:
        cluster.start()
    else:
        wait_for_renewal(cluster)
    return cluster


@parametrize_runbook("a failover must not stop a queued job")
def test_cancelled_replacement_that_is_revived_deletes_no_export(start_cluster, tmp_path, follows_runbook):
    cluster = revive_cancelled_replacement(start_cluster, tmp_path, follows_runbook, "export", "wrong", "night")
    assert read_latest_export(list_export_directories(cluster)) == RECORDS


@parametrize_runbook("after a failover, the queued job of an administrator must free the space")
def test_cancelled_replacement_that_is_revived_deletes_no_dataset(start_cluster, tmp_path, follows_runbook):
    cluster = revive_cancelled_replacement(
        start_cluster, tmp_path, follows_runbook, "sort", "wrong", "data", "--replicas", 1)
    is_listed = any(cluster.get_bytes(name) == RECORDS for name in cluster.list_datasets())
    assert is_listed


def test_cancelled_revived_export_keeps_its_files(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    cluster.kill_workers_and_wait(3)
    cluster.put_bytes("data", RECORDS)
    submit_blocked_export(cluster, "night", "export", "data", "night", "--job-id", "night")
    cluster.pause("worker", 0)
    cluster.throttle_workers("1GB/s", [2])
    wait_for_phase(cluster, "night", "retire")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.resume("worker", 0)
    cluster.run("wait", "night")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    start_workers(cluster, 3)
    # It starts after the timeouts of the other workers.
    cluster.run("generate", "empty", "--records", 0)
    cluster.run("cancel", "night", expected_exit_code=None)
    wait_for_renewal(cluster)
    # It starts after any cleanup.
    cluster.run("export", "data", "later")
    assert read_latest_export(list_export_directories(cluster)) == RECORDS


@pytest.mark.parametrize("worker_count, remedy", [(2, "start"), (2, "remove"), (3, None)])
def test_removal_frees_the_space_once_the_catalog_is_confirmed(start_cluster, worker_count, remedy):
    cluster = start_cluster(nodes=worker_count, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", worker_count)
    cluster.kill("coordinator", 0)
    cluster.kill("worker", 1)
    start_leader(cluster, worker_count - 1)
    NamedClient(cluster, "writer", "nightly").run("rm", "data")
    if remedy == "start":
        cluster.start()
    elif remedy == "remove":
        cluster.run("nodes", "remove", "worker-1")
    wait_until(lambda: not list(cluster.list_disks(0)[0].glob("data/*/*.dat")), "the files are deleted")
    assert not cluster.list_datasets()
