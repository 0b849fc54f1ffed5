"""Clients of put that are held at one step of their job."""

import threading
from contextlib import ExitStack, contextmanager

from harness.api_proxy import run_api_proxy
from harness.program import EXIT_CANCELLED, Invocation
from harness.waiting import wait_until


def wait_for_phase(cluster, job_id, phase):
    """The job need not exist yet."""

    def has_phase():
        return cluster.run_json("status", job_id, expected_exit_code=None).get("phase") == phase

    wait_until(has_phase, f"job {job_id} has phase={phase}")


def start_stream_put(cluster, name, job_id, *options):
    """Returns a client that has submitted its job, and waits for stdin."""
    client = cluster.spawn("put", name, "-", "--job-id", job_id, *options)
    wait_for_phase(cluster, job_id, "upload")
    return client


def start_parity_put(cluster, name, path, job_id):
    """Returns a client that has requested the commit of a job that waits for the memory of a blocking job."""
    client = cluster.spawn("put", name, path, "--job-id", job_id, "--parity", "--replace")
    wait_for_phase(cluster, job_id, "waiting_to_encode")
    return client


@contextmanager
def hold_upload_reservation(cluster, tmp_path, records):
    """Runs a put that reserves space but writes nothing, and cancels it on exit.

    A job is rightly refused once the files of the upload have taken the space, which they do when they are created.
    """
    (tmp_path / "feed").write_bytes(records)
    allocation, cancellation = threading.Event(), threading.Event()

    def handle_request(method, path, forward_request):
        if path.endswith("/allocations"):
            allocation.set()
            cancellation.wait()
        return forward_request()

    with run_api_proxy(cluster, handle_request) as config_path, ExitStack() as teardown:
        teardown.callback(cancellation.set)
        upload = Invocation(["put", "feed", tmp_path / "feed", "--job-id", "upload"], config_path)
        teardown.callback(upload.process.kill)
        wait_until(allocation.is_set, "the upload is submitted")
        cluster.wait_for_status("upload", lambda status: status["state"] == "running", "the upload runs")
        yield
        cluster.run("cancel", "upload")
        cancellation.set()
        upload.wait(EXIT_CANCELLED)
