"""A worker is cut off from its peers after the exchange, when no member reports broken links any more."""

from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(300_000)
JOB_ID = "nightly"
WORKER_COUNT = 6
ISOLATED_INDEX = 2


@pytest.mark.parametrize("protection, tolerance", [("--parity", 2), ("--replicas=2", 1)])
def test_output_of_an_isolated_worker_is_sorted_again_by_the_others(start_cluster, protection, tolerance):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("input", RECORDS, "--parity")
    links = [link for index in range(WORKER_COUNT) if index != ISOLATED_INDEX
             for link in ((index, ISOLATED_INDEX), (ISOLATED_INDEX, index))]
    with closing(Network(cluster)) as network:
        for index in range(WORKER_COUNT):
            cluster.kill("worker", index)
        cluster.start()
        cluster.throttle_workers("700kB/s")
        cluster.run("sort", "input", "output", protection, "--job-id", JOB_ID, "--detach")
        cluster.wait_for_status(JOB_ID, lambda status: status["phase"] in ("merge", "sync"), "the merge has started")
        with network.block(*links):
            cluster.throttle_workers("1GB/s")
            counters = cluster.run_json("wait", JOB_ID, timeout_seconds=240)["counters"]
            assert not {"dataset_degraded", "parity_reduced"} & set(counters)
            assert cluster.list_datasets()["output"]["tolerated_loss_count"] == tolerance
        cluster.kill_workers_and_wait(ISOLATED_INDEX)
        assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
