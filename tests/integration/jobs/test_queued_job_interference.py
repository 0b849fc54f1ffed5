"""A queued or invalid job does not delay, fail or undo the jobs that are submitted after it."""

import signal

import pytest

from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.cluster import is_stopped
from harness.exports import list_export_directories, list_exported_files
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_INVALID_INPUT
from harness.puts import wait_for_phase
from harness.records import make_records
from harness.waiting import wait_until


@pytest.fixture
def cluster_with_excluded_export(start_cluster, tmp_path):
    """The queue has an export that waits for an import from a hung root."""
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("data", make_records(100))
    (tmp_path / "backing").mkdir()
    with mount_bindfs(tmp_path / "backing", tmp_path / "root") as daemon:
        cluster.configure("worker", 0, import_roots=[str(tmp_path / "root")], io_timeout="1h")
        cluster.restart("worker", 0)
        daemon.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(daemon.pid), "the FUSE daemon has stopped")
        cluster.run("import", "raw", "--glob", "night/*", "--detach")
        cluster.run("export", "data", "report", "--replace", "--job-id", "export", "--detach")
        yield cluster


@requires_fuse
def test_sort_runs_while_an_export_waits_for_a_hung_import(cluster_with_excluded_export):
    cluster = cluster_with_excluded_export
    cluster.run("sort", "data", "sorted")
    assert cluster.run_json("status", "export")["state"] == "queued"


@requires_fuse
def test_import_does_not_overtake_an_export_after_a_large_job_has(cluster_with_excluded_export):
    cluster = cluster_with_excluded_export
    start_blocking_job(cluster)
    assert cluster.run_json("import", "later", "--glob", "night/*", "--detach")["state"] == "queued"


def test_sort_preempts_an_import_that_excludes_an_earlier_export(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, disk_bandwidth="500MB/s")
    cluster.put_bytes("data", make_records(100))
    cluster.write_import_file(0, 0, "archive/part-0", make_records(600_000))
    cluster.throttle_workers("1MB/s")
    cluster.run("import", "archive", "--glob", "archive/*", "--parity", "--job-id", "import", "--detach")
    wait_for_phase(cluster, "import", "copy")
    cluster.run("export", "data", "report", "--replace", "--priority", 10, "--detach")
    cluster.run("sort", "data", "sorted", "--priority", 10, "--deadline", "1s", "--job-id", "sort", "--detach")
    cluster.wait_for_status("import", lambda status: "job_preempted" in status["counters"], "the import is preempted")
    cluster.throttle_workers("500MB/s")
    cluster.run("wait", "sort")


def test_invalid_request_behind_a_writer_does_not_refuse_a_later_export(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    for name in ("history", "feed"):
        cluster.put_bytes(name, make_records(100))
    start_blocking_job(cluster)
    merge_arguments = ["sort", "history", "feed", "history", "--replace", "--detach"]
    cluster.run(*merge_arguments)
    cluster.run(*merge_arguments, "--replicas", 1000, expected_exit_code=EXIT_INVALID_INPUT)
    cluster.run("export", "history", "night", "--job-id", "export", "--detach")
    end_blocking_job(cluster)
    cluster.run("wait", "export")


@pytest.mark.parametrize(
    "arguments", [["current/night"], ["latest"], ["current", "--older-than", "0s"]], ids=["parent", "itself", "age"]
)
def test_export_does_not_undo_a_later_unexport_through_a_symbolic_link(start_cluster, arguments):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("data", make_records(100))
    cluster.run("export", "data", "2027/night")
    for root in cluster.directory.glob("worker-*/disk-0/export"):
        (root / "current").symlink_to("2027")
        (root / "latest").symlink_to("2027/night")
    start_blocking_job(cluster)
    cluster.run("export", "data", "2027/night", "--replace", "--detach", "--job-id", "earlier")
    cluster.run("unexport", *arguments, "--detach", "--job-id", "later")
    end_blocking_job(cluster)
    cluster.run("wait", "earlier", expected_exit_code=None)
    cluster.run("wait", "later")
    assert list_exported_files(list_export_directories(cluster, "2027/night")) == []
