"""A sector with other valid records is noticed, also if each record ends with its own CRC."""

import os
import zlib

import crc32c
import pytest

from harness.records import assert_same_records

RECORD_SIZE = 128
SECTOR_SIZE = 4096


@pytest.mark.parametrize("compute_crc", [zlib.crc32, crc32c.crc32c], ids=["crc32", "crc32c"])
def test_misdirected_sector_reaches_no_reader_and_is_repaired(cluster, compute_crc):
    bodies = [(b"%010d" % index).ljust(RECORD_SIZE - 4) for index in range(5000)]
    records = b"".join(body + compute_crc(body).to_bytes(4, "little") for body in bodies)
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
