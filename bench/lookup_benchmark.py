#!/usr/bin/env python3
"""Times single lookups on emulated disks, and `get --keys-from` on unthrottled ones. Every answer is checked."""

import argparse
import json
import random
import statistics
import time
from pathlib import Path

from benchmark_cluster import Document, LocalCluster, use_temporary_cluster
from profiles import PROFILES, RECORD_SIZE

KEY_SIZE = 10
CHUNK_BYTES = 10_000 * RECORD_SIZE
SINGLE_LOOKUP_COUNT = 100
BUSY_KEY_COUNT = 5
EMULATION_RELOAD_SECONDS = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--input-mb", type=float, help="per node; default: the profile's")
    parser.add_argument("--keys", type=int, default=10_000, help="distinct keys in each batch")
    parser.add_argument("--batches", type=int, default=3, help="0 for a program without --keys-from")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    return parser.parse_args()


class Workload:
    """Random keys, and a few busy ones that have a record in every megabyte. It remembers the answers for a sample."""

    def __init__(self, seed: int) -> None:
        self.generator = random.Random(seed)
        self.busy_keys = [self.generator.randbytes(KEY_SIZE) for _ in range(BUSY_KEY_COUNT)]
        self.answers = {key: bytearray() for key in self.busy_keys}
        self.unused_keys: list[bytes] = []

    def write_file(self, path: Path, chunk_count: int, samples_per_chunk: int) -> None:
        with path.open("wb") as file:
            for _ in range(chunk_count):
                chunk = bytearray(self.generator.randbytes(CHUNK_BYTES))
                for index in range(BUSY_KEY_COUNT + samples_per_chunk):
                    record = memoryview(chunk)[index * RECORD_SIZE:][:RECORD_SIZE]
                    if index < BUSY_KEY_COUNT:
                        record[:KEY_SIZE] = self.busy_keys[index]
                    else:
                        self.unused_keys.append(bytes(record[:KEY_SIZE]))
                    self.answers.setdefault(bytes(record[:KEY_SIZE]), bytearray()).extend(record)
                file.write(chunk)

    def draw_batch(self, key_count: int) -> list[bytes]:
        """A tenth of the keys are absent. Only the busy ones occur in other batches."""
        keys = self.busy_keys + [self.generator.randbytes(KEY_SIZE) for _ in range(key_count // 10)]
        keys += [self.unused_keys.pop() for _ in range(key_count - len(keys))]
        return self.generator.sample(keys, key_count)

    def time_get(self, cluster: LocalCluster, keys: list[bytes], *options: object) -> float:
        path = cluster.directory / "result"
        start_time = time.monotonic()
        cluster.run("get", "output", path, "--hex", *options)
        seconds = time.monotonic() - start_time
        if path.read_bytes() != b"".join(self.answers.get(key, b"") for key in sorted(keys)):
            raise RuntimeError(f"the answer for key_count={len(keys)} keys is wrong")
        path.unlink()
        return seconds


def set_rates(cluster: LocalCluster, disk_rate: float, link_rate: float) -> None:
    cluster.set_all_disk_rates(disk_rate)
    cluster.set_all_link_rates(link_rate)
    time.sleep(EMULATION_RELOAD_SECONDS)


def run_benchmark(cluster: LocalCluster, arguments: argparse.Namespace) -> Document:
    profile = PROFILES[arguments.profile]
    disks = [disk for worker_disks in cluster.list_disks() for disk in worker_disks]
    node_bytes = arguments.input_mb * 1e6 if arguments.input_mb else profile.input_bytes
    chunk_count = max(1, int(node_bytes) // profile.disk_count // CHUNK_BYTES)
    sample_count = arguments.keys * arguments.batches + SINGLE_LOOKUP_COUNT
    workload = Workload(arguments.seed)
    for disk in disks:
        workload.write_file(disk / "import" / "part", chunk_count, sample_count // (chunk_count * len(disks)) + 1)
    set_rates(cluster, 0, 0)
    cluster.run("import", "input", "--glob", "part")
    cluster.run("sort", "input", "output")
    for disk in disks:
        (disk / "import" / "part").unlink()
    cluster.run("rm", "input")

    rates = []
    for _ in range(arguments.batches):
        keys = workload.draw_batch(arguments.keys)
        (cluster.directory / "keys").write_text("".join(key.hex() + "\n" for key in keys))
        rates.append(round(len(keys) / workload.time_get(cluster, keys, "--keys-from", cluster.directory / "keys")))
    set_rates(cluster, profile.disk_rate, profile.link_rate)
    keys = workload.unused_keys[:SINGLE_LOOKUP_COUNT]
    seconds = [round(workload.time_get(cluster, [key], "--equals", key.hex()), 3) for key in keys]
    return {"keys_per_second": rates, "median_seconds": statistics.median(seconds), "max_seconds": max(seconds)}


def main() -> None:
    arguments = parse_arguments()
    with use_temporary_cluster(arguments.binary, arguments.directory) as cluster:
        cluster.start_with_profile(PROFILES[arguments.profile], "--nodes", arguments.nodes, "--tls")
        print(json.dumps({"profile": arguments.profile, "seed": arguments.seed, **run_benchmark(cluster, arguments)}))


if __name__ == "__main__":
    main()
