"""put, get and sort-file read and write gzip, zstd and CSV."""

import csv
from decimal import Decimal
from random import Random

import pytest
from harness.feeds import (
    compress_file,
    decompress_file,
    format_csv,
    format_payments,
    make_payments,
    run_zstd,
    write_payment_schema,
)
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import make_records
from harness.schemas import draw_columns, draw_rows, parse_csv, write_schema

RECORDS = make_records(30_000)
EXTENSIONS = ["gz", "zst"]


def write_file(path, data):
    path.write_bytes(data)
    return path


def sort_csv(tmp_path, data, *options, **wait_options):
    return run_pipesort("sort-file", write_file(tmp_path / "input.csv", data), "-", *options, **wait_options)


@pytest.mark.core
@pytest.mark.parametrize("extension", EXTENSIONS)
def test_put_and_get_compressed_files(cluster, tmp_path, extension):
    packed = write_file(tmp_path / f"a.{extension}", compress_file(extension, RECORDS, member_count=3))
    plain = write_file(tmp_path / "b", RECORDS[:1000])
    for _ in range(2):
        cluster.run("put", "input", packed, plain, "--expect-records", 30_010, "--job-id", f"put-{extension}")
    cluster.run("get", "input", tmp_path / f"output.{extension}")
    assert decompress_file(tmp_path / f"output.{extension}") == RECORDS + RECORDS[:1000]
    decompress = ["--decompress", {"gz": "gzip", "zst": "zstd"}[extension]]
    cluster.run("put", "stream", "-", *decompress, stdin_bytes=packed.read_bytes())
    assert cluster.get_bytes("stream") == RECORDS


@pytest.mark.parametrize("extension", EXTENSIONS)
def test_truncated_or_corrupt_file_publishes_nothing(cluster, tmp_path, extension):
    data = compress_file(extension, RECORDS)
    for cause, damaged in [("truncated", data[:-1]), ("corrupt", data[:9999] + b"\x55\xaa" + data[10_001:])]:
        path = write_file(tmp_path / f"a.{extension}", damaged)
        for arguments in (["put", "input", path], ["sort-file", path, tmp_path / "output"]):
            assert f"{path} is {cause}" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.list_datasets() == {} and not (tmp_path / "output").exists()


@pytest.mark.parametrize("name", ["a.parquet", "a.br"])
def test_other_extensions_are_refused(cluster, tmp_path, name):
    cluster.put_bytes("input", RECORDS[:100])
    path = write_file(tmp_path / name, RECORDS)
    output = tmp_path / f"output-{name}"
    plain = write_file(tmp_path / "plain", RECORDS)
    readers = [["put", "x", path], ["sort-file", path, "-"]]
    for arguments in [*readers, ["sort-file", plain, output], ["get", "input", output]]:
        assert path.suffix[1:] in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr.lower()
    assert not output.exists()


@pytest.mark.parametrize("extension", EXTENSIONS)
def test_sort_file_spills_between_compressed_files(tmp_path, extension):
    records = RECORDS * 20
    source = write_file(tmp_path / f"a.{extension}", compress_file(extension, records))
    output = tmp_path / f"output.{extension}"
    assert run_pipesort("sort-file", source, output, "--memory", "80MiB", "--json").parse_json()["spilled_bytes"] > 0
    assert decompress_file(output) == run_pipesort("sort-file", "-", "-", stdin_bytes=records).stdout


def test_window_of_zstd_counts_as_memory(tmp_path):
    path = write_file(tmp_path / "a.zst", run_zstd(RECORDS, "--long=27"))
    assert len(run_pipesort("sort-file", path, "-").stdout) == len(RECORDS)
    run_pipesort("sort-file", path, "-", "--memory", "100MiB", expected_exit_code=EXIT_REFUSED)


@pytest.mark.parametrize("seed", range(6))
def test_csv_of_any_schema_round_trips(cluster, tmp_path, seed):
    generator = Random(seed)
    columns = draw_columns(generator, 12)
    schema = write_schema(tmp_path / "schema.toml", columns)
    records = draw_rows(generator, columns, 300)
    cluster.put_bytes("records", b"".join(records), "--schema", schema)
    text = cluster.get_bytes("records", "--format", "csv")
    order = generator.sample(range(12), 12)
    dialect = {"delimiter": ",|"[seed % 2], "quoting": [csv.QUOTE_MINIMAL, csv.QUOTE_ALL][seed // 2 % 2]}
    saved = b"\xef\xbb\xbf" + format_csv([[row[index] for index in order] for row in parse_csv(text)], **dialect)
    cluster.run("put", "csv", write_file(tmp_path / "a.csv.gz", compress_file("gz", saved)), "--schema", schema)
    assert cluster.get_bytes("csv", "--format", "csv") == text
    stored = cluster.get_bytes("csv")
    for index, record in enumerate(records):
        for column in columns:
            assert column.read_value(stored[index * len(record):]) == column.read_value(record)


def test_value_that_does_not_fit_fails_the_put_with_its_position(cluster, tmp_path):
    rows = make_payments(60_000)
    rows[55_555][2] = "1.005"
    path = write_file(tmp_path / "a.csv", format_payments(rows))
    schema = write_payment_schema(tmp_path)
    error = cluster.run("put", "input", path, "--schema", schema, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert f'{path}: line 55557, column 3 ("amount") would be rounded' in error and "1.005" not in error
    assert cluster.list_datasets() == {}


@pytest.mark.core
@pytest.mark.parametrize("has_schema", [False, True])
def test_sort_file_sorts_csv_by_named_columns(tmp_path, has_schema):
    rows = make_payments(40_000, shops=("Kiosk", "Two\r\nlines", 'Say "hi"', "a,b", "Ünal"))
    inputs = [write_file(tmp_path / "a.csv", format_payments(rows[:100]))]
    inputs.append(write_file(tmp_path / "b.csv.zst", compress_file("zst", format_payments(rows[100:]))))
    options = ["--schema", write_payment_schema(tmp_path)] if has_schema else []
    run_pipesort("sort-file", *inputs, tmp_path / "c.csv.gz", "--key", "Shop", "--key", "amount:desc", *options)
    rows.sort(key=lambda row: (row[1], -Decimal(row[2])))
    expected = format_payments(rows, lineterminator="\n" if has_schema else "\r\n")
    assert decompress_file(tmp_path / "c.csv.gz") == expected


@pytest.mark.parametrize(
    "rows, expected_order",
    [
        (['"10";x', "9,5;\xe9", ";x", "-3; y "], [2, 3, 1, 0]),
        (["n/a;x", "10;x", "9;x", "?;x"], [2, 1, 3, 0]),
        (["7;x", "010;x", "07;x"], [1, 2, 0]),
        (["1,250;x", "1,1;x"], [1, 0]),
        (["1e+20;x", "0.5;x", "-1,5E3;x", "1e-05;x", "-2;x", "0.0e0;x"], [2, 4, 5, 3, 1, 0]),
        (["9e1;x", "12e4;x"], [1, 0]),
    ],
)
def test_csv_without_a_schema_keeps_its_rows_as_they_are(tmp_path, rows, expected_order):
    result = sort_csv(tmp_path, "\r\n".join(["id;note", *rows]).encode("cp1252"), "--key", "id")
    assert result.stdout.decode("cp1252").split("\r\n") == ["id;note", *[rows[index] for index in expected_order], ""]
    assert ("mixed_key_column" in result.stderr) == ("n/a;x" in rows)


def test_first_header_without_a_line_break_is_not_joined_with_a_row(tmp_path):
    inputs = [write_file(tmp_path / "a.csv", b"id,note"), write_file(tmp_path / "b.csv", b"id,note\n2,x\n1,y")]
    run_pipesort("sort-file", *inputs, tmp_path / "c.csv", "--key", "id")
    assert (tmp_path / "c.csv").read_bytes() == b"id,note\n1,y\n2,x\n"


@pytest.mark.parametrize(
    "data, options, expected_text",
    [
        (b"id;a\n1.250;x\n99,5;x\n", [], "may separate thousands"),
        (b"a,b\n1,2\n", [], 'has no column "id"'),
        (b"id,b\n1,2\n3\n", [], "line 3, column 2"),
        (b"id,b\n1,2\n", ["--where", "id > 0"], "allows no filter"),
    ],
)
def test_unclear_csv_without_a_schema_is_refused(tmp_path, data, options, expected_text):
    result = sort_csv(tmp_path, data, "--key", "id", *options, expected_exit_code=EXIT_INVALID_INPUT)
    assert expected_text in result.stderr


def test_csv_file_with_lines_of_one_size_is_still_records(tmp_path):
    path = write_file(tmp_path / "a.csv", b"2,b\n1,a\n")
    run_pipesort("sort-file", path, tmp_path / "b.csv", "--record-size", 4, "--key", "0:1")
    assert (tmp_path / "b.csv").read_bytes() == b"1,a\n2,b\n"
