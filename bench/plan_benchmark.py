#!/usr/bin/env python3
"""Prints the planner's prediction beside the measured time of a sort, as one line of JSON for each configuration.

`predicted_seconds` comes from `plan` with the hardware given by options, and `live_seconds` from `sort --dry-run` with
the rates that the workers have measured.
"""

import argparse
import json
import secrets
from dataclasses import dataclass, replace
from pathlib import Path

import sort_benchmark
from benchmark_cluster import Client, Document
from profiles import MIB, PROFILES, SEEK_SECONDS, Profile

STANDIN = replace(PROFILES["standin"], input_bytes=500e6)
RATIO = replace(PROFILES["ratio"], input_bytes=300e6)
SLOW_LINK = replace(STANDIN, link_rate=25e6)
UNTHROTTLED = Profile(2e9, 1024 * MIB, 0, 0)
# What `plan` is told about a disk or link without a throttle.
UNTHROTTLED_RATE = 5e9


@dataclass(frozen=True)
class Configuration:
    profile: Profile
    # Options of sort_benchmark.py.
    options: str
    # Options of `plan` that describe the fault.
    fault_options: str = ""


CONFIGURATIONS = {
    "standin": Configuration(STANDIN, "--nodes 4"),
    "ratio": Configuration(RATIO, "--nodes 4"),
    "ratio-payments": Configuration(PROFILES["ratio"], "--nodes 2 --distribution payments"),
    "thousand": Configuration(replace(PROFILES["thousand"], input_bytes=400e6), "--nodes 3 --tls"),
    "memory-64": Configuration(replace(STANDIN, memory_bytes=64 * MIB), "--nodes 2"),
    "memory-1024": Configuration(replace(STANDIN, memory_bytes=1024 * MIB), "--nodes 3"),
    "disks-1": Configuration(replace(STANDIN, disk_count=1, disk_rate=60e6), "--nodes 3"),
    "disks-12": Configuration(replace(STANDIN, disk_count=12, disk_rate=6e6), "--nodes 2"),
    "replicas-3": Configuration(RATIO, "--nodes 4 --input-mb 120 --input-replicas 2 --output-replicas 3"),
    "record-16": Configuration(STANDIN, "--nodes 2 --record-size 16"),
    "record-4096": Configuration(STANDIN, "--nodes 2 --record-size 4096"),
    "slow-disk": Configuration(STANDIN, "--nodes 4 --fault slow-disk", "--slow-disk 3"),
    "lost-node": Configuration(
        STANDIN, "--nodes 6 --input-replicas 2 --fault destroy --fault-seconds 5", "--lose-node-at 0.23"
    ),
    "link": Configuration(SLOW_LINK, "--nodes 4"),
    "link-direct": Configuration(SLOW_LINK, "--nodes 4 --exchange direct"),
    "link-slower": Configuration(replace(SLOW_LINK, memory_bytes=512 * MIB, link_rate=15e6), "--nodes 6"),
    "link-memory": Configuration(replace(SLOW_LINK, input_bytes=150e6, link_rate=10e6), "--nodes 8"),
    "link-replicas": Configuration(SLOW_LINK, "--nodes 3 --input-mb 300 --output-replicas 2"),
    "grouped": Configuration(replace(SLOW_LINK, link_rate=10e6), "--nodes 9 --input-mb 99 --exchange grouped"),
    "fullspeed": Configuration(PROFILES["fullspeed"], "--nodes 2 --cores 4 --tls"),
    "cpu": Configuration(UNTHROTTLED, "--nodes 2 --cores 1 --warm"),
    "cpu-tls": Configuration(UNTHROTTLED, "--nodes 4 --input-mb 1500 --cores 1 --tls --warm"),
    "cpu-record-16": Configuration(UNTHROTTLED, "--nodes 2 --input-mb 1000 --cores 1 --record-size 16 --warm"),
    "cpu-record-1000": Configuration(UNTHROTTLED, "--nodes 2 --cores 1 --record-size 1000 --warm"),
    "cpu-in-memory": Configuration(replace(UNTHROTTLED, memory_bytes=3072 * MIB), "--nodes 3 --cores 1 --warm"),
    "cpu-small-memory": Configuration(replace(UNTHROTTLED, memory_bytes=256 * MIB), "--nodes 4 --cores 1 --warm"),
    "cpu-replicas": Configuration(UNTHROTTLED, "--nodes 3 --input-mb 1500 --cores 1 --output-replicas 2 --warm"),
    "cpu-2-cores": Configuration(UNTHROTTLED, "--nodes 2 --input-mb 3000 --cores 2 --warm"),
    "cpu-4-cores": Configuration(UNTHROTTLED, "--nodes 2 --input-mb 3000 --cores 4 --tls --warm"),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(CONFIGURATIONS)}")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser.parse_args()


def predict_sort(binary: Path, profile: Profile, arguments: argparse.Namespace, fault_options: str) -> Document:
    options = {
        "nodes": arguments.nodes,
        "size": int(profile.input_bytes * arguments.nodes),
        "record-size": arguments.record_size,
        "input-replicas": arguments.input_replicas,
        "replicas": arguments.output_replicas,
        "exchange": arguments.exchange or "auto",
        "memory": profile.memory_bytes,
        "disks": profile.disk_count,
        "threads": arguments.threads or arguments.cores,
        "disk-bandwidth": f"{profile.disk_rate or UNTHROTTLED_RATE:.0f}B/s",
        "seek-time": f"{SEEK_SECONDS if profile.disk_rate else 0}s",
        "link-bandwidth": f"{profile.link_rate or UNTHROTTLED_RATE:.0f}B/s",
        "compression-ratio": sort_benchmark.COMPRESSION_RATIOS.get(arguments.distribution, 1),
    }
    words = [f"--{name}={value}" for name, value in options.items()] + ["--tls"] * arguments.tls
    return Client(binary, Path()).run_json("plan", *words, *fault_options.split())


def compare_prediction(binary: Path, directory: Path | None, configuration: Configuration) -> Document:
    # The profile's name is required, but only its values are used.
    arguments = sort_benchmark.parse_arguments(["standin", *configuration.options.split()])
    arguments.directory = directory
    arguments.threads = arguments.cores or 1
    profile = sort_benchmark.apply_overrides(configuration.profile, arguments)
    prediction = predict_sort(binary, profile, arguments, configuration.fault_options)
    status = sort_benchmark.run_on_new_cluster(binary, profile, arguments, secrets.randbelow(1 << 31))
    return {
        "predicted_seconds": round(prediction["seconds"], 2),
        "live_seconds": round(status["predicted_seconds"], 2),
        "measured_seconds": round(status["elapsed_seconds"], 2),
        "error_percent": round(100 * (prediction["seconds"] / status["elapsed_seconds"] - 1), 1),
        "bottleneck": prediction["bottleneck"],
        "predicted_and_measured_phases": {
            phase["name"]: [round(phase["seconds"], 2), round(status["phases"].get(phase["name"], 0), 2)]
            for phase in prediction["phases"]
        },
        "cpu_seconds_per_gb": sort_benchmark.summarize(status, profile, arguments)["cpu_seconds_per_gb"],
    }


def main() -> None:
    arguments = parse_arguments()
    for name in arguments.names or CONFIGURATIONS:
        result = compare_prediction(arguments.binary, arguments.directory, CONFIGURATIONS[name])
        print(json.dumps({"name": name, **result}), flush=True)


if __name__ == "__main__":
    main()
