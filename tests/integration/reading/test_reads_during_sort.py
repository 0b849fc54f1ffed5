"""Readers of a sort's input borrow memory from the workers, which must not block the sort."""

from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(1_000_000)
READER_COUNT = 4
FAST_BANDWIDTH = "1GB/s"


def test_sort_starts_while_its_input_with_parity_is_read(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=2, threads=1, memory="48MiB", disk_bandwidth=FAST_BANDWIDTH, seek_time="0s")
    cluster.put_bytes("input", RECORDS, "--parity")
    # The readers' requests then stay queued, with their buffers, until after the sort has its key ranges.
    cluster.throttle_workers("5MB/s")
    paths = [tmp_path / f"input-{index}.dat" for index in range(READER_COUNT)]
    readers = []
    for path in paths:
        with open(path, "wb") as output_file:
            readers.append(cluster.spawn("get", "input", "-", stdout=output_file))
    wait_until(lambda: any(path.stat().st_size > 0 for path in paths), "a reader has received records")
    cluster.run("sort", "input", "output", "--job-id", "nightly", "--detach")
    cluster.wait_for_status("nightly", lambda status: "exchange" in status["phases"], "the exchange has begun")
    cluster.throttle_workers(FAST_BANDWIDTH)

    cluster.run("wait", "nightly")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    for reader, path in zip(readers, paths):
        reader.wait()
        assert_same_records(path.read_bytes(), RECORDS)
        path.unlink()
