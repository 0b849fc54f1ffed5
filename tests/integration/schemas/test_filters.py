"""--where, --omit-keys-from and --fields in `sort-file` and `get`."""

import pytest
from harness.program import EXIT_INVALID_INPUT, run_pipesort
from harness.records import assert_same_records, make_records
from harness.schemas import Column, write_schema

COLUMNS = [Column("card", 0, 16), Column("amount", 16, 4, "zoned", 2), Column("name", 20, 4)]
RECORDS = [
    b"5500000000000004125}Bob ",
    b"0000000000000042    Ann ",
    b"41111111111111110100Eve ",
    b"41111111111111110200Eve ",
]


@pytest.fixture
def schema(tmp_path):
    return write_schema(tmp_path / "schema.toml", COLUMNS)


@pytest.fixture
def sort_file(tmp_path, schema):
    (tmp_path / "input").write_bytes(b"".join(RECORDS))
    command = ["sort-file", tmp_path / "input", tmp_path / "output", "--schema", schema, "--record-format", "binary"]
    return lambda *options, **wait_options: run_pipesort(*command, "--replace", *options, **wait_options)


def test_invalid_keys_can_be_set_aside(sort_file, tmp_path):
    error = sort_file("--key", "amount", "--where", "name <> 'Bob'", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "input: record_index=1 has only blanks in key 16:4:zoned" in error
    options = ["--key", "amount", "--where", "amount IS VALID", "--fields", "name, amount", "--json"]
    result = sort_file(*options).parse_json()
    assert (result["record_count"], result["dropped_record_count"]) == (3, 1)
    assert (tmp_path / "output").read_bytes() == b"Bob 125}Eve 0100Eve 0200"
    sort_file("--where", "amount IS NOT VALID")
    assert (tmp_path / "output").read_bytes() == RECORDS[1]


def test_unique_applies_to_the_kept_records(sort_file, tmp_path):
    options = ["--key", "card", "--unique", "last", "--where", "amount IS VALID AND amount < 2", "--json"]
    assert sort_file(*options).parse_json()["dropped_record_count"] == 2
    assert (tmp_path / "output").read_bytes() == RECORDS[2] + RECORDS[0]


@pytest.mark.parametrize(
    "options, message",
    [
        (["--where", "amount > 4111"], "input: record_index=1 has only blanks in field amount"),
        (["--where", "cart = '4111'"], '--where: unknown field "cart"; the schema has card, amount, name'),
        (["--where", "card = 4111"], "field card of type text: expected text in single quotes at position 8"),
        (["--where", 'card = "4111"'], "unknown field at position 9"),
        (["--where", "card = '4111"], "expected a closing quote at position 13"),
        (["--where", ""], "expected a field"),
        (["--fields", "amount"], "--fields lacks the key card"),
        (["--fields", "card,Card"], "two fields named card"),
        (["--fields", "card,20:5"], "extends beyond record_size=24"),
    ],
)
def test_errors_name_the_cause_but_no_literal(sort_file, tmp_path, options, message):
    error = sort_file("--key", "card", *options, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert message in error and "4111" not in error.replace(str(tmp_path), "")
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("line", ['"4111111111111111"', "42", "4.11111E+15", "'4111111111111111", "41111111111111110"])
def test_key_whose_spelling_would_keep_its_records_is_refused(sort_file, tmp_path, line):
    (tmp_path / "keys").write_text(f"5500000000000004\n{line}\n")
    options = ["--key", "card", "--omit-keys-from", tmp_path / "keys"]
    assert "--omit-keys-from: line 2" in sort_file(*options, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert not (tmp_path / "output").exists()


def test_keys_without_records_are_counted(sort_file, tmp_path):
    (tmp_path / "keys").write_text("4111111111111111  \n77\n", encoding="utf-16")
    result = sort_file("--key", "card", "--omit-keys-from", tmp_path / "keys")
    assert "no record matches 1 of 2 keys, the first in line 2" in result.stderr
    assert (tmp_path / "output").read_bytes() == RECORDS[1] + RECORDS[0]
    assert "the file is empty" in sort_file("--omit-keys-from", "/dev/null").stderr
    error = sort_file("--omit-keys-from", "-", stdin_bytes=b'"0123456789"', expected_exit_code=None).stderr
    assert "line 1: a value of size=12 does not fit key 0:10; the line has quotation marks" in error


def test_line_of_blanks_among_numeric_keys_is_ignored(cluster):
    cluster.put_bytes("input", b"\1\2\3", "--record-size", 1)
    cluster.run("sort", "input", "sorted", "--key", "0:1:uint-be")
    for option, expected_records in [("--keys-from", b"\1\3"), ("--omit-keys-from", b"\2")]:
        assert cluster.run("get", "sorted", "-", option, "-", stdin_bytes=b"1\n  \n3\n").stdout == expected_records


@pytest.mark.parametrize("record_size, record_count", [(100, 500_000), (300_000, 100)])
@pytest.mark.parametrize("is_stream", [False, True])
def test_filtered_input_may_exceed_the_memory(tmp_path, record_size, record_count, is_stream):
    data = make_records(record_count, record_size)
    (tmp_path / "input").write_bytes(data)
    records = [data[offset:offset + record_size] for offset in range(0, len(data), record_size)]
    (tmp_path / "keys").write_text("".join(record[:10].hex() + "\n" for record in records[::50]))
    expected = [record[20:95] + record[:10] for index, record in enumerate(records) if record[10] >= 32 and index % 50]
    result = run_pipesort(
        *["sort-file", "-" if is_stream else tmp_path / "input", tmp_path / "output", "--record-size", record_size],
        *["--memory", "40MiB", "--threads", 3, "--where", "10:1:uint-be >= 32", "--fields", "20:75,0:10", "--json"],
        *["--omit-keys-from", tmp_path / "keys", "--hex"],
        stdin_bytes=data if is_stream else None,
    ).parse_json()
    assert_same_records((tmp_path / "output").read_bytes(), b"".join(sorted(expected, key=lambda row: row[75:])), 85)
    assert result["dropped_record_count"] == record_count - len(expected)
    assert (result["spilled_bytes"] > 0) == (record_size == 100)


def test_get_filters_a_lookup_and_prints_the_kept_fields(cluster, schema, tmp_path):
    cluster.put_bytes("input", b"".join(RECORDS), "--schema", schema, "--record-format", "binary")
    cluster.run("sort", "input", "sorted", "--key", "card")
    options = ["--prefix", "4", "--where", "amount > 1", "--fields", "amount,20:1:text"]
    result = cluster.run_json("get", "sorted", tmp_path / "out.csv", *options)
    assert (result["record_count"], result["dropped_record_count"]) == (1, 1)
    assert (tmp_path / "out.csv").read_text() == "amount,20_1_text\n2.00,E\n"
    assert cluster.get_bytes("sorted", "--format", "csv", "--where", "name = 'X'") == b"card,amount,name\n"
    error = cluster.run("get", "input", "-", "--where", "amount > 1", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "dataset input: record_index=1 has only blanks in field amount" in error
    arguments = ["get", "input", "-", "--omit-keys-from", "-"]
    assert "needs a sorted dataset" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.parametrize("has_blank_padded_record", [False, True])
def test_omitted_key_that_is_padded_with_zero_bytes_does_not_survive(cluster, tmp_path, has_blank_padded_record):
    data = b"ab\0\0A" + b"cd  2" + (b"ab  3" if has_blank_padded_record else b"")
    (tmp_path / "input").write_bytes(data)
    layout = ["--record-size", 5, "--record-format", "binary"]
    cluster.put_bytes("input", data, *layout)
    options = ["--key", "0:4", "--omit-keys-from", tmp_path / "keys"]
    (tmp_path / "keys").write_text("xy\nab\n")
    for result in (
        run_pipesort("sort-file", tmp_path / "input", tmp_path / "output", *layout, *options, expected_exit_code=None),
        cluster.run("sort", "input", "output", *options, expected_exit_code=None),
    ):
        assert result.exit_code == EXIT_INVALID_INPUT
        assert "line 2 has records that are padded with zero bytes" in result.stderr
    assert not (tmp_path / "output").exists() and "output" not in cluster.list_datasets()
    (tmp_path / "keys").write_text("61620000\n61622020\n")
    cluster.run("sort", "input", "output", *options, "--hex")
    assert cluster.get_bytes("output") == b"cd  2"
