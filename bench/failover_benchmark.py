#!/usr/bin/env python3
"""Measures how long a cluster takes from a coordinator or etcd fault to the end of the next small job."""

import argparse
import signal
import time
from pathlib import Path

from benchmark_cluster import LocalCluster

FAULTS = ["none", "stop", "kill", "pause", "restart", "kill-etcd", "pause-etcd"]
ETCD_MEMBER_COUNT = 3


def measure_fault(cluster: LocalCluster, fault: str, repetition: int) -> float:
    """Returns the seconds from the fault to the publication of a dataset on all workers, and undoes the fault."""
    role = "etcd" if fault.endswith("-etcd") else "coordinator"
    index = repetition % ETCD_MEMBER_COUNT if role == "etcd" else cluster.find_leader_index()
    start = time.monotonic()
    if fault == "stop":
        cluster.send_signal(role, index, signal.SIGTERM)
    elif fault.startswith("pause"):
        cluster.send_signal(role, index, signal.SIGSTOP)
    elif fault != "none":
        cluster.kill(role, index)
    if fault == "restart":
        cluster.start()
    cluster.run("generate", "probe", "--records", 10_000, "--replace")
    seconds = time.monotonic() - start
    if fault.startswith("pause"):
        cluster.kill(role, index)
    cluster.start()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory, which is deleted afterwards")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    cluster = LocalCluster(arguments.binary, arguments.directory)
    cluster.start("--nodes", arguments.nodes, "--coordinators", 2, "--etcd-members", ETCD_MEMBER_COUNT)
    try:
        for fault in FAULTS:
            times = [measure_fault(cluster, fault, repetition) for repetition in range(arguments.repetitions)]
            print(f"{fault:<12}", *(f"{seconds:6.2f} s" for seconds in times), flush=True)
    finally:
        cluster.destroy()


if __name__ == "__main__":
    main()
