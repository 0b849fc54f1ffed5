"""Reads and writes Parquet files with DuckDB and pyarrow, which `make test-tools` installs beside the program."""

import pickle
import subprocess
import textwrap

import pytest

from harness.program import BINARY

READER_PYTHON = BINARY.parent / "parquet-readers" / "bin" / "python"
needs_parquet = pytest.mark.skipif(
    not (READER_PYTHON.exists() and BINARY.with_name("pipesort-parquet").exists()), reason="run make parquet test-tools"
)

READER_PROGRAM = """
import pickle, sys
import duckdb, pyarrow.parquet

paths = sys.argv[1:]
files = [pyarrow.parquet.ParquetFile(path, page_checksum_verification=True) for path in paths]
groups = [file.metadata.row_group(index) for file in files for index in range(file.num_row_groups)]
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
pickle.dump({
    "names": files[0].schema_arrow.names,
    "types": [str(column_type) for column_type in files[0].schema_arrow.types],
    "rows": [tuple(row.values()) for file in files for row in file.read().to_pylist()],
    "duckdb_rows": connection.read_parquet(paths).fetchall(),
    "orders": [[(column.column_index, column.descending) for column in group.sorting_columns] for group in groups],
    "row_groups": [group.to_dict() for group in groups],
}, sys.stdout.buffer)
"""


def read_parquet(*paths):
    """Returns the names, types, rows, sort orders and row groups of the files, in which both readers must agree."""
    output = subprocess.run([READER_PYTHON, "-c", READER_PROGRAM, *paths], stdout=subprocess.PIPE, check=True).stdout
    content = pickle.loads(output)
    assert content.pop("duckdb_rows") == content["rows"]
    return content


def run_writer_program(program, *paths):
    """Runs Python code that has `paths`, `pa` and `pq` of pyarrow, and `sql` of DuckDB. Returns what it prints."""
    prelude = (
        "import sys, duckdb, pyarrow as pa, pyarrow.parquet as pq; paths = sys.argv[1:]\n"
        "sql = duckdb.connect(config={'autoinstall_known_extensions': False}).sql\n"
    )
    command = [READER_PYTHON, "-c", prelude + textwrap.dedent(program), *paths]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True, text=True).stdout


def write_duckdb_file(path, query, options=""):
    copy = f"COPY ({query}) TO '{path}' (FORMAT parquet{', ' if options else ''}{options})"
    run_writer_program(f"sql({copy!r})")
    return path


def select_payments(row_count, first_id=0):
    """Returns the query with the rows of harness.feeds.make_payments(), in another order and with further columns."""
    return f"""
        SELECT [i, i] AS tags,
            ((i * 7919 % 1000 - 500) || '.' || lpad((i % 100)::text, 2, '0'))::DECIMAL(9, 2) AS Amount,
            ['Kiosk', 'Shop, North', 'Say "hi"', 'Müller'][i % 4 + 1] AS shop, md5(i::text) AS note, i AS id
        FROM range({first_id}, {first_id + row_count}) AS numbers(i)"""
