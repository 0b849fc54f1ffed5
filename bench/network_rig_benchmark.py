#!/usr/bin/env python3
"""Times the main job under links that the kernel limits (network_rig.py), and under CPU quotas. Needs root.

It sorts one input once for each --scenario, in order, verifies each output, and prints one line of JSON for each. Other
arguments are those of sort_benchmark.py.
"""

import argparse
import json
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import sort_benchmark
from benchmark_cluster import Document, LocalCluster
from faults import parse_fault
from network_rig import NamespaceCluster, NetworkRig
from profiles import PROFILES, Profile

RECOVERY_TIMEOUT_SECONDS = 120
REPORTED_EVENTS = ("member_", "straggler_", "slow_", "round_", "task_failed")
# Bursts of up to 2 s, which use half of a core on average.
NOISE_PROGRAM = """
import random, time
while True:
    end_time = time.monotonic() + random.uniform(0, 2)
    while time.monotonic() < end_time:
        pass
    time.sleep(random.uniform(0, 2))
"""


def parse_arguments() -> tuple[argparse.Namespace, argparse.Namespace]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--queue-ms", type=float, default=20, help="the longest wait in the queue of a link")
    parser.add_argument("--racks", type=int, default=1)
    parser.add_argument("--uplink-mb", type=float, help="rate of each rack's uplink in MB/s; default: no limit")
    parser.add_argument("--noise-processes", type=int, default=0, help="processes that compete for the cores")
    parser.add_argument("--second-directory", type=Path, help="holds the disks of every second worker")
    parser.add_argument("--log-directory", type=Path, help="receives the logs of all processes")
    parser.add_argument(
        "--scenario",
        action="append",
        required=True,
        help="'healthy', or link and CPU faults separated by spaces, or 'unchanged' to keep those of the previous sort",
    )
    rig_arguments, words = parser.parse_known_args()
    return rig_arguments, sort_benchmark.parse_arguments(words)


def restore_workers(cluster: LocalCluster, profile: Profile) -> float:
    """Ends all link and CPU faults. Returns the seconds until the coordinator has taken every worker back."""
    cluster.set_all_link_rates(profile.link_rate)
    for index in cluster.cpu_cgroups:
        cluster.set_cpu_quota(index, 0)
    start_time = time.monotonic()
    while any(node.get("slowness") or node["state"] != "up" for node in cluster.run_json("nodes")["nodes"]):
        if time.monotonic() - start_time > RECOVERY_TIMEOUT_SECONDS:
            raise TimeoutError(f"a worker is still slow or down after timeout={RECOVERY_TIMEOUT_SECONDS} s")
        time.sleep(0.5)
    return time.monotonic() - start_time


def run_scenario(
    cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace, scenario: str, seed: int
) -> Document:
    recovery_seconds = 0 if scenario == "unchanged" else restore_workers(cluster, profile)
    arguments.fault = [] if scenario in ("healthy", "unchanged") else [parse_fault(text) for text in scenario.split()]
    status = sort_benchmark.sort_input(cluster, profile, arguments, seed)
    sort_benchmark.verify_output(cluster, arguments)
    cluster.run("rm", "output")
    events = [
        f"{event['elapsed_seconds']:.1f} s {event['kind']}: {event['message']}"
        for event in status["events"]
        if event["kind"].startswith(REPORTED_EVENTS)
    ]
    summary = sort_benchmark.summarize(status, profile, arguments)
    return {"scenario": scenario, **summary, "events": events, "prior_recovery_seconds": round(recovery_seconds, 1)}


def run_scenarios(binary: Path, rig_arguments: argparse.Namespace, arguments: argparse.Namespace) -> None:
    profile = sort_benchmark.apply_overrides(PROFILES[arguments.profile], arguments)
    rig = NetworkRig(arguments.nodes, rig_arguments.racks, rig_arguments.mtu, rig_arguments.queue_ms / 1000)
    cluster = NamespaceCluster(binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)), rig)
    seed = secrets.randbelow(1 << 31)
    noise_processes = []
    second_directory = tempfile.mkdtemp(prefix="pipesort-", dir=rig_arguments.second_directory or arguments.directory)
    for index in range(1, arguments.nodes, 2):
        (cluster.directory / f"worker-{index}").symlink_to(tempfile.mkdtemp(dir=second_directory))
    try:
        cluster.start_hosts(arguments.profile, profile, (rig_arguments.uplink_mb or 0) * 1e6)
        cluster.set_all_disk_rates(0)
        sort_benchmark.generate_input(cluster, profile, arguments, seed)
        cluster.set_all_disk_rates(profile.disk_rate)
        time.sleep(sort_benchmark.EMULATION_RELOAD_SECONDS)
        cluster.run("calibrate")
        for _ in range(rig_arguments.noise_processes):
            noise_processes.append(subprocess.Popen([sys.executable, "-c", NOISE_PROGRAM]))
        for scenario in rig_arguments.scenario:
            result = run_scenario(cluster, profile, arguments, scenario, seed)
            print(json.dumps({**result, "binary": str(binary), "seed": seed}), flush=True)
    finally:
        for process in noise_processes:
            process.kill()
        for log in cluster.directory.glob("*.log") if rig_arguments.log_directory else []:
            shutil.copy(log, rig_arguments.log_directory)
        cluster.destroy()
        shutil.rmtree(second_directory)


def main() -> None:
    rig_arguments, arguments = parse_arguments()
    for _ in range(arguments.runs):
        for binary in arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "pipesort"]:
            run_scenarios(binary, rig_arguments, arguments)


if __name__ == "__main__":
    main()
