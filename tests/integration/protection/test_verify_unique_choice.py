"""`verify --input` on the output of `sort --unique`."""

import pytest
from harness.program import EXIT_FAILED
from harness.records import make_records_with_ties, sort_records

RECORDS = [b"same key  " + bytes([index]) * 90 for index in range(2)]


def test_verify_notices_that_another_record_of_a_key_was_kept(cluster):
    cluster.put_bytes("input", b"".join(RECORDS), "--record-format", "binary")
    cluster.put_bytes("reversed", b"".join(reversed(RECORDS)), "--record-format", "binary")
    cluster.run("sort", "reversed", "output", "--unique", "first")
    assert "another order" in cluster.run("verify", "output", "--input", "input", expected_exit_code=EXIT_FAILED).stderr
    cluster.run("verify", "output", "--input", "reversed")


@pytest.mark.parametrize("protection", [["--replicas", 2], ["--parity"]])
def test_verify_compares_the_order_of_the_records_however_they_are_stored(cluster, protection):
    old_records, new_records = make_records_with_ties(200_000), make_records_with_ties(1000)
    cluster.put_bytes("unsorted", old_records)
    cluster.run("sort", "unsorted", "old")
    cluster.write_import_file(0, 0, "part", new_records)
    cluster.run("import", "new", "--glob", "part")
    cluster.run("sort", "old", "new", "output", "--unique", "last", *protection)
    cluster.run("verify", "output", "--input", "old", "--input", "new")
    cluster.put_bytes("joined", sort_records(old_records) + new_records, *protection)
    cluster.run("verify", "output", "--input", "joined")
    swapped = cluster.run("verify", "output", "--input", "new", "--input", "old", expected_exit_code=EXIT_FAILED)
    assert "another order" in swapped.stderr


def test_verify_accepts_an_input_that_differs_only_by_sorts_with_the_same_key(cluster):
    cluster.put_bytes("raw", make_records_with_ties(10_000))
    cluster.run("sort", "raw", "sorted")
    cluster.run("sort", "sorted", "again")
    cluster.run("sort", "again", "indirect", "--unique", "first")
    cluster.run("sort", "raw", "direct", "--unique", "first")
    for output, source in (("indirect", "raw"), ("indirect", "sorted"), ("direct", "again")):
        cluster.run("verify", output, "--input", source)


def test_sort_by_another_key_changes_the_order_for_verify(cluster):
    cluster.put_bytes("raw", b"".join(RECORDS), "--record-format", "binary")
    cluster.run("sort", "raw", "reversed", "--key", "10:1:desc")
    for output, source, other in (("indirect", "reversed", "raw"), ("direct", "raw", "reversed")):
        cluster.run("sort", source, output, "--key", "0:10", "--unique", "first")
        assert "another order" in cluster.run("verify", output, "--input", other, expected_exit_code=EXIT_FAILED).stderr
