"""Clients that contend for a few names lose no confirmed write, and get true exit codes, also across failovers."""

import os
import threading
from collections import Counter
from random import Random

import pytest
from chaos.contention import ContendingClients
from chaos.contention_checker import list_contention_violations
from chaos.history import Operation
from chaos.runner import repeat_actions
from harness.program import EXIT_CANCELLED, EXIT_REFUSED
from harness.waiting import wait_until

FIRST_SEED = int(os.environ.get("PIPESORT_CHAOS_FIRST_SEED", 0))
CLUSTER_COUNT = int(os.environ.get("PIPESORT_CHAOS_CLUSTER_COUNT", 2))
WRITER_COUNT = 300
WRITERS_PER_FAILOVER = 120


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + CLUSTER_COUNT))
def test_contending_clients_keep_their_order(start_cluster, seed):
    cluster = start_cluster(nodes=2, disks=1)
    clients = ContendingClients(cluster)
    failover_counts = list(range(WRITERS_PER_FAILOVER, WRITER_COUNT, WRITERS_PER_FAILOVER))

    def count_writers():
        return sum(operation.command in ("put", "sort") for operation in clients.operations)

    def restart_coordinator(_random):
        if failover_counts and count_writers() >= failover_counts[0]:
            del failover_counts[0]
            cluster.restart("coordinator", 0)

    def get_final_states():
        states = {job["job_id"]: job["state"] for job in reversed(cluster.run_json("jobs")["jobs"])}
        return None if {"queued", "running"} & set(states.values()) else states

    actors = [(clients.put_record, 0.2)] * 3 + [(clients.merge_record, 0.05)] * 3
    actors += [(clients.remove_dataset, 1), (clients.read_datasets, 0.02), (restart_coordinator, 0.5)]
    repeat_actions(actors, Random(seed), threading.Event(), lambda: count_writers() >= WRITER_COUNT)
    jobs = wait_until(get_final_states, "all jobs have ended", timeout_seconds=180)
    clients.read_datasets()

    outcomes = Counter((operation.command, operation.exit_code) for operation in clients.operations)
    print(f"{seed=} {outcomes=}")
    violations = list_contention_violations(clients.operations, jobs)
    assert not violations, "\n".join(violations)
    assert {("put", 0), ("put", EXIT_REFUSED), ("sort", 0), ("get", 0)} <= outcomes.keys()


def make_put(start, end, label, exit_code=0, job_id=None):
    return Operation("put", start, end, exit_code, "name", job_id or label, {"label": label})


def make_get(start, end, *labels):
    return Operation("get", start, end, 0, "name", response={"labels": labels})


MERGE = Operation("sort", 2, 3, 0, "name", "b", {"label": "b"})


@pytest.mark.parametrize(
    "operations, is_valid",
    [
        pytest.param([make_put(0, 1, "a"), MERGE, make_get(4, 5, "a", "b")], True, id="merged"),
        pytest.param([make_put(0, 1, "a"), MERGE, make_get(4, 5, "a")], False, id="lost-merge"),
        pytest.param([make_put(0, 3, "a"), make_put(1, 2, "b"), make_get(4, 5, "b")], True, id="ordered"),
        pytest.param([make_put(0, 3, "a"), make_put(1, 2, "b"), make_get(4, 5, "a")], False, id="undone-put"),
        pytest.param([make_put(0, 3, "a"), make_put(1, 2, "b", job_id="a")], False, id="shared-id"),
        pytest.param([make_put(0, 1, "a", EXIT_CANCELLED)], False, id="false-cancellation"),
        pytest.param([make_put(0, 1, "a"), Operation("rm", 2, 3, 0, "name"), make_get(4, 5, "a")], False, id="kept"),
    ],
)
def test_checker_recognizes_violations(operations, is_valid):
    jobs = {operation.job_id: "succeeded" for operation in operations if operation.job_id}
    assert (list_contention_violations(operations, jobs) == []) == is_valid
