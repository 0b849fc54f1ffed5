"""One failed connection ends a round at once, and costs no member unless it repeats."""

from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(1_000_000)
WORKER_COUNT = 5
LINK = (1, 2)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=1, memory="64MiB", failure_timeout="2s")


@pytest.fixture
def network(cluster):
    cluster.put_bytes("input", RECORDS, "--parity")
    cluster.stop()
    with closing(Network(cluster)) as network:
        cluster.start()
        yield network


def start_sort(cluster, exchange):
    cluster.throttle_workers("1.5MB/s")
    cluster.run("sort", "input", "output", "--exchange", exchange, "--job-id", "sort", "--detach")

    def is_exchanging(status):
        return sum(node["scanned_record_count"] > 0 for node in status["nodes"]) == WORKER_COUNT

    cluster.wait_for_status("sort", is_exchanging, "all members send records")


def wait_for_event(cluster, kind):
    cluster.wait_for_status("sort", lambda status: kind in status["counters"], f"event {kind}")


def finish_sort(cluster):
    """Checks the output, and returns the job's counters."""
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", "sort")["counters"]
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    return counters


@pytest.mark.parametrize("exchange", ["direct", "grouped"])
def test_corrupt_page_evicts_no_member(cluster, network, exchange):
    start_sort(cluster, exchange)
    network.corrupt(LINK)
    wait_for_event(cluster, "connection_failed")
    counters = finish_sort(cluster)
    assert counters["connection_failed"] == 1
    assert not {"member_evicted", "member_lost", "input_rebuilt"} & counters.keys()


def test_stalled_connection_ends_a_round_of_merge_groups(cluster, network):
    start_sort(cluster, "grouped")
    with network.stall(LINK):
        wait_for_event(cluster, "connection_failed")
        counters = finish_sort(cluster)
    assert not {"member_evicted", "member_lost", "input_rebuilt"} & counters.keys()


def test_second_failed_connection_evicts_the_common_member(cluster, network):
    start_sort(cluster, "grouped")
    network.corrupt(LINK)
    wait_for_event(cluster, "connection_failed")
    with network.corrupt_continuously((LINK[0], 3)):
        wait_for_event(cluster, "member_evicted")
    finish_sort(cluster)
    [eviction] = [event for event in cluster.run_json("status", "sort")["events"] if event["kind"] == "member_evicted"]
    assert f"worker worker-{LINK[0]} " in eviction["message"]
