"""Imports from the mock and from a real server."""

import gzip
import os
import random
import re
import subprocess

import pytest

from harness.object_store import ROOT, run_zstd
from harness.parquet import needs_parquet, read_parquet
from harness.program import BINARY, EXIT_INVALID_INPUT, EXIT_REFUSED, REPOSITORY
from harness.records import assert_same_records, make_records, sort_records
from harness.schemas import Column, parse_csv, write_schema

RECORDS = make_records(100)


def import_objects(cluster, pattern, *arguments, **wait_options):
    return cluster.run("import", "data", "--parity", "--glob", f"{ROOT}/{pattern}", *arguments, **wait_options)


def test_objects_of_any_size_and_compression_are_imported_in_natural_order(cluster, bucket):
    objects = {
        "part-1": make_records(200_000, seed=1),
        "part-2.gz": make_records(5000, seed=2),
        "part-3 a+b%20=ü.zst": make_records(5000, seed=3),
        "part-9": b"",
        **{f"part-{index}/inner": make_records(index, seed=index) for index in range(10, 30)},
    }
    for name, data in objects.items():
        encoded = gzip.compress(data) if name.endswith(".gz") else run_zstd(data) if name.endswith(".zst") else data
        bucket.put(f"dt=1/{name}", encoded)
    for key in ["dt=1/_SUCCESS", "dt=1/.part-1.crc", "dt=1/_logs/part-1", "dt=10/part-1"]:
        bucket.put(key, b"no records")
    status = import_objects(cluster, "dt=1", "--json").parse_json()
    assert status["skipped"]["path_count"] == 3
    assert_same_records(cluster.get_bytes("data"), b"".join(objects.values()))
    import_objects(cluster, "dt=?/part-2?", "--glob", f"{ROOT}/dt=1/part-2.gz", "--replace", "--expect-files", 11)
    names = [*(f"part-{index}/inner" for index in range(20, 30)), "part-2.gz"]
    assert_same_records(cluster.get_bytes("data"), b"".join(objects[name] for name in names))


@pytest.mark.parametrize(
    "name, data, expected_text",
    [
        ("part-2.gz", gzip.compress(RECORDS)[:-9], "part-2.gz"),
        ("part-2", RECORDS[:-1], "part-2"),
        ("part-2.tmp", RECORDS, "unfinished"),
        ("_temporary/0/part-2", RECORDS, "unfinished"),
    ],
    ids=["truncated_archive", "partial_record", "unfinished_object", "unfinished_directory"],
)
def test_incomplete_feed_publishes_nothing(cluster, bucket, name, data, expected_text):
    directory = f"incomplete-{name.replace('/', '-')}"
    bucket.put(f"{directory}/part-1", RECORDS)
    bucket.put(f"{directory}/{name}", data)
    assert expected_text in import_objects(cluster, f"{directory}/part-*", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.list_datasets() == {}


def test_object_with_the_extension_of_another_compression_is_not_taken_for_records(cluster, bucket):
    bucket.put("brotli/part-1.br", RECORDS)
    assert "has the extension .br" in import_objects(cluster, "brotli", expected_exit_code=EXIT_INVALID_INPUT).stderr
    import_objects(cluster, "brotli", "--record-format", "binary")
    assert cluster.get_bytes("data") == RECORDS


def test_lines_are_checked_at_the_start_of_each_part_of_an_object(cluster, bucket):
    lines = b"".join(b"%099d\n" % index for index in range(170_000))
    # The object has two parts of equal size. By its own first bytes, the second would be binary records.
    offset = len(lines) // 2
    bucket.put("lines/damaged", b"head" + lines[:offset] + bytes(20_000) + lines[offset + 20_000:])
    bucket.put("lines/valid", b"head" + lines[:-1])
    refusal = import_objects(cluster, "lines/damaged", "--header-bytes", 4, expected_exit_code=EXIT_INVALID_INPUT)
    assert "record_index=85000" in refusal.stderr
    status = import_objects(cluster, "lines/valid", "--header-bytes", 4, "--json").parse_json()
    assert "file_read_again" not in status["counters"]
    assert_same_records(cluster.get_bytes("data"), lines)


def test_invalid_requests_name_their_cause(cluster):
    for arguments, expected_text in [
        (["--glob", f"{ROOT}/night"], "--parity"),
        (["--parity", "--glob", f"{ROOT}/missing/*"], "matches no"),
        (["--parity", "--glob", f"{ROOT}/night", "--glob", "night"], "mix"),
        (["--parity", "--glob", "s3://other/night"], "s3_import_roots"),
        (["--parity", "--glob", "s3://fee*/night"], "bucket name"),
    ]:
        assert expected_text in cluster.run("import", "data", *arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_object_that_two_patterns_match_is_refused(cluster, bucket):
    bucket.put("twice/part-1", RECORDS)
    refusal = import_objects(cluster, "twice", "--glob", f"{ROOT}/twice/*", expected_exit_code=EXIT_INVALID_INPUT)
    assert "twice/part-1" in refusal.stderr


def test_repeated_import_notices_a_changed_object(cluster, bucket):
    bucket.put("changing/part-1", RECORDS)
    job = ["changing/part-*", "--job-id", "changing", "--json"]
    import_objects(cluster, *job)
    assert import_objects(cluster, *job).parse_json()["is_unchanged"]
    corrected_records = make_records(100, seed=1)
    bucket.put("changing/part-1", corrected_records)
    assert "outdated" in import_objects(cluster, *job, expected_exit_code=EXIT_REFUSED).stderr
    import_objects(cluster, *job, "--retry-failed")
    assert cluster.get_bytes("data") == corrected_records
    bucket.delete("changing/part-1")
    assert import_objects(cluster, *job).parse_json()["is_unchanged"]


def test_export_is_imported_only_if_it_is_complete(cluster, bucket):
    records = make_records(20_000)
    cluster.put_bytes("input", records)
    cluster.run("sort", "input", "sorted")
    cluster.run("export", "sorted", f"{ROOT}/exported", "--compression", "zstd")
    import_objects(cluster, "exported")
    assert_same_records(cluster.get_bytes("data"), sort_records(records))
    names = [entry["name"] for entry in bucket.read_marker("exported")["store"]["objects"]]
    bucket.delete(f"exported/{names[0]}")
    assert names[0] in import_objects(cluster, "exported", "--replace", expected_exit_code=EXIT_INVALID_INPUT).stderr
    import_objects(cluster, f"exported/{names[1]}", "--replace")
    bucket.delete("exported/_SUCCESS")
    assert "_SUCCESS" in import_objects(cluster, "exported", "--replace", expected_exit_code=EXIT_INVALID_INPUT).stderr
    import_objects(cluster, "exported", "--replace", "--expect-files", len(names) - 1)


def read_exported_rows(objects, output_format, directory):
    if output_format != "parquet":
        return [row for data in objects for row in parse_csv(data)[1:]]
    paths = [directory / f"{index}.parquet" for index in range(len(objects))]
    for path, data in zip(paths, objects):
        path.write_bytes(data)
    return [[card, str(amount)] for card, amount in read_parquet(*paths)["rows"]]


@pytest.mark.parametrize(
    "night, output_format",
    [pytest.param("2027-01-08", "parquet", marks=needs_parquet), ("2027-01-09", "csv --compression zstd")],
)
def test_nightly_script_of_the_manual_runs_from_bucket_to_bucket(cluster, bucket, tmp_path, night, output_format):
    guide = (REPOSITORY / "docs" / "object-storage.md").read_text()
    script = re.search(r"## The nightly job.*?```sh\n(.*?)```", guide, re.DOTALL)[1]
    script = script.replace("--expect-files 1600", "--expect-files 8").replace("s3://results/", f"{ROOT}/results/")
    script = script.replace("--format parquet", f"--format {output_format}")
    write_schema(tmp_path / "payments.toml", [Column("card", 0, 16), Column("amount", 16, 6, "packed", 2)])
    generator = random.Random(7)
    rows = [[f"4{generator.randrange(300):015}", f"{index}.25"] for index in range(8000)]
    for index in range(8):
        lines = ["card,amount", *(",".join(row) for row in rows[index * 1000:(index + 1) * 1000])]
        bucket.put(f"{night}/part-{index}.csv.gz", gzip.compress("\r\n".join(lines).encode()))
    (tmp_path / "pipesort").symlink_to(BINARY)
    environment = {**os.environ, "PIPESORT_CLUSTER": cluster.client_config, "PATH": tmp_path}
    command = ["/bin/sh", "-c", script, "nightly-sort", night]
    markers = []
    for _ in range(2):
        subprocess.run(command, env=environment, cwd=tmp_path, check=True)
        markers.append(bucket.read_marker(f"results/{night}"))
    assert markers[0] == markers[1]
    exported_rows = read_exported_rows(bucket.read_export(f"results/{night}"), output_format, tmp_path)
    assert exported_rows == sorted(rows, key=lambda row: row[0])
