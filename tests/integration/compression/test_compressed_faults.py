"""Compressed datasets survive lost workers, hung disks and bad blocks, during a sort and after it."""

from pathlib import Path

import pytest
from harness.compression import generate_bytes, list_compressed_files
from harness.corruption import flip_byte
from harness.records import assert_same_records, sort_records
from harness.sort_passes import SECOND_PASS, wait_for_passes
from harness.stored_files import get_condition
from harness.waiting import wait_until

JOB_ID = "nightly"
PROTECTIONS = ["--parity", "--replicas=2"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(
        nodes=6, disks=2, memory="64MiB", failure_timeout="4s", disk_bandwidth="1GB/s", seek_time="0s"
    )


def create_data(cluster, command, records, record_size):
    options = ["--record-size", record_size, "--parity", "--compress"]
    if command == "generate":
        count = len(records) // record_size
        cluster.run("generate", "data", "--records", count, "--distribution", "transactions-mixed", *options)
    elif command == "put":
        cluster.put_bytes("data", records, *options)
    elif command == "import":
        cluster.write_import_file(0, 0, "feed", records)
        cluster.run("import", "data", "--glob", "feed", *options)
    else:
        cluster.put_bytes("input", records, "--record-size", record_size)
        status = cluster.run_json("sort", "input", "data", "--parity", "--compress")
        assert "parity_encoded" not in status["counters"]
        cluster.run("rm", "input")
        return sort_records(records, record_size)
    return records


@pytest.mark.parametrize(
    "command, record_size",
    [
        pytest.param("sort", 100, marks=pytest.mark.core),
        ("sort", 1001),
        ("import", 100),
        ("import", 1001),
        ("put", 100),
        ("generate", 37),
    ],
)
def test_two_lost_workers_lose_nothing_and_repair_restores_the_parity(cluster, command, record_size):
    records = generate_bytes(cluster, "transactions-mixed", 24_000_000 // record_size, record_size)
    expected = create_data(cluster, command, records, record_size)
    assert get_condition(cluster) == ("healthy", 2)
    assert cluster.list_datasets()["data"]["stored_bytes"] < 0.8 * len(records)
    assert "replicas_restored" not in cluster.run_json("repair", "--scrub")["counters"]

    cluster.kill_workers_and_wait(1, 4)
    assert_same_records(cluster.get_bytes("data"), expected, record_size)
    cluster.run("verify", "data")
    status = cluster.run_json("sort", "data", "descending", "--key", "0:10:desc", "--replicas", 1)
    assert status["counters"]["input_rebuilt"] > 0
    descending = sort_records(expected, record_size, key=["0:10:desc"])
    assert_same_records(cluster.get_bytes("descending"), descending, record_size)
    cluster.run("rm", "descending")

    cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 2)
    cluster.kill_workers_and_wait(0, 2)
    assert_same_records(cluster.get_bytes("data"), expected, record_size)


@pytest.mark.parametrize("protection", PROTECTIONS)
@pytest.mark.parametrize("offset", [7, -20], ids=["frame", "index"])
def test_sort_reads_around_a_bad_block_and_repair_restores_it(cluster, protection, offset):
    records = generate_bytes(cluster, "transactions", 240_000)
    cluster.put_bytes("data", records, protection, "--compress")
    paths = [Path(path) for path in list_compressed_files(cluster, "data")[0][1]]
    content = paths[0].read_bytes()
    flip_byte(paths[0], offset % len(content))
    cluster.run("sort", "data", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    assert_same_records(cluster.get_bytes("data"), records)
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the bad block is known")
    cluster.run("repair")
    assert get_condition(cluster)[0] == "healthy"
    assert [Path(path).read_bytes() for path in list_compressed_files(cluster, "data")[0][1]] == [content] * len(paths)


@pytest.mark.parametrize("protection", PROTECTIONS)
def test_input_on_a_hung_disk_is_fetched(cluster, protection):
    records = generate_bytes(cluster, "transactions", 480_000)
    cluster.put_bytes("input", records, protection, "--compress")
    cluster.throttle_workers("1MB/s")
    cluster.set_disk_fault(1, 0, "hang")
    counters = cluster.run_json("sort", "input", "output", "--exchange", "deferred", "--parity")["counters"]
    assert counters["bytes_fetched"] > 0 and "recovery_round" not in counters
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(records))


def test_loss_in_the_second_pass_keeps_the_compressed_output(cluster):
    records = generate_bytes(cluster, "transactions", 600_000)
    cluster.put_bytes("input", records, "--parity", "--compress")
    cluster.throttle_workers("400kB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "deferred", "--detach")
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    cluster.kill("worker", 1)
    cluster.wait_for_status(JOB_ID, lambda status: status["counters"].get("input_rebuilt"), "the input is rebuilt")
    cluster.throttle_workers("1GB/s")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=90)
    assert status["recovery_round_count"] == 1 and "finished_ranges_lost" not in status["counters"]
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    output = cluster.list_datasets()["output"]
    assert output["is_compressed"] and output["tolerated_loss_count"] == 2
