"""The commands, exit codes and JSON fields that scripts depend on."""

import json
import re

import pytest

from harness.program import (
    EXIT_INVALID_INPUT,
    EXIT_NOT_FOUND,
    EXIT_REFUSED,
    EXIT_UNAVAILABLE,
    REPOSITORY,
    run_pipesort,
)
from harness.records import assert_same_records, make_records, sort_records


def read_help_texts(command=()):
    """Returns the help of `command` and of all its subcommands, by command."""
    text = run_pipesort(*command, "--help").stdout.decode()
    texts = {command: text}
    for name in re.findall(r"^  ([a-z-]+)  ", text.partition("Subcommands:")[2].partition("\n\n")[0], re.MULTILINE):
        texts.update(read_help_texts((*command, name)))
    return texts


def test_every_command_has_an_example_and_documentation():
    documentation = (REPOSITORY / "docs" / "cli.md").read_text()
    help_texts = read_help_texts()
    assert ("cluster", "start") in help_texts
    for command, text in help_texts.items():
        if command:
            assert f"Examples:\n  pipesort {' '.join(command)}" in text
            assert f"`{' '.join(command)}" in documentation
        assert [option for option in re.findall(r"--[a-z-]+", text) if option not in documentation] == []


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        ([], "command"),
        (["shuffle"], "shuffle"),
        (["cluster"], "subcommand"),
        (["sort", "input"], "OUTPUT"),
        (["sort", "a", "b", "--key", "10"], "--key"),
        (["sort", "a", "b", "--deadline", "25"], "--deadline"),
        (["sort", "a", "b", "--job-id", ""], "--job-id"),
        (["rm", "caf\udce9"], "UTF-8"),
        (["generate", "a", "--records", "-5"], "--records"),
        (["generate", "a", "--records", "1", "--record-size", "2MiB"], "--record-size"),
        (["generate", "a", "--records", "1", "--replicas", "0"], "--replicas"),
        (["import", "a", "--glob", "*", "--shared", "--mirrored"], "--shared"),
        (["plan", "--profile", "laptop", "--nodes", "1"], "standin"),
        (["ls"], "PIPESORT_CLUSTER"),
        (["ls", "--cluster", "/nonexistent/client.toml"], "/nonexistent/client.toml"),
    ],
)
def test_invalid_arguments(arguments, expected_text):
    invocation = run_pipesort(*arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert expected_text in invocation.stderr
    assert invocation.stdout == b""


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_unknown_configuration_key(cluster, role):
    config_path = cluster.directory / f"{role}-0" / "misspelled.toml"
    config_path.write_text("log_levle = 'info'\n" + (config_path.parent / f"{role}.toml").read_text())
    message = run_pipesort(role, "--config", config_path, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert f"{config_path}:1: unknown key log_levle" in message


def test_sort_json_has_the_documented_fields(cluster):
    cluster.run("generate", "input", "--records", 1000, "--distribution", "gensort")
    status = cluster.run_json("sort", "input", "output", "--job-id", "documented-fields")
    assert (status["job_id"], status["state"], status["record_count"]) == ("documented-fields", "succeeded", 1000)
    # What valsort prints for the output of `gensort 1000`.
    assert status["checksum"] == "1ea6370b955"
    assert status["recovery_round_count"] == 0
    assert 0 < sum(status["phases"].values()) <= 1.01 * status["elapsed_seconds"]
    assert sum(node["output_record_count"] for node in status["nodes"]) == 1000
    for node in status["nodes"]:
        assert {"run_count", "link_bytes_sent", "link_bytes_received"} <= node.keys()
        assert node["peak_rss_bytes"] > 0
        assert [disk.keys() for disk in node["disks"]] == 2 * [
            {"bytes_read", "bytes_written", "seek_count", "busy_seconds"}
        ]


def test_listings_as_text_and_json(cluster):
    job_id = cluster.run("generate", "listed", "--records", 1234, "--detach").stdout.decode().strip()
    cluster.run("wait", job_id)
    expected_texts = [
        (["ls"], "listed"),
        (["jobs"], job_id),
        (["status", job_id], "succeeded"),
        (["nodes"], "worker-2"),
        (["manifest", "listed"], "1234"),
        (["plan", "listed"], "merge"),
        (["sort", "listed", "output", "--dry-run"], "merge"),
    ]
    for arguments, expected_text in expected_texts:
        assert expected_text in cluster.run(*arguments).stdout.decode()
        assert expected_text in json.dumps(cluster.run_json(*arguments))
    assert list(cluster.list_datasets()) == ["listed"]


def test_cluster_option_precedes_or_follows_the_command(cluster):
    for arguments in (["--cluster", cluster.client_config, "nodes"], ["nodes", "--cluster", cluster.client_config]):
        assert len(run_pipesort(*arguments, "--json").parse_json()["nodes"]) == 3


def test_dataset_may_have_the_name_of_a_command(cluster):
    cluster.run("generate", "ls", "--records", 1)
    cluster.run("sort", "ls", "jobs")
    assert sorted(cluster.list_datasets()) == ["jobs", "ls"]


@pytest.mark.parametrize(
    "command_line",
    ["sort x y", "get x -", "verify x", "manifest x", "rm x", "plan x", "status x", "wait x", "cancel x"],
)
def test_missing_dataset_or_job(cluster, command_line):
    assert "x" in cluster.run(*command_line.split(), expected_exit_code=EXIT_NOT_FOUND).stderr


def test_error_is_a_json_document(cluster):
    assert cluster.run_json("rm", "absent", expected_exit_code=EXIT_NOT_FOUND)["error"]["code"] == EXIT_NOT_FOUND


def test_existing_name_is_refused_unless_replaced(cluster):
    first, second = make_records(100, seed=1), make_records(200, seed=2)
    cluster.put_bytes("input", second)
    cluster.put_bytes("output", first)
    cluster.run("sort", "input", "output", expected_exit_code=EXIT_REFUSED)
    cluster.run("generate", "output", "--records", 1, expected_exit_code=EXIT_REFUSED)
    assert cluster.get_bytes("output") == first
    cluster.run("sort", "input", "output", "--replace")
    assert cluster.get_bytes("output") == sort_records(second)


def test_default_replica_counts(cluster):
    cluster.write_import_file(0, 0, "part", make_records(100))
    cluster.run("import", "imported", "--glob", "part")
    cluster.run("generate", "generated", "--records", 100)
    for name in ("imported", "generated"):
        cluster.run("sort", name, f"{name}-sorted")
    replica_counts = {name: dataset["replica_count"] for name, dataset in cluster.list_datasets().items()}
    assert replica_counts == {"imported": 1, "imported-sorted": 2, "generated": 2, "generated-sorted": 2}


def test_get_by_partition_and_key_range(cluster, tmp_path):
    data = make_records(60_000)
    expected = sort_records(data)
    cluster.put_bytes("input", data)
    cluster.run("sort", "input", "output")
    cluster.run("get", "output", tmp_path / "output.dat")
    assert [path.name for path in tmp_path.iterdir()] == ["output.dat"]
    assert_same_records((tmp_path / "output.dat").read_bytes(), expected)
    partition_count = len(cluster.run_json("manifest", "output")["partitions"])
    partitions = [cluster.get_bytes("output", "--partition", index) for index in range(partition_count)]
    assert_same_records(b"".join(partitions), expected)
    start, end = 100 * 12_345, 100 * 45_678
    key_range = ["--from-key", expected[start:start + 10].hex(), "--to-key", expected[end:end + 10].hex()]
    assert_same_records(cluster.get_bytes("output", *key_range), expected[start:end])


def test_expire_keeps_young_newest_and_other_datasets(cluster):
    for name in ("night-1", "night-2", "night-3", "other"):
        cluster.run("generate", name, "--records", 1)
    expire = ["expire", "--prefix", "night-", "--keep", 1, "--older-than"]
    assert cluster.run_json(*expire, "1h")["removed"] == []
    assert sorted(cluster.run_json(*expire, "1ms", "--dry-run")["removed"]) == ["night-1", "night-2"]
    assert len(cluster.list_datasets()) == 4
    cluster.run(*expire, "1ms")
    assert sorted(cluster.list_datasets()) == ["night-3", "other"]


def test_stopped_cluster_is_unreachable(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.stop()
    with cluster.client_config.open("a") as config:
        config.write('connect_timeout = "100ms"\n')
    assert "unreachable" in cluster.run("ls", expected_exit_code=EXIT_UNAVAILABLE).stderr


def test_plan_needs_no_cluster_for_hypothetical_hardware():
    by_profile = run_pipesort("plan", "--profile", "ledger", "--nodes", 400, "--json").parse_json()
    hardware = "--nodes 400 --memory 64GB --disks 4 --disk-bandwidth 200MB/s --seek-time 8ms --link-bandwidth 10Gb/s"
    assert run_pipesort("plan", "--size", "40TB", *hardware.split(), "--json").parse_json() == by_profile
    assert by_profile["two_pass_seconds"] == pytest.approx(500)
