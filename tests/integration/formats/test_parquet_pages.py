"""The pages that pipesort encodes have the values, the statistics and the page index that pyarrow finds."""

import io

import pytest
from harness.parquet import needs_parquet, run_writer_program
from harness.program import run_pipesort

pytestmark = needs_parquet

# The dictionaries of the columns stay small, or fill up in the first page, in a later one, or between nulls.
TABLE_QUERY = """
    SELECT i AS id, 7 AS constant, NULL::INTEGER AS nulls, (i // 700)::SMALLINT - 100 AS runs,
        (hash(i, {seed}) % 3000)::INTEGER - 1500 AS few, hash(i, {seed}) AS unsigned,
        CASE WHEN hash(i, 1) % 3 > 0 THEN i // 9 - hash(i, {seed}) % 50 END::BIGINT AS growing,
        CASE WHEN hash(i, 2) % 5 > 0 THEN hash(i, 3) % 2 = 0 END AS flag,
        ['0.5', '-0.25', 'nan', 'inf', NULL][(hash(i, 4) % 5)::INTEGER + 1]::DOUBLE AS special,
        ((hash(i, 5) % 2000000)::HUGEINT - 1000000)::DECIMAL(30, 2) AS amount,
        ['', 'a', 'a' || chr(0), 'abcdefgh', 'abcdefghi', 'ÿ', NULL]
            [(hash(i, 6) % (i // 30000 % 7 + 1))::INTEGER + 1] AS word,
        CASE WHEN i % 4 > 0 THEN 'a common prefix ' || (hash(i, {seed}) % (i // 20 + 1)) END AS name,
        md5(i::text)::UUID AS token, {{'x': CASE WHEN i % 3 > 0 THEN i % 11 END}} AS nested
    FROM range(250000) AS numbers(i)"""

CHECK_PROGRAM = """
    import io
    expected, file = pq.read_table(paths[0]), pq.ParquetFile(paths[1], page_checksum_verification=True)
    assert file.read().drop("special").equals(expected.drop("special"))
    assert not sql(f"FROM '{paths[1]}' EXCEPT ALL FROM '{paths[0]}'").fetchall()
    assert file.num_row_groups > 1
    for index in range(file.num_row_groups):
        pq.write_table(file.read_row_group(index), reference := io.BytesIO())
        groups = file.metadata.row_group(index), pq.ParquetFile(reference).metadata.row_group(0)
        actual, expected = ([column["statistics"] for column in group.to_dict()["columns"]] for group in groups)
        assert actual == expected
"""


def read_varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def read_thrift_value(stream, type_code=12):
    """Reads the types of Thrift's compact protocol that the metadata has. A struct is a dictionary by field number."""
    if type_code in (1, 2, 3):
        return stream.read(1)[0]
    if type_code in (4, 5, 6):
        number = read_varint(stream)
        return number >> 1 ^ -(number & 1)
    if type_code == 8:
        return stream.read(read_varint(stream))
    if type_code == 9:
        size, element_code = divmod(stream.read(1)[0], 16)
        return [read_thrift_value(stream, element_code) for _ in range(size if size < 15 else read_varint(stream))]
    fields, number = {}, 0
    while header := stream.read(1)[0]:
        delta, field_code = divmod(header, 16)
        number = number + delta if delta else read_thrift_value(stream, 4)
        fields[number] = field_code == 1 if field_code <= 2 else read_thrift_value(stream, field_code)
    return fields


def list_indexed_pages(path, column_index):
    """Returns the first row, the minimum, the maximum and the null count of each page of a column."""
    data = path.read_bytes()
    footer = read_thrift_value(io.BytesIO(data[-8 - int.from_bytes(data[-8:-4], "little"):]))
    pages, first_row = [], 0
    for group in footer[4]:
        chunk = group[1][column_index]
        offsets, bounds = (read_thrift_value(io.BytesIO(data[chunk[number]:])) for number in (4, 6))
        pages += zip([first_row + page[3] for page in offsets[1]], bounds[2], bounds[3], bounds[5], strict=True)
        first_row += group[3]
    return pages


@pytest.mark.parametrize("seed, thread_count", [(0, 1), (1, 4)])
def test_pages_have_exact_values_and_bounds(tmp_path, seed, thread_count):
    paths = [tmp_path / "input.parquet", tmp_path / "output.parquet"]
    run_writer_program(f"pq.write_table(sql({TABLE_QUERY.format(seed=seed)!r}).to_arrow_table(), paths[0])", *paths)
    run_pipesort("sort-file", *paths, "--key", "id", "--threads", thread_count)
    run_writer_program(CHECK_PROGRAM, *paths)
    for name, column_index in [("word", 10), ("name", 11)]:
        pages = list_indexed_pages(paths[1], column_index)
        program = f"""
            values, pages = pq.read_table(paths[0])[{name!r}].to_pylist(), {pages!r}
            for (first, *bounds), end in zip(pages, [page[0] for page in pages[1:]] + [len(values)]):
                present = [value.encode() for value in values[first:end] if value is not None]
                assert bounds == [min(present, default=b""), max(present, default=b""), end - first - len(present)]
            """
        assert len(pages) > 10
        run_writer_program(program, *paths)
