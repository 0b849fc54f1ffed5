#!/usr/bin/env python3
"""Times sorts with filters and totals on a local cluster, beside one read of the input, and verifies each output."""

import json

from benchmark_cluster import LocalCluster
from dataset_cluster import create_parser, run_cluster
from query_data import RECORD_TYPE, Query, write_payments


def time_sort(cluster: LocalCluster, disk_rate: float, input_name: str, query: Query, protection: str) -> float:
    cluster.set_all_disk_rates(disk_rate)
    status = cluster.run_json("sort", input_name, "output", protection, *query.options)
    cluster.set_all_disk_rates(0)
    if status["record_count"] != query.expected_record_count:
        raise RuntimeError(f"record_count={status['record_count']}, expected {query.expected_record_count}")
    cluster.run("verify", "output", "--input", input_name)
    cluster.run("rm", "output")
    return float(status["elapsed_seconds"])


def main() -> None:
    parser = create_parser(__doc__, default_node_count=4)
    parser.add_argument("--query", action="append", help="totals, or sorted_erase for sorted input; default: all")
    parser.add_argument("--parity", action="store_true", help="protect the input and the output by parity")
    parser.add_argument("--runs", type=int, default=1)
    arguments = parser.parse_args()
    protection = "--parity" if arguments.parity else "--replicas=1"
    with run_cluster(arguments) as (cluster, profile):
        directory = cluster.directory
        queries = write_payments(directory, int(profile.input_bytes * arguments.nodes) // RECORD_TYPE.itemsize)
        cluster.set_all_disk_rates(0)
        layout = ["--schema", directory / "schema.toml", "--record-format", "binary"]
        cluster.run("put", "input", directory / "input.dat", protection, *layout)
        (directory / "input.dat").unlink()
        names = arguments.query or [*queries, "sorted_erase", "sorted_keep_tenth"]
        if any(name.startswith("sorted_") for name in names):
            cluster.run("sort", "input", "sorted", "--key", "card", protection)
        read_seconds = profile.input_bytes / profile.disk_count / profile.disk_rate if profile.disk_rate else None
        for name in names * arguments.runs:
            input_name = "sorted" if name.startswith("sorted_") else "input"
            query = queries[name.removeprefix("sorted_")]
            seconds = time_sort(cluster, profile.disk_rate, input_name, query, protection)
            reads = round(seconds / read_seconds, 3) if read_seconds else None
            print(json.dumps({"query": name, "seconds": round(seconds, 2), "reads": reads}), flush=True)


if __name__ == "__main__":
    main()
