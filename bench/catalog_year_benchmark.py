#!/usr/bin/env python3
"""Restores, loads, backs up and re-encrypts the catalog of many nights on 400 machines, with a real etcd and leader.

It needs build/catalog_year, and about 60 MB of memory for each night. The 400 workers do not run.
"""

import argparse
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmark_cluster import LocalCluster, use_temporary_cluster

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"


@contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}_seconds={time.monotonic() - start_time:.1f}", flush=True)


def measure_leader(cluster: LocalCluster, config: Path, name: str) -> None:
    command = [str(cluster.binary), "coordinator", "--config", str(config)]
    log_path = cluster.directory / f"{name}.log"
    with log_path.open("w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            with print_duration(name):
                while "term_started" not in log_path.read_text() and process.poll() is None:
                    time.sleep(0.1)
            with print_duration("ls"):
                print(f"dataset_count={len(cluster.run_json('ls')['datasets'])}")
            with print_duration("check"):
                while any(dataset["is_checking"] for dataset in cluster.run_json("ls")["datasets"]):
                    time.sleep(1)
            print(*re.findall(r"VmHWM.*", Path(f"/proc/{process.pid}/status").read_text()))
        finally:
            process.kill()
    print(f"etcd_bytes={(cluster.directory / 'etcd-0/data/member/snap/db').stat().st_size}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=int, default=365)
    parser.add_argument("--directory", type=Path, help="for etcd; default: the temporary directory")
    parser.add_argument("--binary", type=Path, default=BUILD_DIRECTORY / "pipesort")
    arguments = parser.parse_args()
    with use_temporary_cluster(arguments.binary, arguments.directory) as cluster:
        credentials, backup = cluster.directory / "credentials", cluster.directory / "backup"
        cluster.start("--nodes", 1)
        cluster.kill("coordinator", 0)
        # The generated catalog would refuse this worker.
        cluster.kill("worker", 0)
        generator = arguments.binary.with_name("catalog_year")
        subprocess.run([generator, str(arguments.nights), credentials, backup], check=True)
        original_config = Path(cluster.get_process("coordinator", 0)["config"])
        config = Path(shutil.copy(original_config, original_config.with_stem("year")))
        config.write_text('catalog_prefix = "/year/"\n' + config.read_text())
        with print_duration("restore"):
            cluster.run("catalog", "restore", "--config", config, backup)
        measure_leader(cluster, config, "failover")
        with print_duration("backup"):
            cluster.run("catalog", "backup", "--config", config, backup)
        cluster.stop()
        for _ in range(3):
            cluster.run("credentials", "rotate", "--directory", credentials)
        cluster.start()
        cluster.kill("coordinator", 0)
        cluster.kill("worker", 0)
        measure_leader(cluster, config, "rotation")


if __name__ == "__main__":
    main()
