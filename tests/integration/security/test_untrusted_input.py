"""Limited tokens, and text or files from another user."""

import pytest

from harness.api import Api
from harness.clients import NamedClient
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import make_records

RECORDS = make_records(100)


@pytest.mark.parametrize("arguments", [["output"], ["fraud-output", "--priority", 1]])
def test_dry_run_is_refused_like_its_sort(cluster, arguments):
    cluster.put_bytes("input", RECORDS)
    client = NamedClient(cluster, "writer", "fraud", "--write-prefix", "fraud-", "--max-priority", 0)
    client.run("sort", "input", "fraud-output", "--dry-run")
    client.run("sort", "input", *arguments, "--dry-run", expected_exit_code=EXIT_REFUSED)


def test_imported_file_of_an_unreadable_dataset_is_protected_without_naming_it(cluster):
    path = cluster.write_import_file(0, 0, "part-0", RECORDS)
    cluster.run("import", "secret", "--glob", "part-0")
    cluster.run("generate", "shared", "--records", 10)
    client = NamedClient(cluster, "reader", "analyst", "--read-prefix", "shared")
    error = client.run("get", "shared", path, expected_exit_code=EXIT_REFUSED).stderr
    assert "is an imported file" in error and "secret" not in error
    assert path.read_bytes() == RECORDS


def test_skipped_paths_of_a_commit_are_shortened(cluster):
    api = Api(cluster)
    api.call("POST", "/v1/jobs", {"job_id": "skipping", "put": {"name": "empty", "allow_empty": True}})
    cluster.wait_for_status("skipping", lambda status: status["state"] == "running", "it runs")
    api.call("POST", "/v1/jobs/skipping/commit", {"skipped": {"path_count": 100, "paths": ["€" * 10_000] * 100}})
    paths = cluster.run_json("wait", "skipping")["skipped"]["paths"]
    assert len(paths) == 100 and max(len(path.encode()) for path in paths) < 1100


def test_deeply_dotted_key_is_invalid_input(tmp_path):
    path = tmp_path / "worker.toml"
    path.write_text("a." * 200_000 + "a = 1\n")
    assert "dot_count=200000" in run_pipesort("worker", "--config", path, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_control_characters_of_a_job_are_escaped(cluster):
    Api(cluster).call("POST", "/v1/jobs", {"job_id": "escapes", "import": {"name": "raw", "glob": "\x1b[2J\x9b2J"}})
    runs = [cluster.run(command, "escapes", expected_exit_code=None) for command in ("wait", "status")]
    text = "".join(run.stdout.decode() + run.stderr for run in runs)
    assert "[2J" in text and not {"\x1b", "\x9b"} & set(text)
