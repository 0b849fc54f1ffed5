"""Without a memory reserve, a long sort waits for the repair of an input that has one replica left."""

import pytest
from harness.api import wait_for_leader
from harness.records import assert_same_records, sort_records

JOB_ID = "nightly"
WAIT_TIMEOUT_SECONDS = 120


@pytest.mark.parametrize("has_failover", [False, True])
def test_sort_of_two_replicas_continues_after_the_repair_of_its_input(start_cluster, has_failover):
    cluster = start_cluster(nodes=3, disks=1, coordinators=2, disk_bandwidth="1GB/s", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2)
    records = cluster.get_bytes("input")
    cluster.throttle_workers("1MB/s")
    # The forecast, which decides on the wait, starts from these rates. It then exceeds the minute of the repair.
    cluster.run("calibrate")
    cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(
        JOB_ID, lambda status: any(node["scanned_record_count"] for node in status["nodes"]), "it scans"
    )
    cluster.kill("worker", 1)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "repairing_input", "it waits for the repair")
    if has_failover:
        cluster.kill("coordinator", wait_for_leader(cluster))
    cluster.throttle_workers("1GB/s", [0, 2])
    cluster.run("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    job_ids = [job["job_id"] for job in cluster.run_json("jobs")["jobs"]]
    [repair_id] = [job_id for job_id in job_ids if job_id.startswith("input-repair-")]
    cluster.run("wait", repair_id, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.kill_workers_and_wait(0)
    assert_same_records(cluster.get_bytes("input"), records)
