"""A stream of small jobs keeps no other job in the queue."""

import pytest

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
