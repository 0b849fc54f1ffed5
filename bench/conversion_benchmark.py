#!/usr/bin/env python3
"""Times `import --parity` of gzip, zstd, CSV and Parquet files on one machine against the busiest disk or link."""

import argparse
import json
import random
import re
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

from benchmark_cluster import Document, LocalCluster, use_temporary_cluster
from import_benchmark import MAX_RING_SIZE, measure_layout
from profiles import PROFILES, RECORD_SIZE, SEEK_SECONDS, Profile

# Of `generate --distribution transactions`: name, length and type.
FIELDS = [("token", 10, "bytes"), ("time", 8, "int-be"), ("reference", 12, "text"), ("merchant", 15, "text")]
FIELDS += [("amount", 6, "packed"), ("currency", 3, "text"), ("category", 4, "text"), ("status", 2, "text")]
FIELDS += [("approval", 6, "text"), ("terminal", 8, "text"), ("country", 2, "text"), ("entry", 2, "text")]
MAX_MEMBER_BYTES = 20e6


@dataclass
class Feed:
    """The content of each file, as its first member or frame and another one that repeats."""

    first_member: bytes
    member: bytes
    member_count: int
    member_record_count: int
    member_checksum: int

    def get_size(self) -> int:
        return len(self.first_member) + self.member_count * len(self.member)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("extension", choices=["gz", "zst", "csv", "csv.gz", "csv.zst", "parquet"])
    parser.add_argument("--file-count", type=int, default=64, help="they take the disks in turn")
    parser.add_argument("--holder-count", type=int, help="only so many workers have files (default: all)")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--worker-mb", type=float, default=300, help="the records for each worker")
    parser.add_argument("--compress", action="store_true")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    return parser.parse_args()


def write_schema(path: Path) -> None:
    lines = [f"record_size = {RECORD_SIZE}"]
    offset = 0
    for name, length, type_name in FIELDS:
        lines += ["[[fields]]", f'name = "{name}"', f"offset = {offset}", f"length = {length}", f'type = "{type_name}"']
        lines += ["scale = 2"] if type_name == "packed" else []
        offset += length
    path.write_text("\n".join(lines) + "\n")


def compress_member(extension: str, data: bytes) -> bytes:
    program = {"gz": "gzip", "zst": "zstd", "csv": "cat", "parquet": "cat"}[extension.split(".")[-1]]
    return subprocess.run([program], input=data, capture_output=True, check=True).stdout


def create_feed(cluster: LocalCluster, schema: Path, file_bytes: float, arguments: argparse.Namespace) -> Feed:
    member_count = 1 if arguments.extension == "parquet" else int(file_bytes // MAX_MEMBER_BYTES) + 1
    record_count = int(file_bytes / member_count) // RECORD_SIZE
    options = ["--distribution", "transactions", "--records", record_count, "--seed", arguments.seed]
    checksum = cluster.run_json("generate", "member", *options, "--schema", schema)["checksum"]
    is_csv = arguments.extension.startswith("csv")
    path = cluster.directory / ("member.csv" if is_csv else "member")
    cluster.run("get", "member", path, *["--format", "parquet"] * (arguments.extension == "parquet"))
    cluster.run("rm", "member")
    data = path.read_bytes()
    header_size = data.index(b"\n") + 1 if is_csv else 0
    members = [compress_member(arguments.extension, part) for part in (data[:header_size], data[header_size:])]
    return Feed(members[0], members[1], member_count, record_count, int(checksum, 16))


def write_feeds(cluster: LocalCluster, feed: Feed, arguments: argparse.Namespace) -> list[Path]:
    """Returns the disk of each file."""
    disks = [disk for rank in zip(*cluster.list_disks()[:arguments.holder_count]) for disk in rank]
    file_disks = [disks[index % len(disks)] for index in range(arguments.file_count)]
    for index, disk in enumerate(file_disks):
        with (disk / "import" / f"feed-{index}.{arguments.extension}").open("wb") as file:
            file.writelines([feed.first_member, *[feed.member] * feed.member_count])
    return file_disks


def compute_bounds(file_disks: list[Path], feed: Feed, stored_bytes: float, profile: Profile, nodes: int) -> Document:
    """Each disk reads its own files, and writes an equal share of the copy and of the least possible parity."""
    written_bytes = stored_bytes * (1 + 2 / (min(nodes, MAX_RING_SIZE) - 2))
    file_seconds = feed.get_size() / profile.disk_rate + SEEK_SECONDS
    busiest_disk_count = max(file_disks.count(disk) for disk in set(file_disks))
    workers = [disk.parent for disk in file_disks]
    busiest_worker_count = max(workers.count(worker) for worker in set(workers))
    return {
        "disk": busiest_disk_count * file_seconds + written_bytes / (nodes * profile.disk_count) / profile.disk_rate,
        "link": max(written_bytes / nodes, (busiest_worker_count - len(workers) / nodes) * feed.get_size())
        / profile.link_rate,
    }


def read_peak_rss_bytes(cluster: LocalCluster) -> int:
    statuses = [Path(f"/proc/{worker['pid']}/status").read_text() for worker in cluster.list_processes("worker")]
    return 1024 * max(int(size) for status in statuses for size in re.findall(r"VmHWM:\s*(\d+)", status))


def run_benchmark(cluster: LocalCluster, profile: Profile, arguments: argparse.Namespace) -> Document:
    schema = cluster.directory / "schema.toml"
    write_schema(schema)
    feed = create_feed(cluster, schema, profile.input_bytes * arguments.nodes / arguments.file_count, arguments)
    file_disks = write_feeds(cluster, feed, arguments)
    options = ["--glob", "feed-*", "--parity", "--schema", schema, *["--compress"] * arguments.compress]
    status = cluster.run_json("import", "input", *options)
    count = arguments.file_count * feed.member_count
    expected = (count * feed.member_record_count, count * feed.member_checksum)
    if (status["record_count"], int(status["checksum"], 16)) != expected:
        raise RuntimeError(f"the dataset does not have the record count and checksum {expected}: {status}")
    stored_bytes = cluster.run_json("ls")["datasets"][0]["stored_bytes"]
    result = {
        "seconds": round(status["elapsed_seconds"], 2),
        "record_mb_per_second": round(expected[0] * RECORD_SIZE / status["elapsed_seconds"] / 1e6),
        "file_mb": round(feed.get_size() / 1e6, 3),
        "phases": {name: round(seconds, 1) for name, seconds in status["phases"].items()},
        "peak_rss_over_memory": round(read_peak_rss_bytes(cluster) / profile.memory_bytes, 2),
        "counters": status["counters"],
        **({} if arguments.compress else measure_layout(cluster, stored_bytes)),
    }
    if profile.disk_rate:
        bounds = compute_bounds(file_disks, feed, stored_bytes, profile, arguments.nodes)
        bottleneck = max(bounds, key=bounds.__getitem__)
        result[f"{bottleneck}_bound"] = round(bounds[bottleneck], 1)
        result["over_bound"] = round(status["elapsed_seconds"] / bounds[bottleneck], 2)
        disks = [disk for node in status["nodes"] for disk in node["disks"]]
        result["busiest_disk"] = max(disks, key=lambda disk: float(disk["busy_seconds"]))
    return result


def main() -> None:
    arguments = parse_arguments()
    profile = replace(PROFILES[arguments.profile], input_bytes=arguments.worker_mb * 1e6)
    with use_temporary_cluster(arguments.binary, arguments.directory) as cluster:
        cluster.start_with_profile(profile, "--nodes", arguments.nodes)
        settings = {name: vars(arguments)[name] for name in ("extension", "file_count", "holder_count", "seed")}
        print(json.dumps({**settings, **run_benchmark(cluster, profile, arguments)}))


if __name__ == "__main__":
    main()
