"""The encoding of parity before a commit, across a failover."""

import pytest
from harness.records import assert_same_records, make_records
from harness.stored_files import count_read_bytes
from harness.waiting import wait_until

RECORDS = make_records(100_000)


class RepeatedEncodingError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RepeatedEncodingError, reason="the catalog has no progress of an encoding")
def test_new_leader_continues_an_encoding(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, disks=1, disk_bandwidth="2MB/s")
    (tmp_path / "input").write_bytes(RECORDS)
    client = cluster.spawn("put", "data", tmp_path / "input", "--parity", "--job-id", "load")
    wait_until(lambda: cluster.run("status", "load", expected_exit_code=None).exit_code == 0, "the job exists")
    cluster.wait_for_status(
        "load", lambda status: status.get("phase") == "encode" and count_read_bytes(status) > len(RECORDS) / 4,
        "a quarter of the records has been encoded")
    for index in range(4):
        cluster.throttle(index, 0, "10kB/s")
    cluster.restart("coordinator", 0)
    for index in range(4):
        cluster.throttle(index, 0, "1GB/s")
    client.wait()
    assert_same_records(cluster.get_bytes("data"), RECORDS)
    if count_read_bytes(cluster.run_json("status", "load")) >= len(RECORDS):
        raise RepeatedEncodingError
