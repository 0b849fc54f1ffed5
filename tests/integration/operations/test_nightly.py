"""A week of the nightly script in docs/operations.md, with a different disruption each night."""

import os
import shutil
import signal

import pytest
from harness.mounts import mount_cluster, read_partitions, requires_fuse
from harness.nightly_script import SCRIPT_TIMEOUT_SECONDS, NightlyScript
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

WORKER_COUNT = 3


class Scheduler:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.script = NightlyScript(cluster, directory, WORKER_COUNT, is_in_place=True, has_export=True)

    @staticmethod
    def make_part(night, node_index):
        return make_records_with_ties(5000, seed=[*night.encode(), node_index])

    def deliver_input(self, night, node_indexes=range(WORKER_COUNT)):
        for node_index in node_indexes:
            self.cluster.write_import_file(node_index, 0, f"{night}/part-0", self.make_part(night, node_index))

    def run_script(self, night):
        return self.script.start(night).wait(SCRIPT_TIMEOUT_SECONDS)

    def start_blocked_sort(self, night):
        """Returns the script's process. The sort continues after unblock_sort()."""
        self.cluster.throttle(0, 0, "20kB/s")
        process = self.script.start(night)
        wait_until(lambda: self.list_job_states(night).get("sort") == ["running"], "the sort runs")
        return process

    def unblock_sort(self):
        self.cluster.throttle(0, 0, "1GB/s")

    def list_job_states(self, night):
        """Returns by step the states of its attempts, oldest first, without those that have kept a result."""
        states = {}
        for job in sorted(self.cluster.run_json("jobs")["jobs"], key=lambda job: job["attempt"]):
            if job["job_id"] == f"{job['kind']}-{night}" and not job["is_unchanged"]:
                states.setdefault(job["kind"], []).append(job["state"])
        return states

    def finish_night(self, night, unsuccessful_jobs=None):
        """Runs the script, and checks the export and that no step has run more often than it had to."""
        assert self.run_script(night) == 0
        paths = sorted(self.cluster.directory.glob(f"*/*/export/{night}/part-*"), key=lambda path: path.name)
        expected = sort_records(b"".join(self.make_part(night, index) for index in range(WORKER_COUNT)))
        assert_same_records(b"".join(path.read_bytes() for path in paths), expected)
        expected_states = dict.fromkeys(["import", "sort", "export"], ["succeeded"])
        for step, state in (unsuccessful_jobs or {}).items():
            expected_states[step] = [state, "succeeded"]
        assert self.list_job_states(night) == expected_states


def run_night_twice(scheduler, night):
    scheduler.deliver_input(night)
    scheduler.finish_night(night)
    scheduler.finish_night(night)


def run_night_with_late_input(scheduler, night):
    scheduler.deliver_input(night, node_indexes=[0, 1])
    assert scheduler.run_script(night) == EXIT_INVALID_INPUT
    scheduler.deliver_input(night, node_indexes=[2])
    scheduler.finish_night(night, {"import": "failed"})


def run_night_with_killed_client(scheduler, night):
    scheduler.deliver_input(night)
    process = scheduler.start_blocked_sort(night)
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    scheduler.unblock_sort()
    scheduler.finish_night(night)


def run_night_with_cancelled_sort(scheduler, night):
    scheduler.deliver_input(night)
    process = scheduler.start_blocked_sort(night)
    scheduler.cluster.run("cancel", f"sort-{night}")
    assert process.wait(SCRIPT_TIMEOUT_SECONDS) == EXIT_CANCELLED
    scheduler.unblock_sort()
    scheduler.finish_night(night, {"sort": "cancelled"})


def run_night_with_coordinator_restart(scheduler, night):
    scheduler.deliver_input(night)
    process = scheduler.start_blocked_sort(night)
    scheduler.cluster.restart("coordinator", 0)
    scheduler.unblock_sort()
    assert process.wait(SCRIPT_TIMEOUT_SECONDS) == 0
    scheduler.finish_night(night)


def run_night_with_worker_down(scheduler, night):
    scheduler.deliver_input(night)
    scheduler.cluster.kill("worker", 1)
    assert scheduler.run_script(night) == EXIT_FAILED
    scheduler.cluster.start()
    scheduler.finish_night(night, {"import": "failed"})


def run_night_after_old_input_is_deleted(scheduler, night):
    datasets = scheduler.cluster.list_datasets()
    for directory in scheduler.cluster.directory.glob("*/*/import/*"):
        if f"raw-{directory.name}" not in datasets:
            shutil.rmtree(directory)
    scheduler.deliver_input(night)
    scheduler.finish_night(night)
    scheduler.cluster.run("repair")


@pytest.mark.slow
def test_week_of_nights(start_cluster, tmp_path):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2)
    scheduler = Scheduler(cluster, tmp_path)
    week = [
        run_night_twice,
        run_night_with_late_input,
        run_night_with_killed_client,
        run_night_with_cancelled_sort,
        run_night_with_coordinator_restart,
        run_night_with_worker_down,
        run_night_after_old_input_is_deleted,
    ]
    for day, run_night in enumerate(week, start=1):
        run_night(scheduler, f"2027-01-0{day}")

    health = {name: dataset["health"] for name, dataset in cluster.list_datasets().items()}
    assert health == dict.fromkeys(["raw-2027-01-07", *(f"sorted-2027-01-0{day}" for day in (5, 6, 7))], "healthy")
    wait_until(lambda: len({path.parent.name for path in cluster.list_managed_files()}) == 3, "expired data is deleted")


@requires_fuse
def test_machine_that_dies_after_the_import_costs_neither_the_sort_nor_a_rerun_nor_the_mount(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, disks=1, disk_bandwidth="1MB/s", failure_timeout="2s")
    script = NightlyScript(cluster, tmp_path, file_count=6)
    night = "2027-01-08"
    parts = [Scheduler.make_part(night, index) for index in range(6)]
    paths = [cluster.write_import_file(index, 0, f"{night}/part-0", part) for index, part in enumerate(parts)]
    process = script.start(night)
    wait_until(lambda: f"raw-{night}" in cluster.list_datasets(), "the input is imported")
    cluster.kill("worker", 2)
    for path in paths:
        path.unlink()
    assert process.wait(SCRIPT_TIMEOUT_SECONDS) == 0
    assert script.start(night).wait(SCRIPT_TIMEOUT_SECONDS) == 0
    assert cluster.run_json("status", f"import-{night}")["is_unchanged"]
    assert cluster.run_json("status", f"sort-{night}")["attempt"] == 1
    with mount_cluster(cluster, tmp_path / "mount") as directory:
        assert_same_records(read_partitions(directory / f"sorted-{night}"), sort_records(b"".join(parts)))
