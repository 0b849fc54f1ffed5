#!/usr/bin/env python3
"""Times sort-file, with and without filters and totals, and optionally DuckDB and Polars, from files to files.

Each peer gets its fastest format: uncompressed Parquet for DuckDB, and uncompressed Arrow for Polars. Neither sorts
stably or syncs its output. Polars runs only the plain sort, has no memory limit, and is timed without its start.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from query_data import RECORD_TYPE, TENTH_CONDITION, write_payments

SELECTIONS = {
    "sort": "* FROM input ORDER BY card",
    "keep_all": "* FROM input WHERE amount >= 0 ORDER BY card",
    "erase": "* FROM input WHERE card NOT IN (FROM read_csv('keys.txt', columns={key_columns})) ORDER BY card",
    "project": "card, amount FROM input ORDER BY card",
    "keep_tenth": f"* FROM input WHERE {TENTH_CONDITION} ORDER BY card",
    "totals": "merchant, sum(amount), count(*) FROM input GROUP BY 1 ORDER BY 1",
}
POLARS_CONVERSION = "import polars; polars.read_parquet('input.parquet').write_ipc('input.arrow')"
POLARS_SORT = """
import time, polars
start_seconds = time.monotonic()
polars.read_ipc('input.arrow').sort('card').write_ipc('output')
print(time.monotonic() - start_seconds)
"""


def time_command(directory: Path, *arguments: object) -> tuple[float, str]:
    start_seconds = time.monotonic()
    process = subprocess.run(list(map(str, arguments)), cwd=directory, check=True, stdout=subprocess.PIPE, text=True)
    return round(time.monotonic() - start_seconds, 3), process.stdout


def get_key_type(arguments: argparse.Namespace) -> str:
    return "UBIGINT" if arguments.integer_columns else "VARCHAR"


def convert_to_parquet(arguments: argparse.Namespace, directory: Path, layout: list[object]) -> None:
    time_command(directory, arguments.binary, "sort-file", "input.dat", "input.csv", *layout, "--key", "memo")
    key_type = get_key_type(arguments)
    types = {"card": key_type, "merchant": key_type, "amount": "BIGINT", "memo": "VARCHAR"}
    words = [f"('0x' || substr(memo, {1 + 16 * index}, 16))::UBIGINT AS memo_{index}" for index in range(8)]
    memo = ", ".join(words) if arguments.integer_columns else "unhex(memo) AS memo"
    rows = f"SELECT card, merchant, amount, {memo} FROM read_csv('input.csv', header=true, columns={types})"
    time_command(directory, arguments.duckdb, "-c", f"COPY ({rows}) TO 'input.parquet' (COMPRESSION uncompressed)")
    (directory / "input.csv").unlink()


def time_duckdb(arguments: argparse.Namespace, directory: Path, name: str) -> float:
    script = f"SET threads = {arguments.threads}; SET memory_limit = '{arguments.memory}'; "
    script += "SET temp_directory = 'temporary'; CREATE VIEW input AS FROM 'input.parquet'; "
    selection = SELECTIONS[name].format(key_columns={"card": get_key_type(arguments)})
    script += f"COPY (SELECT {selection}) TO 'output' (FORMAT parquet, COMPRESSION uncompressed)"
    return time_command(directory, arguments.duckdb, "-c", script)[0]


def time_peers(arguments: argparse.Namespace, directory: Path, name: str) -> Iterator[tuple[str, float]]:
    if arguments.duckdb:
        yield "duckdb", time_duckdb(arguments, directory, name)
        (directory / "output").unlink()
    if arguments.polars_python and name == "sort":
        yield "polars", round(float(time_command(directory, arguments.polars_python, "-c", POLARS_SORT)[1]), 3)
        (directory / "output").unlink()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--query", choices=SELECTIONS, action="append", help="repeatable; default: all")
    parser.add_argument("--records", type=int, default=10**7)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--threads", type=int, default=8, help="all programs are restricted to this many cores")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--duckdb", type=Path, help="its command-line program")
    parser.add_argument("--polars-python", type=Path, help="an interpreter that has Polars; needs --duckdb")
    parser.add_argument("--integer-columns", action="store_true", help="the peers get all fields as 64-bit integers")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    if arguments.polars_python and not arguments.duckdb:
        parser.error("--polars-python needs --duckdb, which converts the input")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.threads])
    arguments.binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory_name:
        directory = Path(directory_name)
        queries = write_payments(directory, arguments.records)
        layout: list[object] = ["--schema", "schema.toml", "--record-format", "binary", "--quiet"]
        if arguments.duckdb:
            convert_to_parquet(arguments, directory, layout)
        if arguments.polars_python:
            time_command(directory, arguments.polars_python, "-c", POLARS_CONVERSION)
        limits = ["--memory", arguments.memory, "--threads", arguments.threads]
        command = [arguments.binary, "sort-file", "input.dat", "output", "--json", *layout, *limits]
        read_command = ["dd", "if=input.dat", "of=/dev/null", "bs=1M", "status=none"]
        times: dict[str, list[float]] = {"input_bytes": [arguments.records * RECORD_TYPE.itemsize]}
        for _ in range(arguments.runs):
            times.setdefault("read", []).append(time_command(directory, *read_command)[0])
            for name in arguments.query or queries:
                query = queries[name]
                seconds, output = time_command(directory, *command, *query.options)
                if json.loads(output)["record_count"] != query.expected_record_count:
                    raise RuntimeError(f"query {name} gave {output}, expected count={query.expected_record_count}")
                times.setdefault(name, []).append(seconds)
                (directory / "output").unlink()
                for peer, seconds in time_peers(arguments, directory, name):
                    times.setdefault(f"{name}_{peer}", []).append(seconds)
        print(json.dumps(times))


if __name__ == "__main__":
    main()
