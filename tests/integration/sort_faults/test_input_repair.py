"""Without a memory reserve, the repair of a long sort's replicated input still runs beside that sort."""

import pytest
from harness.api import wait_for_leader
from harness.records import assert_same_records, sort_records
from harness.waiting import wait_until

JOB_ID = "nightly"
WAIT_TIMEOUT_SECONDS = 120


def list_input_repairs(cluster):
    return [job for job in cluster.run_json("jobs")["jobs"] if job["job_id"].startswith("input-repair-")]


@pytest.mark.parametrize("has_failover", [False, True])
def test_sort_of_two_replicas_continues_during_the_repair_of_its_input(start_cluster, has_failover):
    cluster = start_cluster(nodes=3, disks=1, coordinators=2, disk_bandwidth="1GB/s", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2)
    records = cluster.get_bytes("input")
    cluster.throttle_workers("1MB/s")
    # The forecast, which decides on the repair, starts from these rates. It then exceeds the minute of the repair.
    cluster.run("calibrate")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(
        JOB_ID, lambda status: any(node["scanned_record_count"] for node in status["nodes"]), "it scans"
    )
    cluster.kill("worker", 1)
    wait_until(lambda: any(job["phase"] == "replicate" for job in list_input_repairs(cluster)), "the repair copies")
    cluster.wait_for_status(JOB_ID, lambda status: "recovery_round" in status["counters"], "the next round starts")
    [repair] = list_input_repairs(cluster)
    assert repair["state"] == "running"
    if has_failover:
        cluster.kill("coordinator", wait_for_leader(cluster))
    cluster.throttle_workers("1GB/s", [0, 2])
    cluster.run("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    assert "input_repair_wait" not in cluster.run_json("status", JOB_ID)["counters"]
    assert len(list_input_repairs(cluster)) == 1
    cluster.run("wait", repair["job_id"], timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.kill_workers_and_wait(0)
    assert_same_records(cluster.get_bytes("input"), records)
