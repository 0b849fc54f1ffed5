#!/usr/bin/env python3
"""Times the main job on a profile, from submit to published manifest, and verifies the output.

Each run uses a new seed, and prints one line of JSON. Without --cluster, it also uses a new local cluster, whose disks
are throttled only during the sort.
"""

import argparse
import json
import os
import random
import secrets
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from benchmark_cluster import Client, Document, LocalCluster
from faults import Fault, FaultInjector, describe_faults, draw_night, parse_fault, resolve_faults
from import_files import GLOB, plan_inputs, write_inputs
from profiles import MIB, PROFILES, RECORD_SIZE, Profile

EMULATION_RELOAD_SECONDS = 1
REPAIR_TIMEOUT_SECONDS = 900
COMPRESSION_RATIOS = {"payments": 2.0}


def parse_arguments(words: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--input-mb", type=float, help="input per node; default: the profile's")
    parser.add_argument("--memory-mb", type=float, help="memory per node; default: the profile's")
    parser.add_argument("--disk-mb", type=float, help="rate of each disk in MB/s; default: the profile's")
    parser.add_argument("--link-mb", type=float, help="link rate in MB/s; default: the profile's")
    parser.add_argument("--racks", type=int)
    parser.add_argument("--uplink-mb", type=float, default=0, help="rate of each rack's uplink in MB/s")
    parser.add_argument("--distribution", default="uniform")
    parser.add_argument("--largest-file", type=float, help="import random input, with this fraction in a single file")
    parser.add_argument("--record-size", type=int, default=RECORD_SIZE)
    parser.add_argument("--key", default="0:10")
    parser.add_argument("--unique", choices=["first", "last"], help="ratios then refer to the records that are kept")
    parser.add_argument("--history", type=float, default=0, help="the part of the input that is sorted and uniform")
    parser.add_argument("--group-prefix", type=int)
    parser.add_argument("--partition-like", action="store_true", help="keep the bounds of the history")
    parser.add_argument("--input-replicas", type=int, default=1)
    parser.add_argument("--output-replicas", type=int, default=1)
    parser.add_argument("--parity", action="store_true", help="protect the output by parity instead of replicas")
    parser.add_argument("--input-parity", action="store_true", help="the same for the input")
    parser.add_argument(
        "--import-parity",
        action="store_true",
        help="load heavy-keys files by `import --parity`; with --cluster, run import_files.py on each host first",
    )
    parser.add_argument("--exchange", choices=["direct", "grouped", "deferred"], help="default: the planner's choice")
    parser.add_argument("--fault", type=parse_fault, action="append", default=[], help=describe_faults())
    parser.add_argument("--fault-seconds", type=float, default=0, help="for faults without a time; default: before")
    parser.add_argument("--night", action="store_true", help="add the faults of an imperfect night, drawn by the seed")
    parser.add_argument("--calibrate", action="store_true", help="tell the planner about a fault before submission")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--threads", type=int, help="threads per worker; default: --cores")
    parser.add_argument("--cores", type=int, help="pin each worker to this many cores of its own")
    parser.add_argument("--warm", action="store_true", help="first touch the workers' memory with an untimed sort")
    parser.add_argument("--cgroup", action="store_true", help="limit each worker's memory by a cgroup; needs root")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--binary", type=Path, action="append", help="repeat it to alternate between versions")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--cluster", type=Path, help="use the running cluster of start_host.py in this directory")
    parser.add_argument("--status-file", type=Path, help="receives the whole status of the last sort")
    return parser.parse_args(words)


def generate_input(client: LocalCluster, profile: Profile, arguments: argparse.Namespace, seed: int) -> None:
    if arguments.import_parity:
        if not arguments.cluster:
            write_inputs(plan_inputs(client, profile.input_bytes, seed))
        client.run("import", "input", "--parity", "--glob", GLOB)
        return
    record_count = int(profile.input_bytes * arguments.nodes) // arguments.record_size
    shape = ["--record-size", arguments.record_size]
    shape += ["--parity"] if arguments.input_parity else ["--replicas", arguments.input_replicas]
    if history_count := int(record_count * arguments.history):
        client.run("generate", "history", "--records", history_count, *shape, "--seed", seed + 1)
        client.run("sort", "history", "history", "--replace", "--key", arguments.key, *shape[2:])
    shape += ["--records", record_count - history_count]
    client.run("generate", "input", *shape, "--distribution", arguments.distribution, "--seed", seed)


def import_uneven_input(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace, seed: int) -> None:
    """Puts the largest file on one disk, and divides the rest of the input among the other disks."""
    disks = [disk for node_disks in cluster.list_disks() for disk in node_disks]
    record_count = int(profile.input_bytes * arguments.nodes) // arguments.record_size
    generator = random.Random(seed)
    for index, disk in enumerate(disks):
        fraction = arguments.largest_file if index == 0 else (1 - arguments.largest_file) / (len(disks) - 1)
        size = int(fraction * record_count) * arguments.record_size
        with (disk / "import" / f"part-{index}").open("wb") as file:
            for offset in range(0, size, MIB):
                file.write(generator.randbytes(min(MIB, size - offset)))
            os.fsync(file.fileno())
    cluster.run("import", "input", "--glob", "part-*", "--record-size", arguments.record_size)


def time_output_repair(client: Client) -> float:
    """Returns the seconds until the automatic repair has restored the output's parity."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < REPAIR_TIMEOUT_SECONDS:
        health = {dataset["name"]: dataset["health"] for dataset in client.run_json("ls")["datasets"]}
        if health["output"] == "healthy":
            return time.monotonic() - start_time
        time.sleep(0.2)
    raise TimeoutError(f"the output is still degraded after timeout={REPAIR_TIMEOUT_SECONDS} s")


def list_inputs(arguments: argparse.Namespace) -> list[str]:
    return ["history", "input"] if arguments.history else ["input"]


def verify_output(client: Client, arguments: argparse.Namespace) -> None:
    client.run("verify", "output", *(f"--input={name}" for name in list_inputs(arguments)))


def inject_early_faults(injector: FaultInjector, faults: list[Fault]) -> None:
    """Returns when the workers have reloaded their emulation, and the coordinator has noticed the killed ones."""
    for fault in faults:
        injector.inject_fault(fault)
    time.sleep(EMULATION_RELOAD_SECONDS)
    killed_count = sum(fault.name == "kill" for fault in faults)
    while sum(node["state"] == "down" for node in injector.cluster.run_json("nodes")["nodes"]) < killed_count:
        time.sleep(EMULATION_RELOAD_SECONDS)


def run_with_faults(
    injector: FaultInjector, faults: list[Fault], command: list[str], calibrates: bool = False
) -> Document:
    """Returns the status of the sort `command`. If it `calibrates`, the planner knows the faults that precede it."""
    cluster = injector.cluster
    has_ended = threading.Event()
    inject_early_faults(injector, [fault for fault in faults if not fault.seconds])
    if calibrates:
        cluster.run("calibrate")
    prediction = json.loads(cluster.run(*command, "--dry-run"))
    sort = cluster.spawn(*command)
    with ThreadPoolExecutor() as executor:
        injection = executor.submit(injector.inject_on_schedule, filter(lambda fault: fault.seconds, faults), has_ended)
        try:
            status: Document = json.loads(cluster.wait_for_output(sort))
        finally:
            has_ended.set()
        injection.result()
    status["breakdown_text"] = cluster.format_breakdown(status)
    return {**status, "predicted_seconds": prediction["seconds"], "faults": [str(fault) for fault in faults]}


def sort_input(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace, seed: int) -> Document:
    options = ["--key", arguments.key, "--json"] + (["--unique", arguments.unique] if arguments.unique else [])
    options += ["--parity"] if arguments.parity else ["--replicas", arguments.output_replicas]
    options += ["--exchange", arguments.exchange] if arguments.exchange else []
    options += ["--group-prefix", arguments.group_prefix] if arguments.group_prefix else []
    options += ["--partition-like", "history"] if arguments.partition_like else []
    command = ["sort", *list_inputs(arguments), "output", *options]
    faults = resolve_faults(arguments.fault, arguments.nodes, arguments.fault_seconds)
    faults += draw_night(seed, profile, arguments.nodes) if arguments.night else []
    injector = FaultInjector(cluster, profile, arguments.nodes, seed)
    status = run_with_faults(injector, faults, command, arguments.calibrate)
    if "parity_reduced" in status["counters"]:
        status["repair_seconds"] = time_output_repair(cluster)
    return status


def run_on_existing_cluster(binary: Path, profile: Profile, arguments: argparse.Namespace, seed: int) -> Document:
    cluster = LocalCluster(binary, arguments.cluster)
    cluster.wait_for_workers(arguments.nodes)
    generate_input(cluster, profile, arguments, seed)
    status = sort_input(cluster, profile, arguments, seed)
    cluster.set_all_disk_rates(profile.disk_rate)
    verify_output(cluster, arguments)
    for name in (*list_inputs(arguments), "output"):
        cluster.run("rm", name)
    return status


def run_on_new_cluster(binary: Path, profile: Profile, arguments: argparse.Namespace, seed: int) -> Document:
    cluster = LocalCluster(binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)))
    coordinator_count = 1 + sum(fault.name == "failover" for fault in arguments.fault)
    options = ["--nodes", arguments.nodes, "--coordinators", coordinator_count]
    thread_count = arguments.threads or arguments.cores
    options += ["--tls"] * arguments.tls + (["--threads", thread_count] if thread_count else [])
    if arguments.racks:
        options += ["--racks", arguments.racks, "--uplink-bandwidth", f"{arguments.uplink_mb}MB/s"]
    cluster.start_with_profile(profile, *options)
    try:
        cluster.set_all_disk_rates(0)
        (import_uneven_input if arguments.largest_file else generate_input)(cluster, profile, arguments, seed)
        cluster.set_all_disk_rates(profile.disk_rate)
        cluster.restart_workers(profile.memory_bytes if arguments.cgroup else None)
        if arguments.cores:
            cluster.pin_workers(arguments.cores)
        if arguments.warm:
            cluster.run("sort", "input", "warm-up", "--key", arguments.key, "--replicas", 1)
            cluster.run("rm", "warm-up")
        status = sort_input(cluster, profile, arguments, seed)
        cluster.set_all_disk_rates(0)
        verify_output(cluster, arguments)
        return status
    finally:
        cluster.destroy()


def summarize(status: Document, profile: Profile, arguments: argparse.Namespace) -> Document:
    seconds = status["elapsed_seconds"]
    nodes = status["nodes"]
    disks = [disk for node in nodes for disk in node["disks"]]
    total_bytes = status["record_count"] * arguments.record_size
    summary = {"seconds": seconds, "predicted_seconds": status["predicted_seconds"]}
    if "repair_seconds" in status:
        summary["repair_seconds"] = status["repair_seconds"]
    if profile.disk_rate:
        compression_ratio = COMPRESSION_RATIOS.get(arguments.distribution, 1.0)
        bound = profile.compute_bound_seconds(arguments.record_size, compression_ratio, arguments.output_replicas)
        if arguments.largest_file:
            bound = profile.compute_uneven_bound_seconds(arguments.largest_file * arguments.nodes)
        summary["ratio_to_t2"] = seconds / profile.compute_two_pass_seconds()
        summary["ratio_to_bound"] = seconds / bound
        summary["link_utilization"] = statistics.fmean(node["link_bytes_sent"] for node in nodes) / (
            profile.link_rate * seconds
        )
    summary |= {
        "disk_utilization": statistics.fmean(disk["busy_seconds"] for disk in disks) / seconds,
        "disk_bytes_per_input_byte": sum(disk["bytes_read"] + disk["bytes_written"] for disk in disks) / total_bytes,
        "parity_bytes_per_byte": status["counters"].get("parity_bytes", 0) / total_bytes,
        "seeks_per_disk": statistics.fmean(disk["seek_count"] for disk in disks),
        "cpu_seconds_per_gb": sum(node["cpu_seconds"] for node in nodes) / (total_bytes / 1e9),
        "peak_rss_mib": max(node["peak_rss_bytes"] for node in nodes) / MIB,
        "largest_partition_to_mean": max(node["output_record_count"] for node in nodes)
        / (status["record_count"] / len(nodes)),
        "max_run_count": max(node["run_count"] for node in nodes),
        "recovery_round_count": status["recovery_round_count"],
    }
    phases = {name: round(value, 2) for name, value in status["phases"].items() if value >= 0.005}
    rounded = {name: round(value, 3) for name, value in summary.items()}
    return {**rounded, "phases": phases, "counters": status["counters"], "faults": status["faults"]}


def apply_overrides(profile: Profile, arguments: argparse.Namespace) -> Profile:
    if arguments.memory_mb:
        profile = replace(profile, memory_bytes=int(arguments.memory_mb * 1e6))
    if arguments.disk_mb:
        profile = replace(profile, disk_rate=arguments.disk_mb * 1e6)
    if arguments.link_mb:
        profile = replace(profile, link_rate=arguments.link_mb * 1e6)
    return replace(profile, input_bytes=arguments.input_mb * 1e6) if arguments.input_mb else profile


def main() -> None:
    arguments = parse_arguments()
    profile = apply_overrides(PROFILES[arguments.profile], arguments)
    run = run_on_existing_cluster if arguments.cluster else run_on_new_cluster
    for _ in range(arguments.runs):
        for binary in arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "pipesort"]:
            seed = secrets.randbelow(1 << 31)
            status = run(binary, profile, arguments, seed)
            if arguments.status_file:
                arguments.status_file.write_text(json.dumps(status))
            print(status["breakdown_text"], file=sys.stderr)
            label = {"binary": str(binary)} if len(arguments.binary or []) > 1 else {}
            print(json.dumps({**label, **summarize(status, profile, arguments), "seed": seed}), flush=True)


if __name__ == "__main__":
    main()
