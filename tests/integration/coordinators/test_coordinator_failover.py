"""A sort survives the loss of its coordinator or of etcd members, with the waiting client carrying on."""

import os
import signal
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator, wait_for_leader
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

RECORDS = make_records_with_ties(360_000)
JOB_ID = "nightly"
WORKER_COUNT = 3
# Each worker needs about 4 s to read its input, and as long to write its output. The input is far larger than
# what a worker reads ahead while it samples, so the exchange lasts seconds.
SLOW_BANDWIDTH = "3MB/s"


def start_slow_sort(cluster, phase="exchange"):
    """Returns the waiting client once the job has reached `phase`."""
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    client = cluster.spawn("sort", "input", "output", "--job-id", JOB_ID, "--json")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == phase, f"phase={phase}")
    return client


def finish_sort(cluster, client):
    """Checks the result, and returns the job's final status."""
    status = client.wait().parse_json()
    assert status["state"] == "succeeded"
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    return status


def assert_resumed_without_rework(status):
    assert status["counters"]["coordinator_failover"] >= 1
    assert status["recovery_round_count"] == 0
    assert "member_lost" not in status["counters"]


@pytest.mark.parametrize("phase", ["sample", "exchange", "sync"])
def test_standby_finishes_job_of_killed_leader(start_cluster, phase):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, coordinators=2)
    client = start_slow_sort(cluster, phase)
    cluster.kill("coordinator", wait_for_leader(cluster))
    assert_resumed_without_rework(finish_sort(cluster, client))


@pytest.mark.core
def test_stopped_leader_hands_over_before_its_lease_expires(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, coordinators=2)
    for index in range(2):
        configure_coordinator(cluster, index, election_timeout="1h")
        cluster.restart("coordinator", index)
    client = start_slow_sort(cluster)
    os.kill(cluster.get_process("coordinator", wait_for_leader(cluster))["pid"], signal.SIGTERM)
    assert_resumed_without_rework(finish_sort(cluster, client))


def test_restarted_sole_coordinator_resumes_before_its_lease_expires(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1)
    configure_coordinator(cluster, election_timeout="1h")
    cluster.restart("coordinator", 0)
    client = start_slow_sort(cluster)
    cluster.restart("coordinator", 0)
    assert_resumed_without_rework(finish_sort(cluster, client))


def test_paused_leader_is_deposed_and_its_pending_requests_have_no_effect(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, coordinators=2)
    client = start_slow_sort(cluster)
    old_index = wait_for_leader(cluster)
    old_leader = Api(cluster, old_index)
    cluster.pause("coordinator", old_index)
    pending_requests = [
        old_leader.start_request("DELETE", "/v1/datasets/input"),
        old_leader.start_request("POST", f"/v1/jobs/{JOB_ID}/cancel"),
        old_leader.start_request("GET", "/v1/datasets"),
    ]
    assert_resumed_without_rework(finish_sort(cluster, client))

    cluster.resume("coordinator", old_index)
    assert [read_response().status for read_response in pending_requests] == [503, 503, 503]
    wait_until(lambda: old_leader.get_role() == "standby", "the old leader steps down")
    cluster.kill("coordinator", 1 - old_index)
    assert wait_for_leader(cluster) == old_index
    cluster.run("verify", "output", "--input", "input")


def test_leader_that_stalls_before_it_is_deposed_costs_no_worker(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, coordinators=2, failure_timeout="2s")
    client = start_slow_sort(cluster)
    old_index = wait_for_leader(cluster)
    worker_log = Path(cluster.get_process("worker", 0)["log"])
    cluster.pause("coordinator", old_index)
    wait_until(lambda: "no message for" in worker_log.read_text(), "a worker has noticed the stall")
    connection_count = worker_log.read_text().count("coordinator_connected")
    cluster.resume("coordinator", old_index)
    wait_until(lambda: worker_log.read_text().count("coordinator_connected") > connection_count, "the worker is back")
    elapsed_seconds = cluster.run_json("status", JOB_ID)["elapsed_seconds"]
    cluster.wait_for_status(
        JOB_ID, lambda status: status["elapsed_seconds"] > elapsed_seconds + 1, "the leader has announced its delay"
    )
    cluster.pause("coordinator", old_index)
    assert_resumed_without_rework(finish_sort(cluster, client))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_jobs_succeed_without_any_one_etcd_member(start_cluster, fault):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, etcd_members=3)
    cluster.put_bytes("input", RECORDS)
    for index in range(3):
        getattr(cluster, fault)("etcd", index)
        cluster.run("sort", "input", f"output-{index}")
        if fault == "pause":
            cluster.resume("etcd", index)
        cluster.start()
    for index in range(3):
        assert_same_records(cluster.get_bytes(f"output-{index}"), sort_records(RECORDS))


def test_job_is_published_after_etcd_regains_its_quorum(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, etcd_members=3)
    client = start_slow_sort(cluster)
    api = Api(cluster)
    for index in range(2):
        cluster.kill("etcd", index)
    wait_until(lambda: api.get_role() == "standby", "the leader steps down")
    assert api.request("GET", "/v1/datasets").status == 503
    assert client.process.poll() is None
    cluster.start()
    assert_resumed_without_rework(finish_sort(cluster, client))
