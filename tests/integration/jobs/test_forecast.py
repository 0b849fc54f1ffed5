"""What a job says about its future and its past, and preemption."""

import re

import pytest

from harness.api import Api, configure_coordinator, wait_for_leader
from harness.exports import list_export_directories, read_export
from harness.program import EXIT_FAILED, run_pipesort
from harness.records import assert_same_records, make_records, sort_records


def find_row(output, first_cell):
    """Returns the cells of a table's row, by heading."""
    rows = [re.split(r" {2,}", line) for line in output.decode().splitlines()]
    return dict(zip(rows[0], next(row for row in rows if row[0] == first_cell)))


@pytest.mark.core
def test_job_with_a_deadline_preempts_a_sort_that_still_succeeds(start_cluster):
    records = make_records(50_000)
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", records)
    cluster.throttle_workers("20kB/s")
    cluster.run("sort", "input", "adhoc", "--job-id", "adhoc", "--deadline", "1h", "--detach")
    cluster.wait_for_status("adhoc", lambda status: status["state"] == "running", "it runs")
    cluster.run("sort", "input", "nightly", "--job-id", "nightly", "--priority", 1, "--deadline", "1ms", "--detach")
    cluster.wait_for_status("nightly", lambda status: status["state"] == "running", "it runs")
    jobs = {job["job_id"]: job for job in cluster.run_json("jobs")["jobs"]}
    assert jobs["adhoc"]["state"] == "queued"
    assert jobs["adhoc"]["remaining_seconds"] > jobs["nightly"]["remaining_seconds"] > 0

    cluster.throttle_workers("1GB/s")
    assert "job_preempted: job nightly has a deadline" in cluster.run("wait", "adhoc").stderr
    for name in ("adhoc", "nightly"):
        assert_same_records(cluster.get_bytes(name), sort_records(records))
    row = find_row(cluster.run("jobs").stdout, "nightly")
    assert (row["DATASETS"], row["SIZE"]) == ("input -> nightly", "5 MB")
    assert find_row(cluster.run("jobs").stdout, "adhoc")["DEADLINE"] == "met"


def test_preempted_export_is_completed(start_cluster):
    records = make_records(100_000)
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("data", records)
    cluster.throttle(1, 0, "20kB/s")
    cluster.run("export", "data", "night", "--job-id", "export", "--detach")
    cluster.wait_for_status("export", lambda status: status["phase"] == "write" and status["progress"] > 0, "it writes")
    cluster.run("verify", "data", "--priority", 1, "--deadline", "1ms", "--detach")
    cluster.wait_for_status("export", lambda status: status["state"] == "queued", "it is preempted")
    cluster.throttle(1, 0, "1GB/s")
    assert cluster.run_json("wait", "export")["counters"]["job_preempted"] == 1
    assert_same_records(read_export(list_export_directories(cluster)), records)


def test_late_job_names_a_disk_that_was_slow_before_a_failover(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, coordinators=2, disk_bandwidth="2MB/s")
    cluster.throttle_workers("1GB/s")
    cluster.run("generate", "input", "--records", 1_500_000, "--replicas", 1)
    cluster.throttle_workers("2MB/s")
    cluster.throttle(1, 0, "300kB/s")
    cluster.run("sort", "input", "output", "--replicas", 1, "--job-id", "nightly", "--deadline", "1s", "--detach")
    running = cluster.wait_for_status(
        "nightly", lambda status: any("worker-1 disk 0" in name for name in status["stragglers"]), "the disk is named"
    )
    detection = next(event for event in running["events"] if event["message"].startswith("worker-1 disk 0"))
    chart = [sample for sample in running["utilization"] if sample["elapsed_seconds"] < detection["elapsed_seconds"]]
    assert chart

    cluster.kill("coordinator", wait_for_leader(cluster))
    cluster.throttle_workers("1GB/s")
    status = cluster.run_json("wait", "nightly")
    assert status["utilization"][: len(chart)] == chart
    assert detection in status["events"]
    assert status["prediction"] == running["prediction"]
    assert status["lateness_seconds"] == pytest.approx(status["elapsed_seconds"] - 1)
    text = cluster.run("status", "nightly").stdout.decode()
    assert re.search(r"deadline +1.*, missed by", text)
    assert re.search(r"phase sample .*predicted.*\nphase exchange .*predicted.*\nphase merge .*predicted", text)
    assert re.search(r"straggler +worker-1 disk 0: .* from .* to ", text)
    metrics = Api(cluster, wait_for_leader(cluster)).get_metrics()
    lateness_seconds = metrics['pipesort_last_job_lateness_seconds{kind="sort",state="succeeded"}']
    assert lateness_seconds == pytest.approx(status["lateness_seconds"])


def test_job_without_input_has_no_slack_and_fails_with_advice(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.run("generate", "input", "--records", 1000, "--replicas", 1)
    cluster.kill("worker", 1)
    cluster.run("sort", "input", "output", "--replicas", 1, "--job-id", "nightly", "--deadline", "1h", "--detach")
    cluster.wait_for_status("nightly", lambda status: status["phase"] == "waiting_for_input", "it waits")
    assert re.search(rb"at least .* left, DEADLINE AT RISK", cluster.run("status", "nightly").stdout)
    series = 'pipesort_job_remaining_is_lower_bound{job_id="nightly",kind="sort",owner="administrator"}'
    assert Api(cluster).get_metrics()[series] == 1

    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, input_wait_timeout="1s")
    cluster.start_process("coordinator", 0)
    assert "next step: bring back the workers" in cluster.run("wait", "nightly", expected_exit_code=EXIT_FAILED).stderr
    # The version of a worker that is down comes from the catalog.
    version = run_pipesort("--version").stdout.decode().split()[1]
    assert find_row(cluster.run("nodes").stdout, "worker-0")["VERSION"] == version
    nodes = cluster.run_json("nodes")
    assert {nodes["coordinator_version"], *(node["version"] for node in nodes["nodes"])} == {version}


def test_forecast_of_the_merge_counts_a_slow_link_that_has_to_stay(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, disk_bandwidth="10MB/s", link_bandwidth="100MB/s")
    cluster.run("generate", "input", "--records", 1_200_000, "--replicas", 1)
    cluster.throttle_link(1, "500kB/s")
    cluster.run("sort", "input", "output", "--replicas", 4, "--job-id", "sort", "--detach")
    # That link has to receive the three other ranges of 30 MB, which takes 180 s. The disks need 15 s for all.
    status = cluster.wait_for_status("sort", lambda status: status["remaining_seconds"] > 90, "the link is counted")
    assert status["phase"] == "exchange"
