#!/usr/bin/env python3
"""Runs the exchange alone behind rack uplinks that the kernel limits (network_rig.py), and prints when senders finish.

Each sender has a source of a limited rate, like its disks. The limit is the time that the busiest uplink needs, in
either direction, or the slowest source. Prints one line of JSON for each run. Needs root.
"""

import argparse
import json
import random
import statistics
import subprocess
from collections import Counter
from pathlib import Path

from benchmark_cluster import Document
from network_rig import NetworkRig

OVERSUBSCRIPTION = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=64)
    parser.add_argument("--racks", type=int, default=8)
    parser.add_argument("--share-mb", type=float, default=2, help="a member's part of its uplink's rate, in MB/s")
    parser.add_argument("--input-mb", type=float, default=40, help="of a member")
    parser.add_argument("--input-spread", type=float, default=0, help="inputs are random within this fraction of it")
    parser.add_argument("--first-rack-factor", type=float, default=1, help="multiplies the inputs of rack 0")
    parser.add_argument("--source-factor", type=float, default=1.8, help="mean rate of a source over --share-mb")
    parser.add_argument("--source-spread", type=float, default=0.15)
    parser.add_argument("--slow-links", type=int, default=0, help="this many members have links of 0.8 x --share-mb")
    parser.add_argument("--lossy-links", type=int, default=0, help="this many members' links lose 5%% of their packets")
    parser.add_argument("--slice-mb", type=float, default=0, help="send this much to one member per rack in turn")
    parser.add_argument("--page-size", type=int, default=16384)
    parser.add_argument("--send-pages", type=int, default=192)
    parser.add_argument("--receive-pages", type=int, default=128)
    parser.add_argument("--held-pages", type=int, default=64)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--queue-ms", type=float, default=20, help="the longest wait in a link's queue")
    parser.add_argument("--sender-queue-kb", type=int, default=0, help="a queue for each member and other rack")
    parser.add_argument("--seed", type=int, default=1, help="of the first run")
    parser.add_argument("--runs", type=int, default=1, help="number of consecutive seeds")
    parser.add_argument("--binary", type=Path, action="append", help="an exchange_benchmark; repeat it to alternate")
    return parser.parse_args()


def compute_uplink_seconds(inputs: list[int], arguments: argparse.Namespace) -> float:
    rack_count = arguments.racks
    rack_bytes = [sum(inputs[index::rack_count]) for index in range(rack_count)]
    crossing_bytes = max(max(rack_bytes) * (rack_count - 1), sum(inputs) - min(rack_bytes)) / rack_count
    return float(crossing_bytes / (arguments.share_mb * 1e6 * arguments.members / rack_count))


def count_uplink_traffic(rig: NetworkRig) -> Counter[str]:
    """Returns the bytes that have left all racks, and the packets that the uplinks have dropped."""
    counts: Counter[str] = Counter()
    for router in rig.routers:
        command = ["tc", "-n", router, "-s", "-j", "qdisc", "show", "dev", "uplink", "root"]
        [queue] = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        counts.update(bytes=queue["bytes"], drops=queue["drops"])
    return counts


def run_exchange(binary: Path, rig: NetworkRig, seed: int, arguments: argparse.Namespace) -> Document:
    generator = random.Random(seed)

    def draw_values(mean: float, spread: float) -> list[int]:
        return [round(mean * generator.uniform(1 - spread, 1 + spread)) for _ in range(arguments.members)]

    inputs = draw_values(arguments.input_mb * 1e6, arguments.input_spread)
    inputs[:: arguments.racks] = [round(size * arguments.first_rack_factor) for size in inputs[:: arguments.racks]]
    rates = draw_values(arguments.source_factor * arguments.share_mb * 1e6, arguments.source_spread)
    command = [binary, "--members", arguments.members, "--racks", arguments.racks, "--cpus", 1]
    command += ["--bytes-per-sender", *inputs, "--source-bytes-per-second", *rates]
    command += ["--namespaces", *rig.hosts, "--hosts", *rig.addresses]
    command += ["--calibrated-bytes-per-second", arguments.share_mb * 1e6, "--page-size", arguments.page_size]
    command += ["--send-pages", arguments.send_pages, "--receive-pages", arguments.receive_pages]
    command += ["--held-pages", arguments.held_pages, "--slice-bytes", round(arguments.slice_mb * 1e6)]
    first_counts = count_uplink_traffic(rig)
    output = subprocess.run([str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True).stdout
    counts = count_uplink_traffic(rig) - first_counts
    *log_lines, result_line = output.splitlines()
    result = json.loads(result_line)
    seconds = sorted(result["delivery_seconds"])
    uplink_seconds = compute_uplink_seconds(inputs, arguments)
    return {
        "limit": round(max(uplink_seconds, *(size / rate for size, rate in zip(inputs, rates))), 2),
        "first": seconds[0],
        "median": round(statistics.median(seconds), 2),
        "p90": seconds[len(seconds) * 9 // 10],
        "last": seconds[-1],
        "uplink_utilization": round(uplink_seconds / seconds[-1], 3),
        "uplink_bytes_per_page_byte": round(counts["bytes"] / sum(inputs) / (1 - 1 / arguments.racks), 3),
        "dropped_packet_count": counts["drops"],
        "warning_count": len(log_lines),
        "false_report_count": result["false_report_count"],
    }


def main() -> None:
    arguments = parse_arguments()
    binaries = arguments.binary or [Path(__file__).resolve().parents[1] / "build" / "exchange_benchmark"]
    share_rate = arguments.share_mb * 1e6
    queue_seconds = arguments.queue_ms / 1000
    rig = NetworkRig(arguments.members, arguments.racks, arguments.mtu, queue_seconds, arguments.sender_queue_kb * 1000)
    try:
        rig.create_namespaces()
        for rack_index in range(arguments.racks):
            rig.limit_uplink(rack_index, share_rate * arguments.members / arguments.racks)
        for index, link in enumerate(rig.links):
            rate = share_rate * (0.8 if index < arguments.slow_links else OVERSUBSCRIPTION)
            rig.limit_link(link, rate, 0.05 if index < arguments.lossy_links else 0)
        for seed in range(arguments.seed, arguments.seed + arguments.runs):
            for binary in binaries:
                result = run_exchange(binary, rig, seed, arguments)
                print(json.dumps({"binary": str(binary), "seed": seed, **result}), flush=True)
    finally:
        rig.remove_namespaces()


if __name__ == "__main__":
    main()
