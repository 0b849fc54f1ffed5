#!/usr/bin/env python3
"""Sorts on the disks of disk_rig.py instead of emulated ones, verifies the output, and prints one line of JSON."""

import argparse
import dataclasses
import json
import random
import re
import time
from collections import Counter
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from disk_rig import BUILD_DIRECTORY, Disk, add_rig_arguments, count_fragments, create_disks
from profiles import MIB, PROFILES, RECORD_SIZE, Profile

# The part of a disk's capacity that counts as its inner tracks.
INNER_FRACTION = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=[name for name, profile in PROFILES.items() if profile.disk_rate])
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "pipesort")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--disks", type=int, default=4, help="per node; input and memory scale with it")
    parser.add_argument("--input-mb", type=float, help="per node, instead of the profile's")
    parser.add_argument("--memory-mb", type=float, help="per node, instead of the profile's")
    parser.add_argument("--disk-mb", type=float, help="per second, instead of the profile's")
    parser.add_argument("--threads", type=int, default=4, help="per worker")
    parser.add_argument("--distribution", default="uniform", help="as in pipesort generate")
    parser.add_argument("--compress", action="store_true", help="the input and the output")
    parser.add_argument("--parity", action="store_true", help="protect the output; otherwise it has one copy")
    parser.add_argument("--calibrate", action="store_true", help="run pipesort calibrate before the sort")
    parser.add_argument("--hole-mib", type=int, help="split the free space into holes of this size")
    parser.add_argument("--inner-disks", type=int, nargs="+", default=[], metavar="INDEX",
                        help="disks of the cluster that have free space only on the inner tracks")
    add_rig_arguments(parser)
    return parser.parse_args()


def restrict_free_space(disk: Disk, hole_mib: int | None, is_inner: bool) -> None:
    min_offset = (1 - INNER_FRACTION) * disk.capacity_bytes if is_inner else 0
    hole_bytes = hole_mib * MIB if hole_mib else disk.capacity_bytes
    if hole_mib or is_inner:
        disk.restrict_free_space(lambda offset: offset >= min_offset and offset // hole_bytes % 2 == 0)


def move_workers(cluster: LocalCluster, disks: list[Disk]) -> None:
    """Stops the cluster, and replaces its emulated disks."""
    workers = cluster.list_processes("worker")
    cluster.run("cluster", "stop", "--directory", cluster.directory)
    disk_count = len(disks) // len(workers)
    for index, worker in enumerate(workers):
        directories = [disk.mount_point / "pipesort" for disk in disks[index * disk_count:][:disk_count]]
        for directory in directories:
            directory.mkdir()
        path = Path(worker["config"])
        text = re.sub(r"(?m)^(disk_files|import_roots|export_roots) = .*\n", "", path.read_text())
        path.write_text(re.sub(r"(?m)^disks = .*", f"disks = {json.dumps(list(map(str, directories)))}", text))


def set_throttled(disks: list[Disk], is_throttled: bool) -> None:
    for disk in disks:
        disk.set_throttled(is_throttled)


def list_data_files(disks: list[Disk]) -> set[Path]:
    return {path for disk in disks for path in disk.mount_point.glob("pipesort/**/*.dat")}


def measure_sort(cluster: LocalCluster, disks: list[Disk], profile: Profile, options: list[str]) -> Document:
    input_paths = list_data_files(disks)
    start_statistics = [disk.get_statistics() for disk in disks]
    status = cluster.run_json("sort", "input", "output", "--detach", *options)
    stragglers: Counter[str] = Counter()
    while status["state"] in ("queued", "running"):
        time.sleep(1)
        status = cluster.run_json("status", status["job_id"])
        stragglers.update(text.split(":")[0] for text in status["stragglers"])
    if status["state"] != "succeeded":
        raise RuntimeError(f"the sort has not succeeded: {status}")
    seconds = status["elapsed_seconds"]
    deltas = [
        {name: value - start[name] for name, value in disk.get_statistics().items()}
        for disk, start in zip(disks, start_statistics, strict=True)
    ]
    output_paths = list_data_files(disks) - input_paths
    return {
        "seconds": round(seconds, 2),
        "t2_ratio": round(seconds / profile.compute_two_pass_seconds(), 3),
        "phases": {name: round(phase_seconds, 2) for name, phase_seconds in status["phases"].items()},
        "cpu_seconds": round(sum(node["cpu_seconds"] for node in status["nodes"]), 1),
        "mean_per_disk": {name: round(sum(delta[name] for delta in deltas) / len(deltas), 2) for name in deltas[0]},
        "stream_switch_count": sum(disk["seek_count"] for node in status["nodes"] for disk in node["disks"]),
        "output_file_count": len(output_paths),
        "output_fragment_count": sum(map(count_fragments, output_paths)),
        "written_bytes_by_disk": [delta["written_bytes"] for delta in deltas],
        "events": Counter(event["kind"] for event in status["events"]),
        "straggler_seconds": stragglers,
    }


def run_cluster(cluster: LocalCluster, disks: list[Disk], profile: Profile, arguments: argparse.Namespace) -> Document:
    move_workers(cluster, disks)
    set_throttled(disks, True)
    start_time = time.monotonic()
    cluster.start()
    result: Document = {"start_seconds": round(time.monotonic() - start_time, 2), "seed": random.getrandbits(32)}
    if arguments.calibrate:
        cluster.run("calibrate")
    nodes = cluster.run_json("nodes")["nodes"]
    result["calibration"] = [disk for node in nodes for disk in node["hardware"]["disks"]]
    set_throttled(disks, False)
    record_count = int(arguments.nodes * profile.input_bytes / RECORD_SIZE)
    content = ["--distribution", arguments.distribution, "--seed", result["seed"], *["--compress"] * arguments.compress]
    cluster.run("generate", "input", "--records", record_count, "--replicas", 1, *content)
    set_throttled(disks, True)
    result |= measure_sort(cluster, disks, profile, ["--parity"] if arguments.parity else ["--replicas", "1"])
    set_throttled(disks, False)
    cluster.run("verify", "output", "--input", "input")
    return result


def main() -> None:
    arguments = parse_arguments()
    profile = PROFILES[arguments.profile]
    scale = arguments.disks / profile.disk_count
    profile = dataclasses.replace(
        profile,
        disk_count=arguments.disks,
        input_bytes=arguments.input_mb * 1e6 if arguments.input_mb else profile.input_bytes * scale,
        memory_bytes=int(arguments.memory_mb * 1e6 if arguments.memory_mb else profile.memory_bytes * scale),
        disk_rate=arguments.disk_mb * 1e6 if arguments.disk_mb else profile.disk_rate,
    )
    with create_disks(arguments.nodes * arguments.disks, profile.disk_rate, arguments) as disks:
        for index, disk in enumerate(disks):
            restrict_free_space(disk, arguments.hole_mib, index in arguments.inner_disks)
        cluster = LocalCluster(arguments.binary.resolve(), disks[0].mount_point.with_name("cluster"))
        resources = ["--disks", arguments.disks, "--memory", profile.memory_bytes, "--threads", arguments.threads]
        cluster.start("--nodes", arguments.nodes, *resources)
        try:
            print(json.dumps(run_cluster(cluster, disks, profile, arguments)))
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
