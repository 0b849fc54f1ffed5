"""Sorts whose input needs workers with links that stay faulty."""

from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(200_000)


def test_corrupting_worker_is_left_out_after_a_loss_and_the_eviction_of_a_healthy_peer(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    cluster.put_bytes("input", RECORDS, "--parity")
    cluster.stop()
    with closing(Network(cluster)) as network:
        cluster.start()
        cluster.kill_workers_and_wait(4)
        cluster.throttle_workers("3MB/s")
        # One link does not show which of its ends is at fault.
        with network.corrupt_continuously((0, 1)):
            cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
            cluster.wait_for_status("sort", lambda status: "member_evicted" in status["counters"], "an end is evicted")
        with network.corrupt_continuously((0, 1), (0, 2), (0, 3)):
            cluster.throttle_workers("1GB/s")
            cluster.run("wait", "sort")
        assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.xfail(strict=True, reason="every two members of a round exchange end markers, so they need a link")
def test_sort_succeeds_although_two_holders_of_only_copies_cannot_reach_each_other(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="2s")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.stop()
    cluster.configure("coordinator", 0, max_round_count=3)
    with closing(Network(cluster)) as network:
        cluster.start()
        with network.block((0, 1), (1, 0)):
            cluster.run("sort", "input", "output")
        assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
