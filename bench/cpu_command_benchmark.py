#!/usr/bin/env python3
"""Times verify, export, put, get and mount on one worker on tmpfs, against a parallel read or copy of the same data.

Each run uses a new cluster and a new seed, and prints one line of JSON with rates in GB/s. The commands check their
data against the dataset's checksums, and the uploaded dataset is verified.
"""

import argparse
import json
import time
from contextlib import ExitStack
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from cpu_benchmark import (
    Case,
    create_parser,
    list_data_files,
    measure_copy_rate,
    prepare_runs,
    run_loaded_cluster,
    sort_input,
)
from handover_benchmark import mount_local_directory
from parallel_copy import measure_copy_seconds


def time_command(cluster: LocalCluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments)
    return time.monotonic() - start_time


def time_mount(cluster: LocalCluster, reader_count: int) -> float:
    """Each reader reads its own part of the partition, through a new mount and so without the page cache."""
    with ExitStack() as teardown:
        directory = mount_local_directory(cluster, cluster.get_process("worker", 0)["name"], teardown)
        seconds = measure_copy_seconds(sorted(directory.iterdir()), reader_count)
    return seconds


def measure_commands(binary: Path, arguments: argparse.Namespace) -> Document:
    with run_loaded_cluster(binary, Case(), arguments) as cluster:
        paths = list_data_files(cluster)
        sort_input(cluster, Case(), "sorted")
        seconds = {
            "read": measure_copy_seconds(paths, arguments.cores),
            "verify": time_command(cluster, "verify", "sorted", "--input", "input"),
            "get": time_command(cluster, "get", "sorted", "/dev/null"),
            "mount, 1 reader": time_mount(cluster, 1),
            f"mount, {arguments.cores} readers": time_mount(cluster, arguments.cores),
            "copy": arguments.input_gb / measure_copy_rate(cluster, paths, arguments.cores),
            "export": time_command(cluster, "export", "sorted", "files"),
        }
        cluster.run("unexport", "files")
        seconds["put"] = time_command(cluster, "put", "uploaded", *paths, "--replicas", 1)
        cluster.run("verify", "uploaded", "--input", "input")
    return {name: round(arguments.input_gb / value, 1) for name, value in seconds.items()}


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    for binary in prepare_runs(arguments):
        print(json.dumps({"binary": str(binary), **measure_commands(binary, arguments)}), flush=True)


if __name__ == "__main__":
    main()
