"""A sector with other valid records is noticed, also if each record ends with its own CRC."""

import os
import zlib

import crc32c
import pytest

from harness.program import EXIT_FAILED
from harness.records import assert_same_records

RECORD_SIZE = 128
SECTOR_SIZE = 4096


def make_records_with_crc(numbers, compute_crc=zlib.crc32):
    bodies = [(b"%010d" % number).ljust(RECORD_SIZE - 4) for number in numbers]
    return b"".join(body + compute_crc(body).to_bytes(4, "little") for body in bodies)


@pytest.mark.xfail(strict=True, reason="a tally is the sum of the records' CRC-32s")
def test_verify_tells_other_records_from_the_input(cluster):
    cluster.put_bytes("first", make_records_with_crc(range(100)), "--record-size", RECORD_SIZE)
    cluster.put_bytes("second", make_records_with_crc(range(100, 200)), "--record-size", RECORD_SIZE)
    cluster.run("sort", "first", "sorted")
    cluster.run("verify", "sorted", "--input", "first")
    cluster.run("verify", "sorted", "--input", "second", expected_exit_code=EXIT_FAILED)


@pytest.mark.parametrize("compute_crc", [zlib.crc32, crc32c.crc32c], ids=["crc32", "crc32c"])
def test_misdirected_sector_reaches_no_reader_and_is_repaired(cluster, compute_crc):
    records = make_records_with_crc(range(5000), compute_crc)
    cluster.put_bytes("raw", records, "--record-size", RECORD_SIZE)

    def list_replica_paths():
        first_file = cluster.run_json("manifest", "raw")["partitions"][0]["files"][0]
        return [location["path"] for location in first_file["locations"]]

    with open(list_replica_paths()[0], "r+b") as file:
        os.pwrite(file.fileno(), records[:SECTOR_SIZE], SECTOR_SIZE)
    assert_same_records(cluster.get_bytes("raw"), records)
    cluster.run("repair", "--scrub")
    for path in list_replica_paths():
        with open(path, "rb") as file:
            assert file.read(2 * SECTOR_SIZE) == records[:2 * SECTOR_SIZE]
