"""An empty catalog takes the place of a lost one, or a worker's record of its catalog is corrupt."""

import json
import shutil

import pytest
from harness.api import Api, configure_coordinator
from harness.clients import NamedClient
from harness.program import EXIT_FAILED
from harness.records import make_records
from harness.waiting import wait_until

RECORDS = make_records(1000)


def restart_under_prefix(cluster, prefix):
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix=prefix)
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")


def wait_for_worker(cluster, name):
    wait_until(lambda: cluster.list_nodes().get(name, {}).get("state") == "up", f"{name} is up")


def restart_worker(cluster):
    """Worker 0 has been killed."""
    cluster.start()
    pid = cluster.get_process("worker", 0)["pid"]
    wait_until(lambda: int(cluster.list_nodes()["worker-0"].get("process_id", 0)) == pid, "the worker has registered")


def get_listing_status(cluster, token):
    return Api(cluster).request("GET", "/v1/datasets", token=token).status


@pytest.mark.parametrize("has_worker", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a worker can tell a new cluster from a lost catalog"))])
def test_empty_catalog_revives_no_token(start_cluster, has_worker):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "writer", "former").token
    Api(cluster).call("POST", "/v1/clients/former/revoke")
    if not has_worker:
        cluster.kill("worker", 0)
    restart_under_prefix(cluster, "/empty/")
    if has_worker:
        wait_for_worker(cluster, "worker-0")
    assert get_listing_status(cluster, token) == 401
    assert get_listing_status(cluster, NamedClient(cluster, "reader", "later").token) == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new catalog adopts no worker of the previous one")
def test_import_in_an_empty_catalog_needs_a_worker_that_is_down(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    for index in range(2):
        (cluster.list_disks(index)[0] / "import" / "part").write_bytes(RECORDS)
    cluster.put_bytes("data", RECORDS)
    path = cluster.list_disks(0)[0] / "leader.json"
    wait_until(lambda: "worker-1" in path.read_text(), "the names are stored")
    cluster.kill("worker", 1)
    restart_under_prefix(cluster, "/empty/")
    wait_for_worker(cluster, "worker-0")
    cluster.run("import", "raw", "--glob", "part", expected_exit_code=EXIT_FAILED)


def test_workers_return_from_a_mistyped_prefix(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    restart_under_prefix(cluster, "/current/")
    wait_for_worker(cluster, "worker-0")
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "reader", "analyst").token
    for prefix in ("/mistyped/", "/mistyped/", "/current/"):
        restart_under_prefix(cluster, prefix)
        wait_for_worker(cluster, "worker-0")
    assert cluster.get_bytes("data") == RECORDS
    assert get_listing_status(cluster, token) == 200


def wait_for_stored_revocation(cluster, name):
    path = cluster.list_disks(0)[0] / "leader.json"
    wait_until(lambda: f'"{name}"' in path.read_text(), "the revocation is stored")
    return path


@pytest.mark.parametrize("is_worker_restarted", [False, True], ids=["running", "restarted"])
def test_second_start_under_a_mistyped_prefix_revives_no_token(start_cluster, is_worker_restarted):
    cluster = start_cluster(nodes=1, disks=1)
    for prefix in ("/current/", "/mistyped/", "/current/"):
        restart_under_prefix(cluster, prefix)
        wait_for_worker(cluster, "worker-0")
    token = NamedClient(cluster, "writer", "former").token
    valid_token = NamedClient(cluster, "reader", "analyst").token
    wait_until(lambda: get_listing_status(cluster, token) == 200, "the token is valid")
    Api(cluster).call("POST", "/v1/clients/former/revoke")
    wait_for_stored_revocation(cluster, "former")
    if is_worker_restarted:
        cluster.kill("worker", 0)
    restart_under_prefix(cluster, "/mistyped/")
    cluster.start()
    wait_for_worker(cluster, "worker-0")
    assert get_listing_status(cluster, token) == 401
    assert get_listing_status(cluster, valid_token) == 200
    restart_under_prefix(cluster, "/current/")
    wait_for_worker(cluster, "worker-0")
    assert get_listing_status(cluster, token) == 401
    assert get_listing_status(cluster, valid_token) == 200


def test_later_worker_revokes_a_token_if_the_first_one_has_new_disks(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    token = NamedClient(cluster, "writer", "former").token
    Api(cluster).call("POST", "/v1/clients/former/revoke")
    wait_for_stored_revocation(cluster, "former")
    for index in range(2):
        cluster.kill("worker", index)
    (cluster.list_disks(1)[0] / "leader.json").unlink(missing_ok=True)
    restart_under_prefix(cluster, "/empty/")
    for index in (1, 0):
        cluster.start_process("worker", index)
        wait_for_worker(cluster, f"worker-{index}")
    assert get_listing_status(cluster, token) == 401


def test_revocation_on_a_disk_of_another_cluster_revokes_no_token(start_cluster):
    cluster, other_cluster = (start_cluster(nodes=1, disks=1) for _ in range(2))
    token = NamedClient(cluster, "reader", "analyst").token
    Api(other_cluster).call("POST", "/v1/clients/analyst/revoke")
    path = wait_for_stored_revocation(other_cluster, "analyst")
    cluster.kill("worker", 0)
    shutil.copy(path, cluster.list_disks(0)[0])
    restart_worker(cluster)
    assert get_listing_status(cluster, token) == 200


def test_corrupt_leader_file_revokes_no_token(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    cluster.put_bytes("data", RECORDS)
    token = NamedClient(cluster, "reader", "analyst").token
    cluster.kill("worker", 0)
    path = cluster.list_disks(0)[0] / "leader.json"
    leader = json.loads(path.read_text())
    path.write_text(json.dumps(leader | {"leader_revision": leader["leader_revision"] + 1000}))
    restart_worker(cluster)
    assert get_listing_status(cluster, token) == 200
