"""An overloaded worker extends its timeout for a silent leader, of which the next leader does not know."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from harness.api import Api, wait_for_leader
from harness.program import EXIT_REFUSED
from harness.waiting import wait_until

STALL_SECONDS = 1
RUN_SECONDS = 0.2


class PutRefusedError(Exception):
    pass


@contextmanager
def stall_worker_repeatedly(cluster, worker_index):
    """Yields after the first stall."""
    is_finished = threading.Event()

    def stall_once():
        cluster.pause("worker", worker_index)
        is_finished.wait(STALL_SECONDS)
        cluster.resume("worker", worker_index)

    def stall_until_finished():
        while not is_finished.wait(RUN_SECONDS):
            stall_once()

    stall_once()
    with ThreadPoolExecutor(1) as executor:
        stalls = executor.submit(stall_until_finished)
        try:
            yield
        finally:
            is_finished.set()
            stalls.result()


# On an overloaded machine, the other workers stay with the paused leader just as long.
@pytest.mark.xfail(strict=True, raises=PutRefusedError, reason="a new leader awaits it for one failure_timeout")
def test_stalling_worker_is_awaited_after_a_failover_from_a_paused_leader(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, threads=1, coordinators=2, failure_timeout="3s")
    old_index = wait_for_leader(cluster)
    new_leader = Api(cluster, 1 - old_index)
    with stall_worker_repeatedly(cluster, 2):
        cluster.pause("coordinator", old_index)
        wait_until(lambda: new_leader.get_role() == "leader", "the standby leads")
        request = {"job_id": "load", "put": {"name": "data", "replica_count": 3}}
        wait_until(lambda: new_leader.request("POST", "/v1/jobs", request).status == 200, "the put is submitted")

        def get_decided_status():
            response = new_leader.request("GET", "/v1/jobs/load")
            return response.status == 200 and (status := response.parse_json())["state"] != "queued" and status

        status = wait_until(get_decided_status, "the admission is decided", timeout_seconds=120)
    cluster.resume("coordinator", old_index)
    if status.get("error", {}).get("code") == EXIT_REFUSED and "replica_count=3" in status["error"]["message"]:
        raise PutRefusedError(status["error"]["message"])
    assert status["state"] == "running"
