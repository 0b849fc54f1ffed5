"""sort, verify, import and sort-file with more than one input."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.api import Api
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED, Invocation, run_pipesort
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

RECORDS = make_records_with_ties(30_000)
FIRST, SECOND, THIRD = RECORDS[:1_700_000], RECORDS[1_700_000:2_000_000], RECORDS[2_000_000:]


def test_inputs_count_in_argument_order(cluster):
    cluster.put_bytes("first", FIRST)
    cluster.put_bytes("empty", b"")
    cluster.write_import_file(1, 0, "second", SECOND)
    cluster.run("import", "second", "--glob", "second")
    cluster.write_import_file(2, 1, "third", THIRD)
    cluster.run("import", "third", "--glob", "third")
    cluster.run("sort", "third", "empty", "--key", "0:10", "first", "second", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(THIRD + FIRST + SECOND))
    assert "third + empty + first + second -> output" in cluster.run("jobs").stdout.decode()

    cluster.run("verify", "output", "--input", "first", "--input", "second", "--input", "third")
    cluster.run("verify", "output", "--input", "first", "--input", "second", expected_exit_code=EXIT_FAILED)
    cluster.put_bytes("other", make_records(len(THIRD) // 100))
    inputs = ["--input", "first", "--input", "second", "--input", "other"]
    assert "checksum" in cluster.run("verify", "output", *inputs, expected_exit_code=EXIT_FAILED).stderr


def test_repeated_job_adds_an_input_to_its_output_once(cluster):
    cluster.put_bytes("history", FIRST)
    cluster.put_bytes("tonight", SECOND)
    command = ["sort", "history", "tonight", "history", "--replace", "--job-id", "append"]
    for options in ([], [], ["--retry-failed"]):
        assert cluster.run_json(*command, *options)["attempt"] == 1
    assert_same_records(cluster.get_bytes("history"), sort_records(FIRST + SECOND))
    cluster.put_bytes("tonight", THIRD, "--replace")
    assert "input tonight has been replaced" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr


def test_retry_does_not_merge_into_its_own_earlier_result(cluster):
    cluster.put_bytes("history", FIRST)
    cluster.put_bytes("tonight", SECOND)
    command = ["sort", "history", "tonight", "history", "--replace", "--job-id", "retried", "--retry-failed"]
    cluster.run(*command)
    cluster.put_bytes("tonight", SECOND + THIRD, "--replace")
    assert "twice" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(FIRST + SECOND))


def test_unsuitable_inputs_are_rejected(cluster):
    cluster.put_bytes("first", FIRST)
    cluster.put_bytes("short", FIRST, "--record-size", 50)
    for names, exit_code, message in [
        (["first", "short", "output"], EXIT_INVALID_INPUT, "input short has record_size=50"),
        (["first", "first", "output"], EXIT_INVALID_INPUT, "input first is listed twice"),
        (["first", "missing", "output"], EXIT_NOT_FOUND, "missing"),
        (["first"], EXIT_INVALID_INPUT, "OUTPUT is required"),
    ]:
        assert message in cluster.run("sort", *names, expected_exit_code=exit_code).stderr


def test_api_takes_one_input_or_a_list(cluster):
    cluster.put_bytes("first", FIRST)
    cluster.put_bytes("second", SECOND)
    api = Api(cluster)
    request = {"inputs": ["second", "first"], "output": "output"}
    response = api.request("POST", "/v1/jobs", {"sort": {**request, "input": "first"}})
    assert response.status == 400 and "mutually exclusive" in response.text
    cluster.run("wait", api.call("POST", "/v1/jobs", {"sort": request})["job_id"])
    assert_same_records(cluster.get_bytes("output"), sort_records(SECOND + FIRST))


def test_import_patterns_count_in_argument_order(cluster):
    cluster.write_import_file(2, 0, "b/part-1", FIRST)
    cluster.write_import_file(0, 0, "a/part-1", SECOND)
    cluster.write_import_file(1, 1, "a/part-2", THIRD)
    cluster.run("import", "input", "--glob", "b/*", "--glob", "a/*", "--expect-files", 3)
    assert_same_records(cluster.get_bytes("input"), RECORDS)
    for pattern, message in [("c/*", "glob=c/* matches no file"), ("*/part-2", "are the same file")]:
        command = ["import", "other", "--glob", "a/*", "--glob", pattern]
        assert message in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_lost_worker_and_removed_inputs_do_not_change_the_result(start_cluster):
    """Each input is protected in another way, and the two with parity have their own groups."""
    cluster = start_cluster(nodes=4, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("first", FIRST, "--parity")
    cluster.put_bytes("second", SECOND, "--replicas", 2)
    cluster.put_bytes("third", THIRD, "--parity")
    cluster.set_disk_fault(1, 0, "hang")
    cluster.run("sort", "first", "second", "third", "output", "--job-id", "nightly", "--detach")
    for name in ("first", "second", "third"):
        cluster.run("rm", name)
    cluster.kill("worker", 1)
    assert "input_rebuilt" in cluster.run_json("wait", "nightly")["counters"]
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.parametrize("uses_pipes", [False, pytest.param(True, marks=pytest.mark.core)])
def test_sort_file_concatenates_inputs_that_exceed_its_memory(tmp_path, uses_pipes):
    data = make_records_with_ties(150_000, key_count=1000)
    parts = [data[:3_000_100], b"", data[3_000_100:9_000_000], data[9_000_000:]]
    contents = [b"head" + part + b"end" for part in parts]
    paths = [tmp_path / f"part {index}" for index in range(len(parts))]
    if uses_pipes:
        os.mkfifo(paths[0])
    options = ["--memory", "32MiB", "--threads", 2, "--header-bytes", 4, "--trailer-bytes", 3, "--json"]
    arguments = [*paths[:2], "-" if uses_pipes else paths[2], paths[3], tmp_path / "output"]
    for path, content in list(zip(paths, contents))[uses_pipes:]:
        path.write_bytes(content)
    with ThreadPoolExecutor() as executor:
        if uses_pipes:
            executor.submit(paths[0].write_bytes, contents[0])
        result = run_pipesort("sort-file", *arguments, *options, stdin_bytes=contents[2]).parse_json()
    assert_same_records((tmp_path / "output").read_bytes(), sort_records(data))
    assert result["spilled_bytes" if uses_pipes else "reread_bytes"] > 0


def test_sort_file_is_a_filter():
    lines = b"b 1\r\na 2\r\nb 0"
    options = ["--record-size", 5, "--key", "0:1", "--record-format", "lines"]
    invocation = run_pipesort("sort-file", "-", "-", *options, stdin_bytes=lines)
    assert invocation.stdout == b"a 2\r\nb 1\r\nb 0\r\n"


def test_sort_file_rejects_unsuitable_inputs(tmp_path):
    first, second, output = tmp_path / "first", tmp_path / "second", tmp_path / "output"
    first.write_bytes(FIRST)
    second.write_bytes(SECOND)
    for paths, message in [
        ([first, second, second, "--replace"], "is the input file"),
        ([first, first, output], "are the same file"),
        ([first, tmp_path, output], "is a directory"),
        ([first, "-", output], "input - (stdin)"),
    ]:
        invocation = run_pipesort("sort-file", *paths, stdin_bytes=SECOND[:-1], expected_exit_code=EXIT_INVALID_INPUT)
        assert message in invocation.stderr
    with open(second, "rb") as stdin:
        Invocation(["sort-file", "-", second, "--replace"], stdin=stdin).wait(EXIT_INVALID_INPUT)
    assert not output.exists() and second.read_bytes() == SECOND


def test_sort_file_of_several_inputs_replaces_a_file_only_on_request(tmp_path):
    first, second, third, link = (tmp_path / name for name in ("first", "second", "third", "link"))
    for path, content in [(first, FIRST), (second, SECOND), (third, THIRD)]:
        path.write_bytes(content)
    link.symlink_to(third)
    for output in (third, link):
        invocation = run_pipesort("sort-file", first, second, output, expected_exit_code=EXIT_REFUSED)
        assert f"{output}, is OUTPUT and exists" in invocation.stderr and third.read_bytes() == THIRD
    run_pipesort("sort-file", first, second, "/dev/null")
    run_pipesort("sort-file", first, second, third, "--replace")
    assert_same_records(third.read_bytes(), sort_records(FIRST + SECOND))
    run_pipesort("sort-file", second, third, "--replace")
    assert_same_records(third.read_bytes(), sort_records(SECOND))
