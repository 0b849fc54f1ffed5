"""A sort gives the fault-free output, or fails cleanly, when a worker or a disk fails in any phase."""

import shutil

import pytest
from harness.api import configure_coordinator
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

RECORDS = make_records_with_ties(480_000)
JOB_ID = "nightly"
WORKER_COUNT = 4
DISK_COUNT = 2
FAULTY_INDEX = 1
# Each worker needs about 3 s to read its input, and as long for each replica of its output.
SLOW_BANDWIDTH = "2MB/s"
PHASES = ["sample", "exchange", "merge"]
WAIT_TIMEOUT_SECONDS = 90


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, memory="64MiB", failure_timeout="3s")


def start_sort(cluster, phase, input_replica_count=2, output_replica_count=1):
    """Returns once the job is in `phase`. To hold it in "sample", the faulty worker is paused."""
    cluster.put_bytes("input", RECORDS, "--replicas", input_replica_count)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    if phase == "sample":
        cluster.pause("worker", FAULTY_INDEX)
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--replicas", output_replica_count, "--detach")
    wait_for_phase(cluster, phase)


def wait_for_phase(cluster, phase):
    # Output that fits in the write buffers is written in the phase "sync".
    phases = ("merge", "sync") if phase == "merge" else (phase,)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] in phases, f"phase={phase}")


def finish_sort(cluster):
    """Checks the output, and returns the job's final status."""
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    return status


def assert_no_file_is_left(cluster):
    for name in cluster.list_datasets():
        cluster.run("rm", name)
    wait_until(lambda: not cluster.list_managed_files(), "all files are deleted")


@pytest.mark.parametrize("output_replica_count", [1, 2])
@pytest.mark.parametrize("phase", PHASES)
def test_killed_worker_costs_at_most_one_round(cluster, phase, output_replica_count):
    start_sort(cluster, phase, output_replica_count=output_replica_count)
    cluster.kill("worker", FAULTY_INDEX)
    status = finish_sort(cluster)
    assert status["counters"]["member_lost"] == 1
    assert status["recovery_round_count"] == (0 if phase == "sample" else 1)
    assert cluster.list_datasets()["output"]["health"] == "healthy"
    cluster.start()
    assert_no_file_is_left(cluster)


@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_worker_that_resumes_after_its_timeout_adds_nothing(cluster, phase):
    start_sort(cluster, phase, output_replica_count=2)
    cluster.pause("worker", FAULTY_INDEX)
    departures = {"member_lost", "member_evicted"}
    cluster.wait_for_status(JOB_ID, lambda status: departures & set(status["counters"]), "the worker leaves the round")
    cluster.resume("worker", FAULTY_INDEX)
    assert finish_sort(cluster)["recovery_round_count"] >= 1
    assert_no_file_is_left(cluster)


@pytest.mark.parametrize("phase", PHASES)
def test_only_holder_restarts_and_joins_the_next_round(cluster, phase):
    start_sort(cluster, phase, input_replica_count=1)
    cluster.restart("worker", FAULTY_INDEX)
    status = finish_sort(cluster)
    assert status["counters"]["member_lost"] == 1
    assert_no_file_is_left(cluster)


def test_worker_restarts_with_empty_disks(cluster):
    start_sort(cluster, "exchange")
    cluster.kill("worker", FAULTY_INDEX)
    for disk in cluster.list_disks(FAULTY_INDEX):
        shutil.rmtree(disk / "data")
    cluster.start()
    assert finish_sort(cluster)["recovery_round_count"] >= 1


def test_second_worker_restarts_during_recovery(cluster):
    start_sort(cluster, "exchange", input_replica_count=3)
    cluster.kill("worker", FAULTY_INDEX)
    wait_for_phase(cluster, "recovery_exchange")
    cluster.restart("worker", FAULTY_INDEX + 1)
    assert finish_sort(cluster)["recovery_round_count"] >= 2


@pytest.mark.parametrize("fault", ["io_error", "no_space"])
@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_disk_fault_is_survived(cluster, phase, fault):
    start_sort(cluster, phase)
    cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    finish_sort(cluster)


def test_corrupt_input_replicas_are_avoided(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 2)
    for disk in cluster.list_disks(FAULTY_INDEX):
        for path in disk.glob("data/*/*.dat"):
            path.write_bytes(bytes(path.stat().st_size))
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    assert finish_sort(cluster)["counters"]["bad_replica"] == 1


def test_lost_input_fails_the_job_naming_the_worker(cluster):
    configure_coordinator(cluster, input_wait_timeout="2s")
    cluster.restart("coordinator", 0)
    start_sort(cluster, "exchange", input_replica_count=1)
    cluster.kill("worker", FAULTY_INDEX)
    message = cluster.run_json("wait", JOB_ID, expected_exit_code=1)["error"]["message"]
    assert f"worker worker-{FAULTY_INDEX} is down" in message and ".dat" in message
    assert list(cluster.list_datasets()) == ["input"]
    cluster.start()
    cluster.throttle_workers("1GB/s")
    assert cluster.get_bytes("input") == RECORDS
    assert_no_file_is_left(cluster)
