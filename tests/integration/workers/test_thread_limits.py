"""A worker that reaches its limit of threads or descriptors fails no protected job, and works again afterwards."""

import json
import os
import resource
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster_directory import read_start_ticks
from harness.api_proxy import run_api_proxy
from harness.program import BINARY, EXIT_FAILED, run_pipesort
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import get_condition, set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records(200_000)


def restart_as_unprivileged_user(cluster, worker_index):
    """Returns a function that sets the worker's RLIMIT_NPROC, which does not apply to root."""
    user_id = 60000 + os.getpid() % 4000
    setpriv = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
    kill_limited_worker(cluster, worker_index)
    entry = cluster.get_process("worker", worker_index)
    directory = Path(entry["config"]).parent
    # In the directory of a running process, chown could fail on a temporary file.
    os.chown(cluster.directory, user_id, user_id)
    subprocess.run(["chown", "-R", f"{user_id}:{user_id}", directory, cluster.directory / "credentials"], check=True)
    with open(entry["log"], "ab") as log:
        command = [*setpriv, BINARY, "worker", "--config", entry["config"]]
        pid = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, start_new_session=True).pid
    path = cluster.directory / "cluster.json"
    table = json.loads(path.read_text())
    table["processes"][table["processes"].index(entry)].update(pid=pid, start_ticks=read_start_ticks(pid))
    path.write_text(json.dumps(table))
    wait_until(lambda: cluster.list_nodes()[f"worker-{worker_index}"]["state"] == "up", "the worker is up")

    def set_thread_limit(count):
        subprocess.run([*setpriv, "prlimit", f"--pid={pid}", f"--nproc={count}:"], check=True)

    return set_thread_limit


def kill_limited_worker(cluster, worker_index):
    assert cluster.is_running("worker", worker_index)
    cluster.kill("worker", worker_index)
    cluster.wait_until_down(worker_index)


def put_with_fault_before_commit(cluster, inject_fault, *options):
    input_path = cluster.directory / "input.dat"
    input_path.write_bytes(RECORDS)

    def handle_request(method, path, forward_request):
        if path.split("?")[0].endswith("/commit"):
            inject_fault()
        return forward_request()

    with run_api_proxy(cluster, handle_request) as client_config:
        run_pipesort("put", "data", input_path, *options, client_config=client_config)


def start_sort_with_thread_limit(start_cluster, *options):
    """Worker 1 cannot create threads from its merge on. Returns the cluster and the function that sets its limit."""
    cluster = start_cluster(nodes=3, disks=1, threads=1, failure_timeout="3s", disk_bandwidth="20MB/s")
    set_thread_limit = restart_as_unprivileged_user(cluster, 1)
    cluster.put_bytes("input", RECORDS)
    cluster.throttle_workers("3MB/s")
    cluster.run("sort", "input", "data", *options, "--job-id", "sort", "--detach")
    log_path = cluster.directory / "worker-1" / "worker.log"
    deadline = time.monotonic() + 60
    while "merge_started" not in log_path.read_text() and time.monotonic() < deadline:
        time.sleep(0.002)
    set_thread_limit(1)
    return cluster, set_thread_limit


def test_sort_with_parity_survives_a_brief_thread_limit(start_cluster):
    cluster, set_thread_limit = start_sort_with_thread_limit(start_cluster, "--parity")
    time.sleep(2)
    set_thread_limit(4000)
    try:
        cluster.wait_for_status("sort", lambda status: status["state"] == "succeeded", "the sort has succeeded")
    finally:
        kill_limited_worker(cluster, 1)
    assert_same_records(cluster.get_bytes("data"), sort_records(RECORDS))


def test_worker_serves_reads_after_a_thread_limit(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, threads=1)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    set_thread_limit = restart_as_unprivileged_user(cluster, 0)
    cluster.get_bytes("data")
    set_thread_limit(1)
    cluster.run("get", "data", "-", expected_exit_code=None)
    set_thread_limit(4000)
    # A change of the catalog that arrives during the limit makes the worker register again.
    wait_until(lambda: cluster.run("get", "data", "-", expected_exit_code=None).exit_code == 0, "the read succeeds")
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_worker_without_threads_says_so_and_returns_when_it_gets_some(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, threads=1, failure_timeout="3s")
    set_thread_limit = restart_as_unprivileged_user(cluster, 1)
    cluster.put_bytes("input", RECORDS)
    cluster.put_bytes("obsolete", RECORDS)
    set_thread_limit(1)
    # Each worker gets the new version of the catalog, and needs threads to store it and to delete its files.
    cluster.run("rm", "obsolete")
    cluster.wait_until_down(1)
    log = (cluster.directory / "worker-1" / "worker.log").read_text()
    assert "worker_waits_for_threads" in log and "kernel.pid_max" in log
    assert cluster.is_running("worker", 1)

    set_thread_limit(4000)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "the worker is up")
    status = cluster.run_json("sort", "input", "output")
    assert len(status["nodes"]) == 3
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    kill_limited_worker(cluster, 1)


@pytest.mark.parametrize("node_count, options", [(2, []), (3, ["--replicas", 3]), (3, ["--parity"])],
                         ids=["default", "replicas", "parity"])
def test_put_that_needs_every_domain_survives_a_holder_without_threads(start_cluster, node_count, options):
    cluster = start_cluster(nodes=node_count, disks=1, threads=1, failure_timeout="3s")
    set_thread_limit = restart_as_unprivileged_user(cluster, 1)
    put_with_fault_before_commit(cluster, lambda: set_thread_limit(1), *options)
    kill_limited_worker(cluster, 1)
    cluster.start()
    cluster.run("repair")
    assert get_condition(cluster)[0] == "healthy"
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("options", [[], ["--parity"]], ids=["replicas", "parity"])
def test_put_survives_a_holder_without_descriptors(start_cluster, options):
    cluster = start_cluster(nodes=5, disks=1, threads=1, failure_timeout="3s")
    pid = cluster.get_process("worker", 1)["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    put_with_fault_before_commit(
        cluster, lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1])), *options
    )
    kill_limited_worker(cluster, 1)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("replica_count, verify_exit_code", [(1, EXIT_FAILED), (2, 0)])
def test_descriptor_limit_leaves_no_replica_marked_as_bad(start_cluster, replica_count, verify_exit_code):
    # A worker without descriptors could not reconnect after a timeout.
    cluster = start_cluster(nodes=3, disks=1, threads=1, failure_timeout="120s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", RECORDS, "--replicas", replica_count)
    pid = cluster.get_process("worker", 1)["pid"]
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    cluster.run("verify", "data", expected_exit_code=verify_exit_code)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: get_condition(cluster)[0] == "healthy", "the worker has reported its intact replicas")
    cluster.run("sort", "data", "output")


class JobFailedError(Exception):
    pass


@contextmanager
def require_job_success(cluster):
    """Tells a failure of the job from one of the set-up. Worker 1 has the limit."""
    try:
        yield
    except AssertionError as error:
        raise JobFailedError from error
    finally:
        kill_limited_worker(cluster, 1)


# The worker may still have an idle thread for the confirmation.
NEEDS_CONFIRMATION = pytest.mark.xfail(strict=True, raises=JobFailedError, reason="the commit needs that replica")


@pytest.mark.xfail(strict=True, raises=JobFailedError, reason="each encoding needs the worker while it is up")
@pytest.mark.slow
def test_sort_with_parity_on_three_workers_survives_a_lasting_thread_limit(start_cluster):
    cluster, _ = start_sort_with_thread_limit(start_cluster, "--parity")
    cluster.throttle_workers("1GB/s")
    with require_job_success(cluster):
        cluster.wait_for_status("sort", lambda status: status["state"] == "succeeded", "the sort has succeeded")


@NEEDS_CONFIRMATION
def test_put_of_one_copy_survives_a_holder_without_threads(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, threads=1, failure_timeout="3s")
    set_thread_limit = restart_as_unprivileged_user(cluster, 1)
    with require_job_success(cluster):
        put_with_fault_before_commit(cluster, lambda: set_thread_limit(1), "--replicas", 1)


@NEEDS_CONFIRMATION
def test_import_with_replicas_survives_a_source_without_threads(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, threads=1, failure_timeout="3s")
    cluster.write_import_file(1, 0, "part", RECORDS[:10_000])
    set_thread_limit = restart_as_unprivileged_user(cluster, 1)
    cluster.throttle_workers("1kB/s", [0, 2])
    cluster.run("import", "data", "--glob", "part", "--replicas", 2, "--job-id", "import", "--detach")
    cluster.wait_for_status(
        "import",
        lambda status: status["state"] == "succeeded" or cluster.list_scratch_files(0) or cluster.list_scratch_files(2),
        "the copy has begun",
    )
    set_thread_limit(1)
    cluster.throttle_workers("1GB/s")
    with require_job_success(cluster):
        cluster.run("wait", "import")
