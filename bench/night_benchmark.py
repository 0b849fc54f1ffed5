#!/usr/bin/env python3
"""Times the main job on ordinary nights, each drawn from a seed, on a new local cluster.

A night has racks whose uplinks carry a third of their links, disk rates spread over +-15%, one disk 3 times slower,
one that turns 10 times slower in the merge, one link at a tenth, and one machine that is down since the import. The
input is `heavy-keys`, loaded by `import --parity`, and has been repaired since that machine went down. The sort has
default settings unless --exchange is given, and its output is verified. With --compress the input is `transactions`
instead, from `generate --parity --compress`.

With --mtu, each worker has a network namespace, and the kernel limits the links, so that packets are queued and lost.
A version without racks gets neither uplinks nor the slow link, and generates its input with parity.
Prints one line of JSON for each night, and then the median and the worst time of each binary. Exits with 1 if a night
has failed.
"""

import argparse
import json
import math
import random
import shutil
import statistics
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from benchmark_cluster import Client, Document, LocalCluster
from faults import Fault, FaultInjector, draw_night, parse_fault
from import_files import GLOB, plan_inputs, write_inputs
from network_rig import NamespaceCluster, NetworkRig
from profiles import PROFILES, RECORD_SIZE, Profile, scale_profile
from sort_benchmark import inject_early_faults, run_with_faults, summarize

OVERSUBSCRIPTION = 3
# The import and the repair run at this multiple of the disks' rate. Without a limit, noise makes some disks count as
# slow, and the repair then puts several files on each of the others.
LOAD_RATE_FACTOR = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="ratio")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--racks", type=int, default=8, help="0 omits racks and uplinks")
    parser.add_argument("--input-mb", type=float, default=105, help="scales the profile's rates to this input per node")
    parser.add_argument("--memory-mb", type=float, default=127, help="the default retains 55%% of the default input")
    parser.add_argument("--seed", type=int, default=1, help="of the first night")
    parser.add_argument("--nights", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--destroy", action="store_true", help="another machine is destroyed in the merge")
    parser.add_argument("--without", action="append", default=[], metavar="NAME", help="omit a kind of fault")
    parser.add_argument("--fault", type=parse_fault, action="append", default=[], help="add one, as in faults.py")
    parser.add_argument("--compress", action="store_true", help="sort compressed card transactions")
    parser.add_argument("--exchange", help="option of the sort")
    parser.add_argument("--mtu", type=int, help="let the kernel limit links and uplinks (network_rig.py); needs root")
    parser.add_argument("--queue-ms", type=float, default=20, help="with --mtu, the longest wait in a link's queue")
    parser.add_argument("--sender-queue-kb", type=int, default=0, help="with --mtu, per worker and destination rack")
    parser.add_argument("--binary", type=Path, action="append", help="repeat it to alternate between versions")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--status-directory", type=Path, help="receives the whole status of each sort")
    parser.add_argument("--log-directory", type=Path, help="receives the logs of all processes")
    parser.set_defaults(record_size=RECORD_SIZE, distribution="heavy-keys", output_replicas=1, largest_file=None)
    return parser.parse_args()


def draw_faults(seed: int, profile: Profile, arguments: argparse.Namespace) -> list[Fault]:
    faults = draw_night(seed, profile, arguments.nodes)
    if arguments.destroy:
        generator = random.Random(f"destroy-{seed}")
        faulty_workers = {fault.parameters.get("worker") for fault in faults}
        worker = generator.choice([index for index in range(arguments.nodes) if index not in faulty_workers])
        seconds = round(generator.uniform(0.6, 0.85) * profile.compute_two_pass_seconds())
        faults.append(Fault("destroy", {"worker": worker}, seconds))
    return [*(fault for fault in faults if fault.name not in arguments.without), *arguments.fault]


def compute_uplink_rate(profile: Profile, node_count: int, rack_count: int) -> float:
    return profile.link_rate * node_count / rack_count / OVERSUBSCRIPTION if rack_count else 0


def set_rates(cluster: LocalCluster, profile: Profile, rack_count: int) -> None:
    """Only the sort runs at the profile's rates. Rates of zero remove the limits."""
    node_count = len(cluster.list_disks())
    cluster.set_all_disk_rates(profile.disk_rate)
    cluster.set_all_link_rates(profile.link_rate)
    cluster.set_all_uplink_rates(rack_count, compute_uplink_rate(profile, node_count, rack_count))


def start_cluster(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace, rack_count: int) -> None:
    uplink_rate = compute_uplink_rate(profile, arguments.nodes, rack_count)
    if isinstance(cluster, NamespaceCluster):
        cluster.start_hosts(arguments.profile, profile, uplink_rate)
    else:
        racks = ["--racks", rack_count, "--uplink-bandwidth", f"{uplink_rate:.0f}B/s"] if rack_count else []
        cluster.start_with_profile(profile, "--nodes", arguments.nodes, "--tls", "--threads", 1, *racks)


def run_night(binary: Path, seed: int, profile: Profile, arguments: argparse.Namespace) -> Document:
    """Returns the status of the sort."""
    supports_racks = "--racks" in Client(binary, Path()).run("cluster", "start", "--help")
    rack_count = arguments.racks if supports_racks else 0
    faults = [fault for fault in draw_faults(seed, profile, arguments) if supports_racks or fault.name != "slow-link"]
    kills = [fault for fault in faults if fault.name == "kill"]
    unthrottled = replace(profile, disk_rate=0, link_rate=0)

    directory = Path(tempfile.mkdtemp(prefix="pipesort-night-", dir=arguments.directory))
    cluster = LocalCluster(binary, directory)
    if arguments.mtu:
        queues = arguments.queue_ms / 1000, arguments.sender_queue_kb * 1000
        rig = NetworkRig(arguments.nodes, rack_count or 1, arguments.mtu, *queues)
        cluster = NamespaceCluster(binary, directory, rig)
    try:
        start_cluster(cluster, profile, arguments, rack_count)
        set_rates(cluster, replace(unthrottled, disk_rate=LOAD_RATE_FACTOR * profile.disk_rate), rack_count)
        # Otherwise the disks whose estimates rise last count as slow, and the import moves their files.
        cluster.run("calibrate")
        if supports_racks and not arguments.compress:
            write_inputs(plan_inputs(cluster, profile.input_bytes, seed))
            cluster.run("import", "input", "--parity", "--glob", GLOB)
            write_inputs(plan_inputs(cluster, 0, seed))
        else:
            shape = ["--records", int(profile.input_bytes * arguments.nodes) // RECORD_SIZE, "--parity"]
            distribution = ["transactions", "--compress"] if arguments.compress else [arguments.distribution]
            cluster.run("generate", "input", *shape, "--distribution", *distribution, "--seed", seed)
        injector = FaultInjector(cluster, profile, arguments.nodes, seed)
        inject_early_faults(injector, kills)
        cluster.run("repair")
        set_rates(cluster, profile, rack_count)
        # This replaces the rates of the import, and precedes the slow parts.
        cluster.run("calibrate")
        later_faults = [fault for fault in faults if fault not in kills]
        options = ["--exchange", arguments.exchange] if arguments.exchange else []
        status = run_with_faults(injector, later_faults, ["sort", "input", "output", "--json", *options])
        set_rates(cluster, unthrottled, rack_count)
        cluster.run("verify", "output", "--input", "input")
        return {**status, "faults": [str(fault) for fault in faults]}
    finally:
        for log in directory.glob("*.log") if arguments.log_directory else []:
            shutil.copy(log, arguments.log_directory)
        cluster.destroy()


def main() -> None:
    arguments = parse_arguments()
    profile = scale_profile(PROFILES[arguments.profile], arguments.input_mb * 1e6)
    profile = replace(profile, memory_bytes=int(arguments.memory_mb * 1e6))
    binaries = arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "pipesort"]
    times: dict[Path, list[float]] = {binary: [] for binary in binaries}
    for seed in range(arguments.seed, arguments.seed + arguments.nights):
        for index, binary in enumerate(binaries):
            try:
                status = run_night(binary, seed, profile, arguments)
                result = summarize(status, profile, arguments)
                print(status["breakdown_text"], file=sys.stderr)
            except RuntimeError as error:
                status = result = {"error": str(error)}
            times[binary].append(result.get("seconds", math.inf))
            if arguments.status_directory:
                (arguments.status_directory / f"night-{seed}-{index}.json").write_text(json.dumps(status))
            print(json.dumps({"binary": str(binary), "seed": seed, **result}), flush=True)
    for binary, seconds in times.items():
        print(f"{binary}: median {statistics.median(seconds):.1f} s, worst {max(seconds):.1f} s")
    sys.exit(1 if any(math.inf in seconds for seconds in times.values()) else 0)


if __name__ == "__main__":
    main()
