#!/usr/bin/env python3
"""Checks that confirmed results survive a power loss, on a cluster that start_host.py has started.

On the first host, run `prepare` once, then `load`. Cut the power, restart the hosts, and run `check`. Repeat from
`load`. Finally run `list-exports` on every host, and `check-exports` with all their outputs concatenated on stdin.
Instead of `load`, `run-fault` runs one job with a fault of the first host's worker, and returns when it is time to cut
the power. Sorts must spill for that, so start the hosts with the profile `ratio`, three disks and 48 MiB of memory.
The fault `slow-import` needs one earlier `write-import-files` on every host.
--history records each command and its outcome, so it must be on storage that the power loss does not affect.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache
from pathlib import Path

from benchmark_cluster import Document, write_disk_emulation
from cluster_directory import ClusterDirectory
from profiles import PROFILES, RECORD_SIZE

KEY_SIZE = 2
SORT_OPTIONS = ["--key", f"0:{KEY_SIZE}", "--parity"]
PROTECTIONS = ["--parity", "--replicas=1", "--replicas=2"]
EXIT_NOT_FOUND = 4
FINAL_STATES = ["succeeded", "failed", "cancelled", "absent"]

# A seed and a record count.
Source = tuple[int, int]
SORT_SOURCE = (1, 2_000_000)
SMALL_SOURCE = (2, 100_000)
FEED_RECORD_COUNT = 40_000
IMPORT_FILE_NAME = "bulk"
IMPORT_FILE_RECORD_COUNT = 100_000
POLL_SECONDS = 0.1
# The event that proves that a fault has had its effect.
FAULT_EVENTS = {
    "lost-worker": "round_truncated",
    "slow-runs": "ranges_abandoned",
    "failed-runs": "ranges_abandoned",
    "slow-import": "output_offloaded",
}


def generate_records(source: Source) -> bytes:
    seed, record_count = source
    return random.Random(seed).randbytes(record_count * RECORD_SIZE)


def generate_import_file(worker: str, disk_index: int) -> bytes:
    return random.Random(f"{worker} {disk_index}").randbytes(IMPORT_FILE_RECORD_COUNT * RECORD_SIZE)


def write_synced_file(path: Path, data: bytes) -> None:
    with path.open("wb", buffering=0) as file:
        file.write(data)
        os.fsync(file.fileno())


def has_first_worker_merged(status: Document) -> bool:
    return any(node["output_record_count"] for node in status["nodes"] if node["name"] == "worker-0")


def split_records(data: bytes) -> list[bytes]:
    return [data[offset:offset + RECORD_SIZE] for offset in range(0, len(data), RECORD_SIZE)]


@lru_cache(maxsize=2)
def sort_records(*sources: Source) -> bytes:
    records = split_records(b"".join(map(generate_records, sources)))
    records.sort(key=lambda record: record[:KEY_SIZE])
    return b"".join(records)


class PowerLossCheck:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.first_disk: Path = arguments.directory / "worker-0/disk-0"
        self.failure_count = 0

    def run_client(self, *command: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        options = ["--cluster", self.arguments.directory, "--quiet"]
        return subprocess.run([self.arguments.binary, *command, *options], input=stdin, capture_output=True)

    def query_document(self, *command: str, stdin: bytes = b"") -> Document:
        document: Document = json.loads(self.run_client(*command, "--json", stdin=stdin).stdout)
        return document

    def append_history(self, job_id: str, **fields: object) -> None:
        with self.arguments.history.open("a") as history:
            history.write(json.dumps({"job_id": job_id, "time": time.time(), **fields}) + "\n")

    def read_jobs(self) -> list[Document]:
        jobs: dict[str, Document] = {}
        for entry in map(json.loads, self.arguments.history.read_text().splitlines()):
            jobs.setdefault(entry["job_id"], {}).update(entry)
        return list(jobs.values())

    def record_outcome(self, job_id: str, status: Document, default_state: str) -> None:
        events = sorted({event["kind"] for event in status.get("events", [])})
        self.append_history(job_id, state=status.get("state", default_state), events=events, error=status.get("error"))

    def run_job(self, kind: str, seed: int, *command: str, stdin: bytes = b"") -> None:
        job_id = f"{kind}-{seed}"
        self.append_history(job_id, kind=kind, seed=seed, state="submitted")
        self.record_outcome(job_id, self.query_document(*command, "--job-id", job_id, stdin=stdin), "unknown")

    def run_operation(self, kind: str, seed: int) -> None:
        name = f"{kind}-{seed}"
        feed = generate_records((seed, FEED_RECORD_COUNT))
        if kind == "put":
            self.run_job(kind, seed, "put", name, "-", PROTECTIONS[seed % len(PROTECTIONS)], stdin=feed)
        elif kind == "import":
            write_synced_file(self.first_disk / "import" / name, feed)
            self.run_job(kind, seed, "import", name, "--glob", name, "--worker", "worker-0", "--parity")
        elif kind == "sort":
            self.run_job(kind, seed, "sort", "input", name, *SORT_OPTIONS)
        elif kind == "merge":
            self.run_job("feed", seed, "put", f"feed-{seed}", "-", "--parity", stdin=feed)
            self.run_job(kind, seed, "sort", "history", f"feed-{seed}", "history", "--replace", *SORT_OPTIONS)
        elif kind == "export":
            self.run_job(kind, seed, "export", "reference", name)
        else:
            self.run_job(kind, seed, "repair")

    def repeat_operation(self, kind: str) -> None:
        for seed in itertools.islice(itertools.count(random.getrandbits(32)), self.arguments.job_count):
            self.run_operation(kind, seed)
            time.sleep(1)

    def run_load(self) -> None:
        with ThreadPoolExecutor(len(self.arguments.kinds)) as executor:
            list(executor.map(self.repeat_operation, self.arguments.kinds))

    def wait_for_status(self, job_id: str, predicate: Callable[[Document], bool]) -> Document:
        """Returns the first status that satisfies `predicate` or is final."""
        while (status := self.query_document("status", job_id))["state"] not in FINAL_STATES and not predicate(status):
            time.sleep(POLL_SECONDS)
        return status

    def submit_job_with_fault(self, job_id: str, seed: int) -> None:
        options = ["--job-id", job_id, "--detach"]
        if self.arguments.fault == "slow-import":
            write_disk_emulation(self.first_disk, PROFILES["ratio"].disk_rate / 8)
            self.append_history(job_id, kind="bulk-import", seed=seed, state="submitted")
            self.run_client("import", job_id, "--glob", IMPORT_FILE_NAME, "--parity", *options).check_returncode()
            return
        self.append_history(job_id, kind="sort", seed=seed, state="submitted")
        options += ["--exchange", "deferred"] if self.arguments.fault == "lost-worker" else []
        self.run_client("sort", "input", job_id, *SORT_OPTIONS, *options).check_returncode()
        self.wait_for_status(job_id, has_first_worker_merged)
        if self.arguments.fault == "slow-runs":
            write_disk_emulation(self.first_disk, PROFILES["ratio"].disk_rate / 100)
            self.wait_for_status(job_id, lambda status: "ranges_abandoned" in status["counters"])
            write_disk_emulation(self.first_disk, PROFILES["ratio"].disk_rate / 10)
        elif self.arguments.fault == "failed-runs":
            with (self.first_disk / "emulation.toml").open("a") as file:
                file.write('fault = "io_error"\n')
        else:
            ClusterDirectory(self.arguments.directory).kill("worker", 0)

    def run_fault(self) -> None:
        seed = random.getrandbits(32)
        job_id = f"{self.arguments.fault}-{seed}"
        self.submit_job_with_fault(job_id, seed)
        until = self.arguments.until
        status = self.wait_for_status(job_id, lambda status: until == status["phase"] or until in status["counters"])
        self.record_outcome(job_id, status, "unknown")
        print(job_id, status["state"], status["phase"], status["progress"], status["counters"])
        print("output_record_counts", [node["output_record_count"] for node in status["nodes"]])
        event = FAULT_EVENTS[self.arguments.fault]
        self.check_condition(event in status["counters"], f"{job_id} has no event {event}")
        expected_state = "running" if until else "succeeded"
        self.check_condition(status["state"] == expected_state, f"{job_id} is not {expected_state}")

    def write_import_files(self) -> None:
        for disk in self.arguments.directory.glob("worker-*/disk-*"):
            data = generate_import_file(disk.parent.name, int(disk.name.removeprefix("disk-")))
            write_synced_file(disk / "import" / IMPORT_FILE_NAME, data)

    def concatenate_import_files(self) -> bytes:
        nodes = self.query_document("nodes")["nodes"]
        disks = [(node["name"], disk_index) for node in nodes for disk_index in range(len(node["disks"]))]
        return b"".join(itertools.starmap(generate_import_file, disks))

    def prepare_datasets(self) -> None:
        for name, source in [("input", SORT_SOURCE), ("small", SMALL_SOURCE)]:
            self.run_client("put", name, "-", "--parity", stdin=generate_records(source)).check_returncode()
        for name in ["history", "reference"]:
            self.run_client("sort", "small", name, *SORT_OPTIONS).check_returncode()

    def check_condition(self, condition: bool, message: str) -> None:
        if not condition:
            self.failure_count += 1
            print("FAILURE", message)

    def check_dataset(self, name: str, expected: bytes) -> None:
        result = self.run_client("get", name, "-")
        self.check_condition(result.returncode == 0 and result.stdout == expected, f"get {name}: {result.stderr!r}")
        status = self.query_document("verify", name)
        events = [event for event in status.get("events", []) if event["kind"] != "order_not_checked"]
        is_clean = status.get("state") == "succeeded" and not events
        self.check_condition(is_clean, f"verify {name}: {status.get('error')} {events}")

    def check_sorted_dataset(self, name: str, *sources: Source) -> None:
        self.check_dataset(name, sort_records(*sources))
        keys = {random.randbytes(KEY_SIZE) for _ in range(100)}
        expected = b"".join(record for record in split_records(sort_records(*sources)) if record[:KEY_SIZE] in keys)
        key_lines = "\n".join(key.hex() for key in keys).encode()
        result = self.run_client("get", name, "-", "--keys-from", "-", "--hex", stdin=key_lines)
        self.check_condition(result.returncode == 0 and result.stdout == expected, f"lookup {name}: {result.stderr!r}")

    def resolve_interrupted_jobs(self) -> None:
        for job in self.read_jobs():
            if job["state"] not in FINAL_STATES:
                result = self.run_client("wait", job["job_id"], "--json")
                status = json.loads(result.stdout)
                self.check_condition("state" in status or result.returncode == EXIT_NOT_FOUND, f"wait: {status}")
                self.record_outcome(job["job_id"], status, "absent")
                self.append_history(job["job_id"], is_interrupted=True)
                print("interrupted", job["job_id"], status.get("state", "absent"), status.get("error", ""))

    def check_cluster(self) -> None:
        """Compares all datasets with the model, scrubs them, and removes those that no later job reads."""
        self.resolve_interrupted_jobs()
        health = {dataset["name"]: dataset["health"] for dataset in self.query_document("ls")["datasets"]}
        jobs = self.read_jobs()
        # Such an output is degraded until its automatic repair has ended.
        reduced_names = {job["job_id"] for job in jobs if "parity_reduced" in job["events"]}
        for name, state in health.items():
            is_expected = state == "healthy" or (state == "degraded" and name in reduced_names)
            self.check_condition(is_expected, f"ls: {name} is {state}")
        merges = [job for job in jobs if job["kind"] == "merge" and job["state"] == "succeeded"]
        self.check_sorted_dataset("history", SMALL_SOURCE, *[(job["seed"], FEED_RECORD_COUNT) for job in merges])
        self.check_sorted_dataset("reference", SMALL_SOURCE)
        self.check_dataset("input", generate_records(SORT_SOURCE))
        self.check_dataset("small", generate_records(SMALL_SOURCE))
        removable_names = []
        for job in jobs:
            if job["kind"] not in ["put", "feed", "import", "bulk-import", "sort"]:
                continue
            name = job["job_id"]
            if name.startswith(tuple(FAULT_EVENTS)):
                self.check_condition(job["state"] == "succeeded", f"{name} has not succeeded: job={job}")
            is_expected = job["state"] == "succeeded" and not job.get("is_removed")
            self.check_condition((name in health) == is_expected, f"{name}: is_listed={name in health}, job={job}")
            if not is_expected:
                continue
            removable_names.append(name)
            if job["kind"] == "sort":
                self.check_sorted_dataset(name, SORT_SOURCE)
                print(name, "partition_count", len(self.query_document("manifest", name)["partitions"]), job["events"])
            elif job["kind"] == "bulk-import":
                self.check_dataset(name, self.concatenate_import_files())
            else:
                self.check_dataset(name, generate_records((job["seed"], FEED_RECORD_COUNT)))
        scrub = self.query_document("repair", "--scrub")
        self.check_condition(scrub.get("state") == "succeeded" and not scrub["events"], f"scrub: {scrub.get('events')}")
        print("dataset_count", len(health), "merge_count", len(merges), "scrub", scrub.get("counters"))
        for name in removable_names:
            self.run_client("rm", name).check_returncode()
            self.append_history(name, is_removed=True)

    def list_exports(self) -> None:
        for marker_path in self.arguments.directory.glob("worker-*/disk-*/export/*/_SUCCESS"):
            marker = json.loads(marker_path.read_text())
            contents = {name: marker_path.with_name(name).read_bytes() for name in marker["file_names"]}
            files = [(name, len(data), hashlib.sha256(data).hexdigest()) for name, data in contents.items()]
            print(json.dumps({"job_id": marker["job_id"], "attempt": marker["attempt"], "files": files}))

    def check_exports(self) -> None:
        markers = [json.loads(line) for line in sys.stdin]
        expected = sort_records(SMALL_SOURCE)
        for job in self.read_jobs():
            directories = [marker for marker in markers if marker["job_id"] == job["job_id"]]
            if job["kind"] != "export" or job["state"] != "succeeded":
                self.check_condition(not directories, f"{job['job_id']} has _SUCCESS in state {job['state']}")
                continue
            attempt = max((marker["attempt"] for marker in directories), default=0)
            files = [file for marker in directories if marker["attempt"] == attempt for file in marker["files"]]
            offset = 0
            for name, size, digest in sorted(files):
                expected_digest = hashlib.sha256(expected[offset:offset + size]).hexdigest()
                self.check_condition(digest == expected_digest, f"{job['job_id']}/{name} has SHA-256 {digest}")
                offset += size
            self.check_condition(offset == len(expected), f"{job['job_id']} has {offset} of {len(expected)} bytes")


ACTIONS = {
    "prepare": PowerLossCheck.prepare_datasets,
    "load": PowerLossCheck.run_load,
    "write-import-files": PowerLossCheck.write_import_files,
    "run-fault": PowerLossCheck.run_fault,
    "check": PowerLossCheck.check_cluster,
    "list-exports": PowerLossCheck.list_exports,
    "check-exports": PowerLossCheck.check_exports,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    kinds = ["put", "import", "sort", "merge", "export"]
    parser.add_argument("action", choices=ACTIONS)
    parser.add_argument("--directory", type=Path, required=True, help="as for start_host.py")
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--history", type=Path, required=True)
    parser.add_argument("--kinds", nargs="+", choices=[*kinds, "repair"], default=kinds, help="one client for each")
    parser.add_argument("--job-count", type=int, default=30, help="jobs for each client")
    parser.add_argument("--fault", choices=FAULT_EVENTS, default="lost-worker")
    parser.add_argument("--until", help="the phase or counter at which run-fault returns; default: the job's end")
    return parser.parse_args()


if __name__ == "__main__":
    check = PowerLossCheck(parse_arguments())
    ACTIONS[check.arguments.action](check)
    print(check.arguments.action, "failure_count", check.failure_count, file=sys.stderr)
    sys.exit(check.failure_count > 0)
