"""The position of a sort in its first round, for faults that must hit one pass. It does not depend on rates."""

from harness.attempts import MissedTriggerError

# The scan is complete, and the output has begun.
SECOND_PASS = 1.02


def count_passes(status):
    """Returns the scanned plus the merged fraction of the records, in [0, 2]."""
    if status["state"] == "succeeded":
        return 2
    record_count = sum(node["scanned_record_count"] + node["output_record_count"] for node in status["nodes"])
    return record_count / max(1, status["record_count"])


def wait_for_passes(cluster, job_id, pass_count):
    """Returns the first status of the job that is beyond `pass_count`."""
    return cluster.wait_for_status(job_id, lambda status: count_passes(status) > pass_count, f"passes > {pass_count}")


def kill_worker_within_passes(cluster, job_id, worker_index, max_pass_count):
    """Raises MissedTriggerError unless the first round is still below `max_pass_count` after the kill."""
    cluster.kill("worker", worker_index)
    status = cluster.run_json("status", job_id)
    if status["recovery_round_count"] > 0 or count_passes(status) > max_pass_count:
        raise MissedTriggerError(f"pass_count={count_passes(status)} after the kill, expected at most {max_pass_count}")
