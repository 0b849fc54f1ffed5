"""A repair checks all that it reports as checked, and no dataset or job holds up the repair of another."""

import os
import subprocess

import pytest
from harness.api import Api
from harness.corruption import corrupt_file, flip_byte
from harness.exports import count_started_tasks, wait_for_tasks
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records
from harness.small_disks import use_small_disks
from harness.stored_files import count_read_bytes, get_condition, list_data_files, set_repair_delay, wait_for_repair_job
from harness.waiting import wait_until

RECORDS = make_records(60_000)
BLOCKING_BANDWIDTH = "10kB/s"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=4, disks=1, failure_timeout="3s")


def put_on_workers(cluster, name, node_indexes, *options):
    other_workers = [f"worker-{index}" for index in range(4) if index not in node_indexes]
    cluster.put_bytes(name, RECORDS, *options)
    for worker in other_workers:
        cluster.run("nodes", "drain", worker)
    job = Api(cluster).call("POST", "/v1/jobs", {"repair": {"datasets": [name]}})
    cluster.run("wait", job["job_id"])
    for worker in other_workers:
        cluster.run("nodes", "undrain", worker)


def has_open_data_file(cluster, node_index):
    return any(target.endswith(".dat") for target in cluster.list_descriptors("worker", node_index).values())


def start_blocked_scrub(cluster, node_index):
    cluster.throttle(node_index, 0, BLOCKING_BANDWIDTH)
    cluster.run("repair", "--scrub", "--job-id", "scrub", "--detach")
    wait_until(lambda: has_open_data_file(cluster, node_index), "the worker reads its files")


def test_scrub_repeats_the_task_of_a_restarted_worker(cluster):
    cluster.put_bytes("data", RECORDS)
    path = list_data_files(cluster, 1)[0]
    flip_byte(path, path.stat().st_size - 1)
    start_blocked_scrub(cluster, 1)
    cluster.kill("worker", 1)
    cluster.throttle(1, 0, "1GB/s")
    cluster.start()
    assert "replicas_restored" in cluster.run_json("wait", "scrub")["counters"]


def test_disk_that_returns_during_a_scrub_is_not_taken_for_bad(start_cluster):
    cluster = start_cluster(nodes=2, disks=2)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    cluster.configure("worker", 0, io_timeout="2s")
    cluster.restart("worker", 0)
    cluster.set_disk_fault(0, 0, "hang")
    start_blocked_scrub(cluster, 1)
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][0]["failure"], "the disk has failed")
    cluster.set_disk_fault(0, 0, "none")
    wait_until(lambda: not cluster.list_nodes()["worker-0"]["disks"][0]["failure"], "the disk has returned")
    cluster.throttle(1, 0, "1GB/s")
    cluster.run("wait", "scrub")
    assert get_condition(cluster) == ("healthy", 0)


def start_scrub_of_second_dataset(cluster, repair_delay):
    """The scrub has finished `data` on workers 0 to 2, and waits for `older` on worker 3."""
    put_on_workers(cluster, "older", [3], "--replicas", 1)
    put_on_workers(cluster, "data", [0, 1, 2])
    set_repair_delay(cluster, repair_delay)
    start_blocked_scrub(cluster, 3)


def test_scrub_repairs_a_loss_in_a_dataset_that_it_has_finished(cluster):
    start_scrub_of_second_dataset(cluster, repair_delay="1h")
    cluster.kill_workers_and_wait(0)
    cluster.throttle(3, 0, "1GB/s")
    cluster.run("wait", "scrub")
    assert get_condition(cluster) == ("healthy", 1)


def test_running_scrub_is_interrupted_by_a_repair(cluster):
    start_scrub_of_second_dataset(cluster, repair_delay="1s")
    cluster.kill_workers_and_wait(0)
    cluster.wait_for_status("scrub", lambda status: "scrub_interrupted" in status["counters"], "it is interrupted")
    cluster.throttle(3, 0, "1GB/s")
    assert "replicas_restored" not in cluster.run_json("wait", "scrub")["counters"]
    assert get_condition(cluster) == ("healthy", 1)


def test_new_leader_continues_a_scrub_after_its_finished_datasets(cluster):
    start_scrub_of_second_dataset(cluster, repair_delay="1h")
    cluster.throttle(0, 0, BLOCKING_BANDWIDTH)
    cluster.restart("coordinator", 0)
    cluster.throttle(3, 0, "1GB/s")
    cluster.run("wait", "scrub", timeout_seconds=50)


def test_queued_scrub_does_not_prevent_a_repair(cluster):
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS)
    cluster.throttle(3, 0, BLOCKING_BANDWIDTH)
    cluster.run("verify", "data", "--detach")
    cluster.run("repair", "--scrub", "--job-id", "scrub", "--detach")
    cluster.kill_workers_and_wait(0)
    wait_until(lambda: b"auto-repair-" in cluster.run("jobs").stdout, "a repair is queued", 30)
    cluster.throttle(3, 0, "1GB/s")
    assert "replicas_restored" not in cluster.run_json("wait", "scrub")["counters"]
    assert get_condition(cluster) == ("healthy", 1)


def test_malformed_import_fails_only_its_own_repair(cluster):
    cluster.put_bytes("data", RECORDS)
    line = b"x" * 99 + b"\n"
    cluster.write_import_file(3, 0, "feed", line * 5000 + b"x" * 100 + line * 5000)
    cluster.run("import", "feed", "--glob", "feed")
    cluster.run("nodes", "drain", "worker-3")
    cluster.kill_workers_and_wait(0)
    assert "dataset feed" in cluster.run("repair", expected_exit_code=EXIT_FAILED).stderr
    cluster.kill_workers_and_wait(1, 3)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_unrecoverable_dataset_fails_no_automatic_repair_or_retirement(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS)
    cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "lost", "--glob", "part")
    cluster.kill_workers_and_wait(0)
    wait_until(lambda: get_condition(cluster) == ("healthy", 1), "the dataset is repaired")
    cluster.run("wait", wait_for_repair_job(cluster))
    cluster.run("nodes", "retire", "worker-1")
    assert "dataset lost" in cluster.run("repair", expected_exit_code=EXIT_FAILED).stderr


def exhaust_inodes(disk):
    assert os.path.ismount(disk)
    status = os.statvfs(disk)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={status.f_files - status.f_ffree}", disk], check=True)


@pytest.mark.parametrize("job", [["repair", "--scrub"], ["sort", "input", "copy", "--partition-like", "data"]])
def test_rebuild_avoids_a_disk_that_refuses_files_in_spite_of_free_bytes(start_cluster, job):
    with use_small_disks(start_cluster(nodes=6, disks=2, threads=1)) as cluster:
        cluster.run("generate", "input", "--records", 1_000_000)
        cluster.run("sort", "input", "data")
        disk = cluster.list_disks(1)[0]
        if "repair" in job:
            assert any([corrupt_file(path) for path in disk.glob("data/*/*.dat")])
        # The worker creates these after the commit, and the limit cannot be set below the inodes in use.
        for directory in disk.glob("data/*"):
            wait_until((directory / "published").exists, f"{directory} is published")
        exhaust_inodes(disk)
        cluster.run(*job)
        assert get_condition(cluster) == ("healthy", 2)


def test_new_leader_continues_a_scrub_inside_a_dataset(cluster):
    cluster.put_bytes("data", RECORDS)
    start_blocked_scrub(cluster, 3)
    file_bytes = sum(path.stat().st_size for path in list_data_files(cluster, 0))

    def has_read_its_files(status):
        return any(int(disk["bytes_read"]) >= file_bytes for disk in status["nodes"][0]["disks"])

    cluster.wait_for_status("scrub", has_read_its_files, "worker-0 has read its files")
    cluster.restart("coordinator", 0)
    cluster.throttle(3, 0, "1GB/s")
    assert not has_read_its_files(cluster.run_json("wait", "scrub"))


def test_new_leader_continues_the_record_check_of_a_scrub(cluster):
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "data", "--parity")
    cluster.run("rm", "input")
    cluster.run("repair", "--scrub", "--job-id", "reference")
    # The last task of each worker checks records. bytes_read cannot identify that step, because it omits the reads that
    # a worker serves to its peers after its own last report.
    task_counts = [count_started_tasks(cluster, node_index, "reference") for node_index in range(3)]
    cluster.throttle(3, 0, "400kB/s")
    cluster.run("repair", "--scrub", "--job-id", "scrub", "--detach")
    wait_until(lambda: count_started_tasks(cluster, 0, "scrub") == task_counts[0], "the record check has started")
    cluster.wait_for_status("scrub", lambda status: status["progress"] > 0.7, "3 of 4 partitions have been read")
    for node_index, task_count in enumerate(task_counts):
        wait_for_tasks(cluster, node_index, "scrub", task_count - 1)
    cluster.throttle(3, 0, BLOCKING_BANDWIDTH)
    cluster.restart("coordinator", 0)
    if cluster.run_json("status", "scrub")["state"] == "succeeded":
        pytest.skip("the scrub has ended before the failover")
    cluster.throttle(3, 0, "1GB/s")
    assert count_read_bytes(cluster.run_json("wait", "scrub")) < len(RECORDS) / 2


def test_next_scrub_reads_all_files_again(cluster):
    cluster.put_bytes("data", RECORDS)
    cluster.run("repair", "--scrub")
    flip_byte(list_data_files(cluster, 0)[0], 7)
    assert "replicas_restored" in cluster.run_json("repair", "--scrub")["counters"]


QUEUES_BEHIND_SCRUB = pytest.mark.xfail(strict=True, reason="without a reserve, only a deadline preempts a scrub")


@pytest.mark.parametrize(
    "options", [["--priority", 1, "--deadline", "1ms"], pytest.param([], marks=QUEUES_BEHIND_SCRUB)]
)
def test_job_overtakes_a_scrub_without_a_memory_reserve(start_cluster, options):
    cluster = start_cluster(nodes=4, disks=1, memory="64MiB")
    put_on_workers(cluster, "older", [3], "--replicas", 1)
    put_on_workers(cluster, "data", [0, 1, 2])
    start_blocked_scrub(cluster, 3)
    cluster.run("verify", "data", "--job-id", "verify", "--detach", *options)

    def has_succeeded():
        return cluster.run_json("status", "verify")["state"] == "succeeded"

    wait_until(has_succeeded, "the job has succeeded", 60 if options else 5)


def test_deadlines_preempt_a_repair_only_once(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, memory="64MiB")
    put_on_workers(cluster, "data", [3], "--replicas", 1)
    put_on_workers(cluster, "other", [0, 1, 2])
    cluster.throttle(3, 0, BLOCKING_BANDWIDTH)
    cluster.run("nodes", "drain", "worker-3")
    cluster.run("repair", "--job-id", "repair", "--detach")
    for job_id, options in (("first", []), ("second", ["--detach"])):
        cluster.wait_for_status("repair", lambda status: status["state"] == "running", "it runs")
        cluster.run("verify", "other", "--job-id", job_id, "--priority", 1, "--deadline", "1ms", *options)
    cluster.wait_for_status(
        "second", lambda status: status["state"] != "queued" or status["elapsed_seconds"] > 3, "it is late"
    )
    cluster.throttle(3, 0, "1GB/s")
    cluster.run("wait", "second")
    assert cluster.run_json("wait", "repair")["counters"]["job_preempted"] == 1
