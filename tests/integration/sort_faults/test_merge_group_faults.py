"""With merge groups, a fault costs only the pieces and the range of the faulty worker, and never the right output."""

import re
from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.small_disks import set_free_space, use_small_disks
from harness.stored_files import set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records_with_ties(1_600_000)
JOB_ID = "nightly"
WORKER_COUNT = 8
CLUSTER_OPTIONS = {"nodes": WORKER_COUNT, "disks": 2, "memory": "64MiB", "failure_timeout": "3s"}
FAULTY_INDEX = 1
# Each round takes about 20 s. A test lifts the limit once its fault has taken effect.
SLOW_BANDWIDTH = "0.7MB/s"
WAIT_TIMEOUT_SECONDS = 120


def submit_sort(cluster, *sort_options, protection="--parity", exchange="grouped"):
    cluster.throttle_workers("1GB/s")
    cluster.put_bytes("input", RECORDS, protection)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    arguments = ["--job-id", JOB_ID, "--exchange", exchange, protection, *sort_options, "--detach"]
    cluster.run("sort", "input", "output", *arguments)


def start_sort(start_cluster, *sort_options, protection="--parity", exchange="grouped", repair_delay=None, **options):
    cluster = start_cluster(**CLUSTER_OPTIONS | options)
    if repair_delay:
        set_repair_delay(cluster, repair_delay)
    submit_sort(cluster, *sort_options, protection=protection, exchange=exchange)
    return cluster


def wait_for_fraction(cluster, field, fraction):
    def has_reached(status):
        return sum(node[field] for node in status["nodes"]) > fraction * max(1, status["record_count"])

    return cluster.wait_for_status(JOB_ID, has_reached, f"{field} > {fraction}", timeout_seconds=WAIT_TIMEOUT_SECONDS)


def wait_for_phase(cluster, phase):
    """Returns when a part of the phase's work is done, and most is left."""
    if phase == "distribution":
        return wait_for_fraction(cluster, "scanned_record_count", 0.4)
    return wait_for_fraction(cluster, "output_record_count", 0.25)


def wait_for_event(cluster, kind, count=1):
    def has_event(status):
        return status["counters"].get(kind, 0) >= count

    return cluster.wait_for_status(JOB_ID, has_event, f"event {kind}", timeout_seconds=WAIT_TIMEOUT_SECONDS)


def finish_sort(cluster, fast_indexes=None):
    """Checks the output, and returns the job's status."""
    cluster.throttle_workers("50MB/s", fast_indexes)
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    return status


def list_distributed_fractions(status):
    """Returns the part of the input that each distribution round after the first has scanned."""
    matches = (re.search(r"distributes ([\d.]+)%", event["message"]) for event in status["events"])
    return [float(match[1]) / 100 for match in matches if match]


@pytest.mark.parametrize("fault", [pytest.param("kill", marks=pytest.mark.core), "restart", "pause"])
def test_loss_in_the_merge_costs_only_the_pieces_of_one_holder(start_cluster, fault):
    cluster = start_sort(start_cluster)
    wait_for_phase(cluster, "merge")
    getattr(cluster, fault)("worker", FAULTY_INDEX)
    wait_for_event(cluster, "round_truncated")
    status = finish_sort(cluster)
    assert 0 < list_distributed_fractions(status)[0] < 2 / WORKER_COUNT
    assert "buckets_discarded" not in status["counters"]
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] == 2


@pytest.mark.parametrize("sort_options", [[], ["--compress"]], ids=["plain", "compressed"])
def test_parity_that_is_encoded_beside_the_merge_rebuilds_the_output(start_cluster, sort_options):
    cluster = start_sort(start_cluster, *sort_options, repair_delay="1h")
    wait_for_phase(cluster, "merge")
    cluster.kill("worker", FAULTY_INDEX)
    wait_for_event(cluster, "encoding_overlapped")
    assert "parity_encoded" not in finish_sort(cluster)["counters"]
    cluster.kill_workers_and_wait(2, 5)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_input_without_tolerance_is_repaired_beside_the_buckets(start_cluster):
    cluster = start_sort(start_cluster, repair_delay="1s")
    wait_for_fraction(cluster, "output_record_count", 0.02)
    cluster.kill_workers_and_wait(1, 6)
    wait_for_event(cluster, "input_repair_wait")
    assert finish_sort(cluster)["counters"]["merge_groups"] == 1
    repairs = [job for job in cluster.run_json("jobs")["jobs"] if job["job_id"].startswith("input-repair-")]
    assert [job["state"] for job in repairs] == ["succeeded"]
    cluster.kill_workers_and_wait(2, 5)
    assert_same_records(cluster.get_bytes("input"), RECORDS)


def test_loss_in_the_distribution_keeps_the_complete_pieces(start_cluster):
    cluster = start_sort(start_cluster, protection="--replicas=2", racks=2)
    wait_for_fraction(cluster, "scanned_record_count", 0.7)
    cluster.kill("worker", FAULTY_INDEX)
    wait_for_event(cluster, "round_truncated")
    assert list_distributed_fractions(finish_sort(cluster))[0] < 0.9


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_two_losses_at_once(start_cluster, phase):
    cluster = start_sort(start_cluster)
    wait_for_phase(cluster, phase)
    cluster.kill_workers_and_wait(1, 6)
    finish_sort(cluster)


def test_lost_rack_gets_new_groups(start_cluster):
    cluster = start_sort(start_cluster, protection="--replicas=2", racks=2)
    wait_for_phase(cluster, "merge")
    nodes = cluster.run_json("nodes")["nodes"]
    cluster.kill_workers_and_wait(*(index for index, node in enumerate(nodes) if node["rack"] == nodes[0]["rack"]))
    assert finish_sort(cluster)["counters"]["buckets_discarded"] == 1


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_buckets_outlive_a_failover(start_cluster, phase):
    cluster = start_sort(start_cluster, failure_timeout="10s")
    wait_for_phase(cluster, phase)
    cluster.restart("coordinator", 0)
    status = finish_sort(cluster)
    assert status["recovery_round_count"] == 0 and status["counters"]["round_resumed"] == 1


def test_loss_after_a_failover_finds_the_pieces_again(start_cluster):
    cluster = start_sort(start_cluster, failure_timeout="10s")
    wait_for_phase(cluster, "merge")
    cluster.kill("coordinator", 0)
    cluster.restart("worker", FAULTY_INDEX)
    assert list_distributed_fractions(finish_sort(cluster))[0] < 2 / WORKER_COUNT


@pytest.mark.parametrize("fault", ["io_error", "hang", "slow"])
def test_bad_disk_with_buckets_costs_one_holder(start_cluster, fault):
    cluster = start_sort(start_cluster, nodes=6)
    wait_for_fraction(cluster, "output_record_count", 0.02)
    assert wait_for_event(cluster, "merge_groups")["nodes"][FAULTY_INDEX]["spilled_bytes"] > 5e6
    if fault == "slow":
        cluster.throttle(FAULTY_INDEX, 0, "0.01MB/s")
    else:
        cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    status = wait_for_event(cluster, "buckets_lost")
    assert "member_lost" not in status["counters"]
    if fault == "hang":
        cluster.set_disk_fault(FAULTY_INDEX, 0, "none")
    assert list_distributed_fractions(finish_sort(cluster))[0] < 2 / 6


def test_disk_that_slows_down_in_the_distribution_does_not_end_a_merge_round(start_cluster):
    cluster = start_sort(start_cluster, nodes=6)
    wait_for_fraction(cluster, "scanned_record_count", 0.6)
    cluster.throttle(FAULTY_INDEX, 0, "0.04MB/s")
    wait_for_event(cluster, "buckets_lost")
    kinds = [entry["kind"] for entry in finish_sort(cluster)["breakdown"]["rounds"]]
    assert kinds.count("merge") == 1


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_worker_whose_disks_all_become_very_slow_leaves(start_cluster, phase):
    cluster = start_sort(start_cluster, nodes=6)
    wait_for_fraction(cluster, "scanned_record_count" if phase == "distribution" else "output_record_count", 0.05)
    cluster.throttle_workers("0.02MB/s", [FAULTY_INDEX])
    wait_for_event(cluster, "member_slow")
    status = finish_sort(cluster, [index for index in range(6) if index != FAULTY_INDEX])
    assert status["nodes"][FAULTY_INDEX]["output_record_count"] == 0


def test_slow_workers_whose_input_is_needed_leave_at_most_once(start_cluster):
    slow_count = 4
    cluster = start_cluster(**CLUSTER_OPTIONS | {"nodes": 2 * slow_count + 1})
    fast_indexes = range(slow_count, 2 * slow_count + 1)
    cluster.throttle_workers("1GB/s")
    cluster.kill_workers_and_wait(*fast_indexes)
    cluster.put_bytes("input", RECORDS, "--parity")
    for index in fast_indexes:
        cluster.start_process("worker", index)
    wait_until(lambda: all(node["state"] == "up" for node in cluster.run_json("nodes")["nodes"]), "all workers are up")
    cluster.throttle_workers(SLOW_BANDWIDTH, range(slow_count))
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "grouped", "--parity", "--detach")

    def has_ended_scan_or_repeated_removal(status):
        has_output = any(node["output_record_count"] > 0 for node in status["nodes"])
        return has_output or status["counters"].get("member_slow", 0) > slow_count

    status = cluster.wait_for_status(
        JOB_ID, has_ended_scan_or_repeated_removal, "the scan ends", timeout_seconds=WAIT_TIMEOUT_SECONDS
    )
    assert status["counters"].get("member_slow", 0) <= slow_count
    finish_sort(cluster)


def test_worker_whose_disks_become_slower_gets_less_work(start_cluster):
    cluster = start_sort(start_cluster, nodes=6)
    wait_for_fraction(cluster, "scanned_record_count", 0.05)
    cluster.throttle_workers("0.2MB/s", [FAULTY_INDEX])
    wait_for_event(cluster, "work_rebalanced")
    wait_for_fraction(cluster, "output_record_count", 0.02)
    status = finish_sort(cluster)
    assert status["nodes"][FAULTY_INDEX]["output_record_count"] < 0.8 * status["record_count"] / 6
    assert "member_slow" not in status["counters"]


@pytest.mark.parametrize("options", [["--group-prefix", 1], []])
def test_repeated_restarts_keep_the_groups(start_cluster, options):
    cluster = start_sort(start_cluster, *options)
    for index, fraction in enumerate((0.15, 0.4, 0.65)):
        wait_for_fraction(cluster, "output_record_count", fraction)
        cluster.restart("worker", index)
        wait_for_event(cluster, "buckets_lost", index + 1)
    assert finish_sort(cluster)["counters"]["merge_groups"] == 1


def stall_direct_rounds(cluster):
    for index in range(2):
        wait_for_fraction(cluster, "scanned_record_count", 0.05)
        cluster.restart("worker", index)
        wait_for_event(cluster, "recovery_round", index + 1)


def test_sort_continues_directly_without_space_for_new_buckets(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, racks=2, memory="64MiB", failure_timeout="3s")
    with use_small_disks(cluster):
        cluster.throttle_workers("1GB/s")
        cluster.run("generate", "input", "--records", 4_000_000, "--replicas", 2)
        set_free_space(cluster, 275_000_000)
        cluster.throttle_workers("4MB/s")
        cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--replicas", 2, "--detach")
        stall_direct_rounds(cluster)
        wait_for_event(cluster, "merge_groups")
        wait_for_fraction(cluster, "scanned_record_count", 0.3)
        cluster.kill_workers_and_wait(1, 3, 5, 7)
        cluster.throttle_workers("50MB/s")
        counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
        assert counters["merge_groups"] == counters["buckets_discarded"] == 1
        cluster.run("verify", "output", "--input", "input")


def test_direct_sort_without_progress_continues_with_groups(start_cluster):
    cluster = start_sort(start_cluster, exchange="auto")
    stall_direct_rounds(cluster)
    events = finish_sort(cluster)["events"]
    assert ["before they made progress" in event["message"] for event in events if event["kind"] == "merge_groups"] == [
        True
    ]


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_worker_with_the_only_replica_restarts(start_cluster, phase):
    cluster = start_sort(start_cluster, protection="--replicas=1")
    wait_for_phase(cluster, phase)
    cluster.restart("worker", FAULTY_INDEX)
    assert finish_sort(cluster)["counters"]["member_lost"] == 1


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_worker_that_resumes_after_its_timeout_adds_nothing(start_cluster, phase):
    cluster = start_sort(start_cluster)
    wait_for_phase(cluster, phase)
    cluster.pause("worker", FAULTY_INDEX)
    departures = {"member_lost", "member_evicted"}
    cluster.wait_for_status(JOB_ID, lambda status: departures & set(status["counters"]), "the worker leaves the round")
    cluster.resume("worker", FAULTY_INDEX)
    assert "round_truncated" in finish_sort(cluster)["counters"]


@pytest.mark.parametrize("phase", ["distribution", "merge"])
def test_partition_between_two_workers_evicts_one(start_cluster, phase):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with closing(Network(cluster)) as network:
        for index in range(WORKER_COUNT):
            cluster.kill("worker", index)
        cluster.start()
        submit_sort(cluster)
        wait_for_phase(cluster, phase)
        with network.block((FAULTY_INDEX, FAULTY_INDEX + 1), (FAULTY_INDEX + 1, FAULTY_INDEX)):
            wait_for_event(cluster, "member_evicted")
            counters = finish_sort(cluster)["counters"]
    assert counters["member_evicted"] == 1
    assert "member_lost" not in counters


def test_cancellation_frees_the_buckets(start_cluster):
    cluster = start_sort(start_cluster, nodes=6)
    wait_for_phase(cluster, "merge")
    assert cluster.list_scratch_files(0)
    cluster.run("cancel", JOB_ID)
    wait_until(lambda: not any(cluster.list_scratch_files(index) for index in range(6)), "no scratch file is left")
    cluster.throttle_workers("1GB/s")
    cluster.run("sort", "input", "output")
