"""Live workers stay members: under CPU overload, and when another process claims their name."""

import os
from contextlib import suppress
from pathlib import Path

from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until


def read_log(cluster, role, index):
    return Path(cluster.get_process(role, index)["log"]).read_text()


def test_connection_storm_on_one_core_loses_no_worker(start_cluster):
    cluster = start_cluster(nodes=64, disks=1, memory="64MiB", tls=True, failure_timeout="1s")
    data = make_records(50_000)
    cluster.put_bytes("input", data, "--replicas", 1)
    core = max(os.sched_getaffinity(0))
    for process in cluster.list_processes("worker") + cluster.list_processes("coordinator"):
        for thread in Path(f"/proc/{process['pid']}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {core})
    status = cluster.run_json("sort", "input", "output")
    assert not {"member_lost", "member_evicted", "task_failed"} & set(status["counters"])
    assert "worker_lost" not in read_log(cluster, "coordinator", 0)
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_second_worker_with_a_live_name_is_refused_until_the_first_exits(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    first_pid = cluster.get_process("worker", 0)["pid"]
    cluster.kill("worker", 1)
    cluster.configure("worker", 1, name="worker-0")
    cluster.start_process("worker", 1)
    wait_until(lambda: "registration_refused" in read_log(cluster, "worker", 1), "the second worker is refused")
    assert "name=worker-0, which the live worker at address=" in read_log(cluster, "worker", 1)
    assert cluster.list_nodes()["worker-0"]["process_id"] == first_pid

    cluster.kill("worker", 0)
    second_pid = cluster.get_process("worker", 1)["pid"]
    wait_until(lambda: cluster.list_nodes()["worker-0"]["process_id"] == second_pid, "the second worker registers")
