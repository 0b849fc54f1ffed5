"""An input path that names a descriptor of the client is read through that descriptor."""

import os
import subprocess

import pytest
from harness.program import BINARY, EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(30)


@pytest.mark.parametrize("command", ["put", "sort-file"])
@pytest.mark.parametrize("path", ["/dev/stdin", "/dev/fd/{}"])
def test_fifo_ends_although_its_writer_has_left_before_the_start(start_cluster, tmp_path, command, path):
    cluster = start_cluster(nodes=1, disks=1)
    os.mkfifo(tmp_path / "fifo")
    with open(os.open(tmp_path / "fifo", os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        (tmp_path / "fifo").write_bytes(RECORDS)
        path = path.format(reader.fileno())
        arguments = ["input", path] if command == "put" else [path, "-"]
        result = cluster.spawn(command, *arguments, stdin=reader, pass_fds=[reader.fileno()]).wait()
    if command == "put":
        assert_same_records(cluster.get_bytes("input"), RECORDS)
    else:
        assert_same_records(result.stdout, sort_records(RECORDS))


@pytest.mark.parametrize("arguments", [["sort-file", "{}", "-"], ["put", "other", "{}"], ["get", "input", "{}"]])
def test_closed_descriptor_is_refused_although_the_client_reuses_its_number(cluster, tmp_path, arguments):
    cluster.put_bytes("input", RECORDS)
    for descriptor in range(3, 20):
        path = f"/dev/fd/{descriptor}"
        with (tmp_path / "stdout").open("wb") as stdout:
            invocation = cluster.spawn(*[argument.format(path) for argument in arguments], stdout=stdout)
            assert path in invocation.wait(expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.parametrize("arguments", [["sort-file", "/dev/stdin", "-"], ["put", "input", "/dev/stdin"]])
def test_path_of_stdin_does_not_read_a_consumed_header_again(cluster, tmp_path, arguments):
    (tmp_path / "input").write_bytes(RECORDS)
    with (tmp_path / "input").open("rb", buffering=0) as stdin:
        stdin.read(100)
        assert "offset=100" in cluster.spawn(*arguments, stdin=stdin).wait(expected_exit_code=EXIT_INVALID_INPUT).stderr
        stdin.seek(0)
        result = cluster.spawn(*arguments, stdin=stdin).wait()
    output = cluster.get_bytes("input") if arguments[0] == "put" else result.stdout
    assert_same_records(sort_records(output), sort_records(RECORDS))


@pytest.mark.parametrize("command", ["sort-file /dev/fd/3 -", "put copy /dev/fd/3", "get keys - --keys-from /dev/fd/3"])
def test_path_of_any_descriptor_does_not_read_a_consumed_header_again(cluster, tmp_path, command):
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "keys", "--key", "0:99")
    (tmp_path / "input").write_bytes(b"H" * 99 + b"\n" + b"1" * 99 + b"\n")
    script = f'exec 3< input; read -u 3 header; "$0" {command}'
    environment = {**os.environ, "PIPESORT_CLUSTER": str(cluster.client_config)}
    result = subprocess.run(["bash", "-c", script, BINARY], cwd=tmp_path, env=environment, capture_output=True)
    assert result.returncode == EXIT_INVALID_INPUT and b"offset=100" in result.stderr


@pytest.mark.parametrize("command", ["put", "sort-file"])
@pytest.mark.parametrize("mode", ["wb", "ab", pytest.param("w+b", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a buffered read of a header leaves the same offset"))])
def test_file_is_read_whole_through_the_descriptor_that_has_written_it(cluster, tmp_path, command, mode):
    with (tmp_path / "input").open(mode, buffering=0) as file:
        (tmp_path / "input").unlink()
        file.write(RECORDS)
        path = f"/dev/fd/{file.fileno()}"
        arguments = ["input", path] if command == "put" else [path, "-"]
        result = cluster.spawn(command, *arguments, pass_fds=[file.fileno()]).wait()
    output = cluster.get_bytes("input") if command == "put" else result.stdout
    assert_same_records(sort_records(output), sort_records(RECORDS))


def test_writable_descriptor_is_refused_after_a_buffered_read_of_a_header(cluster, tmp_path):
    (tmp_path / "input").write_bytes(RECORDS)
    with (tmp_path / "input").open("r+b") as file:
        file.read(100)
        invocation = cluster.spawn("sort-file", f"/dev/fd/{file.fileno()}", "-", pass_fds=[file.fileno()])
        assert f"offset={len(RECORDS)}" in invocation.wait(expected_exit_code=EXIT_INVALID_INPUT).stderr
