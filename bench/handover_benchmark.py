#!/usr/bin/env python3
"""Times the ways to hand a sorted dataset to consumers on its nodes: mount, export, export --replace and unexport.

Each worker has its own mount, and all consumers read their local partitions at once. Prints one line of JSON per step.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from benchmark_cluster import Client
from dataset_cluster import create_generate_options, create_parser, run_cluster
from profiles import RECORD_SIZE, Profile

LOOKUP_COUNT = 50


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, default_node_count=5)
    parser.add_argument("--repeats", type=int, default=3, help="of the reads")
    parser.add_argument(
        "--consumers", type=int, nargs="+", help="nodes that read at once; fewer spare this machine's CPU; default: all"
    )
    parser.add_argument("--mount-only", action="store_true")
    parser.add_argument("--output-replicas", type=int, help="default: that of sort")
    parser.add_argument("--mount-binary", type=Path, action="append", help="repeat it to alternate between versions")
    return parser.parse_args()


def mount_local_directory(cluster: Client, worker: str, teardown: ExitStack) -> Path:
    directory = Path(teardown.enter_context(tempfile.TemporaryDirectory(prefix="pipesort-mount-")))
    process = cluster.spawn("mount", directory, "--worker", worker)
    teardown.callback(cluster.wait_for_output, process)
    teardown.callback(process.terminate)
    assert process.stdout is not None
    process.stdout.readline()
    return directory / ".local" / "sorted"


def time_consumer(directory: Path) -> tuple[int, float]:
    """Returns the bytes and the seconds, which include the listing and the lease."""
    start_time = time.monotonic()
    paths = sorted(directory.iterdir())
    subprocess.run(["cat", *paths], stdout=subprocess.DEVNULL, check=True)
    return sum(path.stat().st_size for path in paths), time.monotonic() - start_time


def time_lookup(path: Path) -> float:
    """Returns the seconds to open the file and read one record."""
    offset = random.randrange(path.stat().st_size // RECORD_SIZE) * RECORD_SIZE
    start_time = time.monotonic()
    with path.open("rb") as file:
        os.pread(file.fileno(), RECORD_SIZE, offset)
        seconds = time.monotonic() - start_time
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return seconds


def compute_layout_bound(cluster: Client, profile: Profile) -> float:
    """Returns the fraction of its disks' rate that the fullest disk leaves to the most uneven partition."""
    bounds = []
    for partition in cluster.run_json("manifest", "sorted")["partitions"]:
        record_counts: Counter[Path] = Counter()
        for file in partition["files"]:
            record_counts[Path(file["locations"][0]["path"]).parent] += file["record_count"]
        bounds.append(record_counts.total() / profile.disk_count / max(record_counts.values()))
    return min(bounds)


def time_mounts(cluster: Client, profile: Profile, consumer_count: int) -> None:
    workers = [node["name"] for node in cluster.run_json("nodes")["nodes"]]
    with ExitStack() as teardown, ThreadPoolExecutor(consumer_count) as executor:
        directories = [mount_local_directory(cluster, worker, teardown) for worker in workers]
        paths = sorted((path for directory in directories for path in directory.iterdir()), key=lambda path: path.name)
        lookup_ms = 1e3 * statistics.median(time_lookup(paths[0]) for _ in range(LOOKUP_COUNT))
        results = list(executor.map(time_consumer, directories))
        # The mount itself compares each partition with its checksum.
        if sum(size for size, _ in results) != cluster.run_json("manifest", "sorted")["record_count"] * RECORD_SIZE:
            raise RuntimeError("the local partitions of all workers do not add up to the dataset")
        rates = sorted(size / seconds for size, seconds in results)
        disk_rate = profile.disk_count * profile.disk_rate
        result = {
            "job": "mount",
            "consumer_count": consumer_count,
            "seconds": round(max(seconds for _, seconds in results), 3),
            "min_and_max_mb_per_second": [round(rates[0] / 1e6, 1), round(rates[-1] / 1e6, 1)],
            "min_fraction_of_disk_rate": round(rates[0] / disk_rate, 3) if disk_rate else None,
            "layout_bound": round(compute_layout_bound(cluster, profile), 3),
            "lookup_ms": round(lookup_ms, 1),
        }
        print(json.dumps(result), flush=True)


def main() -> None:
    arguments = parse_arguments()
    with run_cluster(arguments) as (cluster, profile):
        cluster.run("generate", "input", *create_generate_options(profile, arguments.nodes), "--replicas", 1)
        protection = ["--replicas", str(arguments.output_replicas)] if arguments.output_replicas else []
        jobs = {"sort": ["sort", "input", "sorted", *protection]}
        if not arguments.mount_only:
            export = ["export", "sorted", "files"]
            jobs |= {"export": export, "export --replace": [*export, "--replace"], "unexport": ["unexport", "files"]}
        for label, command in jobs.items():
            seconds = cluster.run_json(*command)["elapsed_seconds"]
            print(json.dumps({"job": label, "seconds": round(seconds, 3)}), flush=True)
            if label == "sort":
                cluster.run("rm", "input")
        variants = product(arguments.mount_binary or [arguments.binary], arguments.consumers or [arguments.nodes])
        for binary, consumer_count in arguments.repeats * list(variants):
            time_mounts(Client(binary, cluster.client_config), profile, consumer_count)


if __name__ == "__main__":
    main()
