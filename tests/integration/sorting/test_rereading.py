"""Reading input again gives the same output as spilling, and moves fewer bytes."""

import pytest

from harness.records import assert_same_records, make_key_arguments, make_records_with_ties, sort_records
from test_sort_output import list_distributions

NODE_COUNT = 3


def sort_and_check(cluster, *options, record_size=100, key=("0:10",)):
    status = cluster.run_json("sort", "input", "output", "--replace", *options, *make_key_arguments(key))
    expected = sort_records(cluster.get_bytes("input"), record_size, key)
    assert_same_records(cluster.get_bytes("output"), expected, record_size)
    assert status["recovery_round_count"] == 0
    return status


def count_disk_bytes(status):
    return sum(disk["bytes_read"] + disk["bytes_written"] for node in status["nodes"] for disk in node["disks"])


@pytest.mark.parametrize("input_replica_count", [1, pytest.param(2, marks=pytest.mark.core)])
def test_every_distribution(start_cluster, input_replica_count):
    cluster = start_cluster(nodes=NODE_COUNT, disks=2, memory="64MiB")
    for seed, distribution in enumerate(list_distributions()[input_replica_count - 1::input_replica_count ** 2]):
        print(f"{distribution=} {seed=}")
        options = ["--distribution", distribution, "--seed", seed, "--replicas", input_replica_count, "--replace"]
        cluster.run("generate", "input", "--records", 600_007, *options)
        status = sort_and_check(cluster, "--exchange", "deferred")
        assert status["counters"]["bytes_reread"] > 0


@pytest.mark.parametrize(
    "record_size, key", [(8, ("0:1",)), (37, ("30:7:desc", "0:20")), (4097, ("100:300",)), (70_000, ("5:9:desc",))]
)
def test_any_record_format(start_cluster, record_size, key):
    cluster = start_cluster(nodes=NODE_COUNT, disks=2, memory="96MiB")
    data = make_records_with_ties(60_000_000 // (record_size + 6), record_size, key=key)
    cluster.put_bytes("input", data, "--record-size", record_size)
    status = sort_and_check(cluster, "--exchange", "deferred", record_size=record_size, key=key)
    assert status["counters"]["bytes_reread"] > 0


def test_planner_rereads_instead_of_spilling(start_cluster):
    cluster = start_cluster(nodes=2, disks=2, memory="192MiB", disk_bandwidth="50MB/s", seek_time="1ms")
    cluster.run("generate", "input", "--records", 4_000_000, "--replicas", 1)
    planned = sort_and_check(cluster, "--replicas", 1)
    spilling = cluster.run_json("sort", "input", "output", "--replace", "--replicas", 1, "--exchange", "direct")
    assert planned["counters"]["bytes_reread"] > 0 == spilling["counters"].get("bytes_reread", 0)
    assert planned["checksum"] == spilling["checksum"]
    assert count_disk_bytes(planned) < count_disk_bytes(spilling)


def test_only_the_automatic_route_rereads_on_a_slow_network(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, memory="128MiB", disk_bandwidth="25MB/s", link_bandwidth="4MB/s")
    for exchange, expected_route in [("auto", "deferred"), ("direct", "direct")]:
        prediction = cluster.run_json("plan", "--records", 8_000_000, "--replicas", 1, "--exchange", exchange)
        assert prediction["exchange_route"] == expected_route


def test_single_worker_rereads(start_cluster):
    cluster = start_cluster(nodes=1, disks=2, memory="64MiB")
    cluster.run("generate", "input", "--records", 300_000)
    assert sort_and_check(cluster, "--exchange", "deferred")["counters"]["bytes_reread"] > 0
