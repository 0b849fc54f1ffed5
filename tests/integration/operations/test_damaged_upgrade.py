"""A dataset that release 0.4.1 has published with wrong parity, after a recovery round.

With that release as PIPESORT_BINARY, this command writes the archive:
`PYTHONPATH=bench python3 tests/integration/operations/test_damaged_upgrade.py`
"""

import os
import tempfile
import zlib
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster, write_cluster_archive
from harness.cluster import MEMORY_DIRECTORY, Cluster
from harness.corruption import flip_byte
from harness.program import EXIT_FAILED
from harness.records import assert_same_records
from harness.sort_passes import SECOND_PASS, wait_for_passes
from harness.waiting import wait_until

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "damaged-cluster-0.4.1.tar.xz"
RECORD_SIZE = 32760
RECORD_COUNT = 3663
LOOKUP_RECORD_COUNT = 150
BLOCK_SIZE = 16384


def make_numbered_records(keys):
    return b"".join((b"%010d" % key).ljust(RECORD_SIZE - 10, b"\0") + b"%010d" % key for key in keys)


def count_lookup_outcomes(cluster, name):
    """Returns the numbers of right, wrong and failed range lookups, which together cover all records."""
    counts = {"right": 0, "wrong": 0, "failed": 0}
    for start in range(0, RECORD_COUNT, LOOKUP_RECORD_COUNT):
        end = min(start + LOOKUP_RECORD_COUNT, RECORD_COUNT)
        result = cluster.run("get", name, "-", "--from", f"{start:010}", "--to", f"{end:010}", expected_exit_code=None)
        is_right = result.stdout == make_numbered_records(range(start, end))
        counts["failed" if result.exit_code != 0 else "right" if is_right else "wrong"] += 1
    return counts


def corrupt_block_and_its_checksum(path):
    """Leaves a file as a repair from wrong parity did: with other records, and with checksums that match them."""
    with open(path, "r+b") as file:
        block = file.read(BLOCK_SIZE)
        corrupt_block = block[:100] + b"corrupt" + block[107:]
        os.pwrite(file.fileno(), corrupt_block, 0)
    old_crc, new_crc = (zlib.crc32(content).to_bytes(4, "little") for content in (block, corrupt_block))
    checksum_path = Path(path).with_suffix(".crc")
    checksum_path.write_bytes(checksum_path.read_bytes().replace(old_crc, new_crc, 1))


def write_archive():
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-", dir=MEMORY_DIRECTORY))
    cluster.start(nodes=6, disks=4, memory="48MiB", threads=1, disk_bandwidth="5MB/s", seek_time="8ms")
    try:
        cluster.throttle_workers("1GB/s")
        records = make_numbered_records(index * 1000 % RECORD_COUNT for index in range(RECORD_COUNT))
        cluster.put_bytes("input", records, "--record-size", RECORD_SIZE, "--record-format", "binary", "--parity")
        cluster.throttle_workers("2MB/s")
        cluster.run("sort", "input", "sorted", "--job-id", "nightly", "--detach", "--exchange", "deferred")
        wait_for_passes(cluster, "nightly", SECOND_PASS)
        cluster.kill("worker", 2)
        cluster.throttle_workers("1GB/s")
        cluster.run("wait", "nightly")
        cluster.start()
        cluster.run("rm", "input")
        cluster.run("repair")
        cluster.run("verify", "sorted")
        assert cluster.list_datasets()["sorted"]["tolerated_loss_count"] == 2
        cluster.kill("worker", 0)
        assert cluster.run("get", "sorted", "-", expected_exit_code=None).exit_code != 0
    finally:
        cluster.stop()
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.fixture
def cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        yield cluster


def test_scrub_corrects_wrong_parity(cluster):
    cluster.start()
    cluster.run("repair", "--scrub")
    cluster.restart("coordinator", 0)
    assert "parity_encoded" not in cluster.run_json("repair", "--scrub")["counters"]
    assert cluster.list_datasets()["sorted"]["tolerated_loss_count"] == 2
    cluster.kill("worker", 0)
    cluster.kill("worker", 1)
    assert_same_records(cluster.get_bytes("sorted"), make_numbered_records(range(RECORD_COUNT)), RECORD_SIZE)


def test_scrub_finds_corrupt_records_whose_blocks_have_valid_checksums(cluster):
    cluster.start()
    cluster.run("repair")
    path = cluster.run_json("manifest", "sorted")["partitions"][0]["files"][0]["locations"][0]["path"]
    cluster.stop()
    corrupt_block_and_its_checksum(path)
    cluster.start()
    assert "partition_indexes=[0]" in cluster.run("repair", "--scrub", expected_exit_code=EXIT_FAILED).stderr
    cluster.restart("coordinator", 0)
    assert cluster.list_datasets()["sorted"]["health"] == "unavailable"
    counts = count_lookup_outcomes(cluster, "sorted")
    assert counts["wrong"] == 0 and 0 < counts["failed"] < counts["right"]


@pytest.mark.parametrize("has_repair", [False, True])
def test_lookups_do_not_use_wrong_parity_before_a_scrub(cluster, has_repair):
    for path in cluster.directory.glob("worker-0/disk-*/data/*/*.dat"):
        path.unlink()
    cluster.start()
    if has_repair:
        cluster.run("repair", expected_exit_code=EXIT_FAILED)
    counts = count_lookup_outcomes(cluster, "sorted")
    assert counts["wrong"] == 0 and counts["right"] > 0
    dataset = cluster.list_datasets()["sorted"]
    assert dataset["health"] != "healthy" and dataset["tolerated_loss_count"] <= 0


def test_repair_keeps_the_intact_blocks_of_a_file_with_wrong_parity(cluster):
    # The row of this block has right parity, unlike other rows of its file.
    (path,) = cluster.directory.glob("worker-0/disk-*/data/*/d7dd883c9b08967a.dat")
    flip_byte(path, 84 * BLOCK_SIZE + 100)
    cluster.start()
    cluster.run("repair", "--scrub")
    assert_same_records(cluster.get_bytes("sorted"), make_numbered_records(range(RECORD_COUNT)), RECORD_SIZE)


def test_unverified_parity_is_replaced_without_a_command(cluster):
    cluster.start()
    wait_until(lambda: cluster.list_datasets()["sorted"]["health"] == "healthy", "the dataset is repaired")
    assert "wrong_parity_found" not in cluster.run_json("repair", "--scrub")["counters"]


if __name__ == "__main__":
    write_archive()
