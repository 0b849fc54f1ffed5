"""Which files `put` and `import` take, and when they refuse an input as incomplete."""

import os

import pytest

from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import make_records

RECORDS = make_records(10)


@pytest.fixture
def directory(cluster):
    """A directory below an import root, with one file."""
    return cluster.write_import_file(0, 0, "day/part-0", RECORDS).parent


@pytest.fixture(params=["put", "import"])
def command(request, directory):
    """The arguments that create the dataset `input` from `directory`."""
    return ["put", "input", directory] if request.param == "put" else ["import", "input", "--glob", "day"]


def assert_refused(cluster, arguments, expected_texts, **options):
    result = cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT, **options)
    for text in expected_texts:
        assert str(text) in result.stderr
    assert cluster.list_datasets() == {}


def test_wrong_counts_are_refused(cluster, command):
    assert_refused(cluster, [*command, "--expect-files", 2], ["file_count=1 ", "expected_file_count=2"])
    assert_refused(cluster, [*command, "--expect-records", 11], ["record_count=10 ", "expected_record_count=11"])
    cluster.run(*command, "--expect-files", 1, "--expect-records", 10)


def test_counts_of_a_stream_are_checked_before_the_commit(cluster, directory):
    arguments = ["put", "input", directory, "-"]
    assert_refused(cluster, [*arguments, "--expect-records", 21], ["record_count=20 "], stdin_bytes=RECORDS)
    assert_refused(cluster, [*arguments, "--expect-files", 2], ["--allow-empty"], stdin_bytes=b"")
    cluster.run(*arguments, "--expect-records", 20, "--expect-files", 2, stdin_bytes=RECORDS)


def test_empty_file_does_not_count_as_an_expected_file(cluster, command, directory):
    (directory / "part-1").touch()
    assert_refused(cluster, [*command, "--expect-files", 2], [directory / "part-1", "--allow-empty"])
    cluster.run(*command, "--expect-files", 2, "--allow-empty")
    cluster.run(*command, "--expect-files", 2, "--expect-records", 10, "--replace")


@pytest.mark.core
def test_skipped_names_are_counted_and_listed(cluster, command, directory):
    for name in ["_late.dat", "_SUCCESS", *(f".part-{index}.crc" for index in range(200))]:
        (directory / name).write_bytes(RECORDS)
    assert_refused(cluster, [*command, "--expect-files", 2], ["skipped_count=202", "_late.dat"])
    result = cluster.run(*command, "--job-id", f"skip-{command[0]}")
    assert b"skipped_count=202" in result.stdout and b"_late.dat" in result.stdout
    skipped = cluster.run_json("status", f"skip-{command[0]}")["skipped"]
    assert (skipped["path_count"], len(skipped["paths"])) == (202, 100)
    assert skipped["paths"][0].endswith(str(directory / "_late.dat"))


@pytest.mark.parametrize("name", ["part-1._COPYING_", "part-1.tmp", "_INCOMPLETE", "sub/_INCOMPLETE", "_temporary/0"])
def test_unfinished_input_is_refused(cluster, command, name):
    cluster.write_import_file(0, 0, f"day/{name}", RECORDS)
    assert_refused(cluster, command, ["unfinished", name.replace("sub/", "").replace("/0", "")])


def test_naming_an_unfinished_file_helps_only_with_an_ambiguous_suffix(cluster, directory):
    for name in ("part-1._COPYING_", "part-2.tmp"):
        (directory / name).write_bytes(RECORDS)
    assert_refused(cluster, ["put", "input", directory / "part-1._COPYING_"], ["unfinished"])
    cluster.run("put", "input", directory / "part-2.tmp")
    cluster.run("import", "input", "--glob", "day/*.tmp", "--replace")
    cluster.run("rm", "input")
    (directory / "_INCOMPLETE").touch()
    assert_refused(cluster, ["put", "input", directory / "part-0"], ["_INCOMPLETE"])
    assert_refused(cluster, ["import", "input", "--glob", "day/part-0"], ["_INCOMPLETE"])


@pytest.mark.parametrize("create_link", [os.symlink, os.link])
def test_file_with_two_names_is_refused(cluster, command, directory, create_link):
    create_link(directory / "part-0", directory / "latest")
    assert_refused(cluster, command, [directory / "part-0", directory / "latest", "the same file"])


def test_put_refuses_overlapping_arguments(cluster, directory):
    assert_refused(cluster, ["put", "input", directory, directory / "part-0"], ["the same file"])
    assert_refused(cluster, ["put", "input", "-", "/dev/stdin"], ["the same file"], stdin_bytes=RECORDS)


def test_drained_worker_that_is_down_is_skipped_only_if_a_count_proves_the_input_complete(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    for node_index in range(3):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("nodes", "drain", "worker-2")
    cluster.kill_workers_and_wait(2)
    arguments = ["import", "input", "--glob", "part"]
    result = cluster.run(*arguments, expected_exit_code=EXIT_FAILED)
    assert "worker-2 is down" in result.stderr and "--expect-records" in result.stderr
    assert_refused(cluster, [*arguments, "--expect-records", 30], ["record_count=20 "])
    cluster.run(*arguments, "--expect-files", 2)


@pytest.mark.parametrize("difference", ["one-bit", "order"])
def test_mirrors_that_differ_are_refused(cluster, difference):
    data = make_records(50_000)
    other = data[:-1] + bytes([data[-1] ^ 1]) if difference == "one-bit" else data[100:200] + data[:100] + data[200:]
    paths = [cluster.write_import_file(index, 0, "part", part) for index, part in enumerate([data, data, other])]
    assert_refused(cluster, ["import", "input", "--glob", "part", "--mirrored"], [paths[0], paths[2], "differ"])
