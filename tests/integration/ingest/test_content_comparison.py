"""A comparison of input distinguishes records that end with their own CRC-32, and so all have the same CRC-32."""

import zlib

import pytest

from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records


def make_records_with_crc(first_amount, suffix=""):
    bodies = (f"{first_amount + index}{suffix}".encode().ljust(96) for index in range(1000))
    return b"".join(body + zlib.crc32(body).to_bytes(4, "little") for body in bodies)


ORIGINAL, CORRECTED = make_records_with_crc(100), make_records_with_crc(5000)
SUFFIXED = make_records_with_crc(100, suffix="x")


def test_repeated_put_notices_corrected_records(cluster, tmp_path):
    path = tmp_path / "payments.dat"
    arguments = ["put", "raw", path, "--job-id", "payments"]
    path.write_bytes(ORIGINAL)
    for _ in range(2):
        assert cluster.run_json(*arguments, "--retry-failed")["attempt"] == 1
    path.write_bytes(CORRECTED)
    cluster.run(*arguments, expected_exit_code=EXIT_REFUSED)
    cluster.run(*arguments, "--retry-failed")
    assert_same_records(cluster.get_bytes("raw"), CORRECTED)


def test_mirrored_import_rejects_different_copies(cluster):
    for index, records in enumerate([ORIGINAL, CORRECTED]):
        cluster.write_import_file(index, 0, "payments.dat", records)
    arguments = ["import", "raw", "--glob", "payments.dat", "--mirrored"]
    assert "differ in their records" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.parametrize("sort_options, other_records", [
    ([], CORRECTED),
    ([], SUFFIXED),
    (["--unique", "first"], CORRECTED),
    (["--unique", "first"], SUFFIXED),
    (["--where", "0:1 < '6'"], SUFFIXED),
    (["--where", "0:1 <> '3'", "--unique", "last"], SUFFIXED),
], ids=["all-other-keys", "all", "unique-other-keys", "unique", "filtered", "filtered-unique"])
def test_verify_tells_other_records_from_the_input(cluster, sort_options, other_records):
    cluster.put_bytes("original", ORIGINAL)
    cluster.put_bytes("corrected", other_records)
    cluster.run("sort", "original", "sorted", "--key", "0:2", *sort_options)
    cluster.run("verify", "sorted", "--input", "original")
    error = cluster.run("verify", "sorted", "--input", "corrected", expected_exit_code=EXIT_FAILED).stderr
    assert "but other records" in error


def test_verify_of_unique_output_notices_another_order_of_the_input(cluster):
    cluster.put_bytes("original", ORIGINAL)
    cluster.put_bytes("swapped", ORIGINAL[100:200] + ORIGINAL[:100] + ORIGINAL[200:])
    cluster.run("sort", "original", "sorted", "--key", "0:2", "--unique", "first")
    error = cluster.run("verify", "sorted", "--input", "swapped", expected_exit_code=EXIT_FAILED).stderr
    assert "in another order" in error
