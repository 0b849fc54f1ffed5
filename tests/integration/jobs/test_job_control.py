"""Job IDs, cancellation, priorities, and races between clients."""

import signal
import time

import pytest

from harness.api import Api
from harness.program import EXIT_CANCELLED, EXIT_INVALID_INPUT, EXIT_REFUSED, EXIT_UNAVAILABLE
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(50_000)


@pytest.fixture
def blocked_cluster(start_cluster):
    """Has the dataset "input", whose sort takes minutes until unblock_disks() is called."""
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", RECORDS)
    for node_index in range(2):
        cluster.set_disk_fault(node_index, 0, "hang")
    return cluster


def unblock_disks(cluster):
    for node_index in range(2):
        cluster.set_disk_fault(node_index, 0, "none")


def start_sort(cluster, job_id, *arguments):
    cluster.run("sort", "input", job_id, "--job-id", job_id, "--detach", *arguments)


def wait_until_running(cluster, job_id):
    wait_until(lambda: (job_id, "running") in list_job_states(cluster).items(), f"job {job_id} runs")


def list_job_states(cluster):
    return {job["job_id"]: job["state"] for job in cluster.run_json("jobs")["jobs"]}


def test_same_job_id_returns_the_earlier_result(cluster):
    cluster.put_bytes("input", RECORDS)
    first = cluster.run_json("sort", "input", "output", "--job-id", "repeated")
    manifest = cluster.run_json("manifest", "output")
    assert cluster.run_json("sort", "input", "output", "--job-id", "repeated") == first
    assert cluster.run_json("manifest", "output") == manifest


def test_same_job_id_with_other_arguments_is_an_error(cluster):
    cluster.run("generate", "first", "--records", 1, "--job-id", "reused")
    invocation = cluster.run("generate", "second", "--records", 1, "--job-id", "reused", expected_exit_code=None)
    assert invocation.exit_code in (EXIT_INVALID_INPUT, EXIT_REFUSED)
    assert list(cluster.list_datasets()) == ["first"]


@pytest.mark.core
def test_one_of_several_jobs_for_a_name_wins(cluster):
    inputs = [make_records(1000, seed=seed) for seed in range(4)]
    for index, data in enumerate(inputs):
        cluster.put_bytes(f"input-{index}", data)
    clients = [cluster.spawn("sort", f"input-{index}", "output") for index in range(4)]
    exit_codes = [client.wait(expected_exit_code=None).exit_code for client in clients]
    assert sorted(exit_codes) == [0] + 3 * [EXIT_REFUSED]
    assert cluster.get_bytes("output") == sort_records(inputs[exit_codes.index(0)])


@pytest.mark.core
def test_cancel_racing_with_commit_has_one_outcome(cluster):
    cluster.put_bytes("input", RECORDS)
    sort_seconds = cluster.run_json("sort", "input", "timed")["elapsed_seconds"]
    for attempt in range(12):
        job_id = f"race-{attempt}"
        start_sort(cluster, job_id)
        # The delays sweep the cancellation across the job. Every outcome is checked, whatever the timing.
        time.sleep(sort_seconds * attempt / 10)
        was_cancelled = cluster.run("cancel", job_id, expected_exit_code=None).exit_code == 0
        cluster.run("wait", job_id, expected_exit_code=EXIT_CANCELLED if was_cancelled else 0)
        assert (job_id in cluster.list_datasets()) != was_cancelled
        if not was_cancelled:
            assert_same_records(cluster.get_bytes(job_id), sort_records(RECORDS))


@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGINT, EXIT_UNAVAILABLE), (signal.SIGKILL, -9)])
def test_job_outlives_its_client(blocked_cluster, signal_number, exit_code):
    arguments = ["sort", "input", "output", "--job-id", "nightly"]
    client = blocked_cluster.spawn(*arguments)
    wait_until_running(blocked_cluster, "nightly")
    client.process.send_signal(signal_number)
    client.wait(expected_exit_code=exit_code)
    unblock_disks(blocked_cluster)
    blocked_cluster.run(*arguments)
    assert_same_records(blocked_cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.core
def test_cancelled_jobs_leave_nothing(blocked_cluster):
    input_files = set(blocked_cluster.list_managed_files())
    client = blocked_cluster.spawn("sort", "input", "output", "--job-id", "active", "--json")
    wait_until_running(blocked_cluster, "active")
    start_sort(blocked_cluster, "waiting")
    for job_id in ("waiting", "active"):
        assert blocked_cluster.run_json("cancel", job_id)["state"] == "cancelled"
    assert client.wait(expected_exit_code=EXIT_CANCELLED).parse_json()["state"] == "cancelled"
    unblock_disks(blocked_cluster)
    blocked_cluster.run("verify", "input")
    assert list(blocked_cluster.list_datasets()) == ["input"]
    wait_until(lambda: set(blocked_cluster.list_managed_files()) <= input_files, "only the input's files remain")


def test_higher_priority_leaves_the_queue_first(blocked_cluster):
    start_sort(blocked_cluster, "active")
    wait_until_running(blocked_cluster, "active")
    start_sort(blocked_cluster, "small")
    start_sort(blocked_cluster, "nightly", "--priority", 10)
    unblock_disks(blocked_cluster)
    blocked_cluster.run("wait", "small")
    assert list_job_states(blocked_cluster)["nightly"] == "succeeded"
    datasets = blocked_cluster.list_datasets()
    assert datasets["nightly"]["created_unix_ms"] < datasets["small"]["created_unix_ms"]


def test_deadline_reports_risk_without_ending_the_job(blocked_cluster):
    start_sort(blocked_cluster, "late", "--deadline", "1ms")
    blocked_cluster.wait_for_status("late", lambda status: status["deadline_at_risk"], "the deadline is at risk")
    unblock_disks(blocked_cluster)
    blocked_cluster.run("wait", "late")


def test_removing_the_input_does_not_disturb_its_sort(blocked_cluster):
    start_sort(blocked_cluster, "output")
    wait_until_running(blocked_cluster, "output")
    assert blocked_cluster.run("rm", "input", expected_exit_code=None).exit_code in (0, EXIT_REFUSED)
    unblock_disks(blocked_cluster)
    blocked_cluster.run("wait", "output")
    assert_same_records(blocked_cluster.get_bytes("output"), sort_records(RECORDS))


def test_repeated_removal_spares_a_later_dataset_of_that_name(cluster):
    cluster.put_bytes("name", RECORDS)
    path = f"/v1/datasets/name?dataset_id={cluster.list_datasets()['name']['dataset_id']}"
    Api(cluster).call("DELETE", path)
    cluster.put_bytes("name", RECORDS)
    Api(cluster).call("DELETE", path)
    assert cluster.get_bytes("name") == RECORDS


def test_reader_keeps_its_generation_through_replace_and_remove(cluster):
    data = make_records(1_000_000)
    cluster.put_bytes("data", data)
    reader = cluster.spawn("get", "data", "-", bufsize=0)
    first_bytes = reader.process.stdout.read(100)
    cluster.put_bytes("data", RECORDS, "--replace")
    cluster.run("rm", "data")
    assert_same_records(first_bytes + reader.wait().stdout, data)
    wait_until(lambda: not cluster.list_managed_files(), "both generations are deleted")


def test_interrupted_put_creates_nothing(cluster):
    client = cluster.spawn("put", "input", "-", "--job-id", "interrupted")
    client.process.stdin.write(RECORDS)
    wait_until_running(cluster, "interrupted")
    client.process.send_signal(signal.SIGINT)
    wait_until(lambda: list_job_states(cluster)["interrupted"] == "cancelled", "the job is cancelled")
    client.wait(expected_exit_code=EXIT_CANCELLED)
    assert cluster.list_datasets() == {}
    wait_until(lambda: not cluster.list_managed_files(), "the uploaded files are deleted")
