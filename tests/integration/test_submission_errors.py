"""A submission fails only if it is invalid, and its exit code tells whether the job may be running."""

import time

import pytest
from harness.busy_queue import start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.program import EXIT_REFUSED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pending input is validated with the default key")
def test_sort_that_inherits_the_key_of_a_pending_input_is_queued(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    cluster.run("generate", "day", "--records", 1000)
    cluster.run("sort", "day", "accounts", "--key", "20:8")
    start_blocking_job(cluster)
    cluster.run("sort", "day", "day", "--replace", "--key", "20:8", "--detach")
    cluster.run("sort", "day", "aligned", "--partition-like", "accounts", "--detach")


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a refused connection counts as a sent request")
def test_denial_after_a_refused_connection_exits_with_3(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    client = NamedClient(cluster, "reader", "analyst")
    cluster.kill("coordinator", 0)
    submission = client.spawn("sort", "data", "sorted")
    # A refused connection cannot be observed, so a slow client may miss the outage.
    time.sleep(0.5)
    cluster.start()
    submission.wait(EXIT_REFUSED)
