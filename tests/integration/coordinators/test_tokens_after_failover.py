"""Named clients of a new leader while most workers are down."""

import pytest
from harness.api import Api, wait_for_leader
from harness.backups import restart_under_prefix, run_catalog_command
from harness.clients import NamedClient
from harness.program import EXIT_REFUSED
from harness.records import make_records
from harness.snapshots import start_workers, wait_for_refusal

RECORDS = make_records(1000)


@pytest.mark.parametrize("loses_etcd_member", [False, True])
def test_failover_without_most_workers_serves_only_valid_tokens(start_cluster, loses_etcd_member):
    cluster = start_cluster(nodes=3, disks=1, coordinators=2, etcd_members=3, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    reader, former = (NamedClient(cluster, "reader", name) for name in ("analyst", "former"))
    cluster.run("credentials", "token", "revoke", "--name", "former")
    for role, index in [("coordinator", wait_for_leader(cluster)), ("worker", 1), ("worker", 2)]:
        cluster.kill(role, index)
    if loses_etcd_member:
        cluster.kill("etcd", 0)
    reader.run("get", "data", cluster.directory / "copy")
    assert (cluster.directory / "copy").read_bytes() == RECORDS
    former.run("ls", expected_exit_code=EXIT_REFUSED)


@pytest.mark.parametrize("is_recorded_as_live", [False, True])
def test_worker_that_has_missed_a_restore_revives_no_token(start_cluster, tmp_path, is_recorded_as_live):
    """etcd keeps running. If that worker died with the leader, only a refusal of the others reveals the restore."""
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "writer", "former").token
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    if is_recorded_as_live:
        cluster.pause("coordinator", 0)
        cluster.kill("worker", 0)
    else:
        cluster.kill_workers_and_wait(0)
    restart_under_prefix(cluster, "/restored/", tmp_path / "backup")
    cluster.run("generate", "later", "--records", 1000, "--replicas", 2)
    if is_recorded_as_live:
        restart_under_prefix(cluster, "/pipesort/")
        wait_for_refusal(cluster, "has left the catalog", worker_count=2)
    for index in (1, 2):
        cluster.kill("worker", index)
    # The next leader hears only the worker that has missed the restore.
    restart_under_prefix(cluster, "/pipesort/")
    start_workers(cluster, 0)
    cluster.wait_until_down(1, 2)
    response = Api(cluster).request("GET", "/v1/datasets", token=token)
    assert response.status == 503 and "half of the worker_count=3" in response.text
