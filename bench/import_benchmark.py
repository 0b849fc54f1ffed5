#!/usr/bin/env python3
"""Times `import --parity` on a one-machine cluster against the bound of its busiest disk, link or uplink."""

import argparse
import json
import random
import threading
import time
import zlib
from dataclasses import replace
from pathlib import Path
from typing import IO

from benchmark_cluster import Document, LocalCluster, use_temporary_cluster, write_disk_emulation
from import_files import GLOB, RECORD_SIZE, DiskInput, plan_inputs, write_inputs
from profiles import PROFILES, SEEK_SECONDS, Profile

SHAPES = {
    "equal": "the same size on each disk",
    "unequal": "sizes drawn from 0 to twice the mean",
    "one-worker": "the first worker has a quarter of the input",
    "generated": "no import, but `generate --parity` of as many records",
}
MAX_RING_SIZE = 16
# In the list of all disks.
SLOW_DISK_INDEX = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--shape", choices=SHAPES, default="equal", help=str(SHAPES))
    parser.add_argument("--file-kb", type=float, help="the size of the files; default: one file on each disk")
    parser.add_argument("--record-format", default="auto", help="as for import")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--racks", type=int, help="needs --uplink-mb")
    parser.add_argument("--uplink-mb", type=float, help="the rate of each rack's uplink in MB/s")
    parser.add_argument("--slow-factor", type=float, default=1, help="one disk becomes this many times slower")
    parser.add_argument("--slow-at", type=float, default=0, help="the second of the import at which it does")
    parser.add_argument("--slow-disk-input", type=float, help="the size of its files, as a multiple of the mean")
    parser.add_argument("--rate-factor", type=float, default=1, help="multiplies the profile's disk and link rates")
    parser.add_argument("--repair", action="store_true", help="then kill a worker, and time the repair")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    return parser.parse_args()


def apply_shape(inputs: list[DiskInput], profile: Profile, arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    weights = [generator.random() if arguments.shape == "unequal" else 1.0 for _ in inputs]
    if arguments.shape == "one-worker":
        weights[:profile.disk_count] = [(arguments.nodes - 1) / 3] * profile.disk_count
    if arguments.slow_disk_input is not None:
        other_weight = sum(weights) - weights[SLOW_DISK_INDEX]
        weights[SLOW_DISK_INDEX] = arguments.slow_disk_input * other_weight / (len(weights) - arguments.slow_disk_input)
    for disk_input, weight in zip(inputs, weights):
        disk_input.byte_count *= weight * len(weights) / sum(weights)
        if arguments.file_kb:
            disk_input.file_count = max(1, round(disk_input.byte_count / arguments.file_kb / 1000))


def compute_bounds(inputs: list[DiskInput], profile: Profile, arguments: argparse.Namespace) -> dict[str, float]:
    """Each disk reads its own files, and writes an equal share of the copy and of the least possible parity."""
    written_bytes = profile.input_bytes * (1 + 2 / (min(arguments.nodes, MAX_RING_SIZE) - 2))
    read_seconds = max(entry.byte_count / profile.disk_rate + entry.file_count * SEEK_SECONDS for entry in inputs)
    workers = {entry.disk.parent for entry in inputs}
    max_worker_bytes = max(sum(entry.byte_count for entry in inputs if entry.disk.parent == path) for path in workers)
    bounds = {
        "disk": read_seconds + written_bytes / profile.disk_count / profile.disk_rate,
        "link": (written_bytes + max_worker_bytes - profile.input_bytes) / profile.link_rate,
    }
    # A slow disk need not write, but it has the only copy of the part of its files that is still unread.
    unread_bytes = inputs[SLOW_DISK_INDEX].byte_count * (1 - arguments.slow_at / bounds["disk"])
    if unread_bytes > 0:
        bounds["slow_disk"] = arguments.slow_at + arguments.slow_factor * unread_bytes / profile.disk_rate
    if arguments.racks:
        # With rings across the racks, one in rack_count of the holders is in the sender's rack.
        parity_bytes = written_bytes * arguments.nodes / arguments.racks * (1 - 1 / arguments.racks)
        excess_bytes = [-profile.input_bytes * arguments.nodes / arguments.racks] * arguments.racks
        for index, entry in enumerate(inputs):
            excess_bytes[index // profile.disk_count % arguments.racks] += entry.byte_count
        bounds["uplink"] = (parity_bytes + max(max(excess_bytes), -min(excess_bytes))) / (arguments.uplink_mb * 1e6)
    return bounds


def extend_crc(crc: int, stream: IO[bytes]) -> int:
    while chunk := stream.read(2**22):
        crc = zlib.crc32(chunk, crc)
    return crc


def check_content(cluster: LocalCluster, inputs: list[DiskInput]) -> None:
    expected_crc = 0
    for entry in inputs:
        for path in sorted((entry.disk / "import").glob(GLOB), key=lambda path: (len(path.name), path.name)):
            with path.open("rb") as file:
                expected_crc = extend_crc(expected_crc, file)
    process = cluster.spawn("get", "input", "-")
    assert process.stdout is not None
    with open(process.stdout.fileno(), "rb", closefd=False) as output:
        crc = extend_crc(0, output)
    cluster.wait_for_output(process)
    if crc != expected_crc:
        raise RuntimeError(f"the dataset has crc={crc:08x}, but the files have crc={expected_crc:08x}")


def measure_layout(cluster: LocalCluster, total_bytes: float) -> Document:
    disks = [disk for worker_disks in cluster.list_disks() for disk in worker_disks]
    partitions = cluster.run_json("manifest", "input")["partitions"]
    paths = [Path(file["locations"][0]["path"]) for partition in partitions for file in partition["files"]]
    data_bytes = [sum(path.stat().st_size for path in paths if path.is_relative_to(disk)) for disk in disks]
    stored_bytes = sum(path.stat().st_size for disk in disks for path in disk.glob("data/*/*.dat"))
    return {
        "largest_disk_over_mean": round(max(data_bytes) * len(disks) / sum(data_bytes), 3),
        "parity_fraction": round(stored_bytes / total_bytes - 1, 3),
    }


def time_repair(cluster: LocalCluster) -> float:
    cluster.kill("worker", 1)
    while all(node["state"] == "up" for node in cluster.run_json("nodes")["nodes"]):
        time.sleep(0.5)
    return round(float(cluster.run_json("repair")["elapsed_seconds"]), 1)


def run_benchmark(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace) -> Document:
    inputs = plan_inputs(cluster, profile.input_bytes, arguments.seed)
    apply_shape(inputs, profile, arguments)
    total_bytes = profile.input_bytes * arguments.nodes
    if arguments.shape == "generated":
        status = cluster.run_json("generate", "input", "--parity", "--records", int(total_bytes) // RECORD_SIZE)
    else:
        write_inputs(inputs)
        options = ["--parity", "--glob", GLOB, "--record-format", arguments.record_format]
        slow_rate = profile.disk_rate / arguments.slow_factor
        fault = threading.Timer(arguments.slow_at, write_disk_emulation, (inputs[SLOW_DISK_INDEX].disk, slow_rate))
        fault.start()
        status = cluster.run_json("import", "input", *options)
        fault.join()
    bottleneck, bound = max(compute_bounds(inputs, profile, arguments).items(), key=lambda entry: entry[1])
    disks = [disk for node in status["nodes"] for disk in node["disks"]]
    result = {
        "seconds": round(status["elapsed_seconds"], 1),
        f"{bottleneck}_bound": round(bound, 1),
        "over_bound": round(status["elapsed_seconds"] / bound, 3),
        "phases": {name: round(seconds, 1) for name, seconds in status["phases"].items()},
        "busiest_disk": max(disks, key=lambda disk: float(disk["busy_seconds"])),
        "counters": status["counters"],
        **measure_layout(cluster, total_bytes),
    }
    if arguments.repair:
        result["repair_seconds"] = time_repair(cluster)
    if arguments.shape != "generated":
        cluster.set_all_disk_rates(0)
        cluster.set_all_link_rates(0)
        cluster.set_all_uplink_rates(arguments.racks or 0, 0)
        check_content(cluster, inputs)
    return result


def main() -> None:
    arguments = parse_arguments()
    profile = PROFILES[arguments.profile]
    factor = arguments.rate_factor
    profile = replace(profile, disk_rate=factor * profile.disk_rate, link_rate=factor * profile.link_rate)
    racks = ["--racks", arguments.racks, "--uplink-bandwidth", f"{arguments.uplink_mb}MB/s"] if arguments.racks else []
    with use_temporary_cluster(arguments.binary, arguments.directory) as cluster:
        cluster.start_with_profile(profile, "--nodes", arguments.nodes, *racks)
        settings = {name: vars(arguments)[name] for name in ("profile", "shape", "file_kb", "nodes", "seed")}
        print(json.dumps({**settings, **run_benchmark(cluster, profile, arguments)}))


if __name__ == "__main__":
    main()
