"""sort-file, the engine without a cluster."""

import os
import shutil
import signal

import pytest

from harness.program import EXIT_CANCELLED, EXIT_INVALID_INPUT, EXIT_REFUSED, Invocation, run_pipesort
from harness.records import (
    assert_same_records,
    compute_checksum,
    make_key_arguments,
    make_records,
    make_records_with_ties,
    sort_records,
)


@pytest.mark.parametrize(
    "record_count, record_size, key, thread_count, spills",
    [
        (0, 100, ["0:10"], 1, False),
        (10_000, 100, ["0:10"], 1, False),
        pytest.param(1_200_000, 100, ["0:10"], 4, True, marks=pytest.mark.core),
        (4_000_000, 33, ["30:3:desc", "1:20"], 2, True),
        (2000, 65_536, ["100:5000"], 1, True),
    ],
)
def test_output_equals_a_stable_sort(tmp_path, record_count, record_size, key, thread_count, spills):
    data = make_records_with_ties(record_count, record_size, key=key, key_count=1000)
    input_path, output_path, temp_directory = tmp_path / "entrée 1", tmp_path / "output", tmp_path / "runs"
    input_path.write_bytes(data)
    temp_directory.mkdir()
    options = ["--record-size", record_size, "--memory", "64MiB", "--threads", thread_count, *make_key_arguments(key)]
    result = run_pipesort(
        "sort-file", "--temp-directory", temp_directory, *options, input_path, output_path, "--json"
    ).parse_json()
    assert_same_records(output_path.read_bytes(), sort_records(data, record_size, key), record_size)
    assert (result["record_count"], result["checksum"]) == (record_count, compute_checksum(data, record_size))
    assert (result["spilled_bytes"] > 0) == spills
    assert os.listdir(temp_directory) == []
    input_path.unlink()
    output_path.unlink()


def test_input_is_never_overwritten(tmp_path):
    data = make_records(10)
    (tmp_path / "input").write_bytes(data)
    (tmp_path / "link").symlink_to("input")
    for output_name in ("input", "link"):
        paths = [tmp_path / "input", tmp_path / output_name]
        run_pipesort("sort-file", *paths, "--replace", expected_exit_code=EXIT_INVALID_INPUT)
    assert (tmp_path / "input").read_bytes() == data


@pytest.mark.parametrize("input_name, extra_arguments", [("absent", []), ("partial", []), ("whole", ["--key", "99:2"])])
def test_bad_input_creates_nothing(tmp_path, input_name, extra_arguments):
    (tmp_path / "partial").write_bytes(bytes(150))
    (tmp_path / "whole").write_bytes(bytes(200))
    arguments = [tmp_path / input_name, tmp_path / "output", *extra_arguments]
    run_pipesort("sort-file", *arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert sorted(os.listdir(tmp_path)) == ["partial", "whole"]


@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGINT, EXIT_CANCELLED), (signal.SIGKILL, -9)])
def test_interrupt_leaves_nothing(tmp_path, signal_number, exit_code):
    input_path = tmp_path / "input"
    input_path.touch()
    os.truncate(input_path, 2_000_000_000)
    invocation = Invocation(["sort-file", input_path, tmp_path / "output", "--memory", "64MiB"])
    assert invocation.process.stderr.readline().startswith(b"read: ")
    invocation.process.send_signal(signal_number)
    invocation.wait(expected_exit_code=exit_code)
    assert os.listdir(tmp_path) == ["input"]


def test_header_and_trailer_are_skipped(tmp_path):
    data = make_records_with_ties(50_000)
    (tmp_path / "input").write_bytes(b"H" * 4099 + data + b"END")
    run_pipesort("sort-file", tmp_path / "input", tmp_path / "output", "--header-bytes", 4099, "--trailer-bytes", 3)
    assert_same_records((tmp_path / "output").read_bytes(), sort_records(data))


@pytest.mark.parametrize("target_exists", [True, False])
def test_output_link_keeps_pointing_to_the_result(tmp_path, target_exists):
    data = make_records(100)
    (tmp_path / "input").write_bytes(data)
    target_path = tmp_path / "results" / "today"
    target_path.parent.mkdir()
    if target_exists:
        target_path.write_bytes(b"stale")
    (tmp_path / "link").symlink_to("results/today")
    run_pipesort("sort-file", tmp_path / "input", tmp_path / "link", "--replace")
    assert (tmp_path / "link").is_symlink()
    assert target_path.read_bytes() == sort_records(data)


@pytest.mark.parametrize("output_name", ["-", "/dev/stdout"])
def test_output_may_be_stdout(tmp_path, monkeypatch, output_name):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    data = make_records_with_ties(300_000)
    (tmp_path / "input").write_bytes(data)
    assert_same_records(run_pipesort("sort-file", "input", output_name, "--memory", "32MiB").stdout, sort_records(data))
    run_pipesort("sort-file", "input", output_name, "--json", expected_exit_code=EXIT_INVALID_INPUT)
    with open("input", "ab") as input_file:
        Invocation(["sort-file", "input", output_name], stdout=input_file).wait(expected_exit_code=EXIT_INVALID_INPUT)
    assert os.listdir(tmp_path) == ["input"]


def test_lack_of_space_for_runs_is_refused_at_the_start(tmp_path):
    # A sparse input that is larger than the temp directory's file system, with an output that needs no space.
    input_path = tmp_path / "input"
    input_path.touch()
    os.truncate(input_path, shutil.disk_usage("/dev/shm").total * 2 // 100 * 100)
    arguments = ["sort-file", input_path, "/dev/null", "--temp-directory", "/dev/shm"]
    assert "temp directory /dev/shm" in run_pipesort(*arguments, expected_exit_code=EXIT_REFUSED).stderr
