"""A sort through relays gives the output of a direct one, under back-pressure and when a relay fails."""

import json
from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

RECORDS = make_records_with_ties(720_000)
JOB_ID = "relayed"
# The groups are workers 0 to 2, and 3 to 5. Workers I and I + 3 are each other's relay.
WORKER_COUNT = 6
FAULTY_INDEX = 1
# Each worker needs about 3 s to read its input.
SLOW_BANDWIDTH = "4MB/s"
WAIT_TIMEOUT_SECONDS = 90


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=1, memory="48MiB", failure_timeout="3s")


def submit_sort(cluster):
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "two-hop", "--replicas", 1, "--detach")


def start_sort(cluster, phase, input_replica_count=2):
    """Returns once the job is in `phase`."""
    cluster.put_bytes("input", RECORDS, "--replicas", input_replica_count)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    submit_sort(cluster)
    # Output that fits in the write buffers is written in the phase "sync".
    phases = ("merge", "sync") if phase == "merge" else (phase,)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] in phases, f"phase={phase}")


def finish_sort(cluster, records=RECORDS, record_size=100):
    """Checks the output, and returns the job's counters."""
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(records, record_size), record_size)
    assert status["counters"]["two_hop_exchange"] >= 1
    return status["counters"]


def test_dry_run_and_plan_name_the_route(cluster):
    cluster.put_bytes("input", RECORDS[:1000])
    for command in (["sort", "input", "output", "--dry-run"], ["plan", "input"]):
        assert cluster.run_json(*command)["exchange_route"] == "direct"
        assert cluster.run_json(*command, "--exchange", "two-hop")["exchange_route"] == "two_hop"
        cluster.run(*command, "--exchange", "three-hop", expected_exit_code=2)


@pytest.mark.parametrize("distribution", ["reversed", pytest.param("heavy-keys", marks=pytest.mark.core)])
def test_slow_receiver_of_data_larger_than_memory_does_not_deadlock(cluster, distribution):
    cluster.run("generate", "input", "--records", 2_000_000, "--distribution", distribution, "--replicas", 1)
    records = cluster.get_bytes("input")
    cluster.throttle_workers("20MB/s", [FAULTY_INDEX])
    submit_sort(cluster)
    assert "recovery_round" not in finish_sort(cluster, records)


def test_records_larger_than_a_batch(start_cluster):
    record_size = 1 << 20
    records = make_records(60, record_size)
    cluster = start_cluster(nodes=4, disks=1)
    cluster.put_bytes("input", records, "--record-size", record_size)
    submit_sort(cluster)
    finish_sort(cluster, records, record_size)


@pytest.mark.parametrize("phase, truncation_count", [("exchange", 1), ("merge", 0)])
def test_killed_relay_truncates_only_unsealed_ranges(cluster, phase, truncation_count):
    start_sort(cluster, phase)
    cluster.kill("worker", FAULTY_INDEX)
    counters = finish_sort(cluster)
    assert counters["recovery_round"] == 1
    assert counters.get("round_truncated", 0) == truncation_count


def test_lost_group_costs_one_round(cluster):
    for index in range(WORKER_COUNT):
        cluster.configure("worker", index, failure_domain=f"host-{index // 3}")
        cluster.kill("worker", index)
    cluster.start()
    start_sort(cluster, "exchange")
    for index in range(3):
        cluster.kill("worker", index)
    counters = finish_sort(cluster)
    assert counters["recovery_round"] == 1
    assert counters["round_truncated"] == 1


def test_relay_that_resumes_after_its_timeout_adds_nothing(cluster):
    start_sort(cluster, "exchange")
    cluster.pause("worker", FAULTY_INDEX)
    departures = {"member_lost", "member_evicted"}
    cluster.wait_for_status(JOB_ID, lambda status: departures & set(status["counters"]), "the worker leaves the round")
    cluster.resume("worker", FAULTY_INDEX)
    assert finish_sort(cluster)["round_truncated"] == 1


@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_relay_with_the_only_replica_restarts(cluster, phase):
    start_sort(cluster, phase, input_replica_count=1)
    cluster.restart("worker", FAULTY_INDEX)
    assert finish_sort(cluster)["member_lost"] == 1


def test_every_group_loses_a_relay_and_the_leader_restarts(cluster):
    start_sort(cluster, "exchange", input_replica_count=3)
    for index in (FAULTY_INDEX, WORKER_COUNT - 1):
        cluster.kill("worker", index)
    cluster.wait_for_status(JOB_ID, lambda status: "round_truncated" in status["counters"], "the round ends")
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    assert finish_sort(cluster)["recovery_round"] >= 1


@pytest.mark.parametrize("peer_index", [FAULTY_INDEX + 3, FAULTY_INDEX + 1], ids=["first-hop", "second-hop"])
def test_partition_on_one_hop_evicts_one_worker(cluster, peer_index):
    with closing(Network(cluster)) as network:
        for index in range(WORKER_COUNT):
            cluster.kill("worker", index)
        cluster.start()
        start_sort(cluster, "exchange")
        with network.block((FAULTY_INDEX, peer_index), (peer_index, FAULTY_INDEX)):
            counters = finish_sort(cluster)
    assert counters["member_evicted"] == 1
    assert "member_lost" not in counters


def test_planner_restarts_with_a_direct_exchange_if_ordered_input_overloads_a_relay(start_cluster):
    group_size = 8
    node_count = group_size**2
    # Two hops take half of the disks' time, and the overloaded relay would take two and a half times as long.
    disk_rate, link_rate = 500_000, 1_800_000
    rates = {"disk_bandwidth": f"{disk_rate}B/s", "link_bandwidth": f"{link_rate}B/s"}
    cluster = start_cluster(nodes=node_count, disks=1, memory="48MiB", **rates)
    # Workers that start together on few CPUs measure a fraction of their links' rate.
    cluster.stop()
    disk = {"read_bytes_per_second": disk_rate, "write_bytes_per_second": disk_rate}
    calibration = json.dumps({"format_version": 1, "disk": disk, "link_bytes_per_second": link_rate})
    for node_index in range(node_count):
        (cluster.list_disks(node_index)[0] / "calibration.json").write_text(calibration)
    cluster.start()
    expected_records = sort_records(make_records(node_count * 20_000))
    range_size = len(expected_records) // node_count
    # The workers that share their relays hold the ranges of one group.
    for node_index in range(node_count):
        range_index = node_index % group_size * group_size + node_index // group_size
        cluster.write_import_file(node_index, 0, "input.dat", expected_records[range_index * range_size:][:range_size])
    cluster.run("import", "input", "--glob", "input.dat")
    counters = cluster.run_json("sort", "input", "output", "--replicas", 1)["counters"]
    assert counters["two_hop_exchange"] == counters["relay_overloaded"] == 1
    assert_same_records(cluster.get_bytes("output"), expected_records)
