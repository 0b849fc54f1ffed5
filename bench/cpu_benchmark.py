#!/usr/bin/env python3
"""Times sorts on tmpfs, where the processors are the limit, against a parallel copy of their input.

Each run of a case uses a new cluster and a new seed, verifies the output, and prints one line of JSON. An untimed sort
first touches the memory. The limit is the rate of the copy, or half of it if the data exceeds the memory.
"""

import argparse
import json
import os
import secrets
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from glob import glob
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from parallel_copy import measure_copy_seconds

DELETION_TIMEOUT_SECONDS = 120
# The kernel frees a file's memory after its name has disappeared.
RELEASE_SECONDS = 0.5


@dataclass(frozen=True)
class Case:
    worker_count: int = 1
    disk_count: int = 4
    # The input's size divided by the memory of all workers.
    memory_ratio: float = 0.6
    # With TLS and parity.
    is_protected: bool = False
    record_size: int = 100
    keys: tuple[str, ...] = ("0:10",)


CASES = {
    "memory": Case(),
    "memory-16-disks": Case(disk_count=16),
    "spill": Case(memory_ratio=8),
    "spill-16-disks": Case(disk_count=16, memory_ratio=8),
    "reread": Case(memory_ratio=1.6),
    "four-workers": Case(worker_count=4),
    "four-workers-spill": Case(worker_count=4, memory_ratio=8),
    "four-workers-protected": Case(worker_count=4, is_protected=True),
    "short-records": Case(record_size=16, memory_ratio=0.5),
    "typed-keys": Case(keys=("0:8:int-le", "8:4:uint-be:desc", "12:4:int-be")),
}


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--input-gb", type=float, default=8)
    parser.add_argument("--cores", type=int, default=16, help="all processes together are restricted to this many")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--binary", type=Path, action="append", help="repeat it to alternate between versions")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="on tmpfs")
    return parser


def prepare_runs(arguments: argparse.Namespace) -> list[Path]:
    """Restricts this process and its later children to --cores, and returns the binary of each run."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    binaries: list[Path] = arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "pipesort"]
    return binaries * int(arguments.runs)


@contextmanager
def run_loaded_cluster(binary: Path, case: Case, arguments: argparse.Namespace) -> Iterator[LocalCluster]:
    """Starts a new cluster with the dataset `input`, and destroys it on exit."""
    input_bytes = arguments.input_gb * 1e9
    cluster = LocalCluster(binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)))
    options = ["--nodes", case.worker_count, "--disks", case.disk_count]
    options += ["--threads", max(1, arguments.cores // case.worker_count)]
    options += ["--memory", int(input_bytes / case.memory_ratio / case.worker_count), *["--tls"] * case.is_protected]
    try:
        cluster.start(*options)
        shape = ["--record-size", case.record_size, "--records", int(input_bytes) // case.record_size]
        cluster.run("generate", "input", *shape, "--replicas", 1, "--seed", secrets.randbits(31))
        yield cluster
    finally:
        cluster.destroy()


def list_data_files(cluster: LocalCluster) -> list[Path]:
    """Unlike Path.glob(), glob() skips a directory that is deleted meanwhile."""
    return [Path(path) for disks in cluster.list_disks() for disk in disks for path in glob(f"{disk}/data/*/*.dat")]


def measure_copy_rate(cluster: LocalCluster, paths: list[Path], core_count: int) -> float:
    """Returns the GB/s of the faster of two copies. The first also touches the memory for later files."""
    seconds = min(measure_copy_seconds(paths, core_count, cluster.directory) for _ in range(2))
    return sum(path.stat().st_size for path in paths) / seconds / 1e9


def sort_input(cluster: LocalCluster, case: Case, output_name: str = "output") -> Document:
    options = [f"--key={key}" for key in case.keys] + (["--parity"] if case.is_protected else ["--replicas=1"])
    return cluster.run_json("sort", "input", output_name, *options)


def remove_dataset(cluster: LocalCluster, name: str, kept_paths: list[Path]) -> None:
    """Returns when the workers have deleted its files, so that this does not overlap with the next measurement."""
    cluster.run("rm", name)
    deadline = time.monotonic() + DELETION_TIMEOUT_SECONDS
    while set(list_data_files(cluster)) - set(kept_paths):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{name} still has files after timeout={DELETION_TIMEOUT_SECONDS} s")
        time.sleep(0.1)
    time.sleep(RELEASE_SECONDS)


def measure_case(binary: Path, case: Case, arguments: argparse.Namespace) -> Document:
    with run_loaded_cluster(binary, case, arguments) as cluster:
        input_paths = list_data_files(cluster)
        sort_input(cluster, case)
        remove_dataset(cluster, "output", input_paths)
        copy_rate = measure_copy_rate(cluster, input_paths, arguments.cores)
        status = sort_input(cluster, case)
        cluster.run("verify", "output", "--input", "input")
    rate = arguments.input_gb / status["elapsed_seconds"]
    return {
        "gb_per_second": round(rate, 2),
        "copy_gb_per_second": round(copy_rate, 1),
        "fraction_of_limit": round(rate / copy_rate * (2 if case.memory_ratio > 1 else 1), 2),
        "cpu_seconds_per_gb": round(sum(node["cpu_seconds"] for node in status["nodes"]) / arguments.input_gb, 2),
        "phases": {name: round(value, 2) for name, value in status["phases"].items() if value >= 0.05},
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--case", choices=CASES, action="append", help="repeatable; default: all")
    arguments = parser.parse_args()
    binaries = prepare_runs(arguments)
    for name in arguments.case or CASES:
        for binary in binaries:
            label = {"binary": str(binary)} if len(set(binaries)) > 1 else {}
            print(json.dumps({"case": name, **label, **measure_case(binary, CASES[name], arguments)}), flush=True)


if __name__ == "__main__":
    main()
