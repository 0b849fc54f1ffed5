"""Records cross a full link compressed, whether or not their datasets are."""

import pytest

WORKER_COUNT = 4


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", racks=2, link_bandwidth="3MB/s")
    cluster.run("calibrate")
    return cluster


@pytest.mark.parametrize("exchange", ["direct", "grouped"])
def test_slow_links_carry_fewer_bytes_of_compressible_records(cluster, exchange):
    sent_bytes = {}
    for distribution in ("uniform", "transactions"):
        cluster.run("generate", "input", "--records", 800_000, "--distribution", distribution, "--replace")
        status = cluster.run_json("sort", "input", "output", "--exchange", exchange, "--replicas", 1, "--replace")
        sent_bytes[distribution] = sum(node["link_bytes_sent"] for node in status["nodes"])
    cluster.run("verify", "output", "--input", "input")
    assert sent_bytes["transactions"] < 0.8 * sent_bytes["uniform"]
