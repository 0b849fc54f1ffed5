"""`verify` fails on a dropped, duplicated, altered or misordered record."""

import struct

import pytest

from harness.checksums import compute_block_checksum
from harness.program import EXIT_FAILED, EXIT_NOT_FOUND
from harness.records import compute_checksum, make_records, sort_records

pytestmark = pytest.mark.core

CHECKSUM_BLOCK_SIZE = 16384
RECORD_COUNT = 6000

DEFECTS = {
    "dropped": (lambda data: data[:500] + data[600:], "record_count"),
    "duplicated": (lambda data: data[:600] + data[500:], "record_count"),
    "overwritten": (lambda data: data[:600] + data[500:600] + data[700:], "checksum="),
    "altered": (lambda data: data[:550] + bytes([data[550] ^ 1]) + data[551:], "checksum="),
    "misordered": (lambda data: data[:500] + data[600:700] + data[500:600] + data[700:], "out of order"),
}


def sort_imported_records(cluster):
    """Creates the datasets input and output, and returns the output's files in key order."""
    cluster.write_import_file(0, 0, "part", make_records(RECORD_COUNT))
    cluster.run("import", "input", "--glob", "part")
    cluster.run("sort", "input", "output", "--replicas", 1)
    dataset_id = cluster.run_json("manifest", "output")["dataset_id"]
    paths = cluster.directory.glob(f"worker-*/disk-*/data/{dataset_id}/*.dat")
    return sorted(paths, key=lambda path: path.read_bytes())


def replace_with_valid_block_checksums(path, new_data):
    old_data = path.read_bytes()
    checksums = path.with_suffix(".crc").read_bytes()
    for offset in range(0, len(old_data), CHECKSUM_BLOCK_SIZE):
        old_crc, new_crc = (compute_block_checksum(data[offset:offset + CHECKSUM_BLOCK_SIZE])
                            for data in (old_data, new_data))
        assert checksums.count(struct.pack("<I", old_crc)) == 1
        checksums = checksums.replace(struct.pack("<I", old_crc), struct.pack("<I", new_crc))
    path.write_bytes(new_data)
    path.with_suffix(".crc").write_bytes(checksums)


def get_verify_error(cluster, *arguments):
    return cluster.run("verify", *arguments, expected_exit_code=EXIT_FAILED).stderr


def test_intact_output_passes_with_the_checksum_of_its_imported_input(cluster):
    sort_imported_records(cluster)
    status = cluster.run_json("verify", "output", "--input", "input")
    assert (status["record_count"], status["checksum"]) == (RECORD_COUNT, compute_checksum(make_records(RECORD_COUNT)))
    cluster.run("verify", "output", "--input", "missing", expected_exit_code=EXIT_NOT_FOUND)


@pytest.mark.parametrize("misordered_indexes", [[], [350_000], [500_000], [340_000, 350_002]])
def test_large_file_reports_its_first_misordered_record(start_cluster, misordered_indexes):
    """On fast disks, two threads check the records before and after record_index=350000."""
    keys = list(range(700_000))
    for index in misordered_indexes:
        keys[index - 1], keys[index] = keys[index], keys[index - 1]
    data = b"".join(key.to_bytes(10, "big").ljust(100, b"x") for key in keys)
    cluster = start_cluster(nodes=1, threads=4)
    cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "input", "--glob", "part", "--record-format", "binary")
    if misordered_indexes:
        assert f"record_index={misordered_indexes[0]} " in get_verify_error(cluster, "input", "--key", "0:10")
    else:
        assert cluster.run_json("verify", "input", "--key", "0:10")["checksum"] == compute_checksum(data)


@pytest.mark.parametrize("defect", DEFECTS)
def test_damaged_file_fails(cluster, defect):
    path = sort_imported_records(cluster)[1]
    path.write_bytes(DEFECTS[defect][0](path.read_bytes()))
    assert path.stem in get_verify_error(cluster, "output")


@pytest.mark.parametrize("defect", ["overwritten", "altered", "misordered"])
def test_damaged_file_with_valid_block_checksums_fails(cluster, defect):
    damage, expected_text = DEFECTS[defect]
    path = sort_imported_records(cluster)[1]
    replace_with_valid_block_checksums(path, damage(path.read_bytes()))
    assert expected_text in get_verify_error(cluster, "output")


def test_records_exchanged_between_partitions_fail(cluster):
    first_path, second_path = sort_imported_records(cluster)[:2]
    first, second = first_path.read_bytes(), second_path.read_bytes()
    replace_with_valid_block_checksums(first_path, first[:-100] + second[:100])
    replace_with_valid_block_checksums(second_path, first[-100:] + second[100:])
    assert "partition_index=1 record_index=0" in get_verify_error(cluster, "output")


@pytest.mark.parametrize("defect", DEFECTS)
def test_self_consistent_dataset_that_is_not_the_sorted_input_fails(cluster, defect):
    damage, expected_text = DEFECTS[defect]
    data = make_records(RECORD_COUNT)
    cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "input", "--glob", "part")
    cluster.put_bytes("output", damage(sort_records(data)))
    cluster.run("verify", "output")
    assert expected_text in get_verify_error(cluster, "output", "--input", "input", "--key", "0:10")
