"""Clients of put that are held at one step of their job."""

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
