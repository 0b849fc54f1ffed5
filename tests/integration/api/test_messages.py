"""Results that would mislead without a message."""

import shutil

from harness.cluster import Cluster
from harness.program import EXIT_INVALID_INPUT, EXIT_UNAVAILABLE, run_pipesort

LINE = b"x" * 99 + b"\r\n"


def test_sort_file_names_the_cause_of_a_partial_record(tmp_path):
    (tmp_path / "input").write_bytes(LINE * 7)
    result = run_pipesort("sort-file", tmp_path / "input", tmp_path / "output", expected_exit_code=EXIT_INVALID_INPUT)
    assert "CRLF" in result.stderr


def test_stored_result_is_marked_as_such(cluster):
    arguments = ["import", "input", "--glob", "absent", "--job-id", "stored"]
    assert "only returns its result" not in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "only returns its result" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_retry_requires_a_job_id(cluster):
    assert "--job-id" in cluster.run("repair", "--retry-failed", expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_result_line_reports_a_missed_deadline(cluster):
    assert b"DEADLINE MISSED" in cluster.run("generate", "late", "--records", 100_000, "--deadline", "1ms").stdout
    assert b"DEADLINE" not in cluster.run("generate", "early", "--records", 1, "--deadline", "1h").stdout


def test_credentials_of_another_cluster_are_named_as_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, tls=True)
    run_pipesort("credentials", "create", "--directory", tmp_path / "credentials")
    client = Cluster(tmp_path)
    shutil.copy(cluster.client_config, client.client_config)
    with client.client_config.open("a") as config:
        config.write('connect_timeout = "0s"\n')
    assert "credentials_directory" in client.run("ls", expected_exit_code=EXIT_UNAVAILABLE).stderr
