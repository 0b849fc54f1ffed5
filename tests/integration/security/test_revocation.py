"""A revoked or narrowed token keeps no access, wherever it is presented."""

import hmac
import os
import select
import time

import pytest

from harness.api import Api, wait_for_leader
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.clients import NamedClient
from harness.program import EXIT_REFUSED, EXIT_UNAVAILABLE
from harness.records import make_records
from harness.waiting import wait_until

# The capacity to which `get` enlarges its output pipe.
PIPE_SIZE = 2**20


def revoke_client(cluster, name):
    cluster.run("credentials", "token", "revoke", "--name", name)


def make_token(api, name, created_unix_seconds):
    """Returns the token that `credentials token create` writes when its clock shows `created_unix_seconds`."""
    claims = f"{name}.reader.{int(created_unix_seconds * 1000)}"
    return f"{claims}.{hmac.digest(api.token.encode(), f'token {claims}'.encode(), 'sha256').hex()}"


def get_listing_status(api, token):
    return api.request("GET", "/v1/datasets", token=token).status


@pytest.mark.parametrize(
    "is_presented_early",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="it equals a token that is created later"))],
)
def test_revocation_covers_an_unused_token_from_a_fast_clock(start_cluster, is_presented_early):
    cluster = start_cluster(nodes=1, disks=1)
    api = Api(cluster)
    revoked_unix_seconds = int(api.call("POST", "/v1/clients/analyst/revoke")["revoked_unix_ms"]) / 1000
    created_unix_seconds = revoked_unix_seconds + (15 if is_presented_early else 3)
    token = make_token(api, "analyst", created_unix_seconds)
    if is_presented_early:
        assert get_listing_status(api, token) == 401
        assert get_listing_status(api, NamedClient(cluster, "reader", "analyst").token) == 200
        cluster.restart("coordinator", 0)
    wait_until(lambda: time.time() > created_unix_seconds, "the token's creation time has passed")
    assert get_listing_status(api, token) == 401


def test_restore_revokes_a_token_from_a_fast_clock(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 10)
    api = Api(cluster)
    tokens = [make_token(api, name, time.time() + 3600) for name in ("used", "unused")]
    assert get_listing_status(api, tokens[0]) == 200
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    assert [get_listing_status(api, token) for token in tokens] == [401, 401]


def restore_after_postdated_revocation(cluster, backup_path, unix_seconds):
    """Restores a backup that lacks the revocation of `analyst` until `unix_seconds`."""
    cluster.run("generate", "earlier", "--records", 10)
    run_catalog_command(cluster, "backup", backup_path)
    Api(cluster).call("POST", "/v1/clients/analyst/revoke", {"unix_ms": int(unix_seconds * 1000)})
    wait_until(lambda: '"analyst"' in (cluster.list_disks(0)[0] / "leader.json").read_text(), "the worker has it")
    restore_under_new_prefix(cluster, backup_path)
    # This job needs the worker's registration.
    cluster.run("generate", "input", "--records", 10)


def test_restore_revives_no_token_that_a_postdated_revocation_covers(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    restore_after_postdated_revocation(cluster, tmp_path / "backup", time.time() + 20 * 3600)
    # A fast clock has written this token before the revocation, and its date has now come.
    token = make_token(Api(cluster), "analyst", time.time())
    assert get_listing_status(Api(cluster), token) == 401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a revoked token from a fast clock")
def test_restore_frees_a_name_with_a_postdated_revocation(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    restore_after_postdated_revocation(cluster, tmp_path / "backup", time.time() + 20 * 3600)
    assert get_listing_status(Api(cluster), NamedClient(cluster, "reader", "analyst").token) == 200


def test_revocation_ends_a_download_that_has_requested_all_records(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 100_000)
    cluster.kill("worker", 0)
    cluster.throttle_link(0, "500kB/s")
    cluster.start()
    download = NamedClient(cluster, "reader", "analyst").spawn("get", "input", "-")
    assert download.process.stdout.read(1)
    revoke_client(cluster, "analyst")
    assert "revoked" in download.wait(expected_exit_code=EXIT_REFUSED).stderr


def test_revocation_fails_a_download_whose_worker_has_not_learned_of_it(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("input", bytes(PIPE_SIZE), "--record-size", PIPE_SIZE, "--record-format", "binary")
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", buffering=0) as writer:
        writer.write(bytes(4096))
        download = NamedClient(cluster, "reader", "analyst").spawn("get", "input", "-", stdout=writer)
        wait_until(lambda: not select.select([], [writer], [], 0)[1], "get has received the record, and fills the pipe")
        writer.close()
        cluster.pause("worker", 0)
        revoke_client(cluster, "analyst")
        reader.read()
    assert "revoked" in download.wait(expected_exit_code=EXIT_REFUSED).stderr


def test_revocation_cancels_an_upload(cluster):
    upload = NamedClient(cluster, "writer", "uploader").spawn("put", "input", "-", "--job-id", "revoked-upload")
    records = make_records(50_000)
    upload.process.stdin.write(records)
    wait_until(lambda: Api(cluster).request("GET", "/v1/jobs/revoked-upload").status == 200, "the put is submitted")
    revoke_client(cluster, "uploader")
    state = cluster.run_json("status", "revoked-upload")["state"]
    assert "revoked" in upload.wait(expected_exit_code=EXIT_REFUSED, stdin_bytes=records).stderr
    assert state == "cancelled"


def test_narrower_token_cannot_continue_a_put_of_its_name(cluster):
    api = Api(cluster)
    request = {"job_id": "wide-upload", "put": {"name": "payments", "allow_empty": True}}
    assert api.request("POST", "/v1/jobs", request, NamedClient(cluster, "writer", "etl").token).status == 200
    token = NamedClient(cluster, "writer", "etl", "--write-prefix", "fraud-").token
    for action, document in [("allocations", {"record_counts": [1]}), ("commit", {}), ("cancel", None)]:
        assert api.request("POST", f"/v1/jobs/wide-upload/{action}", document, token).status == 403
    cluster.run("cancel", "wide-upload")


def test_standby_without_a_leader_refuses_its_metrics_to_a_revoked_token(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    cluster.stop()
    for index in range(2):
        # A standby cannot forward a request to the port of a stopped worker.
        cluster.configure("coordinator", index, advertised_api_address=cluster.get_process("worker", 0)["address"])
    cluster.start()
    cluster.kill("worker", 0)
    tokens = [NamedClient(cluster, "monitor", name).token for name in ("revoked", "valid")]
    revoke_client(cluster, "revoked")
    standby = Api(cluster, 1 - wait_for_leader(cluster))

    def get_answered_statuses():
        statuses = [standby.request("GET", "/metrics", token=token).status for token in tokens]
        return None if 503 in statuses else statuses

    assert wait_until(get_answered_statuses, "etcd answers the standby") == [401, 200]
    cluster.kill("etcd", 0)
    assert standby.request("GET", "/metrics", token=tokens[0]).status == 503


def test_worker_without_a_leader_stops_serving_named_clients(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, failure_timeout="2s")
    cluster.configure("coordinator", 0, read_lease_ttl="2s")
    cluster.restart("coordinator", 0)
    cluster.run("generate", "input", "--records", 600_000)
    cluster.kill("worker", 0)
    cluster.throttle_workers("2MB/s")
    cluster.start()
    client = NamedClient(cluster, "reader", "analyst")
    client.client_config.write_text(client.client_config.read_text() + 'retry_timeout = "2s"\n')
    download = client.spawn("get", "input", "-")
    assert download.process.stdout.read(1)
    cluster.kill("coordinator", 0)
    assert "has heard no leader" in download.wait(expected_exit_code=EXIT_UNAVAILABLE).stderr
