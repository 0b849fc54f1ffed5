"""get, sort-file and export write Parquet that DuckDB and pyarrow read exactly."""

import re
import shutil
import struct
import subprocess
from decimal import Decimal
from pathlib import Path
from random import Random

import pytest
from harness.exports import find_export_error, list_export_directories, list_exported_files
from harness.feeds import format_payments, make_payments, write_payment_schema
from harness.object_store import ROOT, Bucket, make_s3_options
from harness.parquet import needs_parquet, read_parquet
from harness.program import BINARY, EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.schemas import Column, draw_columns, draw_rows, write_schema
from s3_mock import MockStore


def convert_records(tmp_path, columns, records, *options, **wait_options):
    """Sorts by the first column, and returns the result of the command."""
    (tmp_path / "input").write_bytes(b"".join(records))
    arguments = [tmp_path / "input", tmp_path / "output.parquet", "--record-format", "binary"]
    schema = write_schema(tmp_path / "schema.toml", columns)
    return run_pipesort("sort-file", *arguments, "--schema", schema, "--key", columns[0].name, *options, **wait_options)


def parse_payments(payments):
    return [(int(id_), shop, Decimal(amount)) for id_, shop, amount in payments]


def sort_payments(cluster, tmp_path, row_count):
    """Creates the dataset `output`, and returns its rows."""
    payments = make_payments(row_count)
    (tmp_path / "input.csv").write_bytes(format_payments(payments))
    cluster.run("put", "input", tmp_path / "input.csv", "--schema", write_payment_schema(tmp_path))
    cluster.run("sort", "input", "output", "--key", "amount:desc", "--key", "id")
    return sorted(parse_payments(payments), key=lambda row: -row[2])


def copy_program(tmp_path, helper_script=None):
    """Returns the command that sorts a CSV file into Parquet with a copy of the program, and the output's path."""
    program = shutil.copy(BINARY, tmp_path)
    if helper_script is not None:
        (tmp_path / "pipesort-parquet").write_text(f"#!/bin/sh\n{helper_script}\n")
        (tmp_path / "pipesort-parquet").chmod(0o755)
    (tmp_path / "input.csv").write_bytes(format_payments(make_payments(100_000)))
    output = tmp_path / "output.parquet"
    options = ["--schema", write_payment_schema(tmp_path), "--key", "id"]
    return [program, "sort-file", tmp_path / "input.csv", output, *options], output


@needs_parquet
@pytest.mark.parametrize("seed", range(6))
def test_random_schemas_keep_every_value(tmp_path, seed):
    generator = Random(seed)
    columns = draw_columns(generator, 40)
    records = draw_rows(generator, columns, 300)
    convert_records(tmp_path, columns, records)
    content = read_parquet(tmp_path / "output.parquet")
    assert content["names"] == [column.name for column in columns]
    key = columns[0].get_bytes if columns[0].type == "text" else columns[0].read_value
    for row, record in zip(content["rows"], sorted(records, key=key), strict=True):
        values = [value if column.type == "text" else Decimal(value) for column, value in zip(columns, row)]
        assert values == [column.read_value(record) for column in columns]


@needs_parquet
def test_types_and_nulls(tmp_path):
    columns = [
        Column("id", 0, 8, "uint-be"),
        Column("amount", 8, 3, "packed", 2),
        Column("rate", 11, 4, "float-le"),
        Column("token", 15, 2, "bytes"),
        Column("delta", 17, 2, "int-le"),
    ]
    records = [
        b"\xff" * 8 + b"\x12\x34\x5d" + struct.pack("<f2sh", 0.5, b"\x00\xff", -2),
        bytes(8) + b"   " + struct.pack("<f2sh", -8, b"ab", 3),
    ]
    convert_records(tmp_path, columns, records)
    content = read_parquet(tmp_path / "output.parquet")
    assert content["types"] == ["uint64", "decimal128(5, 2)", "float", "fixed_size_binary[2]", "int32"]
    assert content["rows"] == [(0, None, -8, b"ab", 3), (2**64 - 1, Decimal("-123.45"), 0.5, b"\x00\xff", -2)]


@needs_parquet
@pytest.mark.parametrize(
    "column, value, message",
    [
        (Column("value", 1, 2, "packed"), b"\xab\xcd", "invalid value in field value"),
        (Column("value", 1, 2), b"\xff\xfe", "not valid UTF-8"),
        (Column("value", 1, 5, "decimal", 2), b"1.234", "more digits behind the point in field value"),
    ],
)
def test_value_that_cannot_be_kept_publishes_nothing(tmp_path, column, value, message):
    columns = [Column("id", 0, 1), column]
    result = convert_records(tmp_path, columns, [b"a" + value], expected_exit_code=EXIT_INVALID_INPUT)
    assert message in result.stderr
    assert not (tmp_path / "output.parquet").exists()


@needs_parquet
@pytest.mark.parametrize(
    "encoding, values, expected_order",
    [("utf-8", ["b ", "a "], [(0, False)]), ("utf-8", ["a ", "a\t"], []), ("cp037", ["a ", "1 "], [])],
)
def test_order_of_text_is_declared_only_if_parquet_agrees(tmp_path, encoding, values, expected_order):
    convert_records(tmp_path, [Column("name", 0, 2, encoding=encoding)], [value.encode(encoding) for value in values])
    assert read_parquet(tmp_path / "output.parquet")["orders"] == [expected_order]


@needs_parquet
def test_get_writes_row_groups_with_order_and_statistics(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    expected_rows = sort_payments(cluster, tmp_path, 600_000)
    path = tmp_path / "output.parquet"
    cluster.run("get", "output", path)
    content = read_parquet(path)
    assert content["rows"] == expected_rows
    assert len(content["orders"]) > 1 and all(order == [(2, True), (0, False)] for order in content["orders"])
    statistics = [group["columns"][2]["statistics"] for group in content["row_groups"]]
    assert (statistics[0]["max"], statistics[-1]["min"]) == (expected_rows[0][2], expected_rows[-1][2])

    for name, options, expected_orders in [
        ("projected", ["--fields", "amount,shop", "--where", "id < 9"], [[(0, True)]]),
        ("empty", ["--where", "id < 0"], []),
    ]:
        cluster.run("get", "output", tmp_path / f"{name}.parquet", *options)
        assert read_parquet(tmp_path / f"{name}.parquet")["orders"] == expected_orders


@needs_parquet
def test_exports_to_directories_and_objects_are_read_directly(start_cluster, tmp_path):
    with MockStore() as store:
        cluster = start_cluster(nodes=2, disks=3, **make_s3_options(store.endpoint, tmp_path))
        expected_rows = sort_payments(cluster, tmp_path, 50_000)
        cluster.run("export", "output", "night", "--format", "parquet", "--compression", "zstd")
        cluster.run("export", "output", f"{ROOT}/night", "--format", "parquet")
        objects = Bucket(store.endpoint).read_export("night")
    directories = list_export_directories(cluster)
    assert find_export_error(directories) is None
    files = sorted(list_exported_files(directories), key=lambda path: path.name)
    assert {path.suffix for path in files} == {".parquet"}
    object_paths = [tmp_path / f"object-{index}.parquet" for index in range(len(objects))]
    for path, data in zip(object_paths, objects):
        path.write_bytes(data)
    for paths, codec in [(files, "ZSTD"), (object_paths, "SNAPPY")]:
        content = read_parquet(*paths)
        assert content["rows"] == expected_rows
        assert all(order == [(2, True), (0, False)] for order in content["orders"])
        assert {group["columns"][0]["compression"] for group in content["row_groups"]} == {codec}


def test_export_is_refused_if_the_helper_would_exceed_the_memory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, memory="64MiB")
    sort_payments(cluster, tmp_path, 100)
    result = cluster.run("export", "output", "night", "--format", "parquet", expected_exit_code=EXIT_REFUSED)
    assert "too small to write Parquet" in result.stderr


@needs_parquet
@pytest.mark.skipif(not shutil.which("patchelf"), reason="run make package")
def test_unpacked_helper_needs_nothing_of_the_build_directory(tmp_path):
    """The layout is that of the Debian package, whose command is a symbolic link."""
    programs = tmp_path / "lib"
    programs.mkdir()
    (_, *arguments), output = copy_program(programs)
    (tmp_path / "pipesort").symlink_to("lib/pipesort")
    script = Path(__file__).parents[3] / "scripts" / "build-parquet-tarball.sh"
    archive = subprocess.run([script, BINARY, tmp_path], stdout=subprocess.PIPE, check=True).stdout.strip()
    subprocess.run(["tar", "--extract", "--file", archive, "--directory", programs], check=True)
    subprocess.run([tmp_path / "pipesort", *arguments], check=True)
    assert len(read_parquet(output)["rows"]) == 100_000
    libraries = subprocess.run(["ldd", programs / "pipesort-parquet"], stdout=subprocess.PIPE, text=True).stdout
    assert all(path.startswith((str(programs), "/lib")) for path in re.findall(r"=> (\S+)", libraries))


@pytest.mark.core
def test_missing_helper_is_named_with_the_way_to_install_it(tmp_path):
    command, output = copy_program(tmp_path)
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == EXIT_INVALID_INPUT and "make parquet" in result.stderr
    assert not output.exists()


@pytest.mark.core
@pytest.mark.parametrize(
    "script, message",
    [
        ("/bin/cat; echo reason >&2; exit 7", 'exit_code=7: "reason'),
        ("kill -9 $$", "signal=9"),
        ("exit 0", "has not read all of its input"),
    ],
)
def test_failed_helper_publishes_nothing(tmp_path, script, message):
    command, output = copy_program(tmp_path, script)
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == EXIT_FAILED and message in result.stderr
    assert not output.exists()
