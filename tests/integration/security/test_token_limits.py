"""Tokens that are limited to name prefixes and a priority, and the owners of jobs."""

import os
import re

import pytest
from harness.api import Api
from harness.clients import NamedClient, list_audit_events
from harness.exports import list_export_directories, read_export
from harness.mounts import mount_cluster, read_partitions, requires_fuse
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(2000)
LIMITS = ["--read-prefix", "shared-", "--read-prefix", "données.", "--write-prefix", "fraud-", "--max-priority", 5]


@pytest.fixture
def team(cluster):
    for name in ("shared-1", "données.1", "secret"):
        cluster.put_bytes(name, RECORDS)
    return NamedClient(cluster, "writer", "fraud", *LIMITS)


def test_limited_writer_works_within_its_prefixes(cluster, team):
    cluster.write_import_file(0, 0, "fraud-input/part-0", RECORDS)
    team.run("import", "fraud-imported", "--glob", "fraud-input/*")
    team.run("put", "fraud-uploaded", "-", stdin_bytes=RECORDS)
    team.run("sort", "données.1", "fraud-sorted", "--priority", 5)
    team.run("verify", "fraud-sorted", "--input", "shared-1")
    assert_same_records(team.run("get", "fraud-sorted", "-").stdout, sort_records(RECORDS))
    team.run("export", "fraud-sorted", "./fraud-output/1")
    team.run("unexport", "fraud-output", "--older-than", "0s")
    team.run("rm", "fraud-uploaded")
    team.run("rm", "fraud-uploaded", expected_exit_code=EXIT_NOT_FOUND)
    team.run("expire", "--prefix", "fraud-i", "--older-than", "1ms")
    names = {dataset["name"] for dataset in team.run("ls", "--json").parse_json()["datasets"]}
    assert names == {"shared-1", "données.1", "fraud-sorted"}
    assert re.search(r"shared- données\. +fraud- +5", cluster.run("credentials", "token", "list").stdout.decode())


def test_limited_writer_is_refused_everything_else(cluster, team):
    input_path = cluster.write_import_file(0, 0, "night/part-0", RECORDS)
    cluster.run("export", "secret", "night")
    commands = [
        ["get", "secret", "-"],
        ["manifest", "secret"],
        ["verify", "secret"],
        ["verify", "shared-1", "--input", "secret"],
        ["sort", "shared-1", "secret", "fraud-1"],
        ["sort", "secret", "fraud-1", "--dry-run"],
        ["sort", "shared-1", "fraud-1", "--partition-like", "secret"],
        ["sort", "shared-1", "shared-1", "--replace"],
        ["sort", "shared-1", "fraud-1", "--priority", 6],
        ["generate", "other", "--records", 1],
        ["put", "secret", "-", "--replace"],
        ["import", "fraud-1", "--glob", "night/*"],
        ["import", "fraud-1", "--glob", "fraud-input/*", "--glob", input_path],
        ["export", "secret", "fraud-output"],
        ["export", "shared-1", "night", "--replace"],
        ["export", "shared-1", "fraud-output/../night", "--replace"],
        ["unexport", list_export_directories(cluster)[0]],
        ["unexport", ".", "--older-than", "0s"],
        ["rm", "shared-1"],
        ["rm", "secret"],
        ["expire", "--prefix", "f", "--older-than", "1ms"],
    ]
    for command in commands:
        assert "client fraud" in team.run(*command, stdin_bytes=RECORDS, expected_exit_code=EXIT_REFUSED).stderr
    assert len(list_audit_events(cluster, client="fraud", outcome="denied")) == len(commands)
    assert cluster.list_datasets().keys() == {"shared-1", "données.1", "secret"}
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_token_without_one_of_its_limits_is_invalid(cluster, team):
    assert Api(cluster).request("GET", "/v1/jobs", token=team.token).status == 200
    assert Api(cluster).request("GET", "/v1/jobs", token=team.token.replace("~p5", "")).status == 401


@requires_fuse
def test_mount_shows_only_readable_datasets(team, tmp_path):
    with mount_cluster(team, tmp_path) as mount:
        assert sorted(os.listdir(mount)) == ["données.1", "shared-1"]
        assert not (mount / "secret").exists() and not (mount / ".local" / "secret").exists()
        assert_same_records(read_partitions(mount / "shared-1"), RECORDS)


def test_writer_changes_only_its_own_jobs_and_leases(cluster):
    owner, other = (NamedClient(cluster, "writer", name) for name in ("owner", "other"))
    api = Api(cluster)
    for job_id, token in [("first", owner.token), ("second", owner.token), ("third", api.token)]:
        request = {"job_id": job_id, "put": {"name": job_id, "record_size": 100}}
        assert api.request("POST", "/v1/jobs", request, token).status == 200
        other.run("cancel", job_id, expected_exit_code=EXIT_REFUSED)
        for action in ("allocations", "commit"):
            assert api.request("POST", f"/v1/jobs/{job_id}/{action}", {}, other.token).status == 403
    for client, job_id in [(owner, "first"), (cluster, "second"), (cluster, "third")]:
        client.run("cancel", job_id)
        assert cluster.run_json("status", job_id)["state"] == "cancelled"
    assert cluster.run_json("status", "third")["submitted_by"] == "administrator"
    assert re.search(r"(?m)^client +owner$", other.run("status", "first").stdout.decode())
    assert re.search(r"(?m)^second .* owner\b", other.run("jobs").stdout.decode())

    cluster.put_bytes("input", RECORDS)
    lease_id = api.request("POST", "/v1/datasets/input/leases", token=owner.token).parse_json()["lease_id"]
    for method, path in [("POST", f"/v1/leases/{lease_id}/renew"), ("DELETE", f"/v1/leases/{lease_id}")]:
        assert [api.request(method, path, token=client.token).status for client in (other, owner)] == [403, 200]


@pytest.mark.parametrize(
    "role, limits",
    [
        ("reader", ["--read-prefix", ""]),
        ("reader", ["--read-prefix", "fraud-*"]),
        ("reader", ["--read-prefix", "a" * 600]),
        ("reader", ["--write-prefix", "fraud-"]),
        ("writer", ["--max-priority", "high"]),
    ],
)
def test_invalid_limits_are_refused(cluster, tmp_path, role, limits):
    arguments = ["--directory", cluster.directory / "credentials", "--role", role, "--name", "a", "--output", tmp_path]
    cluster.run("credentials", "token", "create", *arguments, *limits, expected_exit_code=EXIT_INVALID_INPUT)
    assert os.listdir(tmp_path) == []
