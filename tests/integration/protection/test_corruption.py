"""A bad block is reported by whichever read finds it, costs only its own row, and is repaired."""

import os
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator
from harness.corruption import corrupt_file, flip_byte
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import get_condition
from harness.waiting import wait_until

RECORDS = make_records(120_000)
SORTED_RECORDS = sort_records(RECORDS)
CORRUPTION_METRIC = 'pipesort_events_total{kind="corruption_found"}'


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, memory="64MiB", failure_timeout="4s")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    return cluster


def list_first_file_paths(cluster):
    file = cluster.run_json("manifest", "data")["partitions"][0]["files"][0]
    return [location["path"] for location in file["locations"]]


def damage_units(cluster, choose_row):
    """Flips a byte in three columns of one parity group. `choose_row` selects among the rows that all three have."""
    manifest = Api(cluster).get_stored_manifest("data")
    unit_size = int(manifest["header"]["parity_unit_record_count"]) * 100

    def list_full_rows(group):
        numbers = zip(*(column["file_numbers"] for column in group["columns"][:3]))
        return [row_index for row_index, row in enumerate(numbers) if all(row)]

    group = max(manifest["parity_groups"], key=lambda group: len(list_full_rows(group)))
    for column_index, column in enumerate(group["columns"][:3]):
        row_index = list_full_rows(group)[choose_row(column_index)]
        file_id = column["file_ids"][column["file_numbers"][row_index] - 1]
        (path,) = cluster.directory.glob(f"worker-*/disk-*/data/*/{file_id}.dat")
        flip_byte(path, column["unit_indexes"][row_index] * unit_size + unit_size // 2)


@pytest.mark.parametrize("options, tolerance", [(["--parity"], 2), (["--replicas", 2], 1)])
def test_corruption_that_get_reads_around_is_reported_and_repaired(cluster, options, tolerance):
    cluster.run("sort", "input", "data", *options)
    flip_byte(list_first_file_paths(cluster)[0], 7)
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)
    wait_until(lambda: get_condition(cluster) == ("degraded", tolerance - 1), "the bad block is known")
    assert Api(cluster).get_metrics()[CORRUPTION_METRIC] == 1

    # The next leader learns of it from the worker.
    configure_coordinator(cluster, repair_delay="1s")
    cluster.restart("coordinator", 0)
    wait_until(lambda: CORRUPTION_METRIC in Api(cluster).get_metrics(), "the new leader knows the bad block")
    wait_until(lambda: get_condition(cluster) == ("healthy", tolerance), "the dataset is repaired")
    assert "replicas_restored" not in cluster.run_json("repair", "--scrub")["counters"]


@pytest.mark.core
def test_scrub_repairs_bad_blocks_in_three_rows_of_one_group(cluster):
    cluster.run("sort", "input", "data", "--parity")
    damage_units(cluster, choose_row=lambda column_index: 2 * column_index)
    cluster.run("repair", "--scrub")
    assert get_condition(cluster) == ("healthy", 2)
    assert Api(cluster).get_metrics()[CORRUPTION_METRIC] == 3
    cluster.kill("worker", 0)
    cluster.kill("worker", 3)
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)


def test_each_reader_gets_around_bad_blocks_in_three_rows_while_a_worker_is_down(cluster):
    cluster.run("sort", "input", "data", "--parity")
    damage_units(cluster, choose_row=lambda column_index: 2 * column_index)
    cluster.run("verify", "data")
    assert get_condition(cluster) == ("degraded", 1)
    cluster.kill("worker", 5)
    wait_until(lambda: get_condition(cluster) == ("degraded", 0), "the worker is lost")
    cluster.run("verify", "data")
    cluster.run("sort", "data", "descending", "--key", "0:10:desc")
    assert_same_records(cluster.get_bytes("descending"), sort_records(SORTED_RECORDS, key=["0:10:desc"]))
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)


def test_scrub_does_not_repeat_its_read_for_each_bad_block(cluster):
    def get_read_bytes():
        io_counters = Path(f"/proc/{cluster.get_process('worker', 0)['pid']}/io").read_text()
        return int(io_counters.split("rchar:")[1].split()[0])

    cluster.run("sort", "input", "data", "--parity")
    (path,) = list_first_file_paths(cluster)
    assert "worker-0" in Path(path).parts and corrupt_file(path)
    initial_bytes = get_read_bytes()
    cluster.run("repair", "--scrub")
    assert 1 <= (get_read_bytes() - initial_bytes) / os.path.getsize(path) < 20
    assert get_condition(cluster) == ("healthy", 2)


def test_three_bad_blocks_in_one_row_make_the_dataset_unavailable(cluster):
    cluster.run("sort", "input", "data", "--parity")
    damage_units(cluster, choose_row=lambda column_index: 0)
    cluster.run("repair", "--scrub", expected_exit_code=EXIT_FAILED)
    assert get_condition(cluster) == ("unavailable", 0)


def test_two_replicas_with_different_bad_blocks_repair_each_other(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, memory="96MiB")
    cluster.run("generate", "input", "--records", 400_000)
    cluster.run("sort", "input", "data", "--replicas", 2)
    first_path, second_path = list_first_file_paths(cluster)
    for path, offset in [(first_path, 7), (second_path, 9_000_000), (first_path, 18_000_000)]:
        flip_byte(path, offset)
    cluster.run("repair", "--scrub")
    assert get_condition(cluster) == ("healthy", 1)
    assert "replicas_restored" not in cluster.run_json("repair", "--scrub")["counters"]
    cluster.run("verify", "data", "--input", "input")
