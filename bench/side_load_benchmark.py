#!/usr/bin/env python3
"""Measures what the nightly sort, lookups, small sorts and repair cost each other, and checks every answer.

It uses the running cluster in DIRECTORY, of `cluster start` or start_host.py, and prints a line of JSON per STEP:
  load           creates the input of the nightly sort, with parity, and the datasets of the side load
  alone          runs the nightly sort
  side-load      runs it beside one lookup per second, and one 1 MB sort every 10 s
  verify         rereads the output of the latest nightly sort, and removes it
  repair-idle    times the restoration of the input's protection after --fault
  repair-busy    the same while nightly sorts run back to back
"""

import argparse
import itertools
import json
import math
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from faults import FaultInjector, describe_faults, parse_fault, resolve_faults
from profiles import PROFILES, RECORD_SIZE

KEY_SIZE = 10
CARD_COUNT = 200_000
SMALL_RECORD_COUNT = 10_000
LOOKUP_INTERVAL_SECONDS = 1
SMALL_SORT_INTERVAL_SECONDS = 10
MAX_CONCURRENT_REQUEST_COUNT = 64
# Half of the lookups are for this many cards, which also have far more records than the others.
BUSY_CARD_COUNT = 5
HEALTH_POLL_SECONDS = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP")
    parser.add_argument("--seed", type=int, required=True, help="of the data; the same as for the step `load`")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--input-mb", type=float, help="input per node; default: the profile's")
    parser.add_argument("--fault", type=parse_fault, action="append", default=[], help=describe_faults())
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    return parser.parse_args()


def make_record(card: int, generator: random.Random) -> str:
    return f"{card:0{KEY_SIZE}}{generator.randbytes((RECORD_SIZE - KEY_SIZE) // 2).hex()}"


def summarize_latencies(seconds: list[float]) -> Document:
    """Uses the nearest rank, so the 99th percentile of up to 100 requests is their maximum."""
    ordered = sorted(seconds)
    percentiles = {f"p{percent}": ordered[math.ceil(percent / 100 * len(ordered)) - 1] for percent in (50, 90, 99, 100)}
    return {"count": len(ordered), **{name: round(value, 3) for name, value in percentiles.items()}}


def issue_requests(request: Callable[[int], float], interval_seconds: float, stop: threading.Event) -> Document:
    """Calls request(index) at a fixed rate, also while earlier calls are slow. It returns its latency."""
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUEST_COUNT) as executor:
        indexes = itertools.takewhile(lambda _: not stop.wait(interval_seconds), itertools.count())
        futures = [executor.submit(request, index) for index in indexes]
    return summarize_latencies([future.result() for future in futures]) if futures else {"count": 0}


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.profile = PROFILES[arguments.profile]
        self.cluster = LocalCluster(arguments.binary, arguments.directory)
        self.generator = random.Random(arguments.seed)
        self.busy_cards = self.generator.sample(range(CARD_COUNT), BUSY_CARD_COUNT)
        self.small_records = [make_record(self.choose_card(), self.generator) for _ in range(SMALL_RECORD_COUNT)]

    def choose_card(self) -> int:
        return self.generator.choice(self.busy_cards if self.generator.random() < 0.5 else range(CARD_COUNT))

    def make_card_records(self, card: int) -> str:
        generator = random.Random(self.arguments.seed * CARD_COUNT + card)
        record_count = 1000 if card in self.busy_cards else generator.randrange(20)
        return "".join(make_record(card, generator) for _ in range(record_count))

    def put_records(self, name: str, records: str) -> None:
        path = self.cluster.directory / f"{name}.dat"
        path.write_text(records)
        self.cluster.run("put", name, path, "--replace", "--record-format", "binary")
        path.unlink()

    def load_datasets(self) -> Document:
        node_bytes = self.arguments.input_mb * 1e6 if self.arguments.input_mb else self.profile.input_bytes
        record_count = int(node_bytes * self.arguments.nodes) // RECORD_SIZE
        options = ["--records", record_count, "--distribution", "heavy-keys", "--seed", self.arguments.seed]
        self.cluster.run("generate", "input", *options, "--parity", "--replace")
        self.put_records("small", "".join(self.small_records))
        self.put_records("cards", "".join(map(self.make_card_records, reversed(range(CARD_COUNT)))))
        self.cluster.run("sort", "cards", "cards", "--replace")
        return {"record_count": record_count}

    def look_up_card(self, _: int) -> float:
        card = self.choose_card()
        start_time = time.monotonic()
        records = self.cluster.run("get", "cards", "-", "--equals", f"{card:0{KEY_SIZE}}")
        seconds = time.monotonic() - start_time
        if records != self.make_card_records(card):
            raise AssertionError(f"the lookup of card={card} has returned wrong records")
        return seconds

    def sort_small_dataset(self, index: int) -> float:
        name = f"small-{index}"
        start_time = time.monotonic()
        self.cluster.run("sort", "small", name)
        seconds = time.monotonic() - start_time
        if self.cluster.run("get", name, "-") != "".join(sorted(self.small_records, key=lambda text: text[:KEY_SIZE])):
            raise AssertionError(f"dataset {name} is not the stable sort of its input")
        self.cluster.run("rm", name)
        return seconds

    def run_nightly_sort(self) -> Document:
        status = self.cluster.run_json("sort", "input", "output", "--priority", 10, "--replace")
        phases = {name: round(seconds, 1) for name, seconds in status["phases"].items()}
        peak_rss_bytes = max(node["peak_rss_bytes"] for node in status["nodes"])
        return {"seconds": status["elapsed_seconds"], "phases": phases, "peak_rss_bytes": peak_rss_bytes}

    def run_with_side_load(self) -> Document:
        stop = threading.Event()
        with ThreadPoolExecutor() as executor:
            lookups = executor.submit(issue_requests, self.look_up_card, LOOKUP_INTERVAL_SECONDS, stop)
            small_sorts = executor.submit(issue_requests, self.sort_small_dataset, SMALL_SORT_INTERVAL_SECONDS, stop)
            try:
                result = self.run_nightly_sort()
            finally:
                stop.set()
        return {**result, "lookup_seconds": lookups.result(), "small_sort_seconds": small_sorts.result()}

    def verify_output(self) -> Document:
        checksum = self.cluster.run_json("verify", "output", "--input", "input")["checksum"]
        self.cluster.run("rm", "output")
        return {"checksum": checksum}

    def wait_for_input_health(self, health: str) -> None:
        while {entry["name"]: entry["health"] for entry in self.cluster.run_json("ls")["datasets"]}["input"] != health:
            time.sleep(HEALTH_POLL_SECONDS)

    def time_repair(self) -> Document:
        """The time begins when the loss is detected, and so includes the coordinator's repair_delay."""
        self.wait_for_input_health("degraded")
        start_time = time.monotonic()
        self.wait_for_input_health("healthy")
        return {"repair_seconds": round(time.monotonic() - start_time, 1)}

    def time_repair_beside_sorts(self) -> Document:
        sort_seconds = []
        with ThreadPoolExecutor() as executor:
            repair = executor.submit(self.time_repair)
            while not repair.done():
                sort_seconds.append(self.run_nightly_sort()["seconds"])
        return {**repair.result(), "sort_seconds": sort_seconds}

    def run_steps(self) -> None:
        arguments = self.arguments
        self.cluster.wait_for_workers(arguments.nodes)
        injector = FaultInjector(self.cluster, self.profile, arguments.nodes, arguments.seed)
        stop = threading.Event()
        faults = resolve_faults(arguments.fault, arguments.nodes)
        with ThreadPoolExecutor() as executor:
            injection = executor.submit(injector.inject_on_schedule, faults, stop)
            try:
                for step in arguments.steps:
                    print(json.dumps({"step": step, **STEPS[step](self)}), flush=True)
            finally:
                stop.set()
        injection.result()


STEPS: dict[str, Callable[[Benchmark], Document]] = {
    "load": Benchmark.load_datasets,
    "alone": Benchmark.run_nightly_sort,
    "side-load": Benchmark.run_with_side_load,
    "verify": Benchmark.verify_output,
    "repair-idle": Benchmark.time_repair,
    "repair-busy": Benchmark.time_repair_beside_sorts,
}

if __name__ == "__main__":
    Benchmark(parse_arguments()).run_steps()
