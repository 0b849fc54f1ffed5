"""What the survivors of a loss have merged stays finished, together with each feature that constrains the output."""

import numpy
import pytest
from harness.records import assert_same_records, make_records, sort_records, split_records
from harness.sort_passes import kill_worker_within_passes, wait_for_passes

JOB_ID = "nightly"
WORKER_COUNT = 6
RECORD_COUNT = 480_000
# Each worker needs 4 s to read its input.
SLOW_BANDWIDTH = "1MB/s"
FAST_BANDWIDTH = "1GB/s"
GROUPED = ["--key", "0:1", "--key", "1:9", "--group-prefix", 1]


def make_input():
    """Returns records in 16 groups. A third have one key, and the other keys occur about five times each."""
    records = split_records(make_records(RECORD_COUNT)).copy()
    records[:, 0] &= 0xF0
    records[:, 1:8] = 0
    records[:, 8] &= 0x0F
    records[::3, :10] = 0x70
    return records.tobytes()


RECORDS = make_input()


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("input", RECORDS, "--parity")
    return cluster


def start_sort(cluster, *arguments, pass_count=1.1):
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", *arguments, "--job-id", JOB_ID, "--exchange", "deferred", "--detach")
    wait_for_passes(cluster, JOB_ID, pass_count)


def finish_sort(cluster):
    cluster.throttle_workers(FAST_BANDWIDTH)
    return cluster.run_json("wait", JOB_ID, timeout_seconds=90)


def list_partitions(cluster, name):
    return cluster.run_json("manifest", name)["partitions"]


def list_group_bounds(cluster, name):
    return [(partition["first_key"][:2], partition["last_key"][:2]) for partition in list_partitions(cluster, name)]


@pytest.mark.parametrize("unique", [pytest.param("first", marks=pytest.mark.core), "last"])
def test_keys_that_a_cut_divides_are_kept_once(cluster, unique):
    start_sort(cluster, "input", "output", "--unique", unique)
    cluster.restart("worker", 1)
    status = finish_sort(cluster)
    records = split_records(sort_records(RECORDS))
    is_change = (records[1:, :10] != records[:-1, :10]).any(axis=1)
    is_kept = numpy.concatenate([[True], is_change] if unique == "first" else [is_change, [True]])
    assert_same_records(cluster.get_bytes("output"), records[is_kept].tobytes())
    assert status["recovery_round_count"] == 1 and status["counters"]["round_truncated"] == 1


def test_prescribed_partitions_are_continued_by_their_workers(cluster):
    cluster.run("sort", "input", "reference", *GROUPED)
    start_sort(cluster, "input", "output", *GROUPED, "--partition-like", "reference")
    kill_worker_within_passes(cluster, JOB_ID, 1, max_pass_count=1.25)
    status = finish_sort(cluster)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    assert list_group_bounds(cluster, "output") == list_group_bounds(cluster, "reference")
    assert status["counters"]["round_truncated"] == 1 and "finished_ranges_lost" not in status["counters"]


def test_second_loss_costs_only_the_output_of_that_worker(cluster):
    start_sort(cluster, "input", "output", pass_count=1.2)
    cluster.restart("worker", 1)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "recovery_exchange", "the second round runs")
    finished_files = {path for path in cluster.list_managed_files() if "worker-0" in path.parts}
    cluster.kill("worker", 3)
    status = finish_sort(cluster)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    assert status["recovery_round_count"] == 2
    first_file = list_partitions(cluster, "output")[0]["files"][0]
    assert first_file["locations"][0]["path"] in map(str, finished_files)

    # A continued partition is a valid sorted input.
    cluster.run("sort", "output", "copy")
    assert_same_records(cluster.get_bytes("copy"), sort_records(RECORDS))
