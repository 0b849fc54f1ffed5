#!/usr/bin/env python3
"""Times the same commands on a plain and a compressed dataset on tmpfs, where the processors are the limit.

Each run uses a new cluster with TLS and a new seed, verifies the outputs, and prints one line of JSON. Each command has
its seconds for the plain and for the compressed dataset, and their ratio. With --cores 2, the workers are short of CPU.
"""

import argparse
import json
import secrets
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from cpu_benchmark import Case, create_parser, prepare_runs, remove_dataset, run_loaded_cluster
from cpu_command_benchmark import time_command


def time_commands(cluster: LocalCluster, arguments: argparse.Namespace, seed: int, option: str) -> Document:
    protection = ["--parity"] if arguments.nodes >= 4 else ["--replicas=1"]
    content = ["--records", int(arguments.input_gb * 1e7), "--distribution", arguments.distribution, "--seed", seed]
    cluster.run("generate", "records", *content, "--replicas=1", option)
    output_path = cluster.directory / "download"
    seconds = {
        "sort": time_command(cluster, "sort", "records", "sorted", "--key=0:10", *protection),
        "verify": time_command(cluster, "verify", "sorted", "--input", "records"),
        "get": time_command(cluster, "get", "sorted", output_path),
    }
    output_path.unlink()
    cluster.run("rm", "records")
    remove_dataset(cluster, "sorted", kept_paths=[])
    return seconds


def compare_commands(binary: Path, arguments: argparse.Namespace) -> Document:
    with run_loaded_cluster(binary, Case(worker_count=arguments.nodes, is_protected=True), arguments) as cluster:
        remove_dataset(cluster, "input", kept_paths=[])
        seed = secrets.randbits(31)
        # The first pass touches the memory.
        options = ("--no-compress", "--compress", "--no-compress")
        _, compressed, plain = (time_commands(cluster, arguments, seed, option) for option in options)
    return {name: [round(value, 2) for value in (plain[name], seconds, seconds / plain[name])]
            for name, seconds in compressed.items()}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=6, help="from 4 on, the output has parity")
    parser.add_argument("--distribution", default="transactions")
    arguments = parser.parse_args()
    for binary in prepare_runs(arguments):
        print(json.dumps({"binary": str(binary), **compare_commands(binary, arguments)}), flush=True)


if __name__ == "__main__":
    main()
