"""A worker obeys one catalog. An empty or replaced catalog gets no workers and accepts no earlier token."""

import json
import shutil

import pytest
from harness.api import Api
from harness.backups import adopt_workers, restart_under_prefix, restore_under_new_prefix, run_catalog_command
from harness.clients import NamedClient, get_listing_status
from harness.program import EXIT_REFUSED
from harness.records import make_records
from harness.snapshots import start_workers, wait_for_refusal
from harness.waiting import wait_until

RECORDS = make_records(1000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    return cluster


@pytest.mark.core
@pytest.mark.parametrize("workers", ["running", "down", "with-new-disks"])
def test_empty_catalog_accepts_no_earlier_token(cluster, workers):
    tokens = [NamedClient(cluster, "writer", name).token for name in ("valid", "former")]
    Api(cluster).call("POST", "/v1/clients/former/revoke")
    for index in range(2) if workers != "running" else []:
        cluster.kill("worker", index)
    restart_under_prefix(cluster, "/empty/")
    if workers == "with-new-disks":
        (cluster.list_disks(1)[0] / "leader.json").unlink()
        start_workers(cluster, 1)
    assert [get_listing_status(cluster, token) for token in tokens] == [401, 401]
    cluster.start()
    adopt_workers(cluster)
    assert [get_listing_status(cluster, token) for token in tokens] == [401, 401]
    assert get_listing_status(cluster, NamedClient(cluster, "reader", "valid").token) == 200


def test_mistyped_prefix_gets_no_worker_and_changes_no_token(cluster):
    tokens = [NamedClient(cluster, "writer", name).token for name in ("valid", "former")]
    for revokes_token in (True, False):
        restart_under_prefix(cluster, "/mistyped/")
        wait_for_refusal(cluster, "obeys another catalog than that at catalog_prefix=/mistyped/", worker_count=2)
        response = Api(cluster).request("GET", "/v1/datasets")
        assert response.status == 503 and "catalog adopt" in response.text
        assert cluster.list_nodes() == {}
        assert [get_listing_status(cluster, token) for token in tokens] == [401, 401]
        restart_under_prefix(cluster, "/pipesort/")
        cluster.start()
        if revokes_token:
            Api(cluster).call("POST", "/v1/clients/former/revoke")
        assert [get_listing_status(cluster, token) for token in tokens] == [200, 401]
    assert cluster.get_bytes("data") == RECORDS


def test_empty_catalog_imports_only_from_the_confirmed_number_of_workers(cluster):
    for index in range(2):
        cluster.write_import_file(index, 0, "part", RECORDS)
    cluster.kill("worker", 1)
    restart_under_prefix(cluster, "/empty/")
    error = cluster.run("catalog", "adopt", "--workers", 2, expected_exit_code=EXIT_REFUSED).stderr
    assert "expected worker_count=2" in error and "worker-0" in error
    cluster.start()
    assert {node["state"] for node in cluster.run_json("catalog", "adopt", "--workers", 2)["nodes"]} == {"up"}
    assert int(cluster.run_json("import", "raw", "--glob", "part")["record_count"]) == 2000


def test_import_does_not_omit_a_refused_worker(cluster):
    cluster.write_import_file(1, 0, "part", RECORDS)
    cluster.kill("worker", 1)
    (cluster.list_disks(1)[0] / "leader.json").unlink()
    restart_under_prefix(cluster, "/empty/")
    start_workers(cluster, 1)
    wait_for_refusal(cluster, "worker-0")
    assert "worker-0" in cluster.run("import", "raw", "--glob", "part", expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("successor", ["restored", "empty"])
def test_workers_do_not_return_to_a_catalog_that_they_have_left(cluster, tmp_path, successor):
    token = NamedClient(cluster, "writer", "former").token
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    if successor == "restored":
        restore_under_new_prefix(cluster, tmp_path / "backup")
    else:
        restart_under_prefix(cluster, "/restored/")
        adopt_workers(cluster)
    cluster.put_bytes("later", RECORDS)
    for index in range(2):
        cluster.kill("worker", index)
    restart_under_prefix(cluster, "/pipesort/")
    assert get_listing_status(cluster, token) == 503
    cluster.start()
    wait_for_refusal(cluster, "has left the catalog at catalog_prefix=/pipesort/", worker_count=2)
    assert get_listing_status(cluster, token) == 503
    assert Api(cluster).request("DELETE", "/v1/datasets/data").status == 503
    assert "has left" in cluster.run("catalog", "adopt", "--workers", 2, expected_exit_code=EXIT_REFUSED).stderr
    restart_under_prefix(cluster, "/restored/")
    cluster.start()
    assert cluster.get_bytes("later") == RECORDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a worker can tell the leader of the restore")
def test_replaced_catalog_answers_no_administrator_before_a_worker_connects(cluster, tmp_path):
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    for index in range(2):
        cluster.kill("worker", index)
    restart_under_prefix(cluster, "/pipesort/")
    assert Api(cluster).request("GET", "/v1/datasets").status == 503


def test_worker_of_another_cluster_needs_an_adoption_that_revokes_no_token(start_cluster):
    cluster, other_cluster = (start_cluster(nodes=1, disks=1, failure_timeout="2s") for _ in range(2))
    other_cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "reader", "analyst").token
    cluster.kill_workers_and_wait(0)
    cluster.run("nodes", "remove", "worker-0")
    shutil.copy(other_cluster.list_disks(0)[0] / "leader.json", cluster.list_disks(0)[0])
    cluster.start()
    assert cluster.list_nodes() == {}
    adopt_workers(cluster)
    assert cluster.list_nodes()["worker-0"]["state"] == "up"
    assert get_listing_status(cluster, token) == 200


@pytest.mark.parametrize("content", ["corrupt", "of-another-cluster"])
def test_leader_file_on_one_disk_costs_no_worker_and_no_token(start_cluster, content):
    cluster = start_cluster(nodes=1, disks=2)
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "reader", "analyst").token
    cluster.kill("worker", 0)
    path = cluster.list_disks(0)[0] / "leader.json"
    leader = json.loads(path.read_text())
    if content == "corrupt":
        path.write_text(json.dumps(leader | {"leader_revision": leader["leader_revision"] + 1000}))
    else:
        other_cluster = start_cluster(nodes=2, disks=1)
        other_cluster.put_bytes("data", RECORDS)
        shutil.copy(other_cluster.list_disks(0)[0] / "leader.json", path)
    cluster.start()
    assert cluster.get_bytes("data") == RECORDS
    assert get_listing_status(cluster, token) == 200
    assert list(cluster.list_nodes()) == ["worker-0"]
    wait_until(lambda: json.loads(path.read_text())["catalog_id"] == leader["catalog_id"], "the disk has the catalog")


def test_upgrade_after_a_rollback_keeps_the_workers(cluster):
    """The edit stands for a term of release 0.4.1, which the worker stores and the catalog's header omits."""
    cluster.stop()
    path = cluster.list_disks(0)[0] / "leader.json"
    leader = json.loads(path.read_text())
    revision = int(leader["leader_revision"]) + 1
    path.write_text(json.dumps({"format_version": 1, "catalog_id": leader["catalog_id"], "leader_revision": revision}))
    cluster.start()
    assert [node["state"] for node in cluster.list_nodes().values()] == ["up", "up"]
    assert cluster.get_bytes("data") == RECORDS
