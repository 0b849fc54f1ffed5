"""Unusual inputs succeed. Bad inputs get exit code 2 and a precise message, and create nothing."""

import os

import pytest

from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, compute_checksum, make_records, make_records_with_ties, sort_records
from harness.waiting import wait_until


def assert_input_is(cluster, expected_data):
    assert_same_records(cluster.get_bytes("input"), expected_data)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(expected_data))
    cluster.run("verify", "output", "--input", "input")


def assert_invalid(cluster, arguments, expected_texts):
    datasets = cluster.list_datasets()
    message = cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert [text for text in expected_texts if text not in message] == [], message
    assert cluster.list_datasets() == datasets


@pytest.mark.core
@pytest.mark.parametrize("record_count", [0, 1, 2])
def test_fewer_records_than_nodes(cluster, record_count):
    data = make_records(record_count)
    cluster.put_bytes("input", data)
    assert_input_is(cluster, data)


def test_generated_empty_dataset(cluster):
    cluster.run("generate", "input", "--records", 0)
    assert_input_is(cluster, b"")


def test_empty_files_and_nodes_without_input(cluster):
    data = make_records(5000)
    cluster.write_import_file(0, 0, "part-1", b"")
    cluster.write_import_file(2, 1, "part-2", data)
    cluster.run("import", "input", "--glob", "part-*", "--expect-files", 2, "--expect-records", 5000)
    assert_input_is(cluster, data)


def test_smallest_and_largest_keys(cluster):
    payloads = make_records(30_000, record_size=90)
    keys = [b"\xff" * 10, b"\x00" * 10]
    data = b"".join(keys[index % 2] + payloads[90 * index:90 * index + 90] for index in range(30_000))
    cluster.put_bytes("input", data)
    assert_input_is(cluster, data)


def test_file_over_4_gib(start_cluster):
    cluster = start_cluster(nodes=2)
    record_size, record_count = 4096, (1 << 20) + 10
    marked_indexes = [0, (1 << 19) + 1, record_count - 1]
    marked_records = [bytes([3 - order]) * record_size for order in range(3)]
    path = cluster.write_import_file(1, 0, "sparse", b"")
    with path.open("r+b") as file:
        for index, record in zip(marked_indexes, marked_records):
            file.seek(index * record_size)
            file.write(record)
    cluster.run("import", "input", "--glob", "sparse", "--record-size", record_size, "--expect-records", record_count)
    status = cluster.run_json("sort", "input", "output")
    zero_checksum = int(compute_checksum(bytes(record_size), record_size), 16)
    marked_checksum = int(compute_checksum(b"".join(marked_records), record_size), 16)
    assert int(status["checksum"], 16) == (record_count - 3) * zero_checksum + marked_checksum
    assert cluster.get_bytes("output", "--from-key", "01") == b"".join(reversed(marked_records))


def test_put_follows_argument_order_then_natural_order(cluster, tmp_path):
    parts = [make_records_with_ties(100, seed=seed, key_count=1) for seed in range(4)]
    directory = tmp_path / "données du soir"
    directory.mkdir()
    contents = {"part-10": parts[2], "part-2": parts[1], "_SUCCESS": b"x", ".part-2.crc": b"x"}
    for name, data in contents.items():
        (directory / name).write_bytes(data)
    (tmp_path / "z").write_bytes(parts[0])
    cluster.run("put", "input", tmp_path / "z", directory, "-", stdin_bytes=parts[3])
    assert_input_is(cluster, b"".join(parts))


def test_import_orders_by_worker_then_path(start_cluster):
    cluster = start_cluster(nodes=11, disks=2)
    locations = [(2, 0, "é b/part-2"), (2, 0, "é b/part-10"), (2, 1, "é b/part-1"), (10, 0, "é b/part-0")]
    parts = [make_records(10, seed=seed) for seed in range(len(locations))]
    for location, data in zip(locations, parts):
        cluster.write_import_file(*location, data)
    cluster.write_import_file(0, 0, "é b/_SUCCESS", b"x")
    cluster.run("import", "input", "--glob", "é b/*")
    assert_input_is(cluster, b"".join(parts))


def test_header_and_trailer_are_skipped(cluster, tmp_path):
    data = make_records(3000)
    path = cluster.write_import_file(1, 0, "framed", b"HEADER\n" + data + b"END")
    cluster.run("put", "uploaded", path, "--header-bytes", 7, "--trailer-bytes", 3)
    assert_same_records(cluster.get_bytes("uploaded"), data)
    cluster.run("import", "input", "--glob", "framed", "--header-bytes", 7, "--trailer-bytes", 3)
    assert_input_is(cluster, data)


def test_partial_last_record(cluster):
    path = cluster.write_import_file(1, 0, "partial", make_records(10) + b"\n")
    assert_invalid(cluster, ["import", "input", "--glob", "partial"], ["worker-1", str(path), "1001", "newline"])
    assert_invalid(cluster, ["put", "input", path], [str(path), "1001", "100"])


def test_partial_last_record_on_stdin(cluster):
    cluster.run("put", "input", "-", stdin_bytes=make_records(10)[:-1], expected_exit_code=EXIT_INVALID_INPUT)
    assert cluster.list_datasets() == {}
    wait_until(lambda: not cluster.list_managed_files(), "the uploaded files are deleted")


def test_bad_import_arguments(cluster):
    cluster.write_import_file(0, 0, "part-1", make_records(10))
    assert_invalid(cluster, ["import", "input", "--glob", "absent-*"], ["absent-*"])
    assert_invalid(cluster, ["import", "input", "--glob", "part-*", "--expect-records", 11], ["10", "11"])
    assert_invalid(cluster, ["import", "input", "--glob", "part-*", "--expect-files", 7], ["1", "7"])


def test_bad_job_arguments(cluster, tmp_path):
    cluster.run("generate", "input", "--records", 10)
    assert_invalid(cluster, ["sort", "input", "output", "--key", "95:10"], ["95", "100"])
    assert_invalid(cluster, ["generate", "other", "--records", 1, "--distribution", "normal"], ["normal", "uniform"])
    assert_invalid(cluster, ["put", "other", tmp_path / "absent"], ["absent"])
    assert_invalid(cluster, ["get", "input", tmp_path / "copy", "--partition", 99], ["99"])
    assert os.listdir(tmp_path) == []


def test_job_that_cannot_fit_is_refused_up_front(cluster):
    message = cluster.run("generate", "huge", "--records", "1e13", expected_exit_code=EXIT_REFUSED).stderr
    assert "required" in message and "available" in message and "worker-0" in message
    assert cluster.list_datasets() == {}


def test_sort_that_cannot_fit_is_refused_up_front(cluster):
    path = cluster.write_import_file(0, 0, "sparse", b"")
    file_system = os.statvfs(path)
    os.truncate(path, (file_system.f_blocks * file_system.f_frsize // 100 + 1) * 100)
    cluster.run("import", "input", "--glob", "sparse")
    for extra_arguments in (["--dry-run"], []):
        message = cluster.run("sort", "input", "output", *extra_arguments, expected_exit_code=EXIT_REFUSED).stderr
        assert "required" in message and "available" in message
    assert list(cluster.list_datasets()) == ["input"]
