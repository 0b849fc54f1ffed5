#!/usr/bin/env python3
"""Times put, get, generate, verify, export, import with two replicas and repair against their disk and link bounds.

Each run uses a new cluster of at least 3 nodes and a new seed, and prints one line of JSON per job. A stream's bound is
at least the time of `cat | cat`. On `unthrottled`, the disk bound comes from the write rate that dd reaches in the
cluster's directory.
"""

import argparse
import json
import math
import resource
import shlex
import shutil
import subprocess
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

from benchmark_cluster import LocalCluster
from dataset_cluster import create_generate_options, create_parser, run_cluster
from profiles import MIB, RECORD_SIZE, Profile
from real_disk import measure_transfer_seconds

CLIENT_MEMORY_BYTES = 512 * MIB
MAX_GROUP_WIDTH = 16
MIN_MEASURED_BYTES = 256 * MIB


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, default_node_count=4)
    parser.add_argument("--record-size", type=int, default=RECORD_SIZE)
    parser.add_argument("--repair-only", action="store_true", help="time only the repair of a generated dataset")
    parser.add_argument(
        "--parity-repair",
        choices=["replaced", "removed"],
        help="time only the repair of sorted data with parity, after one node is replaced by an empty one or removed",
    )
    parser.add_argument(
        "--client-directory", type=Path, default=Path("/dev/shm"), help="holds one copy of the data for put and get"
    )
    return parser.parse_args()


@dataclass(frozen=True)
class Benchmark:
    cluster: LocalCluster
    profile: Profile
    node_count: int
    record_size: int

    def create_generate_options(self) -> list[object]:
        return create_generate_options(self.profile, self.node_count, self.record_size)

    def compute_bound_seconds(self, disk_passes: float, link_passes: float) -> float:
        """The passes are the bytes that each node must move, as multiples of its data."""
        profile = self.profile
        link_seconds_per_byte = link_passes / profile.link_rate if profile.link_rate else 0
        return profile.input_bytes * max(disk_passes / (profile.disk_count * profile.disk_rate), link_seconds_per_byte)

    def compute_ordered_read_seconds(self, part_count: int) -> float:
        """Returns a bound on reading in order, if each node's data has `part_count` consecutive parts on different
        disks. When a part ends, one of the next group_size parts has at most its share of the client's memory."""
        if not self.profile.link_rate:
            return 0
        part_bytes = self.profile.input_bytes / part_count
        later_count = self.node_count * part_count - 1
        serial_bytes = part_bytes + max(
            later_count // group_size * max(0, part_bytes - CLIENT_MEMORY_BYTES / group_size)
            for group_size in range(1, later_count + 1)
        )
        return serial_bytes / (self.profile.disk_count * self.profile.disk_rate / part_count)

    def time_job(self, label: str, disk_passes: float, link_passes: float, *arguments: object) -> None:
        status = self.cluster.run_json(*arguments)
        disks = [disk for node in status["nodes"] for disk in node["disks"]]
        print_result(
            label,
            status["elapsed_seconds"],
            self.compute_bound_seconds(disk_passes, link_passes),
            seeks_per_disk=round(sum(disk["seek_count"] for disk in disks) / len(disks)),
            max_busy_seconds=round(max(disk["busy_seconds"] for disk in disks), 2),
            phases={name: round(value, 2) for name, value in status["phases"].items()},
        )

    def time_client(self, label: str, script: str, passes: float = 1, min_seconds: float = 0) -> None:
        """Times a shell pipeline. The client's own link is not throttled."""
        seconds, cpu_seconds = run_script(script, {**self.cluster.environment, "PIPESORT": str(self.cluster.binary)})
        bound_seconds = max(self.compute_bound_seconds(passes, passes), min_seconds)
        print_result(label, seconds, bound_seconds, client_cpu_seconds=round(cpu_seconds, 2))


def run_script(script: str, environment: dict[str, str] | None = None) -> tuple[float, float]:
    """Returns the elapsed seconds and the CPU seconds."""
    initial_cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    start_time = time.monotonic()
    subprocess.run(["bash", "-o", "pipefail", "-c", script], env=environment, check=True, stdout=subprocess.DEVNULL)
    return time.monotonic() - start_time, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - initial_cpu_seconds


def print_result(label: str, seconds: float, bound_seconds: float, **details: object) -> None:
    times = {"seconds": round(seconds, 2), "bound_seconds": round(bound_seconds, 2)}
    print(json.dumps({"job": label, **times, "ratio": round(seconds / bound_seconds, 3), **details}), flush=True)


def measure_shared_disk(profile: Profile, node_count: int, directory: Path) -> Profile:
    """Returns `profile` with each disk's share of the rate at which the one real disk writes."""
    size = max(int(profile.input_bytes * node_count), MIN_MEASURED_BYTES)
    rate = size / measure_transfer_seconds(size, write_path=directory / "probe")
    return replace(profile, disk_rate=rate / (node_count * profile.disk_count))


def run_transfers(benchmark: Benchmark, path: Path) -> None:
    """Needs the datasets `input` and `sorted`."""
    cluster, file = benchmark.cluster, shlex.quote(str(path))
    get, put = '"$PIPESORT" --quiet get', f'"$PIPESORT" --quiet put --record-size {benchmark.record_size} copy'
    benchmark.time_client("get, sorted", f"{get} sorted {file}")
    pipe_seconds, _ = run_script(f"cat {file} | cat")
    path.unlink()
    benchmark.time_client("get, generated", f"{get} input {file}")
    for label, name, part_count in (("sorted", "sorted", 1), ("generated", "input", benchmark.profile.disk_count)):
        min_seconds = max(pipe_seconds, benchmark.compute_ordered_read_seconds(part_count))
        benchmark.time_client(f"get -, {label}", f"{get} {name} - | cat", min_seconds=min_seconds)
    for replica_count in (1, 2):
        option = f"--replicas {replica_count}"
        benchmark.time_client(f"put {option}", f"{put} {file} {option}", replica_count)
        path.unlink()
        benchmark.time_client(f"get, after put {option}", f"{get} copy {file}")
        cluster.run("rm", "copy")
        benchmark.time_client(f"put - {option}", f"cat {file} | {put} - {option}", replica_count, pipe_seconds)
        benchmark.time_client(f"get -, after put - {option}", f"{get} copy - | cat", min_seconds=pipe_seconds)
        cluster.run("verify", "copy", "--input", "input")
        cluster.run("rm", "copy")


def run_jobs(benchmark: Benchmark, arguments: argparse.Namespace) -> None:
    cluster, options = benchmark.cluster, benchmark.create_generate_options()
    benchmark.time_job("generate, 2 replicas", 2, 0, "generate", "replicated", *options, "--replicas", 2)
    benchmark.time_job("verify, 2 replicas", 1, 0, "verify", "replicated")
    cluster.run("rm", "replicated")
    benchmark.time_job("generate", 1, 0, "generate", "input", *options, "--replicas", 1)

    cluster.run("sort", "input", "sorted", "--replicas", 1)
    with tempfile.TemporaryDirectory(prefix="pipesort-", dir=arguments.client_directory) as client_directory:
        run_transfers(benchmark, Path(client_directory) / "records")
    cluster.run("rm", "input")
    benchmark.time_job("verify, sorted", 1, 0, "verify", "sorted")
    benchmark.time_job("export, sorted", 2, 0, "export", "sorted", "files")
    cluster.run("rm", "sorted")

    for disks in cluster.list_disks():
        for disk in disks:
            (disk / "export" / "files").resolve().rename(disk / "import" / "files")
    import_options = ["--glob", "files", "--record-size", benchmark.record_size, "--replicas", 2]
    benchmark.time_job("import, 2 replicas", 2, 1, "import", "imported", *import_options)
    time_repair(benchmark, "imported")


def kill_first_worker(cluster: LocalCluster) -> None:
    cluster.kill("worker", 0)
    while all(node["state"] == "up" for node in cluster.run_json("nodes")["nodes"]):
        time.sleep(0.1)


def time_parity_repair(benchmark: Benchmark, is_replaced: bool) -> None:
    cluster, node_count = benchmark.cluster, benchmark.node_count
    cluster.set_all_disk_rates(0)
    cluster.run("generate", "input", *benchmark.create_generate_options(), "--replicas", 1)
    cluster.set_all_disk_rates(benchmark.profile.disk_rate)
    status = cluster.run_json("sort", "input", "sorted", "--parity")
    space = 1 + status["counters"]["parity_bytes"] / (benchmark.profile.input_bytes * node_count)
    print(json.dumps({"job": "sort", "seconds": round(status["elapsed_seconds"], 2), "space": round(space, 3)}))
    cluster.run("rm", "input")
    kill_first_worker(cluster)
    if is_replaced:
        for disk in cluster.list_disks()[0]:
            shutil.rmtree(disk / "data")
        cluster.start()

    # Each lost byte, of data or parity, needs one of each data column. The bounds divide that among all nodes.
    column_count = node_count / math.ceil(node_count / MAX_GROUP_WIDTH) - 2
    lost_passes = (column_count + 2) / column_count
    link_passes = column_count * lost_passes / (node_count - 1)
    disk_passes = link_passes + lost_passes / (node_count - 1)
    if node_count <= MAX_GROUP_WIDTH and is_replaced:
        link_passes = disk_passes = lost_passes
    elif node_count <= MAX_GROUP_WIDTH:
        # No domain lies outside the groups, so all data is encoded again in narrower ones.
        link_passes = (column_count + node_count * (1 + 1 / (column_count - 1))) / (node_count - 1)
        disk_passes = (column_count + 1 + node_count * (1 + 2 / (column_count - 1))) / (node_count - 1)
    benchmark.time_job("repair from parity", disk_passes, link_passes, "repair")
    if is_replaced:
        benchmark.time_job("repair --scrub", 2 * lost_passes, lost_passes, "repair", "--scrub")
    cluster.set_all_disk_rates(0)
    cluster.run("verify", "sorted")


def time_repair(benchmark: Benchmark, dataset_name: str) -> None:
    cluster = benchmark.cluster
    kill_first_worker(cluster)
    lost_passes = 2 / (benchmark.node_count - 1)
    benchmark.time_job("repair, 1 node lost", 2 * lost_passes, lost_passes, "repair")
    cluster.set_all_disk_rates(0)
    cluster.run("verify", dataset_name)


def main() -> None:
    arguments = parse_arguments()
    with run_cluster(arguments, "--failure-timeout", "3s") as (cluster, profile):
        if not profile.disk_rate:
            profile = measure_shared_disk(profile, arguments.nodes, cluster.directory)
        benchmark = Benchmark(cluster, profile, arguments.nodes, arguments.record_size)
        if arguments.parity_repair:
            time_parity_repair(benchmark, arguments.parity_repair == "replaced")
        elif arguments.repair_only:
            cluster.run("generate", "replicated", *benchmark.create_generate_options(), "--replicas", 2)
            time_repair(benchmark, "replicated")
        else:
            run_jobs(benchmark, arguments)


if __name__ == "__main__":
    main()
