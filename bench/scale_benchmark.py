#!/usr/bin/python3
"""Measures what grows with the node count, on a local cluster. Prints one line of JSON for the start and each sort.

The first sort has one record per node, so its time and memory are those of opening the connections of the exchange.
Every output is verified. A recovery round or a lost worker is an error, because no fault is injected.
"""

import argparse
import json
import os
import re
import secrets
import ssl
import statistics
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import numpy

from benchmark_cluster import Document, LocalCluster
from profiles import MIB, RECORD_SIZE

KEY_SIZE = 10
MEMORY_LIMIT_BYTES = 256 * MIB


@dataclass(frozen=True)
class Counters:
    coordinator_cpu_seconds: float
    received_message_count: int
    sent_control_bytes: int
    mean_worker_anonymous_bytes: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[10, 100, 400, 1000])
    parser.add_argument("--disks", type=int, default=1, help="disks per node; each adds threads to every worker")
    parser.add_argument("--input-mb", type=float, default=2, help="input per node")
    parser.add_argument("--distributions", nargs="*", default=["uniform", "heavy-keys"])
    parser.add_argument("--exchange", choices=["auto", "direct", "grouped"], default="auto")
    parser.add_argument("--replicas", type=int, help="of each output; default: the default protection")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--compare", action="store_true", help="compare each output with NumPy's stable sort")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser.parse_args()


def read_memory_bytes(process: Document, field: str) -> int:
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(status.split(f"{field}:")[1].split()[0]) * 1024


def read_cpu_seconds(process: Document) -> float:
    user_ticks, system_ticks = Path(f"/proc/{process['pid']}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def count_sockets(process: Document) -> int:
    return sum(os.readlink(path).startswith("socket:") for path in Path(f"/proc/{process['pid']}/fd").iterdir())


def fetch_metrics(cluster: LocalCluster, config: Document) -> str:
    credentials = cluster.directory / "credentials"
    request = urllib.request.Request(
        f"{'https' if config['tls'] else 'http'}://{config['api_address']}/metrics",
        headers={"Authorization": f"Bearer {(credentials / 'token').read_text().strip()}"},
    )
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    # A local cluster's certificate does not name its random loopback address.
    context.check_hostname = False
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    with opener.open(request) as response:
        return str(response.read().decode())


def read_counters(cluster: LocalCluster) -> Counters:
    coordinator = cluster.list_processes("coordinator")[0]
    config = tomllib.loads(Path(coordinator["config"]).read_text())
    sockets = subprocess.check_output(["ss", "-Htin", "src", config["listen_address"]], text=True)
    message_counts = re.findall(r"^pipesort_worker_messages_total (\S+)", fetch_metrics(cluster, config), re.MULTILINE)
    return Counters(
        coordinator_cpu_seconds=read_cpu_seconds(coordinator),
        received_message_count=int(float(message_counts[0])),
        sent_control_bytes=sum(map(int, re.findall(r"bytes_acked:(\d+)", sockets))),
        mean_worker_anonymous_bytes=statistics.fmean(
            read_memory_bytes(worker, "RssAnon") for worker in cluster.list_processes("worker")
        ),
    )


def compare_with_stable_sort(cluster: LocalCluster) -> None:
    def download_dataset(name: str) -> bytes:
        return subprocess.check_output([cluster.binary, "get", name, "-"], env=cluster.environment)

    record_type = numpy.dtype((numpy.void, RECORD_SIZE))
    records = numpy.frombuffer(download_dataset("input"), record_type)
    keys = records.view([("high", ">u8"), ("low", ">u2"), ("payload", numpy.void, RECORD_SIZE - KEY_SIZE)])
    if records[numpy.lexsort((keys["low"], keys["high"]))].tobytes() != download_dataset("output"):
        raise RuntimeError(f"the output differs from NumPy's stable sort of record_count={len(records)}")


def check_no_failure_detected(cluster: LocalCluster) -> None:
    log = Path(cluster.list_processes("coordinator")[0]["log"]).read_text().splitlines()
    if lines := [line for line in log if re.search('"event":"(worker_lost|member_|term_ended)', line)]:
        raise RuntimeError(f"the coordinator logged {len(lines)} false failures; the first is {lines[0]}")


def summarize_exchange(workers: list[Document], log_sizes: list[int]) -> Document:
    """Sums the exchanges that the workers have logged since their logs had `log_sizes` bytes."""
    exchanges = [
        json.loads(line)
        for worker, log_size in zip(workers, log_sizes)
        for line in Path(worker["log"]).read_bytes()[log_size:].splitlines()
        if b'"event":"exchange_ended"' in line
    ]
    data_frame_count = sum(int(exchange["data_frame_count"]) for exchange in exchanges)
    return {
        "mean_frame_kb": sum(int(exchange["payload_bytes"]) for exchange in exchanges) / max(1, data_frame_count) / 1e3,
        "data_frames_per_worker": data_frame_count / len(workers),
        "control_frames_per_worker": sum(int(exchange["control_frame_count"]) for exchange in exchanges) / len(workers),
    }


def measure_sort(cluster: LocalCluster, distribution: str, record_count: int, options: list[str]) -> Document:
    workers = cluster.list_processes("worker")
    seed = secrets.randbelow(1 << 31)
    cluster.run("generate", "input", "--records", record_count, "--distribution", distribution, "--seed", seed,
                "--replicas", 1)
    before = read_counters(cluster)
    log_sizes = [Path(worker["log"]).stat().st_size for worker in workers]
    status = cluster.run_json("sort", "input", "output", *options)
    after = read_counters(cluster)
    cluster.run("verify", "output", "--input", "input")
    check_no_failure_detected(cluster)
    worker_peak_bytes = max(read_memory_bytes(worker, "VmHWM") for worker in workers)
    manifest_bytes = len(cluster.run("manifest", "output", "--json"))
    coordinator_peak_bytes = read_memory_bytes(cluster.list_processes("coordinator")[0], "VmHWM")
    figures = {
        "seconds": status["elapsed_seconds"],
        **{f"{phase}_seconds": seconds for phase, seconds in status["phases"].items()},
        "worker_socket_count": count_sockets(workers[0]),
        **summarize_exchange(workers, log_sizes),
        "worker_peak_mib": worker_peak_bytes / MIB,
        "worker_growth_kib": (after.mean_worker_anonymous_bytes - before.mean_worker_anonymous_bytes) / 1024,
        "worker_cpu_seconds": statistics.fmean(node["cpu_seconds"] for node in status["nodes"]),
        "coordinator_peak_mib": coordinator_peak_bytes / MIB,
        "coordinator_cpu_seconds": after.coordinator_cpu_seconds - before.coordinator_cpu_seconds,
        "coordinator_received_messages": after.received_message_count - before.received_message_count,
        "control_kb_per_worker": (after.sent_control_bytes - before.sent_control_bytes) / len(workers) / 1e3,
        "parity_bytes_per_byte": status["counters"].get("parity_bytes", 0) / (record_count * RECORD_SIZE),
        "manifest_kb": manifest_bytes / 1e3,
        "largest_partition_to_mean": max(node["output_record_count"] for node in status["nodes"])
        / (record_count / len(workers)),
    }
    return {
        "distribution": distribution,
        "record_count": record_count,
        "seed": seed,
        "is_within_memory_limit": max(worker_peak_bytes, coordinator_peak_bytes) <= MEMORY_LIMIT_BYTES,
        **{name: round(value, 3) for name, value in figures.items()},
    }


def measure_cluster(arguments: argparse.Namespace, node_count: int) -> None:
    def print_result(result: Document) -> None:
        print(json.dumps({"nodes": node_count, "tls": arguments.tls, **result}), flush=True)

    cluster = LocalCluster(arguments.binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=arguments.directory)))
    start_time = time.monotonic()
    cluster.start("--nodes", node_count, "--disks", arguments.disks, *["--tls"] * arguments.tls)
    try:
        print_result({"start_seconds": round(time.monotonic() - start_time, 1)})
        record_count = int(arguments.input_mb * 1e6 * node_count) // RECORD_SIZE
        inputs = [("uniform", node_count)] + [(distribution, record_count) for distribution in arguments.distributions]
        options = ["--exchange", arguments.exchange]
        options += ["--replicas", str(arguments.replicas)] if arguments.replicas else []
        for distribution, input_record_count in inputs:
            print_result(measure_sort(cluster, distribution, input_record_count, options))
            if arguments.compare:
                compare_with_stable_sort(cluster)
            for name in ("input", "output"):
                cluster.run("rm", name)
    finally:
        cluster.destroy()


def main() -> None:
    arguments = parse_arguments()
    for node_count in arguments.nodes:
        measure_cluster(arguments, node_count)


if __name__ == "__main__":
    main()
