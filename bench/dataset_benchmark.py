#!/usr/bin/env python3
"""Times put, get, generate, verify, export, import with two replicas and repair against their disk and link bounds.

Each run uses a new cluster and a new seed, and prints one line of JSON per job.
"""

import argparse
import json
import secrets
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from benchmark_cluster import LocalCluster
from profiles import PROFILES, RECORD_SIZE, Profile


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=[name for name, profile in PROFILES.items() if profile.disk_rate])
    parser.add_argument("--nodes", type=int, default=4, help="at least 3")
    parser.add_argument("--input-mb", type=float, help="data per node; default: the profile's")
    parser.add_argument("--record-size", type=int, default=RECORD_SIZE)
    parser.add_argument("--repair-only", action="store_true", help="time only the repair of a generated dataset")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument(
        "--client-directory", type=Path, default=Path("/dev/shm"), help="holds one copy of the data for put and get"
    )
    return parser.parse_args()


def compute_bound_seconds(profile: Profile, disk_passes: float, link_passes: float) -> float:
    """The passes are the bytes that each node must move, as multiples of its data."""
    return profile.input_bytes * max(
        disk_passes / (profile.disk_count * profile.disk_rate), link_passes / profile.link_rate
    )


def print_result(label: str, seconds: float, bound_seconds: float, **details: float) -> None:
    times = {"seconds": round(seconds, 2), "bound_seconds": round(bound_seconds, 2)}
    print(json.dumps({"job": label, **times, "ratio": round(seconds / bound_seconds, 3), **details}), flush=True)


def time_job(
    cluster: LocalCluster, profile: Profile, label: str, disk_passes: float, link_passes: float, *arguments: object
) -> None:
    status = cluster.run_json(*arguments)
    disks = [disk for node in status["nodes"] for disk in node["disks"]]
    print_result(
        label,
        status["elapsed_seconds"],
        compute_bound_seconds(profile, disk_passes, link_passes),
        seeks_per_disk=round(sum(disk["seek_count"] for disk in disks) / len(disks)),
        max_busy_seconds=round(max(disk["busy_seconds"] for disk in disks), 2),
    )


def time_transfer(cluster: LocalCluster, profile: Profile, label: str, passes: float, *arguments: object) -> None:
    """Times the whole client process. The client's own link is not throttled."""
    start_time = time.monotonic()
    cluster.run(*arguments)
    print_result(label, time.monotonic() - start_time, compute_bound_seconds(profile, passes, passes))


def run_transfers(cluster: LocalCluster, profile: Profile, path: Path, record_size: int) -> None:
    """Needs the datasets `input` and `sorted`."""
    time_transfer(cluster, profile, "get, sorted", 1, "get", "sorted", path)
    path.unlink()
    time_transfer(cluster, profile, "get, generated", 1, "get", "input", path)
    for replica_count in (1, 2):
        options = ["--record-size", record_size, "--replicas", replica_count]
        time_transfer(cluster, profile, f"put --replicas {replica_count}", replica_count, "put", "copy", path, *options)
        path.unlink()
        time_transfer(cluster, profile, f"get, after put --replicas {replica_count}", 1, "get", "copy", path)
        cluster.run("verify", "copy", "--input", "input")
        cluster.run("rm", "copy")


def run_jobs(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace) -> None:
    node_count, record_size = arguments.nodes, arguments.record_size
    size_option = ["--record-size", record_size]
    options = [*size_option, "--records", int(profile.input_bytes * node_count) // record_size]
    options += ["--seed", secrets.randbits(32)]
    time_job(cluster, profile, "generate, 2 replicas", 2, 0, "generate", "replicated", *options, "--replicas", 2)
    time_job(cluster, profile, "verify, 2 replicas", 1, 0, "verify", "replicated")
    cluster.run("rm", "replicated")
    time_job(cluster, profile, "generate", 1, 0, "generate", "input", *options, "--replicas", 1)

    cluster.run("sort", "input", "sorted")
    with tempfile.TemporaryDirectory(prefix="pipesort-", dir=arguments.client_directory) as client_directory:
        run_transfers(cluster, profile, Path(client_directory) / "records", record_size)
    cluster.run("rm", "input")
    time_job(cluster, profile, "verify, sorted", 1, 0, "verify", "sorted")
    time_job(cluster, profile, "export, sorted", 2, 0, "export", "sorted", "files")
    cluster.run("rm", "sorted")

    for disks in cluster.list_disks():
        for disk in disks:
            (disk / "export" / "files").rename(disk / "import" / "files")
    import_arguments = ["import", "imported", "--glob", "files", *size_option, "--replicas", 2]
    time_job(cluster, profile, "import, 2 replicas", 2, 1, *import_arguments)
    time_repair(cluster, profile, node_count, "imported")


def run_repair_only(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace) -> None:
    record_count = int(profile.input_bytes * arguments.nodes) // arguments.record_size
    options = ["--record-size", arguments.record_size, "--records", record_count, "--seed", secrets.randbits(32)]
    cluster.run("generate", "replicated", *options, "--replicas", 2)
    time_repair(cluster, profile, arguments.nodes, "replicated")


def time_repair(cluster: LocalCluster, profile: Profile, node_count: int, dataset_name: str) -> None:
    cluster.kill("worker", 0)
    while all(node["state"] == "up" for node in cluster.run_json("nodes")["nodes"]):
        time.sleep(0.1)
    lost_passes = 2 / (node_count - 1)
    time_job(cluster, profile, "repair, 1 node lost", 2 * lost_passes, lost_passes, "repair")
    cluster.set_all_disk_rates(0)
    cluster.run("verify", dataset_name)


def main() -> None:
    arguments = parse_arguments()
    profile = PROFILES[arguments.profile]
    if arguments.input_mb:
        profile = replace(profile, input_bytes=arguments.input_mb * 1e6)
    cluster = LocalCluster(arguments.binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)))
    try:
        cluster.start_with_profile(profile, "--nodes", arguments.nodes, "--failure-timeout", "3s")
        (run_repair_only if arguments.repair_only else run_jobs)(cluster, profile, arguments)
    finally:
        cluster.destroy()


if __name__ == "__main__":
    main()
