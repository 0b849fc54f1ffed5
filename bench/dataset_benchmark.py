#!/usr/bin/env python3
"""Times generate, verify, export, import with two replicas and repair against their disk and link bounds.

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
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser.parse_args()


def time_job(
    cluster: LocalCluster, profile: Profile, label: str, disk_passes: float, link_passes: float, *arguments: object
) -> None:
    """The passes are the bytes that each node must move, as multiples of its data."""
    bound_seconds = profile.input_bytes * max(
        disk_passes / (profile.disk_count * profile.disk_rate), link_passes / profile.link_rate
    )
    status = cluster.run_json(*arguments)
    disks = [disk for node in status["nodes"] for disk in node["disks"]]
    result = {
        "job": label,
        "seconds": round(status["elapsed_seconds"], 2),
        "bound_seconds": round(bound_seconds, 2),
        "ratio": round(status["elapsed_seconds"] / bound_seconds, 3),
        "seeks_per_disk": round(sum(disk["seek_count"] for disk in disks) / len(disks)),
        "max_busy_seconds": round(max(disk["busy_seconds"] for disk in disks), 2),
    }
    print(json.dumps(result), flush=True)


def run_jobs(cluster: LocalCluster, profile: Profile, node_count: int, record_size: int) -> None:
    size_option = ["--record-size", record_size]
    options = [*size_option, "--records", int(profile.input_bytes * node_count) // record_size]
    options += ["--seed", secrets.randbits(32)]
    time_job(cluster, profile, "generate, 2 replicas", 2, 0, "generate", "replicated", *options, "--replicas", 2)
    time_job(cluster, profile, "verify, 2 replicas", 1, 0, "verify", "replicated")
    cluster.run("rm", "replicated")
    time_job(cluster, profile, "generate", 1, 0, "generate", "input", *options, "--replicas", 1)

    cluster.run("sort", "input", "sorted")
    cluster.run("rm", "input")
    time_job(cluster, profile, "verify, sorted", 1, 0, "verify", "sorted")
    time_job(cluster, profile, "export, sorted", 2, 0, "export", "sorted", "files")
    cluster.run("rm", "sorted")

    for disks in cluster.list_disks():
        for disk in disks:
            (disk / "export" / "files").rename(disk / "import" / "files")
    import_arguments = ["import", "imported", "--glob", "files", *size_option, "--replicas", 2]
    time_job(cluster, profile, "import, 2 replicas", 2, 1, *import_arguments)

    cluster.kill("worker", 0)
    while all(node["state"] == "up" for node in cluster.run_json("nodes")["nodes"]):
        time.sleep(0.1)
    lost_passes = 2 / (node_count - 1)
    time_job(cluster, profile, "repair, 1 node lost", 2 * lost_passes, lost_passes, "repair")
    cluster.set_all_disk_rates(0)
    cluster.run("verify", "imported")


def main() -> None:
    arguments = parse_arguments()
    profile = PROFILES[arguments.profile]
    if arguments.input_mb:
        profile = replace(profile, input_bytes=arguments.input_mb * 1e6)
    cluster = LocalCluster(arguments.binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)))
    try:
        cluster.start_with_profile(profile, "--nodes", arguments.nodes, "--failure-timeout", "3s")
        run_jobs(cluster, profile, arguments.nodes, arguments.record_size)
    finally:
        cluster.destroy()


if __name__ == "__main__":
    main()
