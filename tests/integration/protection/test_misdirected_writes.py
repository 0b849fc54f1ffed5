"""A sector with other valid records is noticed, also if each record ends with its own CRC.

With release 0.4.1 as PIPESORT_BINARY, this command writes the archive:
`PYTHONPATH=bench python3 tests/integration/protection/test_misdirected_writes.py`
"""

import os
import tempfile
import zlib
from pathlib import Path

import crc32c
import pytest

from harness.archives import use_archived_cluster, write_cluster_archive
from harness.cluster import MEMORY_DIRECTORY, Cluster
from harness.program import EXIT_UNAVAILABLE
from harness.records import assert_same_records

RECORD_SIZE = 128
SECTOR_SIZE = 4096
ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "own-crc-0.4.1.tar.xz"


class WrongRecordsError(Exception):
    pass


def make_records_with_crc(compute_crc, record_count):
    bodies = [(b"%010d" % index).ljust(RECORD_SIZE - 4) for index in range(record_count)]
    return b"".join(body + compute_crc(body).to_bytes(4, "little") for body in bodies)


ARCHIVED_RECORDS = make_records_with_crc(zlib.crc32, 256)


def write_archive():
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-", dir=MEMORY_DIRECTORY)).start(nodes=1, disks=1)
    cluster.put_bytes("raw", ARCHIVED_RECORDS, "--record-size", RECORD_SIZE, "--replicas", 1)
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.mark.parametrize("compute_crc", [zlib.crc32, crc32c.crc32c], ids=["crc32", "crc32c"])
def test_misdirected_sector_reaches_no_reader_and_is_repaired(cluster, compute_crc):
    records = make_records_with_crc(compute_crc, 5000)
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


@pytest.mark.xfail(strict=True, raises=WrongRecordsError, reason="its blocks have only a CRC-32")
def test_misdirected_sector_in_a_file_of_release_041_reaches_no_reader(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        [path] = cluster.directory.glob("worker-0/disk-*/data/*/*.dat")
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), ARCHIVED_RECORDS[:SECTOR_SIZE], SECTOR_SIZE)
        cluster.start()
        result = cluster.run("get", "raw", "-", expected_exit_code=None)
        if result.exit_code == 0 and result.stdout == path.read_bytes():
            raise WrongRecordsError
        assert result.exit_code == EXIT_UNAVAILABLE


if __name__ == "__main__":
    write_archive()
