"""Exports to the mock and to a real server."""

import random

import pytest

from harness.exports import list_export_directories, list_exported_files
from harness.feeds import write_payment_schema
from harness.object_store import ROOT
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, compute_checksum, make_records, sort_records
from harness.schemas import draw_columns, draw_rows, parse_csv, write_schema

RECORDS = make_records(20_000)


def test_sorted_dataset_arrives_in_objects_of_several_parts(cluster, bucket):
    records = make_records(300_000, seed=1)
    cluster.put_bytes("input", records)
    cluster.run("sort", "input", "sorted")
    directory = "dt=2027-01-08/a b+c&d%20 ü"
    status = cluster.run_json("export", "sorted", f"{ROOT}/{directory}")
    assert_same_records(b"".join(bucket.read_export(directory)), sort_records(records))
    marker = bucket.read_marker(directory)
    assert (marker["record_count"], marker["checksum"]) == (300_000, compute_checksum(records))
    assert (status["record_count"], status["checksum"]) == (300_000, marker["checksum"])
    assert max(entry["size"] for entry in marker["store"]["objects"]) > 6 << 20
    assert not bucket.has_uploads(directory)


@pytest.mark.parametrize("compression, extension", [("gzip", ".csv.gz"), ("zstd", ".csv.zst")])
def test_each_compressed_csv_object_has_a_header(cluster, bucket, tmp_path, compression, extension):
    generator = random.Random(3)
    columns = draw_columns(generator, 6)
    records = b"".join(draw_rows(generator, columns, 3000))
    schema = write_schema(tmp_path / "schema.toml", columns)
    cluster.put_bytes("data", records, "--schema", schema, "--record-format", "binary")
    cluster.run("export", "data", f"{ROOT}/{compression}/", "--format", "csv", "--compression", compression)
    header, *expected_rows = parse_csv(cluster.get_bytes("data", "--format", "csv"))
    tables = [parse_csv(data) for data in bucket.read_export(compression)]
    assert all(table[0] == header for table in tables)
    assert [row for table in tables for row in table[1:]] == expected_rows
    assert all(name.endswith(extension) for name in bucket.list_names(f"{compression}/part-"))


def test_empty_dataset_has_only_a_marker(cluster, bucket):
    cluster.put_bytes("data", b"")
    cluster.run("export", "data", f"{ROOT}/empty")
    assert bucket.read_export("empty") == []


def test_empty_dataset_as_csv_has_its_header(cluster, bucket, tmp_path):
    cluster.put_bytes("data", b"", "--schema", write_payment_schema(tmp_path))
    cluster.run("export", "data", f"{ROOT}/header", "--format", "csv")
    assert [parse_csv(data) for data in bucket.read_export("header")] == [[["id", "shop", "amount"]]]
    cluster.run("export", "data", "header", "--format", "csv")
    (path,) = list_exported_files(list_export_directories(cluster, "header"))
    assert parse_csv(path.read_bytes()) == [["id", "shop", "amount"]]


@pytest.mark.parametrize("name", ["notes.txt", "_SUCCESS", "below/part-0000000-000000000000000.dat"])
def test_prefix_with_another_object_is_refused(cluster, bucket, name):
    directory = f"foreign-{name[:5]}"
    cluster.put_bytes("data", RECORDS)
    bucket.put(f"{directory}/{name}", b"{}")
    refusal = cluster.run("export", "data", f"{ROOT}/{directory}", "--replace", expected_exit_code=EXIT_REFUSED)
    assert name in refusal.stderr
    assert bucket.list_names(f"{directory}/") == [name]
    assert not bucket.has_uploads(directory)
    cluster.run("export", "data", f"{ROOT}/{directory[:-1]}")


def test_only_replace_replaces_an_export(cluster, bucket):
    cluster.put_bytes("old", make_records(30_000, seed=2))
    cluster.put_bytes("new", RECORDS)
    cluster.run("export", "old", f"{ROOT}/replaced")
    assert "--replace" in cluster.run("export", "new", f"{ROOT}/replaced", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("export", "new", f"{ROOT}/replaced", "--replace")
    assert_same_records(b"".join(bucket.read_export("replaced")), RECORDS)
    bucket.delete("replaced/_SUCCESS")
    assert "--replace" in cluster.run("export", "old", f"{ROOT}/replaced", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("export", "new", f"{ROOT}/replaced", "--replace", "--compression", "zstd")
    assert_same_records(b"".join(bucket.read_export("replaced")), RECORDS)


def test_repeated_job_writes_again_only_if_an_object_has_changed(cluster, bucket):
    cluster.put_bytes("data", RECORDS)
    export = ["export", "data", f"{ROOT}/repeated", "--job-id", "repeated"]
    assert not cluster.run_json(*export)["is_unchanged"]
    assert cluster.run_json(*export)["is_unchanged"]

    def overwrite_first_object():
        entry = bucket.read_marker("repeated")["store"]["objects"][0]
        bucket.put(f"repeated/{entry['name']}", bytes(entry["size"]))

    overwrite_first_object()
    assert "outdated" in cluster.run(*export, expected_exit_code=EXIT_REFUSED).stderr
    assert not cluster.run_json(*export, "--retry-failed")["is_unchanged"]
    assert_same_records(b"".join(bucket.read_export("repeated")), RECORDS)
    cluster.run("rm", "data")
    assert cluster.run_json(*export, "--retry-failed")["is_unchanged"]
    overwrite_first_object()
    cluster.run(*export, "--retry-failed", expected_exit_code=EXIT_NOT_FOUND)


def test_other_commands_explain_an_object_address(cluster, tmp_path):
    cluster.put_bytes("data", RECORDS)
    (tmp_path / "input.dat").write_bytes(RECORDS)
    for arguments, expected_text in [
        (["put", "other", f"{ROOT}/feed.dat"], "pipesort import"),
        (["sort-file", f"{ROOT}/feed.dat", tmp_path / "output.dat"], "pipesort import"),
        (["get", "data", f"{ROOT}/result.dat"], "pipesort export"),
        (["sort-file", tmp_path / "input.dat", f"{ROOT}/result.dat"], "pipesort export"),
        (["unexport", f"{ROOT}/night"], "in the store"),
        (["export", "data", f"{ROOT}/night", "--format", "csv"], "--schema"),
    ]:
        assert expected_text in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
