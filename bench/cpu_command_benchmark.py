#!/usr/bin/env python3
"""Times verify, export, put, get and mount on one worker on tmpfs, and import --parity on four.

Each run uses new clusters and a new seed, and prints one line of JSON. Each command has its rate in GB/s, and that rate
divided by its limit: a parallel copy of the same data if it writes files, and otherwise a parallel read. The commands
check their data against the dataset's checksums, and the new datasets are verified.
"""

import argparse
import json
import os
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


WRITING_COMMANDS = ("export", "put", "import --parity")


def time_command(cluster: LocalCluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments)
    return time.monotonic() - start_time


def time_mount(cluster: LocalCluster, reader_count: int, flags: int = os.O_RDONLY) -> float:
    """Each reader reads its own part of the partition, through a new mount and so without the page cache."""
    with ExitStack() as teardown:
        directory = mount_local_directory(cluster, cluster.get_process("worker", 0)["name"], teardown)
        seconds = measure_copy_seconds(sorted(directory.iterdir()), reader_count, flags=flags)
    return seconds


def time_import(binary: Path, arguments: argparse.Namespace) -> float:
    with run_loaded_cluster(binary, Case(worker_count=4), arguments) as cluster:
        paths = list_data_files(cluster)
        for path in paths:
            os.link(path, path.parents[2] / "import" / path.name)
        # It touches the memory for the new files.
        measure_copy_rate(cluster, paths, arguments.cores)
        seconds = time_command(cluster, "import", "imported", "--glob", "*", "--parity")
        cluster.run("verify", "imported")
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
            f"mount, {arguments.cores} with O_DIRECT": time_mount(cluster, arguments.cores, os.O_DIRECT),
            "copy": arguments.input_gb / measure_copy_rate(cluster, paths, arguments.cores),
            "export": time_command(cluster, "export", "sorted", "files"),
        }
        cluster.run("unexport", "files")
        seconds["put"] = time_command(cluster, "put", "uploaded", *paths, "--replicas", 1)
        cluster.run("verify", "uploaded", "--input", "input")
    seconds["import --parity"] = time_import(binary, arguments)
    limits = {name: seconds["copy" if name in (*WRITING_COMMANDS, "copy") else "read"] for name in seconds}
    return {name: [round(arguments.input_gb / value, 1), round(limits[name] / value, 2)]
            for name, value in seconds.items()}


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    for binary in prepare_runs(arguments):
        print(json.dumps({"binary": str(binary), **measure_commands(binary, arguments)}), flush=True)


if __name__ == "__main__":
    main()
