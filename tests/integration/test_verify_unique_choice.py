"""`verify --input` on the output of `sort --unique`."""

import pytest
from harness.program import EXIT_FAILED

RECORDS = [b"same key  " + bytes([index]) * 90 for index in range(2)]


@pytest.mark.xfail(strict=True, reason="a tally does not depend on the order of the records")
def test_verify_notices_that_another_record_of_a_key_was_kept(cluster):
    cluster.put_bytes("input", b"".join(RECORDS), "--record-format", "binary")
    cluster.put_bytes("reversed", b"".join(reversed(RECORDS)), "--record-format", "binary")
    cluster.run("sort", "reversed", "output", "--unique", "first")
    cluster.run("verify", "output", "--input", "input", expected_exit_code=EXIT_FAILED)
