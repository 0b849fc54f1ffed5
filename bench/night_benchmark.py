#!/usr/bin/env python3
"""Times the main job on ordinary nights, each drawn from a seed, on a new local cluster.

A night has 8 racks whose uplinks carry a third of their links, disk rates spread over +-15%, one disk 3 times slower,
one that turns 10 times slower in the merge, one link at a tenth, and one machine that is down since the import. The
input is `heavy-keys`, loaded by `import --parity`. The sort has default settings, and its output is verified.

A version without racks gets neither uplinks nor the slow link, and generates its input with parity.
Prints one line of JSON for each night, and then the median and the worst time of each binary. Exits with 1 if a night
has failed.
"""

import argparse
import json
import math
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmark_cluster import Client, Document, LocalCluster
from faults import Fault, FaultInjector, draw_night
from profiles import PROFILES, RECORD_SIZE, Profile
from sort_benchmark import apply_overrides, run_with_faults, summarize

RACK_COUNT = 8
OVERSUBSCRIPTION = 3
POLL_SECONDS = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="ratio")
    parser.add_argument("--nodes", type=int, default=32)
    for name in ("input", "memory", "disk", "link"):
        parser.add_argument(f"--{name}-mb", type=float, help="as in sort_benchmark.py")
    parser.add_argument("--seed", type=int, default=1, help="of the first night")
    parser.add_argument("--nights", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--destroy", action="store_true", help="another machine is destroyed in the merge")
    parser.add_argument("--without", action="append", default=[], metavar="NAME", help="omit a kind of fault, or racks")
    parser.add_argument("--binary", type=Path, action="append", help="repeat it to alternate between versions")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    parser.add_argument("--status-directory", type=Path, help="receives the whole status of each sort")
    parser.set_defaults(record_size=RECORD_SIZE, distribution="heavy-keys", output_replicas=1, largest_file=None)
    return parser.parse_args()


def draw_faults(seed: int, profile: Profile, arguments: argparse.Namespace) -> list[Fault]:
    faults = draw_night(seed, profile, arguments.nodes)
    if arguments.destroy:
        generator = random.Random(f"destroy-{seed}")
        faulty_workers = {fault.parameters.get("worker") for fault in faults}
        worker = generator.choice([index for index in range(arguments.nodes) if index not in faulty_workers])
        seconds = round(generator.uniform(0.6, 0.8) * profile.compute_two_pass_seconds())
        faults.append(Fault("destroy", {"worker": worker}, seconds))
    return [fault for fault in faults if fault.name not in arguments.without]


def import_generated_files(cluster: LocalCluster, generate_options: list[object]) -> None:
    """The data files of a dataset hold raw records, so they serve as the user's files."""
    cluster.run("generate", "source", *generate_options, "--replicas", 1)
    links = {
        path: disk / "import" / path.name
        for disks in cluster.list_disks()
        for disk in disks
        for path in disk.rglob("*.dat")
    }
    for path, link in links.items():
        link.hardlink_to(path)
    cluster.run("rm", "source")
    while any(path.exists() for path in links):
        time.sleep(POLL_SECONDS)
    cluster.run("import", "input", "--glob", "*.dat", "--parity", "--expect-files", len(links))
    for link in links.values():
        link.unlink()


def run_night(binary: Path, seed: int, profile: Profile, arguments: argparse.Namespace) -> Document:
    """Returns the status of the sort."""
    supports_racks = "--racks" in Client(binary, Path()).run("cluster", "start", "--help")
    faults = [fault for fault in draw_faults(seed, profile, arguments) if supports_racks or fault.name != "slow-link"]
    options: list[object] = ["--nodes", arguments.nodes, "--tls", "--threads", 1]
    if supports_racks and "racks" not in arguments.without:
        uplink_rate = profile.link_rate * arguments.nodes / RACK_COUNT / OVERSUBSCRIPTION
        options += ["--racks", RACK_COUNT, "--uplink-bandwidth", f"{uplink_rate:.0f}B/s"]
    record_count = int(profile.input_bytes * arguments.nodes) // RECORD_SIZE
    generate_options = ["--records", record_count, "--distribution", arguments.distribution, "--seed", seed]

    cluster = LocalCluster(binary, Path(tempfile.mkdtemp(prefix="pipesort-night-", dir=arguments.directory)))
    cluster.start_with_profile(profile, *options)
    try:
        cluster.set_all_disk_rates(0)
        if supports_racks:
            import_generated_files(cluster, generate_options)
        else:
            cluster.run("generate", "input", *generate_options, "--parity")
        cluster.set_all_disk_rates(profile.disk_rate)
        injector = FaultInjector(cluster, profile, arguments.nodes, seed)
        status = run_with_faults(injector, faults, ["sort", "input", "output", "--json"])
        cluster.set_all_disk_rates(0)
        cluster.run("verify", "output", "--input", "input")
        return status
    finally:
        cluster.destroy()


def main() -> None:
    arguments = parse_arguments()
    profile = apply_overrides(PROFILES[arguments.profile], arguments)
    binaries = arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "pipesort"]
    times: dict[Path, list[float]] = {binary: [] for binary in binaries}
    for seed in range(arguments.seed, arguments.seed + arguments.nights):
        for index, binary in enumerate(binaries):
            try:
                status = run_night(binary, seed, profile, arguments)
                result = summarize(status, profile, arguments)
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
