"""Reads Parquet files with DuckDB and pyarrow, which scripts/install-conda-packages.sh installs beside the program."""

import pickle
import subprocess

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
