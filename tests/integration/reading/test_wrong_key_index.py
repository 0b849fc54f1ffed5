"""An index with valid checksums and wrong keys, as a defective writer would leave it."""

import struct

import pytest
from harness.checksums import compute_block_checksum
from harness.program import EXIT_FAILED

KEY_SIZE = 10
BLOCK_BYTES = 16384


def shift_index_keys(path):
    """Returns whether `path` is an index file, which has only digits and padding."""
    content = path.read_bytes()
    keys = content.rstrip(b"\0")
    if not keys.isdigit():
        return False
    numbers = [int(keys[offset:offset + KEY_SIZE]) for offset in range(0, len(keys), KEY_SIZE)]
    shifted = b"".join(b"%010d" % (number + 3) for number in numbers).ljust(len(content), b"\0")
    checksums = path.with_suffix(".crc").read_bytes()
    for offset in range(0, len(content), BLOCK_BYTES):
        old, new = (struct.pack("<I", compute_block_checksum(data[offset:offset + BLOCK_BYTES]))
                    for data in (content, shifted))
        checksums = checksums.replace(old, new)
    path.write_bytes(shifted)
    path.with_suffix(".crc").write_bytes(checksums)
    return True


@pytest.mark.parametrize("record_size", [4000, 16_000])
def test_long_range_is_checked_against_the_records(start_cluster, record_size):
    cluster = start_cluster(nodes=2, disks=1)
    records = b"".join((b"%010d" % index).ljust(record_size, b"x") for index in range(900))
    cluster.put_bytes("input", records, "--record-size", record_size)
    cluster.run("sort", "input", "sorted")
    assert sum(shift_index_keys(path) for path in cluster.list_managed_files() if path.suffix == ".dat") > 0
    bounds = ["--from", f"{10:010}", "--to", f"{60:010}"]
    assert "contradicts" in cluster.run("get", "sorted", "-", *bounds, expected_exit_code=EXIT_FAILED).stderr
