"""--unique keeps the first or last record of each key, and accounts for all others."""

from random import Random

import pytest
from harness.api import Api
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, run_pipesort
from harness.records import (
    assert_same_records,
    compute_checksum,
    keep_unique_records,
    make_key_arguments,
    make_records,
    make_records_with_duplicates,
)
from harness.sort_passes import SECOND_PASS, wait_for_passes
from harness.typed_keys import Field, draw_records, sort_by_values

MODES = ["first", "last"]
JOB_ID = "nightly"
SLOW_BANDWIDTH = "2MB/s"


def assert_result_describes(result, data, expected, record_size=100):
    assert result["record_count"] == len(expected) // record_size
    assert result["dropped_record_count"] == (len(data) - len(expected)) // record_size
    assert result["checksum"] == compute_checksum(expected, record_size)


def assert_output_is_unique(cluster, status, data, mode, key_size=10):
    expected = keep_unique_records(data, mode, key_size)
    assert_same_records(cluster.get_bytes("output"), expected)
    assert_result_describes(status, data, expected)
    cluster.run("verify", "output", "--input", "input")


@pytest.mark.parametrize("mode", [pytest.param("first", marks=pytest.mark.core), "last"])
def test_sort_file_of_more_than_its_memory(tmp_path, mode):
    data = make_records_with_duplicates(300_000)
    (tmp_path / "input").write_bytes(data)
    options = ["--unique", mode, "--memory", "40MiB", "--threads", 3, "--json"]
    result = run_pipesort("sort-file", tmp_path / "input", tmp_path / "output", *options).parse_json()
    assert result["spilled_bytes"] + result["reread_bytes"] > 0
    assert_same_records((tmp_path / "output").read_bytes(), keep_unique_records(data, mode))
    assert_result_describes(result, data, keep_unique_records(data, mode))


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("key_size, exchange", [(10, "direct"), (10, "deferred"), (1, "grouped"), (62, "auto")])
def test_keys_that_ranges_divide(cluster, mode, key_size, exchange):
    data = make_records_with_duplicates(50_000, key_size)
    cluster.put_bytes("input", data)
    options = ["--unique", mode, "--key", f"0:{key_size}", "--exchange", exchange]
    status = cluster.run_json("sort", "input", "output", *options)
    assert_output_is_unique(cluster, status, data, mode, key_size)
    assert status["recovery_round_count"] == 0
    assert sum(node["output_record_count"] for node in status["nodes"]) == status["record_count"]


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize(
    "distribution, record_count", [("all-equal", 20_000), ("uniform", 20_000), ("zipf", 1), ("zipf", 0)]
)
def test_one_key_distinct_keys_and_tiny_inputs(cluster, mode, distribution, record_count):
    cluster.run("generate", "input", "--records", record_count, "--distribution", distribution)
    data = cluster.get_bytes("input")
    status = cluster.run_json("sort", "input", "output", "--unique", mode)
    expected = keep_unique_records(data, mode) if data else b""
    assert_same_records(cluster.get_bytes("output"), expected)
    assert_result_describes(status, data, expected)
    assert status["recovery_round_count"] == 0


def test_later_input_replaces_equal_values_of_any_spelling_through_the_api(cluster):
    fields = [Field(0, 6, "decimal", descending=True)]
    history, tonight = (draw_records(Random(seed), fields, 12, 5000) for seed in (1, 2))
    for name, records in (("unsorted", history), ("tonight", tonight)):
        cluster.put_bytes(name, b"".join(records), "--record-size", 12, "--record-format", "binary")
    cluster.run("sort", "unsorted", "history", "--unique", "last", *make_key_arguments(fields))
    key = [{"offset": 0, "length": 6, "type": "decimal", "descending": True}]
    request = {"inputs": ["history", "tonight"], "output": "output", "key": key, "unique": "last"}
    Api(cluster).call("POST", "/v1/jobs", {"job_id": "merge", "sort": request})
    status = cluster.run_json("wait", "merge")
    expected = b"".join(sort_by_values(history + tonight, fields, "last"))
    assert cluster.get_bytes("output") == expected
    assert_result_describes(status, cluster.get_bytes("history") + b"".join(tonight), expected, 12)
    assert cluster.run_json("manifest", "output")["unique"] == "last"
    cluster.run("verify", "output", "--input", "history", "--input", "tonight")


def test_whole_groups_in_the_partitions_of_another_dataset(cluster):
    data = make_records_with_duplicates(20_000)
    cluster.put_bytes("input", data)
    key = ["--key", "0:1", "--key", "1:9"]
    cluster.run("sort", "input", "reference", "--unique", "last", "--group-prefix", 1, *key)
    assert_same_records(cluster.get_bytes("reference"), keep_unique_records(data, "last"))
    status = cluster.run_json("sort", "input", "output", "--unique", "first", "--partition-like", "reference", *key)
    assert_output_is_unique(cluster, status, data, "first")
    reference, output = (cluster.run_json("manifest", name)["partitions"] for name in ("reference", "output"))
    assert [partition["last_key"] for partition in output] == [partition["last_key"] for partition in reference]


def test_verify_detects_a_change_in_a_dropped_record(cluster):
    records = [b"key".ljust(99) + bytes([index]) for index in range(4)]
    cluster.put_bytes("input", b"".join(records[:3]), "--record-format", "binary")
    assert b"2 dropped" in cluster.run("sort", "input", "output", "--unique", "first", "--job-id", "drop").stdout
    assert [b"dropped", b"2"] in [line.split() for line in cluster.run("status", "drop").stdout.splitlines()]
    for other in (records[:2], records[:2] + records[3:], records):
        cluster.put_bytes("other", b"".join(other), "--record-format", "binary", "--replace")
        assert "dropped" in cluster.run("verify", "output", "--input", "other", expected_exit_code=EXIT_FAILED).stderr
    cluster.run("verify", "output", "--input", "output")
    cluster.run("sort", "input", "output", "--unique", "any", expected_exit_code=EXIT_INVALID_INPUT)


FAULT_RECORDS = make_records_with_duplicates(480_000)


def start_sort_until_merge(start_cluster, mode, input_replica_count, protection):
    cluster = start_cluster(nodes=4, disks=2, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("input", FAULT_RECORDS, "--replicas", input_replica_count)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    options = ["--unique", mode, "--exchange", "deferred", protection, "--job-id", JOB_ID, "--detach"]
    cluster.run("sort", "input", "output", *options)
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    return cluster


def finish_sort(cluster, mode):
    cluster.throttle_workers("1GB/s")
    status = cluster.run_json("wait", JOB_ID)
    assert_output_is_unique(cluster, status, FAULT_RECORDS, mode)
    assert status["recovery_round_count"] >= 1


def test_lost_worker_and_failover_with_parity(start_cluster):
    mode = "first"
    cluster = start_sort_until_merge(start_cluster, mode, input_replica_count=2, protection="--parity")
    cluster.kill("worker", 1)
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    finish_sort(cluster, mode)
    cluster.kill("worker", 2)
    assert_same_records(cluster.get_bytes("output"), keep_unique_records(FAULT_RECORDS, mode))


@pytest.mark.parametrize("mode", MODES)
def test_ranges_that_end_at_a_cut_inside_a_key(start_cluster, mode):
    cluster = start_sort_until_merge(start_cluster, mode, input_replica_count=1, protection="--replicas=1")
    cluster.restart("worker", 1)
    finish_sort(cluster, mode)


def test_offloaded_output(start_cluster):
    cluster = start_cluster(nodes=4, disks=2, memory="64MiB")
    data = make_records(480_000)
    data += data[: len(data) // 4]
    cluster.put_bytes("input", data)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", "input", "output", "--unique", "last", "--replicas", 1, "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "merge", "the merge has started")
    cluster.throttle_workers("100kB/s", [1])
    cluster.wait_for_status(JOB_ID, lambda status: "output_offloaded" in status["counters"], "output is offloaded")
    cluster.throttle_workers(SLOW_BANDWIDTH, [1])
    status = cluster.run_json("wait", JOB_ID)
    cluster.throttle_workers("1GB/s")
    assert_output_is_unique(cluster, status, data, "last")
    partitions = cluster.run_json("manifest", "output")["partitions"]
    assert any(len({file["locations"][0]["worker"] for file in partition["files"]}) > 1 for partition in partitions)
