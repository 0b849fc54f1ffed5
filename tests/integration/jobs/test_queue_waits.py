"""No job stays in the queue because of a stream of small jobs, or of a job that is itself queued."""

import pytest

from harness.busy_queue import start_blocking_job, start_idle_cluster
from harness.program import EXIT_REFUSED
from harness.puts import wait_for_phase
from harness.records import make_records


def test_job_that_can_never_fit_is_refused_while_datasets_are_replaced(cluster):
    for _ in range(2):
        cluster.put_bytes("feed", make_records(10), "--replace")
    arguments = ["generate", "huge", "--records", "4e13", "--detach"]
    assert "not enough disk space" in cluster.run(*arguments, expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("arguments", [["export", "data", "night", "--replace"], ["unexport", "night"]])
def test_imports_do_not_overtake_a_job_that_an_import_excludes(start_cluster, arguments):
    cluster = start_cluster(nodes=3, disks=1, disk_bandwidth="500MB/s")
    cluster.put_bytes("data", make_records(10))
    cluster.run("export", "data", "night")
    cluster.write_import_file(0, 0, "large", make_records(600_000))
    cluster.write_import_file(0, 0, "small", make_records(10))
    cluster.throttle(0, 0, "1MB/s")
    cluster.run("import", "large", "--glob", "large", "--parity", "--job-id", "earlier", "--detach")
    wait_for_phase(cluster, "earlier", "copy")
    cluster.run(*arguments, "--job-id", "excluded", "--detach")
    assert cluster.run_json("import", "small", "--glob", "small", "--job-id", "later", "--detach")["state"] == "queued"
    cluster.run("cancel", "earlier")
    cluster.throttle(0, 0, "500MB/s")
    cluster.run("wait", "later")
    assert cluster.run_json("status", "excluded")["state"] == "succeeded"


def test_export_with_a_deadline_preempts_for_the_export_jobs_ahead_of_it(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("data", make_records(100))
    start_blocking_job(cluster)
    cluster.run("export", "data", "report", "--detach")
    cluster.run("unexport", ".", "--older-than", "7d", "--detach")
    cluster.run("export", "data", "night", "--priority", 10, "--deadline", "1s")
    assert "job_preempted" in cluster.run_json("status", "blocker")["counters"]


def test_import_does_not_wait_for_an_export_that_waits_for_memory(start_cluster):
    cluster = start_idle_cluster(start_cluster, nodes=3)
    cluster.put_bytes("data", make_records(100))
    cluster.write_import_file(0, 0, "large", make_records(600_000))
    cluster.throttle_workers("1MB/s")
    cluster.run("import", "first", "--glob", "large", "--parity", "--job-id", "first", "--detach")
    wait_for_phase(cluster, "first", "copy")
    start_blocking_job(cluster)
    cluster.run("export", "data", "report", "--replace", "--detach")
    cluster.run("cancel", "first", expected_exit_code=None)
    assert cluster.run_json("import", "second", "--glob", "large", "--detach")["state"] != "queued"
