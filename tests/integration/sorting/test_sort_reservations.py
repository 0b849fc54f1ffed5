"""A sort that is admitted on nearly full disks survives the same faults as any other."""

import shutil
from contextlib import ExitStack

import pytest
from harness.api import Api
from harness.program import EXIT_REFUSED
from harness.puts import hold_upload_reservation
from harness.records import make_records
from harness.small_disks import resize_disk, set_free_space, use_small_disks
from harness.sort_passes import SECOND_PASS, wait_for_passes
from harness.waiting import wait_until

JOB_ID = "nightly"


@pytest.fixture
def start_small_cluster(start_cluster):
    with ExitStack() as teardown:
        options = {"disks": 1, "memory": "128MiB", "failure_timeout": "3s"}
        yield lambda nodes: teardown.enter_context(use_small_disks(start_cluster(nodes=nodes, **options)))


def get_reserved_bytes(cluster, *arguments):
    return cluster.run_json("sort", *arguments, "--dry-run")["reserved_bytes_per_node"]


def start_sort(cluster, *arguments, free_space_factor=1.02):
    set_free_space(cluster, free_space_factor * get_reserved_bytes(cluster, *arguments))
    cluster.throttle_workers("15MB/s")
    cluster.run("sort", *arguments, "--job-id", JOB_ID, "--detach")


def finish_sort(cluster, name):
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=180)["counters"]
    assert not {"task_failed", "parity_reduced", "dataset_degraded"} & set(counters)
    cluster.run("verify", name)
    return counters


@pytest.mark.parametrize("loss_count", [1, 2])
def test_parity_is_encoded_again_after_losses(start_small_cluster, loss_count):
    cluster = start_small_cluster(5)
    cluster.run("generate", "history", "--records", 3_000_000, "--parity")
    start_sort(cluster, "history", "history", "--replace")
    wait_for_passes(cluster, JOB_ID, SECOND_PASS)
    cluster.kill("worker", 1)
    if loss_count == 2:
        cluster.wait_for_status(JOB_ID, lambda status: "recovery_round" in status["counters"], "round 2 has started")
        cluster.kill("worker", 3)
    finish_sort(cluster, "history")


def test_sort_stays_admitted_through_a_loss_and_a_failover_during_its_sample(start_small_cluster):
    cluster = start_small_cluster(8)
    cluster.run("generate", "history", "--records", 1_500_000, "--parity")
    set_free_space(cluster, 1.03 * get_reserved_bytes(cluster, "history", "history", "--replace"))
    cluster.throttle_workers("1kB/s")
    cluster.run("sort", "history", "history", "--replace", "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "sample", "the sort samples")
    cluster.kill("coordinator", 0)
    cluster.kill("worker", 6)
    cluster.throttle_workers("1GB/s")
    cluster.start_process("coordinator", 0)
    assert "coordinator_failover" in finish_sort(cluster, "history")


def test_one_survivor_takes_a_whole_prescribed_partition(start_small_cluster):
    cluster = start_small_cluster(8)
    cluster.run("generate", "accounts", "--records", 100_000, "--seed", 5)
    cluster.run("sort", "accounts", "reference")
    cluster.run("generate", "input", "--records", 3_000_000)
    start_sort(cluster, "input", "output", "--partition-like", "reference")
    wait_for_passes(cluster, JOB_ID, 0)
    cluster.kill("worker", 1)
    assert "partitions_moved" in finish_sort(cluster, "output")


def test_small_failure_domain_needs_space_for_the_replicas_of_a_large_one(start_small_cluster):
    cluster = start_small_cluster(6)
    cluster.run("generate", "input", "--records", 2_000_000, "--replicas", 1)
    arguments = ["input", "output", "--replicas", 2]
    reserved_bytes = get_reserved_bytes(cluster, *arguments)
    cluster.stop()
    for index, domain in enumerate("aaaaab"):
        cluster.configure("worker", index, failure_domain=domain)
    cluster.start()
    set_free_space(cluster, 1.4 * reserved_bytes)
    assert "worker-5" in cluster.run("sort", *arguments, "--dry-run", expected_exit_code=EXIT_REFUSED).stderr
    set_free_space(cluster, 3.1 * reserved_bytes)
    assert not {"dataset_degraded", "replicas_copied"} & set(cluster.run_json("sort", *arguments)["counters"])


def test_slow_worker_is_left_out_although_the_runs_fill_the_disks(start_cluster):
    options = {"disks": 1, "memory": "64MiB", "disk_bandwidth": "10MB/s", "link_bandwidth": "40MB/s"}
    with use_small_disks(start_cluster(nodes=4, **options)) as cluster:
        cluster.throttle_workers("1GB/s")
        cluster.run("generate", "input", "--records", 4_000_000)
        arguments = ["input", "output", "--replicas", 1, "--exchange", "direct"]
        set_free_space(cluster, 1.02 * get_reserved_bytes(cluster, *arguments))
        cluster.throttle_workers("10MB/s")
        cluster.run("sort", *arguments, "--job-id", JOB_ID, "--detach")
        wait_for_passes(cluster, JOB_ID, 0.5)
        cluster.throttle_link(1, "200kB/s")
        cluster.wait_for_status(JOB_ID, lambda status: "member_slow" in status["counters"], "the worker is left out")
        assert finish_sort(cluster, "output")["member_slow"] == 1


def test_preempted_sort_keeps_its_space(start_small_cluster):
    cluster = start_small_cluster(3)
    cluster.run("generate", "input", "--records", 900_000)
    set_free_space(cluster, 189e6)
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    wait_for_passes(cluster, JOB_ID, 0)
    urgent_options = ["--priority", 5, "--deadline", "1s", "--job-id", "urgent", "--detach"]
    cluster.run("generate", "urgent", "--records", 2_200_000, *urgent_options)
    cluster.wait_for_status(JOB_ID, lambda status: "job_preempted" in status["counters"], "the sort is preempted")
    assert finish_sort(cluster, "output")["job_preempted"] == 1
    assert "not enough disk space" in cluster.run("wait", "urgent", expected_exit_code=EXIT_REFUSED).stderr


def test_sort_waits_for_the_reservation_of_an_upload(start_small_cluster, tmp_path):
    cluster = start_small_cluster(3)
    cluster.run("generate", "input", "--records", 300_000)
    set_free_space(cluster, 1.1 * get_reserved_bytes(cluster, "input", "output"))
    with hold_upload_reservation(cluster, tmp_path, make_records(450_000)):
        cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
        # A later job does not wait behind the sort.
        cluster.run("generate", "empty", "--records", 0)
        assert cluster.run_json("status", JOB_ID)["state"] == "queued"
    finish_sort(cluster, "output")


def test_repair_avoids_a_disk_that_an_upload_has_reserved(start_small_cluster):
    cluster = start_small_cluster(5)
    cluster.run("generate", "input", "--records", 300_000)
    set_free_space(cluster, 200e6)
    Api(cluster).call("POST", "/v1/jobs", {"job_id": "upload", "put": {"name": "feed", "expected_bytes": 100_000_000}})
    cluster.wait_for_status("upload", lambda status: status["state"] == "running", "the upload runs")
    disk = cluster.list_disks(1)[0]
    resize_disk(disk, shutil.disk_usage(disk).used + 30_000_000)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["disks"][0]["available_bytes"] < 31e6, "the space is reported")
    cluster.kill_workers_and_wait(0)
    cluster.run("repair")
    assert cluster.list_datasets()["input"]["health"] == "healthy"


def test_upload_cannot_take_the_space_for_a_second_loss(start_small_cluster, tmp_path):
    cluster = start_small_cluster(5)
    cluster.run("generate", "history", "--records", 1_000_000, "--parity")
    (tmp_path / "feed").write_bytes(make_records(400_000))
    set_free_space(cluster, 1.02 * get_reserved_bytes(cluster, "history", "output"))
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "history", "output", "--job-id", JOB_ID, "--detach")
    wait_for_passes(cluster, JOB_ID, 0)
    cluster.kill_workers_and_wait(1)
    cluster.wait_for_status(JOB_ID, lambda status: "recovery_round" in status["counters"], "round 2 has started")
    upload = cluster.spawn("put", "feed", tmp_path / "feed", "--job-id", "upload")
    wait_until(lambda: any(job["job_id"] == "upload" for job in cluster.run_json("jobs")["jobs"]), "it is submitted")
    cluster.throttle_workers("1GB/s")
    upload.wait(expected_exit_code=EXIT_REFUSED)


def test_admitted_sort_has_space_after_the_loss_of_a_failure_domain(start_small_cluster):
    cluster = start_small_cluster(9)
    cluster.stop()
    for index in range(9):
        cluster.configure("worker", index, failure_domain=f"host-{index // 3}")
    cluster.start()
    cluster.run("generate", "input", "--records", 12_000_000)
    start_sort(cluster, "input", "output", "--replicas", 2, free_space_factor=1.02)
    wait_for_passes(cluster, JOB_ID, 0)
    for index in range(3):
        cluster.kill("worker", index)
    finish_sort(cluster, "output")


def test_urgent_sort_keeps_its_precedence_while_it_waits_for_space(start_small_cluster, tmp_path):
    cluster = start_small_cluster(3)
    cluster.run("generate", "input", "--records", 300_000)
    set_free_space(cluster, 1.3 * get_reserved_bytes(cluster, "input", "output"))
    cluster.stop()
    cluster.throttle_workers("100kB/s")
    cluster.start()

    def is_running(job_id):
        return any(job["job_id"] == job_id and job["state"] == "running" for job in cluster.run_json("jobs")["jobs"])

    with hold_upload_reservation(cluster, tmp_path, make_records(450_000)):
        cluster.run("sort", "input", "output", "--job-id", "urgent", "--priority", 5, "--deadline", "5s", "--detach")
        cluster.run("verify", "input", "--detach")
        assert "space_wait" in cluster.run_json("status", "urgent")["counters"]
    wait_until(lambda: is_running("urgent"), "the urgent sort runs", timeout_seconds=15)
