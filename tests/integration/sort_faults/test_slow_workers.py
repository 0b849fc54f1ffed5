"""A worker whose link is slow is named, left out, remembered and taken back."""

import time

import pytest

from harness.waiting import wait_until

DISK_BANDWIDTH = "2MB/s"
LINK_BANDWIDTH = "20MB/s"
LINK_POLL_TIMEOUT_SECONDS = 1


def start_cluster_with_slow_link(start_cluster, *protection):
    cluster = start_cluster(nodes=6, disks=2, disk_bandwidth=DISK_BANDWIDTH, link_bandwidth=LINK_BANDWIDTH)
    cluster.run("generate", "input", "--records", 600_000, "--distribution", "heavy-keys", *protection)
    cluster.throttle_link(1, "150kB/s")
    return cluster


def list_receivers(status):
    return {node["name"] for node in status["nodes"] if node["output_record_count"]}


@pytest.mark.slow
@pytest.mark.parametrize("protection", [["--parity"], ["--replicas", 2]], ids=["parity", "replicas"])
def test_slow_link_is_left_out_remembered_and_taken_back(start_cluster, protection):
    cluster = start_cluster_with_slow_link(start_cluster, *protection)
    status = cluster.run_json("sort", "input", "first", *protection)
    [departure] = [event for event in status["events"] if event["kind"].startswith("member_")]
    assert departure["kind"] == "member_slow" and "worker worker-1 " in departure["message"]
    assert "worker-1 link" in [slowdown["resource"] for slowdown in status["slowdowns"]]
    assert "worker-1" not in list_receivers(status)
    assert [name for name, node in cluster.list_nodes().items() if node["slowness"]] == ["worker-1"]
    assert b"slow worker:  worker-1  link: " in cluster.run("nodes").stdout

    assert cluster.run_json("sort", "input", "second", *protection, "--dry-run")["node_count"] == 5
    status = cluster.run_json("sort", "input", "second", *protection)
    assert status["counters"]["slow_worker_avoided"] == 1
    assert status["recovery_round_count"] == 0
    assert "worker-1" not in list_receivers(status)

    cluster.throttle_link(1, LINK_BANDWIDTH)
    wait_until(lambda: not cluster.list_nodes()["worker-1"]["slowness"], "worker-1 is taken back", timeout_seconds=120)
    assert "worker-1" in list_receivers(cluster.run_json("sort", "input", "third", *protection))
    for name in ("first", "second", "third"):
        cluster.run("verify", name, "--input", "input")


@pytest.mark.parametrize("exchange", ["direct", "grouped"])
def test_long_sort_avoids_a_slow_link_from_its_first_round(start_cluster, exchange):
    cluster = start_cluster(nodes=6, disks=1, link_bandwidth=LINK_BANDWIDTH)
    cluster.run("generate", "input", "--records", 1_800_000, "--parity")
    cluster.throttle_workers("0.8MB/s")
    # The workers measure their disks and links again.
    cluster.stop()
    cluster.start()
    cluster.throttle_link(1, "100kB/s")
    time.sleep(LINK_POLL_TIMEOUT_SECONDS)
    cluster.run("sort", "input", "output", "--exchange", exchange, "--job-id", "sort", "--detach")
    status = cluster.wait_for_status("sort", lambda status: "input_rebuilt" in status["counters"], "a round starts")
    assert status["counters"]["slow_worker_avoided"] == 1
    assert [name for name, node in cluster.list_nodes().items() if node["slowness"]] == ["worker-1"]
    cluster.throttle_workers("1GB/s")
    cluster.throttle_link(1, LINK_BANDWIDTH)
    assert "member_slow" not in cluster.run_json("wait", "sort")["counters"]
    cluster.run("verify", "output", "--input", "input")


def test_status_names_the_slow_link_of_the_only_holder(start_cluster):
    cluster = start_cluster_with_slow_link(start_cluster, "--replicas", 1)
    cluster.run("sort", "input", "output", "--parity", "--job-id", "sort", "--detach")
    cluster.wait_for_status(
        "sort",
        lambda status: "member_slow" in status["counters"]
        and any(text.startswith("worker-1 link: ") for text in status["stragglers"]),
        "worker-1 has lost its range, and its link is named",
    )
    cluster.throttle_link(1, LINK_BANDWIDTH)
    status = cluster.run_json("wait", "sort")
    assert "member_evicted" not in status["counters"]
    assert "worker-1" not in list_receivers(status)
    cluster.run("verify", "output", "--input", "input")
