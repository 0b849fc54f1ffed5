"""A sort gets the input of a slow, hung or failed disk from replicas or parity, and keeps all its members."""

import itertools
from pathlib import Path

import pytest
from harness.corruption import corrupt_file
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.sort_passes import SECOND_PASS, kill_worker_within_passes, wait_for_passes

RECORDS = make_records_with_ties(480_000)
SORTED_RECORDS = sort_records(RECORDS)
JOB_ID = "nightly"
WORKER_COUNT = 6
DISK_COUNT = 2
DISK_INPUT_BYTES = len(RECORDS) / WORKER_COUNT / DISK_COUNT
FAULTY_INDEX = 1
# Each disk needs 2 s to read its input.
BANDWIDTH = "2MB/s"
WAIT_TIMEOUT_SECONDS = 50
PROTECTIONS = ["--parity", "--replicas=2"]
ROUND_FAULTS = {"member_lost", "member_evicted", "task_failed", "recovery_round"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, memory="64MiB", disk_bandwidth="1GB/s", seek_time="0s")


def load_input(cluster, protection):
    cluster.put_bytes("input", RECORDS, protection)
    cluster.throttle_workers(BANDWIDTH)


def submit_sort(cluster, inputs=("input",), exchange="deferred"):
    cluster.run("sort", *inputs, "output", "--job-id", JOB_ID, "--exchange", exchange, "--parity", "--detach")


def finish_sort(cluster, expected_records=SORTED_RECORDS):
    """Checks the output, and returns the job's counters."""
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), expected_records)
    return counters


def finish_sort_in_one_round(cluster, expected_records=SORTED_RECORDS):
    counters = finish_sort(cluster, expected_records)
    assert not ROUND_FAULTS & set(counters)
    return counters


@pytest.mark.parametrize("protection", PROTECTIONS)
@pytest.mark.parametrize("fault, exchange", [("hang", "deferred"), ("hang", "direct"), ("io_error", "deferred")])
def test_disk_that_answers_no_read_is_neither_sampled_nor_scanned(cluster, protection, fault, exchange):
    load_input(cluster, protection)
    cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    submit_sort(cluster, exchange=exchange)
    assert 0 < finish_sort_in_one_round(cluster)["bytes_fetched"] < len(RECORDS) / 2


@pytest.mark.parametrize("protection", [pytest.param("--parity", marks=pytest.mark.core), "--replicas=2"])
@pytest.mark.parametrize("fault", ["hang", "io_error"])
def test_second_reads_of_a_disk_that_fails_in_the_merge_are_fetched(cluster, protection, fault):
    load_input(cluster, protection)
    cluster.throttle_workers("500kB/s")
    submit_sort(cluster)
    wait_for_passes(cluster, JOB_ID, 0.999)
    cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    cluster.throttle_workers(BANDWIDTH)
    assert finish_sort_in_one_round(cluster)["bytes_fetched"] > 0


@pytest.mark.parametrize("protection", PROTECTIONS)
def test_slow_disk_reads_only_part_of_its_input(cluster, protection):
    load_input(cluster, protection)
    cluster.throttle(FAULTY_INDEX, 0, "50kB/s")
    submit_sort(cluster)
    finish_sort_in_one_round(cluster)
    nodes = {node["name"]: node for node in cluster.run_json("status", JOB_ID)["nodes"]}
    assert nodes[f"worker-{FAULTY_INDEX}"]["disks"][0]["bytes_read"] < DISK_INPUT_BYTES / 2


@pytest.mark.parametrize("has_parity_files", [True, False])
def test_idle_disks_rebuild_the_last_input_of_a_healthy_disk_with_a_double_share(cluster, has_parity_files):
    cluster.set_disk_fault(FAULTY_INDEX, 1, "no_space")
    cluster.restart("worker", FAULTY_INDEX)
    cluster.put_bytes("input", RECORDS, "--parity")
    cluster.set_disk_fault(FAULTY_INDEX, 1, "none")
    if not has_parity_files:
        partitions = cluster.run_json("manifest", "input")["partitions"]
        data_paths = {Path(file["locations"][0]["path"]) for partition in partitions for file in partition["files"]}
        parity_paths = {path for path in cluster.list_managed_files() if path.suffix == ".dat"} - data_paths
        assert parity_paths
        for path in parity_paths:
            path.unlink()
    cluster.throttle_workers("500kB/s")
    submit_sort(cluster)
    wait_for_passes(cluster, JOB_ID, 0.999)
    cluster.throttle_workers("1GB/s")
    assert 0 < finish_sort_in_one_round(cluster)["bytes_fetched"] < DISK_INPUT_BYTES


def test_idle_disks_without_input_supply_no_columns(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB", disk_bandwidth=BANDWIDTH, seek_time="0s")
    cluster.throttle_workers("1GB/s")
    cluster.put_bytes("input", RECORDS, "--parity")
    cluster.start(nodes=7)
    cluster.throttle_workers(BANDWIDTH)
    submit_sort(cluster)
    assert finish_sort_in_one_round(cluster).get("bytes_fetched", 0) < DISK_INPUT_BYTES


def test_parity_does_not_replace_half_of_the_disks(cluster):
    load_input(cluster, "--parity")
    cluster.throttle_workers("1MB/s", range(WORKER_COUNT // 2))
    submit_sort(cluster)
    assert finish_sort_in_one_round(cluster).get("bytes_fetched", 0) < DISK_INPUT_BYTES


@pytest.mark.parametrize("protection", PROTECTIONS)
def test_records_after_a_corrupt_block_are_fetched(cluster, protection):
    cluster.put_bytes("input", RECORDS, protection)
    for path in cluster.list_disks(FAULTY_INDEX)[0].glob("data/*/*.dat"):
        corrupt_file(path, offset=path.stat().st_size // 2)
    submit_sort(cluster)
    counters = finish_sort_in_one_round(cluster)
    assert counters["bad_replica"] == 1 and counters["bytes_fetched"] > 0


def test_shares_of_a_lost_worker_are_rebuilt_without_a_hung_column(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, memory="64MiB", failure_timeout="3s")
    load_input(cluster, "--parity")
    submit_sort(cluster)
    wait_for_passes(cluster, JOB_ID, 0)
    cluster.set_disk_fault(FAULTY_INDEX, 0, "hang")
    cluster.kill("worker", FAULTY_INDEX + 1)
    counters = finish_sort(cluster)
    assert counters["input_rebuilt"] == 1 and counters["bytes_fetched"] > 0


@pytest.mark.parametrize("protection", PROTECTIONS)
def test_sorted_history_on_a_hung_disk_is_merged(cluster, protection):
    history_size = len(RECORDS) * 9 // 10
    cluster.put_bytes("history", RECORDS[:history_size], protection)
    cluster.run("sort", "history", "history", "--replace", protection)
    cluster.put_bytes("input", RECORDS[history_size:], protection)
    cluster.throttle_workers(BANDWIDTH)
    cluster.set_disk_fault(FAULTY_INDEX, 0, "hang")
    submit_sort(cluster, inputs=("history", "input"))
    counters = finish_sort_in_one_round(cluster)
    assert counters["sorted_input_merged"] == 1 and counters["bytes_fetched"] > 0


@pytest.mark.parametrize("fault", ["slow", "io_error"])
def test_worker_whose_runs_are_on_a_bad_disk_gives_up_only_its_range(start_cluster, fault):
    cluster = start_cluster(nodes=4, disks=DISK_COUNT, memory="48MiB")
    cluster.run("generate", "input", "--records", 1_600_000, "--replicas", 2, "--seed", 1)
    cluster.throttle_workers("8MB/s")
    submit_sort(cluster)
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    # Until its own merge has begun, a failed disk with runs fails the worker's task.
    cluster.wait_for_status(JOB_ID, lambda status: status["nodes"][FAULTY_INDEX]["output_record_count"], "it merges")
    if fault == "slow":
        cluster.throttle(FAULTY_INDEX, 0, "100kB/s")
    else:
        cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    cluster.wait_for_status(JOB_ID, lambda status: "ranges_abandoned" in status["counters"], "the range is abandoned")
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    assert counters["recovery_round"] == 1 and not {"round_truncated", "task_failed"} & set(counters)
    cluster.run("verify", "output", "--input=input")


def test_faster_workers_get_larger_ranges_and_spill_while_the_slowest_disk_is_read(start_cluster):
    cluster = start_cluster(nodes=4, disks=4, memory="96MiB", disk_bandwidth="4MB/s", seek_time="0s")
    cluster.throttle_workers("1GB/s")
    cluster.run("generate", "input", "--records", 5_600_000, "--replicas", 1, "--seed", 1)
    for worker_index, disk_index in itertools.product(range(4), range(4)):
        cluster.throttle(worker_index, disk_index, f"{3000 + 300 * worker_index + 400 * disk_index}kB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--replicas", 1, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "merge", "the first pass has ended")
    cluster.throttle_workers("1GB/s")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    nodes = sorted(status["nodes"], key=lambda node: node["name"])
    assert nodes[-1]["output_record_count"] > 1.1 * nodes[0]["output_record_count"]
    assert nodes[-1]["spilled_bytes"] > nodes[0]["spilled_bytes"] > 0 and status["counters"]["bytes_reread"] > 0
    cluster.run("verify", "output", "--input=input")


def test_worker_without_input_merges_during_the_second_reads_and_survives_a_restart(start_cluster):
    """Its unused read buffers must not hold the memory of its merge."""
    cluster = start_cluster(nodes=3, disks=2, memory="96MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 2_400_000, "--replicas", 1, "--seed", 1)
    cluster.start(nodes=4)
    cluster.throttle_workers("12MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "deferred", "--replicas", 1, "--detach")
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    kill_worker_within_passes(cluster, JOB_ID, FAULTY_INDEX, max_pass_count=1.25)
    cluster.start()
    cluster.throttle_workers("1GB/s")
    assert cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]["round_truncated"] == 1
    cluster.run("verify", "output", "--input=input")
