"""sort-file reads the Parquet files of DuckDB, pyarrow and pipesort exactly, with and without a schema."""

import struct
from random import Random

import pytest
from harness.feeds import make_payments, write_payment_schema
from harness.parquet import needs_parquet, run_writer_program, select_payments, write_duckdb_file
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.schemas import Column, draw_columns, draw_rows, parse_csv, write_schema

pytestmark = needs_parquet

ALL_TYPES_QUERY = """
    SELECT * FROM (VALUES
        (2, true, (-128)::TINYINT, 18446744073709551615::UBIGINT, 0.1::FLOAT, -1e-7::DOUBLE, -0.05::DECIMAL(4, 2),
         '-9999999999999999999999999999999999.9999'::DECIMAL(38, 4), 'ü ', DATE '1969-12-31', TIME '23:59:59.5',
         TIMESTAMP '1969-12-31 23:59:59.000001', '00112233-4455-6677-8899-aabbccddeeff'::UUID, {'x': 7}),
        (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
        (1, false, 5, 0, 2, 3, 0, 1, '', DATE '9999-12-31', TIME '00:00:00', TIMESTAMP '0001-01-01 00:00:00',
         'ffffffff-0000-0000-0000-000000000000'::UUID, {'x': NULL})
    ) AS rows(id, flag, small, huge, single, wide, price, total, name, day, clock, moment, uuid, nested)"""
ALL_TYPES_CSV = """\
id,flag,small,huge,single,wide,price,total,name,day,clock,moment,uuid,nested.x
1,false,5,0,2,3,0.00,1.0000,,9999-12-31,00:00:00,0001-01-01 00:00:00,ffffffff-0000-0000-0000-000000000000,
2,true,-128,18446744073709551615,0.1,-1e-07,-0.05,-9999999999999999999999999999999999.9999,ü,1969-12-31,\
23:59:59.5,1969-12-31 23:59:59.000001,00112233-4455-6677-8899-aabbccddeeff,7
3,,,,,,,,,,,,,
"""


def sort_to_rows(tmp_path, *arguments, key="id"):
    """`arguments` begin with the inputs. Returns the rows of the output as CSV, with its header."""
    input_count = sum(1 for argument in arguments if ".parquet" in str(argument))
    output = tmp_path / "output.csv"
    run_pipesort("sort-file", *arguments[:input_count], output, *arguments[input_count:], "--key", key, "--replace")
    return parse_csv(output.read_bytes())


def find_sort_error(tmp_path, path, *options, exit_code=EXIT_INVALID_INPUT):
    output = tmp_path / "refused.csv"
    result = run_pipesort("sort-file", path, output, *options, expected_exit_code=exit_code)
    assert not output.exists()
    return result.stderr


def convert_value(tmp_path, expression, column):
    """Returns sort-file's arguments for a file whose second column has `expression`, and `column` as its schema."""
    path = write_duckdb_file(tmp_path / "value.parquet", f"SELECT 0 AS other, {expression} AS value")
    return path, "--schema", write_schema(tmp_path / "schema.toml", [column]), "--key", "value"


@pytest.mark.core
def test_columns_are_found_by_name_with_every_codec_and_encoding(tmp_path):
    paths = [tmp_path / f"{index}.parquet" for index in range(7)] + [tmp_path / "7.parquet.gzip"]
    run_writer_program(
        f"""
        table = sql({select_payments(8000)!r}).to_arrow_table()
        parts = [table.slice(1000 * index, 1000) for index in range(8)]
        for part, path, version in zip(parts, paths, ["V1", "V2"]):
            sql(f"COPY part TO '{{path}}' (FORMAT parquet, PARQUET_VERSION {{version}}, COMPRESSION zstd)")
        pq.write_table(parts[2], paths[2], row_group_size=7, store_decimal_as_integer=True, compression="none")
        pq.write_table(parts[3], paths[3], data_page_size=100, write_batch_size=9, dictionary_pagesize_limit=50)
        pq.write_table(parts[4], paths[4], data_page_version="2.0", compression="lz4", write_page_checksum=True)
        pq.write_table(parts[5], paths[5], use_dictionary=False, compression="brotli",
                       column_encoding={{"id": "DELTA_BINARY_PACKED", "shop": "DELTA_BYTE_ARRAY"}})
        pq.write_table(parts[6].set_column(1, "amount", parts[6][1].cast(pa.decimal256(60, 7))), paths[6])
        pq.write_table(parts[7].set_column(1, "amount", parts[7][1].cast(pa.string()).cast(pa.float64())), paths[7],
                       compression="gzip", flavor="spark")
        """,
        *paths,
    )
    assert sort_to_rows(tmp_path, *paths, "--schema", write_payment_schema(tmp_path))[1:] == make_payments(8000)


@pytest.mark.parametrize(
    "expression, field, expected_bytes",
    [
        ("-1.5::DECIMAL(18, 4)", (3, "packed", 2), b"\x00\x15\x0d"),
        ("1200", (2, "zoned", -2), b"12"),
        ("'12.50'", (2, "int-be", 1), b"\x00\x7d"),
        ("12.50::DECIMAL(4, 2)", (6, "text"), b"12.50 "),
        ("true", (1, "uint-be"), b"\x01"),
        ("'nan'::DOUBLE", (8, "float-le"), struct.pack("<d", float("nan"))),
        ("0.1::DOUBLE", (4, "float-be"), struct.pack(">f", 0.1)),
        ("DATE '2027-01-08'", (8, "zoned"), b"20270108"),
        ("DATE '1969-12-30'", (4, "int-le"), struct.pack("<i", -2)),
        ("TIMESTAMP_NS '1970-01-01 00:00:02.5'", (8, "int-be", 3), struct.pack(">q", 2500)),
        ("TIMESTAMPTZ '2027-01-08 01:00:00+02'", (19, "text"), b"2027-01-07 23:00:00"),
        ("'\\x00\\xFF'::BLOB", (2, "bytes"), b"\x00\xff"),
        ("'é'", (2, "text", 0, "cp037"), "é ".encode("cp037")),
        ("NULL::INTEGER", (2, "packed"), b"  "),
    ],
)
def test_value_is_converted_to_its_field(tmp_path, expression, field, expected_bytes):
    path, *options = convert_value(tmp_path, expression, Column("value", 0, *field))
    options[-1] = f"0:{field[0]}"
    run_pipesort("sort-file", path, tmp_path / "output", *options)
    assert (tmp_path / "output").read_bytes() == expected_bytes


@pytest.mark.parametrize(
    "expression, field, message",
    [
        ("1.234", (4, "packed", 2), "would be rounded in a field with scale=2"),
        ("0.1::DOUBLE + 0.2::DOUBLE", (9, "packed", 2), "would be rounded"),
        ("16777217", (4, "float-le"), "would be rounded"),
        ("128", (1, "int-be"), "is out of range"),
        ("-1", (8, "uint-le"), "is out of range"),
        ("1000", (2, "packed"), "is out of range"),
        ("NULL::INTEGER", (4, "int-be"), "is null, but the type int-be has no blank value"),
        ("'abc'", (2, "text"), "has 3 bytes, but its field has length=2"),
        ("repeat('a', 100000)", (2, "text"), "has 100000 bytes"),
        ("'a'::BLOB", (2, "bytes"), "has 1 bytes"),
        ("'\\xFF'::BLOB", (2, "text"), "is not valid UTF-8"),
        ("TIMESTAMP '2027-01-08 00:00:00.5'", (8, "int-be"), "would be rounded in a field with scale=0; a number gets"),
        ("DATE '10000-01-01'", (12, "text"), "lies outside the years"),
    ],
)
def test_value_that_does_not_fit_is_named(tmp_path, expression, field, message):
    error = find_sort_error(tmp_path, *convert_value(tmp_path, expression, Column("value", 0, *field)))
    assert f'value.parquet: row 1, column 2 ("value") {message}' in error


def test_column_that_does_not_fit_is_named(tmp_path):
    for expression, column, message in [
        ("[1]", Column("value", 0, 4), 'has lists or maps in column 2 ("value")'),
        ("1", Column("value", 0, 4, "bytes"), "has integers in column 2"),
        ("1", Column("amount", 0, 4), 'has no column "amount"; it has "other", "value"'),
    ]:
        assert message in find_sort_error(tmp_path, *convert_value(tmp_path, expression, column)[:-1], "0:1")


def test_overlapping_fields_must_agree(tmp_path):
    path = write_duckdb_file(tmp_path / "a.parquet", "FROM (VALUES ('ab', 'b'), ('cd', 'x')) AS rows(id, tail)")
    schema = write_schema(tmp_path / "schema.toml", [Column("id", 0, 2), Column("tail", 1, 1)])
    assert 'row 2, column 1 ("id") contradicts' in find_sort_error(tmp_path, path, "--schema", schema, "--key", "id")


def test_damaged_file_is_refused(tmp_path):
    path = tmp_path / "a.parquet"
    program = f"pq.write_table(sql({select_payments(3000)!r}).to_arrow_table(), paths[0], write_page_checksum=True)"
    run_writer_program(program, path)
    data = path.read_bytes()
    footer_offset = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    options = ["--schema", write_payment_schema(tmp_path), "--key", "id"]
    for content, message in [
        (b"", "truncated or no Parquet file"),
        (data[:-1], "truncated or no Parquet file"),
        (data[:-8] + b"\xff\xff\xff\x7fPAR1", "is corrupt: it has footer_size="),
        (data[:footer_offset] + bytes(9) + data[footer_offset + 9:], "is not valid Parquet"),
        (data[:1000] + data[footer_offset:], "lies outside the file"),
        (data[:footer_offset - 999] + b"\x55\xaa" + data[footer_offset - 997:], "checksum verification failed"),
    ]:
        path.write_bytes(content)
        assert message in find_sort_error(tmp_path, path, *options)
    assert "do not apply" in find_sort_error(tmp_path, path, *options, "--header-bytes", 4)
    assert "save it as a file" in find_sort_error(tmp_path, "/dev/null", *options, "--format", "parquet")


@pytest.mark.parametrize("seed", range(4))
def test_own_output_gives_the_same_values_without_a_schema(tmp_path, seed):
    generator = Random(seed)
    columns = draw_columns(generator, 40)
    (tmp_path / "input").write_bytes(b"".join(draw_rows(generator, columns, 300)))
    key = ["--key", columns[0].name]
    options = ["--schema", write_schema(tmp_path / "schema.toml", columns), "--record-format", "binary", *key]
    for name in ["expected", "first.parquet"]:
        run_pipesort("sort-file", tmp_path / "input", tmp_path / name, *options)
    run_pipesort("sort-file", tmp_path / "first.parquet", tmp_path / "second.parquet", *key)
    run_pipesort("sort-file", tmp_path / "second.parquet", tmp_path / "actual", *key)
    record_size = columns[-1].offset + columns[-1].length

    def read_values(data):
        offsets = range(0, len(data), record_size)
        return [[column.read_value(data[offset:offset + record_size]) for column in columns] for offset in offsets]

    assert read_values((tmp_path / "actual").read_bytes()) == read_values((tmp_path / "expected").read_bytes())


def test_schema_is_derived_from_the_columns(tmp_path):
    path = write_duckdb_file(tmp_path / "a.parquet", ALL_TYPES_QUERY)
    assert sort_to_rows(tmp_path, path) == parse_csv(ALL_TYPES_CSV.encode())
    assert [row[0] for row in sort_to_rows(tmp_path, path, key="price")] == ["id", "3", "2", "1"]


def test_omitted_keys_of_a_nullable_float_are_its_values(tmp_path):
    query = "FROM (VALUES (1, 0::DOUBLE), (2, NULL), (3, 2::DOUBLE)) AS rows(id, score)"
    path = write_duckdb_file(tmp_path / "a.parquet", query)
    (tmp_path / "keys").write_text("0\n")
    options = ["--omit-keys-from", tmp_path / "keys"]
    assert sort_to_rows(tmp_path, path, *options, "--where", "score IS VALID", key="score")[1:] == [["3", "2"]]
    arguments = ["sort-file", path, tmp_path / "b.csv", "--key", "score", *options]
    assert "has no value in the key field" in run_pipesort(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_unnamed_presence_byte_can_be_a_key_of_totals(tmp_path):
    path = write_duckdb_file(tmp_path / "a.parquet", "FROM (VALUES (0), (NULL), (0)) AS rows(score)")
    schema = tmp_path / "schema.toml"
    field = 'name = "score"\noffset = 0\nlength = 4\ntype = "int-be"\npresent_offset = 4\n'
    schema.write_text(f"record_size = 5\n[[fields]]\n{field}")
    arguments = ["--schema", schema, "--key", "4:1", "--key", "score", "--count"]
    run_pipesort("sort-file", path, tmp_path / "b.csv", *arguments)
    assert [row[1:] for row in parse_csv((tmp_path / "b.csv").read_bytes())[1:]] == [["", "1"], ["0", "2"]]


def test_derived_schema_keeps_binary_values_and_nullable_floats(tmp_path):
    query = r"""FROM (VALUES (1, '\xFF\x00'::BLOB, 'nan'::DOUBLE), (2, 'a '::BLOB, 1e300), (3, NULL, NULL),
        (4, ''::BLOB, '-inf'::DOUBLE), (5, 'a'::BLOB, 0)) AS rows(id, data, score)"""
    path = write_duckdb_file(tmp_path / "a.parquet", query)
    expected_rows = [["1", "ff00", "nan"], ["2", "6120", "1e+300"], ["3", "", ""], ["4", "", "-inf"], ["5", "61", "0"]]
    assert sort_to_rows(tmp_path, path)[1:] == expected_rows
    for key, expected_ids in [("score", "34521"), ("score:desc", "31254"), ("data", "43521")]:
        assert "".join(row[0] for row in sort_to_rows(tmp_path, path, key=key)[1:]) == expected_ids
    assert [row[0] for row in sort_to_rows(tmp_path, path, "--where", "score = 0")[1:]] == ["5"]
    totals = sort_to_rows(tmp_path, path, "--count", key="score")
    assert totals[:3] == [["score_present", "score", "count"], ["", "", "1"], ["B", "-inf", "1"]]
    run_pipesort("sort-file", path, tmp_path / "b.parquet", "--key", "id", "--where", "id > 0")
    run_writer_program(
        """
        tables = [pq.read_table(path) for path in paths]
        assert tables[0].schema.types == tables[1].schema.types
        assert repr(tables[0].to_pylist()) == repr(tables[1].to_pylist())
        """,
        path,
        tmp_path / "b.parquet",
    )


def test_derived_schema_holds_the_values_of_all_files(tmp_path):
    queries = [
        "SELECT 1 AS id, 'a' AS name, 1.5 AS price, 7 AS count",
        "SELECT NULL::BIGINT AS count, 12345.678 AS price, 'longer' AS NAME, 9000000000 AS id",
        "SELECT 'x' AS id, 'a' AS name, 1.5 AS price, 7 AS count",
    ]
    paths = [write_duckdb_file(tmp_path / f"{index}.parquet", query) for index, query in enumerate(queries)]
    expected_rows = [["1", "a", "1.500", "7"], ["9000000000", "longer", "12345.678", ""]]
    assert sort_to_rows(tmp_path, *paths[:2])[1:] == expected_rows
    result = run_pipesort("sort-file", *paths, tmp_path / "x.csv", "--key", "id", expected_exit_code=EXIT_INVALID_INPUT)
    assert 'has another type in column "id"; such files need --schema' in result.stderr


def test_sort_without_a_schema_changes_only_the_order_of_the_rows(tmp_path):
    paths = [write_duckdb_file(tmp_path / "duckdb.parquet", ALL_TYPES_QUERY), tmp_path / "spark.parquet"]
    run_writer_program("pq.write_table(pq.read_table(paths[0]), paths[1], flavor='spark')", *paths)
    keys = ["flag", "small:desc", "huge", "wide", "price", "total:desc", "name", "day", "clock", "moment", "uuid"]
    for path in paths:
        outputs = [tmp_path / f"{path.stem}-{index}.parquet" for index in range(len(keys))]
        for key, output in zip(keys, outputs):
            run_pipesort("sort-file", path, output, "--key", key)
        run_writer_program(
            f"""
            for key, path in zip({keys!r}, paths[1:]):
                expected = sql(f"FROM '{{paths[0]}}' ORDER BY {{key.replace(':', ' ')}} NULLS FIRST").fetchall()
                assert sql(f"FROM '{{path}}'").fetchall() == expected, key
                assert pq.read_schema(path).equals(pq.read_schema(paths[0]), check_metadata=True)
            """,
            path,
            *outputs,
        )


def test_row_group_larger_than_the_memory_is_read_in_pages(tmp_path):
    paths = [tmp_path / "pages.parquet", tmp_path / "huge-page.parquet"]
    run_writer_program(
        """
        table = sql("SELECT i AS id, md5(i::text) || md5((-i)::text) AS name FROM range(900000) n(i)").to_arrow_table()
        pq.write_table(table, paths[0], compression="none")
        pq.write_table(table, paths[1], data_page_size=1 << 30, max_rows_per_page=1 << 30)
        """,
        *paths,
    )
    schema = write_schema(tmp_path / "schema.toml", [Column("id", 0, 4, "uint-be"), Column("name", 4, 64)])
    options = ["--schema", schema, "--key", "id", "--memory", "96MiB"]
    run_pipesort("sort-file", paths[0], tmp_path / "small", *options)
    assert "raise memory" in find_sort_error(tmp_path, paths[1], *options, exit_code=EXIT_REFUSED)
    run_pipesort("sort-file", paths[1], tmp_path / "large", *options[:-1], "1GiB")
    records = (tmp_path / "small").read_bytes()
    assert len(records) == 68 * 900_000 and records == (tmp_path / "large").read_bytes()
