#!/usr/bin/env python3
"""Times every command once, on a new local cluster on tmpfs, and prints one line of JSON with the seconds.

The records have 61 bytes and named fields, and their accounts follow Zipf's law, unlike those of the other benchmarks.
With few --records, the times are the commands' fixed latencies.
"""

import argparse
import json
import os
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy

from benchmark_cluster import Document, LocalCluster
from cpu_benchmark import create_parser, prepare_runs
from handover_benchmark import mount_local_directory, time_consumer
from query_data import BATCH_RECORD_COUNT, format_numbers, write_schema

FIELDS = {"region": ("S5", "text"), "account": ("S16", "text"), "time": ("<i8", "int-le"), "amount": ("<i4", "int-le"),
          "note": ("S28", "text")}
RECORD_TYPE = numpy.dtype([(name, numpy_type) for name, (numpy_type, _) in FIELDS.items()])
LOOKUP_KEY_COUNT = 1000
KEY = "--key account --key time"
# They run in this order, in the directory of the input files.
DATA_COMMANDS = (
    "put input input.dat --schema schema.toml",
    f"sort input sorted {KEY}",
    "sort input by-region --key region --key amount:desc",
    "rm by-region",
    f"sort input compressed {KEY} --compress",
    "sort input totals --key account --sum amount --count",
    "sort input latest --key account --unique last",
    "sort input large --key amount --where amount>900000",
    f"sort sorted large merged {KEY}",
    "rm merged",
    "join sorted latest joined --key-prefix 1 --fields account,amount,right_amount",
    "rm joined",
    "verify sorted --input input",
    "verify compressed",
    "get sorted /dev/null",
    "get compressed /dev/null",
    "get sorted /dev/null --where amount>990000",
    "get sorted /dev/null --equals 0000000000000777",
    "get sorted /dev/null --keys-from keys.txt",
    "get sorted output.csv",
    "put from-csv output.csv --schema schema.toml",
    "rm from-csv",
    "get sorted output.zst",
    "put from-zstd output.zst --schema schema.toml",
    "rm from-zstd",
    "export sorted files",
    "unexport files",
    "export sorted files --format csv --compression zstd",
    "unexport files --older-than 1ms",
    "import in-place --glob * --schema schema.toml",
    "import copied --glob * --schema schema.toml --parity",
    "expire --prefix copied --older-than 1ms",
    "generate generated --record-size {record_size} --records {record_count}",
    "rm generated",
    "repair",
    "repair --scrub",
    f"sort-file input.dat output.dat --schema schema.toml {KEY}",
    "sort-file input.dat output.dat --schema schema.toml --key region --replace",
    f"sort-file output.csv output.dat --schema schema.toml {KEY} --replace",
    "rm in-place",
    "nodes retire {worker}",
    "nodes undrain {worker}",
)
CONTROL_COMMANDS = (
    "--version",
    "ls",
    "jobs",
    "nodes",
    "schema sorted",
    "manifest sorted",
    "plan input",
    "plan --profile ledger --nodes 400",
    f"sort input unused {KEY} --dry-run",
    "sort input detached --key note --job-id detached --detach",
    "wait detached",
    "status detached",
    "status detached --breakdown",
    "generate cancelled --records 1e7 --job-id cancelled --detach",
    "cancel cancelled",
    "calibrate",
    "catalog backup --config {coordinator_config} catalog.bak",
    "credentials create --directory credentials",
    "credentials rotate --directory credentials",
    "credentials token create --directory cluster/credentials --role reader --name reader --output reader",
    "credentials token list",
    "credentials token revoke --name reader",
)


def write_input(record_count: int) -> None:
    """Writes input.dat, schema.toml and keys.txt with a new seed."""
    generator = numpy.random.default_rng()
    with open("input.dat", "wb") as file:
        for first_index in range(0, record_count, BATCH_RECORD_COUNT):
            count = min(BATCH_RECORD_COUNT, record_count - first_index)
            records = numpy.zeros(count, RECORD_TYPE)
            records["region"] = generator.choice([b"north", b"south", b"inner"], count, p=[0.8, 0.15, 0.05])
            records["account"] = format_numbers(generator.zipf(1.1, count) % 10**16)
            records["time"] = 17 * 10**14 + 1000 * numpy.arange(first_index, first_index + count)
            records["amount"] = generator.integers(-10**6, 10**6, count)
            records["note"] = numpy.char.add(b"invoice no. ", format_numbers(generator.integers(0, 10**9, count)))
            file.write(records.tobytes())
    Path("keys.txt").write_bytes(b"\n".join(format_numbers(generator.integers(1000, 10**6, LOOKUP_KEY_COUNT))))
    write_schema(Path("schema.toml"), FIELDS)


def time_commands(binary: Path, arguments: argparse.Namespace) -> Document:
    cluster = LocalCluster(binary, Path("cluster").resolve())
    seconds: Document = {}

    def time_command(command: str, **values: object) -> None:
        start_time = time.monotonic()
        cluster.run(*(word.format(**values) for word in command.split()))
        seconds[command] = round(time.monotonic() - start_time, 3)

    time_command(f"cluster start --directory cluster --nodes {arguments.nodes} --memory {arguments.memory} --tls")
    try:
        worker = cluster.get_process("worker", 0)
        os.link("input.dat", Path(worker["disks"][0]) / "import" / "input.dat")
        for command in (*DATA_COMMANDS, *CONTROL_COMMANDS):
            time_command(command, record_size=RECORD_TYPE.itemsize, record_count=count_records(arguments),
                         worker=worker["name"], coordinator_config=cluster.get_process("coordinator", 0)["config"])
        with ExitStack() as teardown:
            start_time = time.monotonic()
            directory = mount_local_directory(cluster, worker["name"], teardown)
            seconds["mount"] = round(time.monotonic() - start_time, 3)
            seconds["cat of the mounted dataset"] = round(time_consumer(directory.parents[1] / "sorted")[1], 3)
    finally:
        time_command("cluster stop --directory cluster")
    return seconds


def count_records(arguments: argparse.Namespace) -> int:
    return int(arguments.input_gb * 1e9) // RECORD_TYPE.itemsize


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--memory", default="256MiB", help="of each worker")
    parser.set_defaults(input_gb=1)
    arguments = parser.parse_args()
    for binary in [path.resolve() for path in prepare_runs(arguments)]:
        with tempfile.TemporaryDirectory(prefix="pipesort-", dir=arguments.directory) as directory:
            os.chdir(directory)
            write_input(count_records(arguments))
            print(json.dumps({"binary": str(binary), **time_commands(binary, arguments)}), flush=True)


if __name__ == "__main__":
    main()
