"""Runs the documented nightly script night after night, as a scheduler and an operator would, under NIGHT_FAULTS."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from random import Random

from chaos.night_faults import NIGHT_FAULTS
from harness.api import Api
from harness.exports import add_shared_export_root, find_export_error, list_export_directories, read_latest_export
from harness.nightly_script import SCRIPT_TIMEOUT_SECONDS, NightlyScript
from harness.program import assert_no_sanitizer_report
from harness.records import make_records_with_ties, sort_records, split_records
from harness.waiting import wait_until

# Enough failure domains for the output to have parity.
WORKER_COUNT = 5
DISK_COUNT = 2
RECORDS_PER_FILE = 4000
DISK_BANDWIDTH = "2MB/s"
# About how long each step takes at that bandwidth.
STEP_SECONDS = {"import": 0.05, "sort": 1.3, "export": 1}
# Every key starts with it, so that a search finds any key.
KEY_PREFIX = b"4716QZ"


class Night:
    """The input, the script's runs and the export of one night. Faults act through it."""

    def __init__(self, cluster, script, name, random):
        self.cluster = cluster
        self.script = script
        self.name = name
        self.random = random
        self.worker_index = random.randrange(WORKER_COUNT)
        self.disk_index = random.randrange(DISK_COUNT)
        self.process = None
        # The records of each input file by path, in input order.
        self.parts = {}
        # A run that meets a correction may export either version.
        self.acceptable_exports = []
        # The exit codes that the present faults may cause, each with a pattern that the error must match.
        self.expected_errors = []
        for worker_index in range(WORKER_COUNT):
            for disk_index in range(DISK_COUNT):
                self.write_part(self.get_part_path(worker_index, disk_index))

    def get_part_path(self, worker_index, disk_index):
        return self.cluster.list_disks(worker_index)[disk_index] / "import" / self.name / "part-0"

    def write_part(self, path):
        """Writes new records, in place if the file exists."""
        records = split_records(make_records_with_ties(RECORDS_PER_FILE, seed=self.random.getrandbits(64))).copy()
        records[:, :len(KEY_PREFIX)] = list(KEY_PREFIX)
        self.parts[path] = records.tobytes()
        path.parent.mkdir(exist_ok=True)
        with open(path, "r+b" if path.exists() else "wb") as file:
            file.write(self.parts[path])
        self.acceptable_exports.append(sort_records(b"".join(self.parts.values())))

    def expect_error(self, exit_code, pattern):
        self.expected_errors.append((exit_code, pattern))

    def list_export_directories(self):
        return list_export_directories(self.cluster, self.name)

    def start_script(self):
        self.acceptable_exports = self.acceptable_exports[-1:]
        self.stderr = tempfile.TemporaryFile("w+")
        self.process = self.script.start(self.name, stdout=subprocess.PIPE, stderr=self.stderr, text=True)

    def wait_for_random_time(self, step=None):
        """Returns at a random time of a step, or soon after the script has ended."""
        step = step or self.random.choice(["import", "sort", "sort", "export"])
        for _ in range(list(STEP_SECONDS).index(step)):
            self.process.stdout.readline()
        time.sleep(self.random.uniform(0, STEP_SECONDS[step]))

    def kill_script(self):
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)

    def finish_script(self):
        """Returns the exit code, after checking the export if it is 0, and otherwise the error."""
        with self.stderr:
            try:
                self.process.communicate(timeout=SCRIPT_TIMEOUT_SECONDS)
            finally:
                self.kill_script()
            self.stderr.seek(0)
            text = self.stderr.read()
        assert_no_sanitizer_report(text, self.name)
        assert KEY_PREFIX.decode() not in text
        exit_code, error = self.process.returncode, text.partition("pipesort: error: ")[2]
        if exit_code == 0:
            is_exact = read_latest_export(self.list_export_directories()) in self.acceptable_exports
            assert is_exact, f"the export has other records:\n{text}"
        else:
            is_expected = any(code == exit_code and re.search(pattern, error) for code, pattern in self.expected_errors)
            assert is_expected, f"{exit_code=} is not among {self.expected_errors}:\n{text}"
        return exit_code

    def run_script(self):
        self.start_script()
        return self.finish_script()

    def run(self, fault):
        """Returns the exit code under the fault. Once that has ended, one more run must give the exact export."""
        with fault(self):
            exit_code = self.finish_script()
        wait_until(self.is_cluster_healthy, "all workers and disks are up")
        self.expected_errors.clear()
        if exit_code == 0:
            is_intact = read_latest_export(self.list_export_directories()) in self.acceptable_exports
            assert is_intact, "the confirmed export was damaged when the fault ended"
        self.run_script()
        with suppress(AssertionError):
            wait_until(lambda: not find_export_error(self.list_export_directories()), "no stale files remain")
        error = find_export_error(self.list_export_directories())
        assert error is None, error
        return exit_code

    def is_cluster_healthy(self):
        nodes = self.cluster.list_nodes().values()
        disks = [disk for node in nodes for disk in node["disks"]]
        return all(node["state"] == "up" for node in nodes) and all(
            not disk["failure"] and disk["available_bytes"] > 0 for disk in disks
        )

    def delete_files(self):
        self.cluster.run("unexport", self.name)
        for directory in {path.parent for path in self.parts}:
            shutil.rmtree(directory)


def find_key_leaks(cluster):
    """Returns the locations outside the workers' disks in which a key can be read."""
    paths = [path for path in cluster.directory.glob("etcd-*/**/*") if path.is_file()] + cluster.list_logs()
    contents = {str(path): path.read_bytes() for path in paths}
    contents["metrics"] = Api(cluster).request("GET", "/metrics").text.encode()
    return [name for name, data in contents.items() if KEY_PREFIX in data or KEY_PREFIX.hex().encode() in data]


def choose_faults(night_count, random):
    """Takes the kinds in turn, and within a kind all faults before any is repeated."""
    kinds = [random.sample(faults, len(faults)) for faults in NIGHT_FAULTS.values()]
    all_faults = [faults[index] for index in range(max(map(len, kinds))) for faults in kinds if index < len(faults)]
    return (all_faults + random.choices(all_faults, k=night_count))[:night_count]


def run_nights(start_cluster, directory, seed, night_count, is_in_place):
    """Returns the number of nights by fault name and exit code."""
    options = {"disk_bandwidth": DISK_BANDWIDTH, "failure_timeout": "2s", "memory": "64MiB"}
    cluster = start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, coordinators=2, **options)
    for index in range(2):
        cluster.configure("coordinator", index, election_timeout="2s", input_wait_timeout="3s", repair_delay="3s")
    add_shared_export_root(cluster)
    cluster.stop()
    cluster.start()
    script = NightlyScript(cluster, directory, WORKER_COUNT * DISK_COUNT, is_in_place, has_export=True)
    outcomes, nights = Counter(), []
    for index, fault in enumerate(choose_faults(night_count, Random(seed))):
        night = Night(cluster, script, f"night-{index:03}", Random(f"{seed}-{index}"))
        print(f"{seed=} {night.name}: {fault.__name__} worker-{night.worker_index} disk-{night.disk_index}")
        with ExitStack() as teardown:
            teardown.callback(lambda: night.process and night.kill_script())
            outcomes[fault.__name__, night.run(fault)] += 1
        nights.append(night)
        # The dataset of the previous night has expired.
        if len(nights) > 1:
            nights.pop(0).delete_files()
    assert find_key_leaks(cluster) == []
    return outcomes
