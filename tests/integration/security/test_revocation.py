"""A revoked or narrowed token keeps no access, wherever it is presented."""

import os
import select
import shutil
from pathlib import Path

import pytest

from harness.api import Api, wait_for_leader
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.clients import NamedClient, get_listing_status, make_dated_token
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, EXIT_UNAVAILABLE, run_pipesort
from harness.records import make_records
from harness.waiting import wait_until

# The capacity to which `get` enlarges its output pipe.
PIPE_SIZE = 2**20


def revoke_client(cluster, name):
    cluster.run("credentials", "token", "revoke", "--name", name)


def set_clock_offset(monkeypatch, offset):
    """Applies to the processes that start afterwards."""
    monkeypatch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
    monkeypatch.setenv("FAKETIME", offset)
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.mark.parametrize("revocation", ["by-name", "by-restore"])
@pytest.mark.parametrize("fast_step", ["creation", "revocation"])
def test_fast_clock_saves_no_token_and_blocks_no_name(start_cluster, tmp_path, monkeypatch, fast_step, revocation):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 10)

    def run_step(name, function):
        with monkeypatch.context() as context:
            if name == fast_step:
                set_clock_offset(context, "+20h")
            cluster.restart("coordinator", 0)
            return function()

    def revoke_token():
        if revocation == "by-name":
            return revoke_client(cluster, "analyst")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        restore_under_new_prefix(cluster, tmp_path / "backup")

    unused_token = run_step("creation", lambda: NamedClient(cluster, "reader", "analyst").token)
    run_step("revocation", revoke_token)
    assert b" revoked " in cluster.run("credentials", "token", "list").stdout
    new_token = run_step("renewal", lambda: NamedClient(cluster, "reader", "analyst").token)
    assert [get_listing_status(cluster, token) for token in (unused_token, new_token)] == [401, 200]
    assert b" valid " in cluster.run("credentials", "token", "list").stdout


def test_authentic_token_is_refused_unless_the_catalog_lists_it(cluster):
    listed_id = int(NamedClient(cluster, "reader", "listed").token.split(".")[2])
    assert get_listing_status(cluster, make_dated_token(cluster, "listed", listed_id)) == 200
    for name, token_id in [("listed", listed_id + 1), ("unlisted", listed_id), ("listed", 1_700_000_000_000)]:
        assert get_listing_status(cluster, make_dated_token(cluster, name, token_id)) == 401


def test_creation_needs_the_leader_of_its_credentials(start_cluster, tmp_path):
    cluster, other_cluster = (start_cluster(nodes=1, disks=1) for _ in range(2))
    credentials = shutil.copytree(cluster.directory / "credentials", tmp_path / "copy" / "credentials")
    command = ["credentials", "token", "create", "--directory", credentials, "--role", "reader", "--name", "analyst"]
    command += ["--output", tmp_path / "client"]
    assert "--cluster" in run_pipesort(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    run_pipesort(*command, "--cluster", other_cluster.directory, expected_exit_code=EXIT_REFUSED)
    assert not (tmp_path / "client").exists()
    cluster.run(*command)
    assert "not empty" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert len(cluster.run_json("credentials", "token", "list")["clients"]) == 1
    assert other_cluster.run_json("credentials", "token", "list")["clients"] == []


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
