"""Exports to directories as CSV, gzip and zstd."""

import random

import pytest

from harness.exports import find_export_error, list_export_directories, list_exported_files, read_markers
from harness.object_store import decompress_by_name
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records
from harness.schemas import Column, draw_columns, draw_rows, parse_csv, write_schema
from harness.waiting import wait_until


def read_files(cluster):
    """Returns the decompressed files of the export by name, in record order."""
    directories = list_export_directories(cluster)
    assert find_export_error(directories) is None
    paths = sorted(list_exported_files(directories), key=lambda path: path.name)
    marker = read_markers(directories)[directories[0]]
    assert (marker["file_count"], marker["byte_count"]) == (len(paths), sum(path.stat().st_size for path in paths))
    return {path.name: decompress_by_name(path.name, path.read_bytes()) for path in paths}


@pytest.mark.parametrize("compression, extension", [("gzip", ".dat.gz"), ("zstd", ".dat.zst")])
def test_compressed_files_are_the_records(cluster, compression, extension):
    records = make_records(200_000)
    cluster.put_bytes("data", records)
    cluster.run("export", "data", "night", "--compression", compression)
    files = read_files(cluster)
    assert all(name.endswith(extension) for name in files)
    assert_same_records(b"".join(files.values()), records)


@pytest.mark.core
def test_csv_export_is_repeated_replaced_and_removed_like_a_plain_one(cluster, tmp_path):
    generator = random.Random(5)
    columns = draw_columns(generator, 5)
    schema = write_schema(tmp_path / "schema.toml", columns)
    records = b"".join(draw_rows(generator, columns, 3000))
    cluster.put_bytes("data", records, "--schema", schema, "--record-format", "binary")
    header, *expected_rows = parse_csv(cluster.get_bytes("data", "--format", "csv"))
    export = ["export", "data", "night", "--format", "csv", "--job-id", "csv", "--retry-failed"]
    cluster.run(*export)
    assert cluster.run_json(*export)["is_unchanged"]
    list_exported_files(list_export_directories(cluster))[0].write_bytes(b"")
    assert not cluster.run_json(*export)["is_unchanged"]
    cluster.run("export", "data", "night", "--replace", "--format", "csv", "--compression", "zstd")
    files = read_files(cluster)
    assert all(name.endswith(".csv.zst") and parse_csv(data)[0] == header for name, data in files.items())
    assert [row for data in files.values() for row in parse_csv(data)[1:]] == expected_rows
    cluster.run("unexport", "night")
    wait_until(lambda: not list(cluster.directory.glob("worker-*/disk-*/export/*")), "the export is gone")


def test_invalid_value_fails_a_csv_export(cluster, tmp_path):
    schema = write_schema(tmp_path / "schema.toml", [Column("amount", 0, 2, "packed")])
    cluster.put_bytes("data", b"\x12\x3c" * 7 + b"\xff\xff", "--schema", schema)
    failure = cluster.run("export", "data", "night", "--format", "csv", expected_exit_code=EXIT_INVALID_INPUT)
    assert "amount" in failure.stderr
    assert read_markers(list_export_directories(cluster)) == {}
