"""`status --breakdown`: where the time of a sort goes."""

import re
import time

import pytest
from harness.api import wait_for_leader
from harness.program import EXIT_INVALID_INPUT

PHASE_NAMES = ["sample", "scan", "exchange", "merge", "sync"]
DURATION_NAMES = ["queued", "kept_round", "discarded_round", "between_rounds", "before_commit"]


def find_phase(status, name, round_index=0):
    """Returns an empty dictionary until the phase has begun."""
    rounds = status.get("breakdown", {}).get("rounds", [])
    phases = rounds[round_index]["phases"] if round_index < len(rounds) else []
    return next((phase for phase in phases if phase["name"] == name), {})


def list_causes(status):
    phases = [find_phase(status, name) for name in PHASE_NAMES]
    return [(entry["worker"], entry["cause"]) for phase in phases for entry in phase.get("tail_workers", [])]


def format_breakdown(cluster):
    return cluster.run("status", "sort", "--breakdown").stdout.decode()


def start_slow_sort(cluster, replica_count):
    """Returns once the sort scans. It then needs minutes, unless the caller raises the disks' rates."""
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", replica_count)
    cluster.throttle_workers("300kB/s")
    cluster.run("sort", "input", "output", "--replicas", replica_count, "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: "shares" in find_phase(status, "scan"), "it scans")


@pytest.mark.core
def test_finished_sort_accounts_for_its_time_and_bytes(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, disk_bandwidth="10MB/s", link_bandwidth="100MB/s")
    cluster.run("generate", "input", "--records", 300_000, "--replicas", 1, "--job-id", "generate")
    cluster.run("calibrate")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", "sort")
    status = cluster.run_json("status", "sort", "--breakdown")
    breakdown = status["breakdown"]
    assert sum(breakdown[f"{name}_seconds"] for name in DURATION_NAMES) == pytest.approx(status["elapsed_seconds"])
    disks, links = breakdown["limits"]
    assert (disks["input_bytes"], disks["overflow_bytes"], disks["output_bytes"]) == (30e6, 0, 60e6)
    assert (links["input_bytes"], links["output_bytes"]) == (20e6, 30e6)
    assert breakdown["limit_seconds"] == max(disks["seconds"], links["seconds"])
    assert breakdown["bytes_per_input_byte"]["disk_written"] == pytest.approx(2, abs=0.2)
    (sort_round,) = breakdown["rounds"]
    assert [phase["name"] for phase in sort_round["phases"]][: len(PHASE_NAMES)] == PHASE_NAMES
    assert [len(timeline["end_ms"]) for timeline in sort_round["timelines"]] == [len(PHASE_NAMES)] * 3

    text = format_breakdown(cluster)
    assert re.search(r"time +[\d.]+ s, [\d.]+ x the limit", text)
    assert re.search(r"disks +[\d.]+ s for 30 MB of input \+ 60 MB of protected output at [\d.]+ MB/s", text)
    assert re.search(r"\nmerge( +[\d.]+){5}", text)
    refusal = cluster.run("status", "generate", "--breakdown", expected_exit_code=EXIT_INVALID_INPUT)
    assert "needs a sort, but job generate has kind=generate" in refusal.stderr


def test_sort_with_merge_groups_has_two_kinds_of_round(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, racks=2)
    cluster.run("generate", "input", "--records", 100_000)
    status = cluster.run_json("sort", "input", "output", "--exchange", "grouped")
    rounds = status["breakdown"]["rounds"]
    assert [(entry["kind"], entry["outcome"]) for entry in rounds] == [
        ("distribution", "complete"),
        ("merge", "complete"),
    ]
    assert [phase["name"] for phase in rounds[0]["phases"]][:3] == ["sample", "scan", "exchange"]
    assert [phase["name"] for phase in rounds[1]["phases"]][:4] == ["sample", "exchange", "merge", "sync"]
    assert all("all_seconds" in phase for entry in rounds for phase in entry["phases"])


def test_running_sort_names_the_slow_disk_that_the_others_wait_for(start_cluster):
    cluster = start_cluster(nodes=4, disks=2, disk_bandwidth="20MB/s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 1)
    cluster.throttle(2, 1, "200kB/s")
    cluster.run("sort", "input", "output", "--replicas", 1, "--job-id", "sort", "--detach")
    cluster.run("sort", "input", "later", "--job-id", "queued", "--detach")

    def shows_the_wait(status):
        scan = find_phase(status, "scan")
        waits = scan.get("shares", {}).get("waiting_for", {})
        causes = [(entry["worker"], entry["cause"]) for entry in scan.get("tail_workers", [])]
        return waits.get("input", 0) > 0.5 and ("worker-2", "slow_disk") in causes

    status = cluster.wait_for_status("sort", shows_the_wait, "the disk is named")
    assert "all_seconds" not in find_phase(status, "scan")
    assert re.search(r"scan +worker-2 .* slow disk +disk 1 moved", format_breakdown(cluster))
    assert b"has not started a round" in cluster.run("status", "queued", "--breakdown").stdout


def test_senders_behind_slow_links_wait_for_grants(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, link_bandwidth="1GB/s")
    cluster.run("generate", "input", "--records", 2_000_000, "--replicas", 1)
    for node_index in range(2):
        cluster.throttle_link(node_index, "500kB/s")
    # Workers read the rate four times a second, and the sort could end before that.
    time.sleep(2)
    cluster.run("sort", "input", "output", "--replicas", 1, "--job-id", "sort", "--detach")
    cluster.wait_for_status(
        "sort",
        lambda status: find_phase(status, "scan").get("shares", {}).get("waiting_for", {}).get("grants", 0) > 0.5,
        "most of the scan is a wait for grants",
    )


@pytest.mark.slow
def test_loss_discards_a_round_and_a_failover_keeps_that_record(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, coordinators=2, disk_bandwidth="1GB/s", failure_timeout="3s")
    start_slow_sort(cluster, replica_count=2)
    cluster.kill("worker", 1)
    before = cluster.wait_for_status("sort", lambda status: find_phase(status, "scan", 1), "the second round scans")
    cluster.kill("coordinator", wait_for_leader(cluster))
    cluster.throttle_workers("1GB/s", node_indexes=[0, 2])
    cluster.run("wait", "sort")
    status = cluster.run_json("status", "sort")
    first_round, second_round = status["breakdown"]["rounds"][:2]
    assert first_round == before["breakdown"]["rounds"][0]
    assert first_round["outcome"] == "discarded"
    assert ("worker-1", "fault") in list_causes(status)
    assert second_round["resumed_seconds"] > second_round["start_seconds"]
    assert "all_seconds" not in find_phase(status, "sample", 1)
    text = format_breakdown(cluster)
    assert re.search(r"incomplete +the leader has changed", text)
    assert re.search(r"Round 1 .*: discarded; worker worker-1 leaves the round", text)
