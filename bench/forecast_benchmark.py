#!/usr/bin/env python3
"""Compares the end that a running sort predicts with its real end, over profiles and faults.

Each scenario is a run of sort_benchmark.py, whose job is polled. The error of a sample is its elapsed plus remaining
time, relative to the job's real time. Samples count from a tenth of the job on, and from 15 s after a fault. Prints
one line for each scenario, and exits with 1 if some error exceeds 10%.
"""

import argparse
import json
import secrets
import shutil
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import sort_benchmark
from benchmark_cluster import Client, Document
from profiles import PROFILES, scale_profile

MAX_ERROR = 0.1
WARM_UP_FRACTION = 0.1
SETTLING_SECONDS = 15
POLL_SECONDS = 1

REPLICATED = "ratio --input-replicas 2"
PARITY = "ratio --input-parity --parity"
SCENARIOS = {
    "ratio": "ratio",
    "two-replicas": f"{REPLICATED} --output-replicas 2",
    "parity": f"{PARITY} --distribution heavy-keys",
    "payments": "ratio --distribution payments",
    "clustered": "ratio --distribution clustered",
    "slow-link": "ratio --link-mb 7.8",
    "standin": "standin",
    "standin-payments": "standin --distribution payments",
    "history": f"{REPLICATED} --history 0.9",
    "failover": f"{REPLICATED} --fault failover --fault-seconds 14",
    "destroy-6": f"{REPLICATED} --fault destroy --fault-seconds 6",
    "destroy-19": f"{REPLICATED} --fault destroy --fault-seconds 19",
    "destroy-31": f"{REPLICATED} --fault destroy --fault-seconds 31",
    "destroy-44": f"{REPLICATED} --fault destroy --fault-seconds 44",
    "destroy-59": f"{REPLICATED} --fault destroy --fault-seconds 59",
    "parity-destroy-6": f"{PARITY} --fault destroy --fault-seconds 6",
    "parity-destroy-31": f"{PARITY} --fault destroy --fault-seconds 31",
    "parity-destroy-44": f"{PARITY} --fault destroy --fault-seconds 44",
    "parity-destroy-62": f"{PARITY} --fault destroy --fault-seconds 62",
    "restart-40": "ratio --fault restart --fault-seconds 40",
    "slow-disk-0": "ratio --fault slow-disk",
    "slow-disk-3": "ratio --fault slow-disk --fault-seconds 3",
    "slow-disk-22": "ratio --fault slow-disk --fault-seconds 22",
    "slow-disk-replicated": f"{REPLICATED} --fault slow-disk --fault-seconds 10",
    "slow-node-10": "ratio --fault slow-node --fault-seconds 10",
    "slow-node-replicated": f"{REPLICATED} --fault slow-node --fault-seconds 30",
    "parity-slow-node": f"{PARITY} --fault slow-node:factor=10 --fault-seconds 40",
    "slow-cpu": "ratio --fault slow-cpu --fault-seconds 40",
    "slow-link-stays": "ratio --fault slow-link",
    "slow-link-only-sends": "ratio --parity --fault slow-link",
    "slow-link-leaves": f"{PARITY} --fault slow-link",
    "slow-quarter": f"{REPLICATED} --fault slow-quarter",
    "slow-cluster": "ratio --fault slow-cluster --fault-seconds 10",
    "standin-slow-disk": "standin --fault slow-disk --fault-seconds 20",
    "standin-slow-node": "standin --fault slow-node --fault-seconds 50",
    "standin-destroy": "standin --input-replicas 2 --fault destroy --fault-seconds 40",
    "unthrottled": "unthrottled --input-mb 4000",
    "one-core": "unthrottled --input-mb 12000 --cores 1 --tls --warm",
    "one-core-short-records": "unthrottled --input-mb 6000 --cores 1 --record-size 16 --warm",
    "tenth": "tenth --input-parity --parity --distribution heavy-keys",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"default: all of {', '.join(SCENARIOS)}")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--input-mb", type=float, help="scales each profile's sizes and rates to this input per node")
    parser.add_argument("--parallel", type=int, default=1, help="number of clusters that run at once")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the clusters' directories")
    parser.add_argument("--trace-directory", type=Path, help="receives the samples and final status of each scenario")
    return parser.parse_args()


def poll_sort(binary: Path, directory: Path, run: Future[Document]) -> list[Document]:
    """Returns the statuses of the running sort on the cluster below `directory`, until it or `run` ends."""
    samples: list[Document] = []
    while not run.done():
        time.sleep(POLL_SECONDS)
        for client_config in directory.glob("*/client.toml"):
            # The cluster may still be starting.
            with suppress(RuntimeError):
                client = Client(binary, client_config)
                for job in client.run_json("jobs")["jobs"]:
                    is_timed = job["kind"] == "sort" and job["request"]["sort"]["output"] == "output"
                    if is_timed and job["state"] == "succeeded":
                        return samples
                    if is_timed and (status := client.run_json("status", job["job_id"]))["state"] == "running":
                        samples.append(status)
    return samples


def list_errors(samples: list[Document], total_seconds: float, fault_seconds: float | None) -> list[float]:
    start_seconds = WARM_UP_FRACTION * total_seconds
    if fault_seconds is not None:
        start_seconds = max(start_seconds, fault_seconds + SETTLING_SECONDS)
    return [
        (sample["elapsed_seconds"] + sample["remaining_seconds"]) / total_seconds - 1
        for sample in samples
        if sample["elapsed_seconds"] >= start_seconds
    ]


def run_scenario(name: str, arguments: argparse.Namespace) -> bool:
    """Prints the scenario's line, and returns whether its errors are within MAX_ERROR."""
    directory = Path(tempfile.mkdtemp(prefix=f"forecast-{name}-", dir=arguments.directory))
    words = [*SCENARIOS[name].split(), "--nodes", str(arguments.nodes), "--directory", str(directory)]
    sort_arguments = sort_benchmark.parse_arguments(words)
    profile = sort_benchmark.apply_overrides(PROFILES[sort_arguments.profile], sort_arguments)
    if arguments.input_mb:
        profile = scale_profile(profile, arguments.input_mb * 1e6)
    with ThreadPoolExecutor(1) as executor:
        seed = secrets.randbelow(1 << 31)
        run = executor.submit(sort_benchmark.run_on_new_cluster, arguments.binary, profile, sort_arguments, seed)
        samples = poll_sort(arguments.binary, directory, run)
    shutil.rmtree(directory)
    status = run.result()
    if arguments.trace_directory:
        (arguments.trace_directory / f"{name}.json").write_text(json.dumps({"samples": samples, "status": status}))
    seconds = status["elapsed_seconds"]
    errors = list_errors(samples, seconds, sort_arguments.fault_seconds if sort_arguments.fault else None)
    counts = "".join(f"{status['counters'].get(kind, 0):11}" for kind in ("straggler_detected", "output_offloaded"))
    print(f"{name:24}{seconds:8.1f}{min(errors):+8.1%}{max(errors):+8.1%}{counts}", flush=True)
    return all(abs(error) <= MAX_ERROR for error in errors)


def main() -> None:
    arguments = parse_arguments()
    print(f"{'SCENARIO':24}{'SECONDS':>8}{'MIN':>8}{'MAX':>8}{'STRAGGLERS':>11}{'OFFLOADS':>11}", flush=True)
    with ThreadPoolExecutor(arguments.parallel) as executor:
        results = list(executor.map(lambda name: run_scenario(name, arguments), arguments.scenarios or SCENARIOS))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
