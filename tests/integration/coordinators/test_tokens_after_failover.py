"""Named clients of a new leader while most workers are down."""

import shutil

import pytest
from harness.api import Api, wait_for_leader
from harness.backups import restart_under_prefix, run_catalog_command, run_etcdctl
from harness.clients import NamedClient
from harness.program import EXIT_REFUSED
from harness.records import make_records
from harness.snapshots import start_workers, wait_for_etcd_processes, wait_for_refusal

RECORDS = make_records(1000)
EPOCH_KEY = "pipesort-catalog-epoch"


@pytest.mark.parametrize("loses_etcd_member", [False, True])
def test_failover_without_most_workers_serves_only_valid_tokens(start_cluster, loses_etcd_member):
    cluster = start_cluster(nodes=3, disks=1, coordinators=2, etcd_members=3, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    reader, former = (NamedClient(cluster, "reader", name) for name in ("analyst", "former"))
    cluster.run("credentials", "token", "revoke", "--name", "former")
    wait_for_etcd_processes(cluster)
    for role, index in [("coordinator", wait_for_leader(cluster)), ("worker", 1), ("worker", 2)]:
        cluster.kill(role, index)
    if loses_etcd_member:
        cluster.kill("etcd", 0)
    reader.run("get", "data", cluster.directory / "copy")
    assert (cluster.directory / "copy").read_bytes() == RECORDS
    former.run("ls", expected_exit_code=EXIT_REFUSED)


def start_cluster_with_token(start_cluster, backup_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "writer", "former").token
    run_catalog_command(cluster, "backup", backup_path)
    wait_for_etcd_processes(cluster)
    return cluster, token


def kill_leader_with_first_worker(cluster):
    """The catalog keeps that worker recorded as live."""
    cluster.pause("coordinator", 0)
    cluster.kill("worker", 0)


def restore_as_in_another_etcd(cluster, backup_path):
    """Leaves no evidence of the restore for the replaced catalog."""
    epoch = run_etcdctl(cluster, "get", "--print-value-only", EPOCH_KEY).strip()
    restart_under_prefix(cluster, "/restored/", backup_path)
    run_etcdctl(cluster, "put", EPOCH_KEY, epoch)
    cluster.run("generate", "later", "--records", 1000, "--replicas", 2)


def assert_first_worker_revives_no_token(cluster, token):
    """Starts a leader of the replaced catalog that only worker 0 reaches."""
    for index in (1, 2):
        cluster.kill("worker", index)
    restart_under_prefix(cluster, "/pipesort/")
    start_workers(cluster, 0)
    wait_for_etcd_processes(cluster)
    response = Api(cluster).request("GET", "/v1/datasets", token=token)
    assert response.status == 503 and "half of the worker_count=3" in response.text


@pytest.mark.parametrize("is_restored", [True, False])
def test_catalog_that_is_replaced_in_the_same_etcd_revives_no_token(start_cluster, tmp_path, is_restored):
    cluster, token = start_cluster_with_token(start_cluster, tmp_path / "backup")
    kill_leader_with_first_worker(cluster)
    restart_under_prefix(cluster, "/new/", tmp_path / "backup" if is_restored else None)
    if not is_restored:
        wait_for_refusal(cluster, "obeys another catalog", worker_count=2)
        cluster.run("catalog", "adopt", "--workers", 2)
    assert_first_worker_revives_no_token(cluster, token)


@pytest.mark.parametrize("is_recorded_as_live", [False, True])
def test_worker_that_has_missed_a_restore_revives_no_token(start_cluster, tmp_path, is_recorded_as_live):
    """etcd keeps running. If that worker died with the leader, only a refusal of the others reveals the restore."""
    cluster, token = start_cluster_with_token(start_cluster, tmp_path / "backup")
    if is_recorded_as_live:
        kill_leader_with_first_worker(cluster)
    else:
        cluster.kill_workers_and_wait(0)
    restore_as_in_another_etcd(cluster, tmp_path / "backup")
    if is_recorded_as_live:
        restart_under_prefix(cluster, "/pipesort/")
        wait_for_refusal(cluster, "has left the catalog", worker_count=2)
    assert_first_worker_revives_no_token(cluster, token)


def test_worker_that_is_reinstalled_after_a_restore_revives_no_token(start_cluster, tmp_path):
    cluster, token = start_cluster_with_token(start_cluster, tmp_path / "backup")
    restore_as_in_another_etcd(cluster, tmp_path / "backup")
    cluster.kill("worker", 0)
    [disk] = cluster.list_disks(0)
    shutil.rmtree(disk)
    for root_name in ("import", "export"):
        (disk / root_name).mkdir(parents=True)
    assert_first_worker_revives_no_token(cluster, token)
