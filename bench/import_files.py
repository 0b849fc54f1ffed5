#!/usr/bin/env python3
"""Writes records like those of `generate --distribution heavy-keys` into the import roots of this host's workers.

On a cluster of start_host.py, run it on every host with the same seed, and then sort_benchmark.py --import-parity.
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

from cluster_directory import ClusterDirectory
from profiles import PROFILES

RECORD_SIZE = 100
KEY_SIZE = 10
HEAVY_KEY_COUNT = 5
# Of the 256 values of a random byte: 30.1%.
HEAVY_SELECTOR_COUNT = 77
CHUNK_RECORD_COUNT = 20_000
MAX_PROCESS_COUNT = 6
GLOB = "night/part-*"


def draw_records(generator: Random, heavy_keys: list[bytes], record_count: int) -> bytearray:
    """Replaces one key byte of all records at a time, which needs neither NumPy nor a loop over the records."""
    records = bytearray(generator.randbytes(record_count * RECORD_SIZE))
    selectors = generator.randbytes(record_count)
    kept_bits = int.from_bytes(selectors.translate(bytes(HEAVY_SELECTOR_COUNT).ljust(256, b"\xff")), "big")
    for offset in range(KEY_SIZE):
        table = bytes(heavy_keys[index % HEAVY_KEY_COUNT][offset] for index in range(HEAVY_SELECTOR_COUNT))
        heavy_bits = int.from_bytes(selectors.translate(table.ljust(256, b"\0")), "big")
        column = int.from_bytes(records[offset::RECORD_SIZE], "big") & kept_bits | heavy_bits
        records[offset::RECORD_SIZE] = column.to_bytes(record_count, "big")
    return records


@dataclass
class DiskInput:
    disk: Path
    byte_count: float
    file_count: int
    seed: int

    def write_files(self) -> None:
        heavy_keys = [Random(f"{self.seed} {index}").randbytes(KEY_SIZE) for index in range(HEAVY_KEY_COUNT)]
        generator = Random(f"{self.seed} {self.disk.parent.name} {self.disk.name}")
        root = self.disk / "import"
        (root / GLOB).parent.mkdir(exist_ok=True)
        for path in root.glob(GLOB):
            path.unlink()
        record_count = int(self.byte_count) // self.file_count // RECORD_SIZE
        for index in range(self.file_count if record_count else 0):
            with (root / GLOB.replace("*", str(index))).open("wb") as file:
                for start in range(0, record_count, CHUNK_RECORD_COUNT):
                    file.write(draw_records(generator, heavy_keys, min(CHUNK_RECORD_COUNT, record_count - start)))
                file.flush()
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def plan_inputs(cluster: ClusterDirectory, worker_bytes: float, seed: int, file_count: int = 1) -> list[DiskInput]:
    """Gives each disk of the cluster directory `file_count` files, and an equal share of its worker's bytes."""
    return [
        DiskInput(Path(disk), worker_bytes / len(worker["disks"]), file_count, seed)
        for worker in cluster.list_processes("worker")
        for disk in worker["disks"]
    ]


def write_inputs(inputs: list[DiskInput]) -> None:
    with ProcessPoolExecutor(min(MAX_PROCESS_COUNT, len(os.sched_getaffinity(0)))) as executor:
        list(executor.map(DiskInput.write_files, inputs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--directory", type=Path, required=True, help="as for start_host.py or `cluster start`")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--files-per-disk", type=int, default=1)
    arguments = parser.parse_args()
    cluster = ClusterDirectory(arguments.directory)
    worker_bytes = PROFILES[arguments.profile].input_bytes
    write_inputs(plan_inputs(cluster, worker_bytes, arguments.seed, arguments.files_per_disk))


if __name__ == "__main__":
    main()
