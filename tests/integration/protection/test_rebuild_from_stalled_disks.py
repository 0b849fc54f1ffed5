"""A sort waits for stalled disks if it cannot rebuild a lost worker's input without them."""

import pytest
from harness.waiting import wait_until


def test_sort_outlasts_two_stalled_disks_beside_a_lost_worker(start_cluster):
    cluster = start_cluster(nodes=6, disks=2, memory="64MiB", failure_timeout="3s", disk_bandwidth="20MB/s")
    cluster.run("generate", "input", "--records", 600_000, "--parity")
    cluster.kill_workers_and_wait(1)
    for index in (2, 3):
        cluster.throttle(index, 0, "10kB/s")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")

    def are_disks_stalled():
        nodes = cluster.list_nodes()
        return all(nodes[f"worker-{index}"]["disks"][0]["is_stalled"] for index in (2, 3))

    wait_until(are_disks_stalled, "both disks are stalled")
    end_seconds = cluster.run_json("status", "sort")["elapsed_seconds"] + 10
    cluster.wait_for_status(
        "sort", lambda status: status["state"] != "running" or status["elapsed_seconds"] > end_seconds, "10 s pass"
    )
    cluster.throttle_workers("1GB/s")
    assert "task_failed" not in cluster.run_json("wait", "sort")["counters"]
    cluster.run("verify", "output", "--input", "input")


@pytest.mark.xfail(strict=True, reason="a rebuild never replaces a suspect column")
@pytest.mark.parametrize("recovered_index", [2, 3])
def test_rebuild_continues_with_either_of_two_hung_disks_that_recovers(start_cluster, recovered_index):
    cluster = start_cluster(nodes=6, disks=2, memory="64MiB", failure_timeout="3s", disk_bandwidth="20MB/s")
    cluster.stop()
    cluster.configure("coordinator", 0, repair_delay="1h")
    for index in (2, 3):
        cluster.configure("worker", index, io_timeout="1h")
    cluster.start()
    cluster.run("generate", "input", "--records", 600_000, "--parity")
    cluster.kill_workers_and_wait(1)
    for index in (2, 3):
        cluster.set_disk_fault(index, 0, "hang")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    cluster.wait_for_status("sort", lambda status: status["elapsed_seconds"] > 12, "the rebuilds wait for the disks")
    cluster.set_disk_fault(recovered_index, 0, "none")
    try:
        cluster.run("wait", "sort", timeout_seconds=30)
    finally:
        for index in (2, 3):
            cluster.set_disk_fault(index, 0, "none")
    cluster.run("verify", "output", "--input", "input")
