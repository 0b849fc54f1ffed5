#!/usr/bin/env python3
"""Times joins on a local cluster, beside the time that its disks need and beside DuckDB, and verifies each output."""

import argparse
import json
import os
import subprocess
import time
from dataclasses import dataclass, replace

from benchmark_cluster import Document, LocalCluster
from dataset_cluster import create_parser, run_cluster
from profiles import MIB, PROFILES, Profile
from query_data import MAX_AMOUNT, RECORD_TYPE, write_payments

# How each dataset is sorted from the payments.
DATASETS = {
    "by_merchant": ["--key", "merchant"],
    "merchants": ["--key", "merchant", "--count"],
    "by_card": ["--key", "card"],
    "statement": ["--key", "card", "--where", f"amount < {MAX_AMOUNT * 9 // 10}"],
}
DUCKDB_PROGRAM = "import duckdb, sys; duckdb.connect().execute(sys.argv[1])"


@dataclass(frozen=True)
class Join:
    left: str
    right: str
    type: str
    sql_operator: str


JOINS = {
    "frequent_left": Join("by_merchant", "merchants", "inner", "JOIN"),
    "frequent_right": Join("merchants", "by_merchant", "inner", "JOIN"),
    "full": Join("by_card", "statement", "full", "FULL JOIN"),
    "left_only": Join("by_card", "statement", "left-only", "ANTI JOIN"),
}


def compute_disk_seconds(cluster: LocalCluster, profile: Profile, join: Join, output_factor: float) -> float:
    """Returns the time to read both inputs and to write the output with its protection."""
    sizes = {dataset["name"]: int(dataset["stored_bytes"]) for dataset in cluster.run_json("ls")["datasets"]}
    byte_count = sizes[join.left] + sizes[join.right] + output_factor * sizes["output"]
    return byte_count / (len(cluster.list_disks()) * profile.disk_count * profile.disk_rate)


def time_duckdb(arguments: argparse.Namespace, cluster: LocalCluster, profile: Profile, join: Join) -> float:
    """It has the cores and the memory of all workers. Its output is not sorted."""
    paths = [cluster.directory / f"{name}.parquet" for name in (join.left, join.right)]
    for path in paths:
        if not path.exists():
            cluster.run("get", path.stem, path)
    script = f"SET threads = {len(os.sched_getaffinity(0))}; SET preserve_insertion_order = false; "
    script += f"SET memory_limit = '{arguments.nodes * profile.memory_bytes}B'; SET temp_directory = 'temporary'; "
    script += "SET enable_progress_bar = false; "
    query = f"FROM '{paths[0]}' {join.sql_operator} '{paths[1]}' USING ({DATASETS[join.left][1]})"
    script += f"COPY ({query}) TO 'output.parquet' (COMPRESSION uncompressed)"
    start_seconds = time.monotonic()
    subprocess.run([arguments.duckdb_python, "-c", DUCKDB_PROGRAM, script], cwd=cluster.directory, check=True)
    seconds = time.monotonic() - start_seconds
    (cluster.directory / "output.parquet").unlink()
    return round(seconds, 2)


def time_join(cluster: LocalCluster, profile: Profile, join: Join, options: list[str]) -> Document:
    cluster.set_all_disk_rates(profile.disk_rate)
    status = cluster.run_json("join", join.left, join.right, "output", "--type", join.type, *options)
    cluster.set_all_disk_rates(0)
    cluster.run("verify", "output", "--input", join.left, "--input", join.right)
    result: Document = {
        "seconds": round(status["elapsed_seconds"], 2),
        "cpu_seconds": round(sum(node["cpu_seconds"] for node in status["nodes"]), 2),
        "phases": {name: round(seconds, 2) for name, seconds in status["phases"].items()},
    }
    if profile.disk_rate:
        # A ring of up to 16 workers has two parity units in each row.
        ring_size = min(16, len(cluster.list_disks()))
        output_factor = ring_size / (ring_size - 2) if "--parity" in options else int(options[0].split("=")[1])
        disk_seconds = compute_disk_seconds(cluster, profile, join, output_factor)
        result["disk_time_ratio"] = round(status["elapsed_seconds"] / disk_seconds, 3)
        disks = [disk for node in status["nodes"] for disk in node["disks"]]
        result["max_busy_seconds"] = round(max(disk["busy_seconds"] for disk in disks), 1)
        for name in ("busy_seconds", "seek_count", "bytes_read", "bytes_written"):
            result[f"mean_{name}"] = round(sum(disk[name] for disk in disks) / len(disks), 1)
    cluster.run("rm", "output")
    return result


def main() -> None:
    parser = create_parser(__doc__, default_node_count=4)
    parser.add_argument("--join", action="append", choices=JOINS, help="default: all")
    parser.add_argument("--protection", default="--replicas=1", help="of inputs and output: --replicas=N or --parity")
    parser.add_argument("--compress", action="store_true", help="inputs and output")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--duckdb-python", help="a Python that has DuckDB; for the profile unthrottled")
    parser.add_argument("--memory-mb", type=int, help="of each worker; default: the profile's")
    arguments = parser.parse_args()
    if arguments.memory_mb:
        PROFILES[arguments.profile] = replace(PROFILES[arguments.profile], memory_bytes=arguments.memory_mb * MIB)
    options = [arguments.protection, "--compress" if arguments.compress else "--no-compress"]
    names = arguments.join or list(JOINS)
    with run_cluster(arguments) as (cluster, profile):
        directory = cluster.directory
        write_payments(directory, int(profile.input_bytes * arguments.nodes) // RECORD_TYPE.itemsize)
        cluster.set_all_disk_rates(0)
        layout = ["--schema", directory / "schema.toml", "--record-format", "binary"]
        cluster.run("put", "input", directory / "input.dat", "--replicas=1", *layout)
        (directory / "input.dat").unlink()
        sort_seconds = {
            name: cluster.run_json("sort", "input", name, *DATASETS[name], *options)["elapsed_seconds"]
            for name in {dataset for name in names for dataset in (JOINS[name].left, JOINS[name].right)}
        }
        cluster.run("rm", "input")
        for name in names * arguments.runs:
            join = JOINS[name]
            result = {"join": name, **time_join(cluster, profile, join, options)}
            if arguments.duckdb_python:
                result["sort_seconds"] = round(sort_seconds[join.left] + sort_seconds[join.right], 2)
                result["duckdb_seconds"] = time_duckdb(arguments, cluster, profile, join)
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
