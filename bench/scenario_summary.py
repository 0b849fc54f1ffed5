#!/usr/bin/env python3
"""Prints time, lower bound, phases, events and disk utilization for result files of scenario_benchmark.py.

The bound counts 1 read and 1 write per input byte, the parity, and for the memory fraction m the cheapest mix of
rereading and spilling (ln(1/m), or 2 - e*m below m = 1/e). It divides them by the disks' rates, integrated over the
faults of single disks and workers. It omits seeks, ordinals, failure detection and lost work. Links and uplinks give a
second bound, and the larger one is printed.
"""

import argparse
import collections
import json
import math
import statistics
from pathlib import Path

from benchmark_cluster import Document
from faults import FAULT_KINDS, Fault, parse_fault
from scenario_benchmark import LINK_TO_DISK_RATE_RATIO, UPLINK_OVERSUBSCRIPTION

FIXED_MEMORY_MB = 60
DISKS_PER_WORKER = 4
STRIPE_WIDTH = 16
PARITY_SHARD_COUNT = 2
PRINTED_SAMPLE_COUNT = 20


class DiskRates:
    """The rates of a scenario's disks in MB/s, as faults change them."""

    def __init__(self, arguments: Document) -> None:
        node_count = arguments["nodes"]
        factors = [arguments["large_disk_factor"] if index % 2 else 1 for index in range(node_count)]
        self.rates: list[list[float]] = [[arguments["disk_mb"] * factor] * DISKS_PER_WORKER for factor in factors]
        self.killed_workers = set(range(node_count - arguments["absent_workers"], node_count))
        self.stopped_workers: set[int] = set()

    def apply_fault(self, fault: Fault) -> None:
        parameters = {**FAULT_KINDS[fault.name].default_parameters, **fault.parameters}
        worker = int(parameters.get("worker", 0))
        if fault.name == "kill":
            self.killed_workers.add(worker)
        elif fault.name == "start":
            self.killed_workers.clear()
        elif fault.name == "destroy":
            self.stopped_workers.add(worker)
        elif fault.name == "resume":
            self.stopped_workers.discard(worker)
        elif fault.name == "slow-node":
            self.rates[worker] = [rate / parameters["factor"] for rate in self.rates[worker]]
        elif fault.name in ("slow-disk", "hung-disk", "dead-disk"):
            self.rates[worker][int(parameters["disk"])] /= parameters.get("factor", math.inf)

    def compute_total(self) -> float:
        down_workers = self.killed_workers | self.stopped_workers
        return sum(sum(rates) for index, rates in enumerate(self.rates) if index not in down_workers)


def compute_disk_traffic_mb(arguments: Document) -> float:
    memory_mb = (arguments["memory_mb"] + (arguments["large_memory_mb"] or arguments["memory_mb"])) / 2
    unsorted_fraction = 1 - arguments["history"]
    unsorted_mb = arguments["input_mb"] * unsorted_fraction / arguments["sort_count"]
    fraction = min(1, (memory_mb - FIXED_MEMORY_MB) / unsorted_mb)
    pass_count = 2 + unsorted_fraction * (math.log(1 / fraction) if fraction > 1 / math.e else 2 - math.e * fraction)
    if arguments["protection"] == "--parity":
        pass_count += PARITY_SHARD_COUNT / max(1, min(STRIPE_WIDTH, arguments["nodes"]) - PARITY_SHARD_COUNT)
    return float(arguments["nodes"] * arguments["input_mb"] * pass_count)


def compute_disk_bound_seconds(arguments: Document) -> float:
    rates = DiskRates(arguments)
    remaining_mb = compute_disk_traffic_mb(arguments)
    seconds = 0.0
    for fault in sorted(map(parse_fault, arguments["fault"]), key=lambda fault: fault.seconds or 0):
        transferred_mb = rates.compute_total() * ((fault.seconds or 0) - seconds)
        if transferred_mb >= remaining_mb:
            break
        remaining_mb -= transferred_mb
        seconds = fault.seconds or 0
        rates.apply_fault(fault)
    return seconds + remaining_mb / rates.compute_total() if rates.compute_total() else math.inf


def compute_network_bound_seconds(arguments: Document) -> float:
    crossing_fraction = 1 - 1 / (arguments["racks"] or arguments["nodes"])
    pass_count = (1 - arguments["history"]) * crossing_fraction + (arguments["protection"] == "--parity")
    rate_mb = LINK_TO_DISK_RATE_RATIO * arguments["disk_mb"] / (UPLINK_OVERSUBSCRIPTION if arguments["racks"] else 1)
    return float(arguments["input_mb"] * pass_count / rate_mb)


def compute_busy_fractions(status: Document) -> list[float]:
    """Returns the mean utilization of each worker's disks."""
    nodes = [node for node in status["nodes"] if node["disks"]]
    busy_seconds = [statistics.fmean(disk["busy_seconds"] for disk in node["disks"]) for node in nodes]
    return [seconds / status["elapsed_seconds"] for seconds in busy_seconds]


def print_resources(status: Document, input_bytes: float) -> None:
    """Byte counts are printed as multiples of input_bytes."""
    nodes = status["nodes"]
    disks = [disk for node in nodes for disk in node["disks"]]
    if not disks:
        return
    busy = compute_busy_fractions(status)
    print(
        f"   disk busy mean {statistics.fmean(busy):.2f} min {min(busy):.2f} max {max(busy):.2f};",
        f"read {sum(disk['bytes_read'] for disk in disks) / input_bytes:.2f}",
        f"written {sum(disk['bytes_written'] for disk in disks) / input_bytes:.2f}",
        f"spilled {sum(node['spilled_bytes'] for node in nodes) / input_bytes:.2f}",
        f"link {sum(node['link_bytes_sent'] for node in nodes) / input_bytes:.2f}",
        f"seeks/disk {statistics.fmean(disk['seek_count'] for disk in disks):.0f}",
        f"runs {max(node['run_count'] for node in nodes)}",
        f"cores {sum(node['cpu_seconds'] for node in nodes) / status['elapsed_seconds']:.2f}",
        status["counters"],
    )


def print_history(status: Document) -> None:
    for event in status["events"]:
        print("     ", str(list(event.values()))[:230])
    samples = status["utilization"][:: max(1, len(status["utilization"]) // PRINTED_SAMPLE_COUNT)]
    sample_format = "{elapsed_seconds:.0f}:{disk:.2f}/{link:.2f}/{uplink:.2f}"
    print("   time:disk/link/uplink", *(sample_format.format(**sample) for sample in samples))
    print("   busy", *(f"{fraction:.2f}" for fraction in compute_busy_fractions(status)))


def print_result(path: Path, is_verbose: bool) -> None:
    result = json.loads(path.read_text())
    arguments, statuses = result["arguments"], result.get("statuses", [])
    seconds = max((status["elapsed_seconds"] for status in statuses), default=0)
    bound = max(compute_disk_bound_seconds(arguments), compute_network_bound_seconds(arguments))
    print(
        f"{path.with_suffix('')}: {seconds:.1f} s, bound {bound:.1f} s, ratio {seconds / bound:.2f},",
        f"verified {result['is_verified']}, load {result.get('load_average', 0):.1f}",
        result.get("error", "")[-600:],
    )
    for status in statuses:
        phases = {name: round(value, 1) for name, value in status["phases"].items() if value > 0.3}
        outcome = [status["state"], status["elapsed_seconds"], status["phase"], status.get("error", "")]
        print("  ", *outcome, "rounds", status["recovery_round_count"], phases)
        print_resources(status, arguments["nodes"] * arguments["input_mb"] * 1e6 / len(statuses))
        print("  ", dict(collections.Counter(event["kind"] for event in status["events"])))
        if is_verbose:
            print_history(status)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_files", nargs="+", type=Path)
    parser.add_argument("-v", "--verbose", action="store_true", help="also print events and utilization over time")
    arguments = parser.parse_intermixed_args()
    for path in arguments.result_files:
        print_result(path, arguments.verbose)


if __name__ == "__main__":
    main()
