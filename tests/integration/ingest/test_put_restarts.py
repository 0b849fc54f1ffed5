"""A put outlasts a rolling restart of the workers."""

import pytest

from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

RECORDS = make_records(300_000)
STREAM_IS_READ_ONCE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stream cannot be read again")


@pytest.mark.parametrize("is_stream", [False, pytest.param(True, marks=STREAM_IS_READ_ONCE)])
def test_put_outlasts_restarts_of_both_targets_of_a_file(start_cluster, tmp_path, is_stream):
    cluster = start_cluster(nodes=2, disks=1)
    (tmp_path / "records").write_bytes(RECORDS)
    for index in range(2):
        cluster.set_disk_fault(index, 0, "hang")
    client = cluster.spawn("put", "input", "-" if is_stream else tmp_path / "records")
    if is_stream:
        client.process.stdin.write(RECORDS)
    wait_until(lambda: all(map(cluster.list_scratch_files, range(2))), "the upload has reached both workers")
    for index in range(2):
        cluster.kill("worker", index)
        cluster.set_disk_fault(index, 0, "none")
        cluster.start()
    client.wait()
    assert_same_records(cluster.get_bytes("input"), RECORDS)
