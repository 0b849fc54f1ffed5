"""`import`: input order, file shapes, and bad input."""

import os

import pytest

from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

pytestmark = pytest.mark.core


def assert_import_rejected(cluster, glob, expected_texts, *arguments, exit_code=EXIT_INVALID_INPUT):
    result = cluster.run("import", "input", "--glob", glob, *arguments, expected_exit_code=exit_code)
    for text in expected_texts:
        assert str(text) in result.stderr
    assert cluster.list_datasets() == {}


def test_input_order_is_worker_then_natural_path_order(cluster):
    locations = [
        (0, 0, "day/part-2"),
        (0, 0, "day/part-10"),
        (0, 0, "day/sub directory/é à.dat"),
        (0, 1, "day/part-1"),
        (2, 0, "day/part-0"),
    ]
    parts = [make_records(100 + index, seed=index) for index in range(len(locations))]
    for location, part in reversed(list(zip(locations, parts))):
        cluster.write_import_file(*location, part)
    for skipped_path in ["day/_SUCCESS", "day/.part-2.crc", "day/_temporary/part-3", "other"]:
        cluster.write_import_file(0, 0, skipped_path, b"not records")
    cluster.write_import_file(1, 1, "day/empty", b"")

    for index, glob in enumerate(["day", "day/*", "d?y/", cluster.directory / "worker-*/disk-*/import/day"]):
        cluster.run("import", f"input-{index}", "--glob", glob, "--expect-files", 6, "--expect-records", 510)
        assert_same_records(cluster.get_bytes(f"input-{index}"), b"".join(parts))


def test_only_empty_files_give_an_empty_dataset(cluster):
    cluster.write_import_file(0, 0, "empty", b"")
    assert cluster.run_json("import", "input", "--glob", "*")["record_count"] == 0
    cluster.run("sort", "input", "output")
    cluster.run("verify", "output", "--input", "input")
    assert cluster.get_bytes("output") == b""


def test_header_and_trailer_are_skipped_in_pieces_of_a_replicated_file(cluster):
    data = make_records_with_ties(200_000)
    cluster.write_import_file(1, 0, "ledger", b"HEADER\n" + data + b"END")
    options = ["--header-bytes", 7, "--trailer-bytes", 3, "--replicas", 2]
    status = cluster.run_json("import", "input", "--glob", "ledger", *options)
    assert status["record_count"] * status["record_size"] == len(data)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_thousands_of_small_files(cluster):
    data = make_records_with_ties(9000)
    for index in range(3000):
        cluster.write_import_file(index // 1000, 0, f"part-{index}", data[300 * index:300 * (index + 1)])
    cluster.run("import", "input", "--glob", "part-*", "--expect-files", 3000, "--replicas", 2)
    cluster.run("sort", "input", "output")
    cluster.run("verify", "output", "--input", "input")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_file_over_4_gib_is_registered_without_being_read(cluster):
    os.truncate(cluster.write_import_file(0, 0, "sparse", b""), 5_000_000_000)
    assert cluster.run_json("import", "input", "--glob", "sparse")["record_count"] == 50_000_000


def test_removal_keeps_the_imported_file(cluster):
    data = make_records(1000)
    path = cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "input", "--glob", "part", "--replicas", 2)
    cluster.run("import", "input", "--glob", "part", expected_exit_code=EXIT_REFUSED)
    cluster.run("rm", "input")
    assert path.read_bytes() == data


@pytest.mark.parametrize(
    "data, cause",
    [
        (b"x" * 1000 + b"\n", "trailing newline"),
        ((b"x" * 100 + b"\r\n") * 7, "CRLF"),
        (b"x" * 128 * 13, "128"),
    ],
    ids=["newline", "crlf", "record-size"],
)
def test_partial_record_error_names_node_path_values_and_cause(cluster, data, cause):
    cluster.write_import_file(0, 0, "good", make_records(10))
    path = cluster.write_import_file(2, 1, "bad", data)
    assert_import_rejected(cluster, "*", ["worker worker-2", path, f"file_size={len(data)}", "record_size=100", cause])


def test_pattern_without_match_and_wrong_counts_are_rejected(cluster):
    cluster.write_import_file(0, 0, "part", make_records(10))
    assert_import_rejected(cluster, "missing-*", ["missing-*", "matches no file"])
    assert_import_rejected(cluster, "*", ["record_count=10", "expected_record_count=11"], "--expect-records", 11)
    assert_import_rejected(cluster, "*", ["file_count=1", "expected_file_count=2"], "--expect-files", 2)
    assert_import_rejected(cluster, "*", ["header_bytes=2000"], "--header-bytes", 2000)
    assert_import_rejected(cluster, "*", ["replica_count=4"], "--replicas", 4)
    assert_import_rejected(cluster, "*", ["worker-9"], "--worker", "worker-9")


def test_files_outside_the_import_roots_are_rejected(cluster, tmp_path):
    outside_path = tmp_path / "part"
    outside_path.write_bytes(make_records(10))
    root = cluster.list_disks(0)[0] / "import"
    (root / "file-link").symlink_to(outside_path)
    (root / "directory-link").symlink_to(tmp_path)
    assert_import_rejected(cluster, outside_path, ["matches no file"])
    assert_import_rejected(cluster, "../*", ["'..'"])
    assert_import_rejected(cluster, "file-link", ["worker worker-0", "outside the import roots"])
    assert_import_rejected(cluster, "directory-link/*", ["outside the import roots"])


def test_name_that_is_not_utf8_is_rejected(cluster):
    cluster.write_import_file(1, 0, os.fsdecode(b"caf\xe9"), make_records(10))
    assert_import_rejected(cluster, "*", ["worker worker-1", "caf\\xe9", "UTF-8"])


def test_file_that_two_workers_see_is_rejected(cluster):
    os.link(cluster.write_import_file(0, 0, "part", make_records(10)), cluster.list_disks(1)[0] / "import" / "part")
    assert_import_rejected(cluster, "part", ["worker worker-0", "worker worker-1", "the same file"])


def test_modified_file_fails_later_jobs(cluster):
    path = cluster.write_import_file(0, 0, "part", make_records(1000))
    cluster.run("import", "input", "--glob", "part")
    path.write_bytes(make_records(1001))
    assert str(path) in cluster.run("verify", "input", expected_exit_code=EXIT_FAILED).stderr


def test_mirrors_survive_the_loss_of_a_worker_but_import_needs_every_worker(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    parts = [make_records_with_ties(30_000, seed=index) for index in range(3)]
    for index, part in enumerate(parts):
        for node_index in (index, (index + 1) % 3):
            cluster.write_import_file(node_index, 0, f"part-{index}", part)
    cluster.run("import", "input", "--glob", "*", "--mirrored", "--expect-files", 3)
    assert cluster.list_managed_files() == []

    cluster.kill("worker", 1)
    assert "worker-1" in cluster.run("import", "second", "--glob", "*", expected_exit_code=EXIT_FAILED).stderr
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(b"".join(parts)))


def test_shared_file_system_is_divided_among_the_workers(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.stop()
    for node_index in range(3):
        root = cluster.list_disks(node_index)[0] / "import"
        root.rmdir()
        root.symlink_to(tmp_path)
    cluster.start()
    data = make_records_with_ties(120_000)
    (tmp_path / "ledger").write_bytes(data)
    assert_import_rejected(cluster, "ledger", ["the same file", "shared"])

    cluster.run("import", "input", "--glob", "ledger", "--shared", "--expect-files", 1)
    assert all(node["disks"][0]["bytes_read"] >= len(data) / 4 for node in cluster.run_json("verify", "input")["nodes"])
    cluster.kill("worker", 0)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))
