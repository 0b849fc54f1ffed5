"""A leader that reaches etcd but no worker leaves the cluster to a standby."""

import time
import tomllib
from contextlib import closing
from pathlib import Path

import pytest

from harness.api import Api, wait_for_leader
from harness.network import COORDINATORS, Network
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

WORKER_COUNT = 2


def stall_workers(cluster, seconds):
    for index in range(WORKER_COUNT):
        cluster.pause("worker", index)
    time.sleep(seconds)
    for index in range(WORKER_COUNT):
        cluster.resume("worker", index)


@pytest.mark.parametrize("has_stall", [False, True])
def test_standby_finishes_the_sort_of_a_leader_that_is_cut_off_from_all_workers(start_cluster, has_stall):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, coordinators=2, failure_timeout="4s")
    leader_index = wait_for_leader(cluster)
    addresses = tomllib.loads(Path(cluster.get_process("worker", 0)["config"]).read_text())["coordinators"]
    with closing(Network(cluster)) as network:
        addresses[leader_index] = network.start_proxy(addresses[leader_index], COORDINATORS)
        for index in range(WORKER_COUNT):
            cluster.configure("worker", index, coordinators=addresses)
            cluster.restart("worker", index)
        records = make_records(50_000)
        cluster.put_bytes("input", records)
        cluster.throttle_workers("200kB/s")
        cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
        links = [link for index in range(WORKER_COUNT) for link in [(index, COORDINATORS), (COORDINATORS, index)]]
        log_path = Path(cluster.get_process("coordinator", leader_index)["log"])
        loss_count = log_path.read_text().count("worker_lost")
        with network.block(*links):
            if has_stall:
                stall_workers(cluster, seconds=6)
            wait_until(lambda: Api(cluster, 1 - leader_index).get_role() == "leader", "the standby leads")
            assert log_path.read_text().count("worker_lost") == loss_count
            cluster.throttle_workers("1GB/s")
            cluster.run("wait", "sort")
            assert_same_records(cluster.get_bytes("output"), sort_records(records))


def test_leader_keeps_its_term_while_no_worker_runs(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2, failure_timeout="2s")
    leader_index = wait_for_leader(cluster)
    cluster.kill_workers_and_wait(0)
    cluster.start()
    cluster.run("generate", "input", "--records", 10)
    assert "workers reach a standby" not in Path(cluster.get_process("coordinator", leader_index)["log"]).read_text()
