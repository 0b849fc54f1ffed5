#!/usr/bin/env python3
"""Measures disks of disk_rig.py with fio, and compares the rates with the timing model. Exits with 1 on a deviation."""

import argparse
import json
from collections.abc import Iterator

from disk_rig import Disk, add_rig_arguments, create_disks, run_command
from profiles import MIB

# The loop device and FUSE add up to 1 ms to each request, which shows at higher rates with fio's queue depth of 1.
BYTES_PER_SECOND = 20e6
CACHE_BYTES_PER_SECOND = 2.75 * BYTES_PER_SECOND
CACHE_BYTES = 64 * MIB
FILE_BYTES = 256 * MIB
RANDOM_READ_BYTES = 64 << 10
# The mean of (1 + sqrt(distance / 1 GiB)) / 2 for two uniformly distributed offsets in one file.
MEAN_SEEK_FRACTION = (1 + 8 / 15 * (FILE_BYTES / (1 << 30)) ** 0.5) / 2
RUNTIME_OPTION = "--runtime=3"
TOLERANCE = 0.1

# A name, the measured rate and the expected rate.
Case = tuple[str, float, float]


def run_fio(disk: Disk, pattern: str, *options: str, size: int = FILE_BYTES, request_bytes: int = MIB) -> float:
    """Returns the bytes per second."""
    job = ["--name=job", f"--filename={disk.mount_point / 'file'}", f"--rw={pattern}", f"--bs={request_bytes}"]
    output = run_command("fio", "--output-format=json", "--direct=1", f"--size={size}", *job, *options)
    result = json.loads(output)["jobs"][0]
    return float(result["read"]["bw_bytes"] + result["write"]["bw_bytes"])


def prepare_disk(disk: Disk) -> None:
    run_fio(disk, "write")
    disk.set_throttled(True)


def measure_head(arguments: argparse.Namespace) -> Iterator[Case]:
    with create_disks(1, BYTES_PER_SECOND, arguments) as (disk,):
        prepare_disk(disk)
        yield "sequential read", run_fio(disk, "read", RUNTIME_OPTION), BYTES_PER_SECOND
        yield "sequential write", run_fio(disk, "write", RUNTIME_OPTION), BYTES_PER_SECOND
        pause_option = f"--thinktime={round(1e6 * MIB / BYTES_PER_SECOND)}"
        yield "read, half idle", run_fio(disk, "read", RUNTIME_OPTION, pause_option), BYTES_PER_SECOND / 2
        rate = run_fio(disk, "randread", RUNTIME_OPTION, request_bytes=RANDOM_READ_BYTES)
        seconds = RANDOM_READ_BYTES / BYTES_PER_SECOND + MEAN_SEEK_FRACTION * arguments.seek_seconds
        yield "random read", rate, RANDOM_READ_BYTES / seconds


def measure_cache(arguments: argparse.Namespace) -> Iterator[Case]:
    arguments = argparse.Namespace(**vars(arguments) | {"cache_bytes": CACHE_BYTES})
    with create_disks(1, BYTES_PER_SECOND, arguments) as (disk,):
        prepare_disk(disk)
        yield "read, not cached", run_fio(disk, "read", size=CACHE_BYTES // 2), BYTES_PER_SECOND
        yield "read, cached", run_fio(disk, "read", size=CACHE_BYTES // 2), CACHE_BYTES_PER_SECOND
        yield "write and sync", run_fio(disk, "write", "--end_fsync=1", size=CACHE_BYTES // 2), BYTES_PER_SECOND
        yield "write, cached", run_fio(disk, "write", size=CACHE_BYTES // 2), CACHE_BYTES_PER_SECOND
        disk.set_throttled(True)
        yield "write, 2 x cache", run_fio(disk, "write", size=2 * CACHE_BYTES), 2 * BYTES_PER_SECOND


def measure_inner_tracks(arguments: argparse.Namespace) -> Iterator[Case]:
    arguments = argparse.Namespace(**vars(arguments) | {"inner_rate_fraction": 0.5})
    with create_disks(1, BYTES_PER_SECOND, arguments) as (disk,):
        disk.restrict_free_space(lambda offset: offset > disk.capacity_bytes - 1.25 * FILE_BYTES)
        prepare_disk(disk)
        # The file starts in the blocks that the file system had kept in reserve, which lie anywhere.
        rate = run_fio(disk, "read", RUNTIME_OPTION, f"--offset={FILE_BYTES // 2}", size=FILE_BYTES // 2)
        yield "read, inner tracks", rate, BYTES_PER_SECOND / 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_rig_arguments(parser)
    arguments = parser.parse_args()
    has_deviation = False
    for measure_cases in (measure_head, measure_cache, measure_inner_tracks):
        for name, rate, expected_rate in measure_cases(arguments):
            print(f"{name:20} {rate / 1e6:7.2f} MB/s, expected {expected_rate / 1e6:7.2f}")
            has_deviation |= abs(rate / expected_rate - 1) > TOLERANCE
    raise SystemExit(int(has_deviation))


if __name__ == "__main__":
    main()
