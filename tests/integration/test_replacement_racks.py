"""A dataset that survives the loss of a rack is replaced only by one that does too."""

import pytest
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import wait_for_phase

RECORDS = make_records(100_000)


@pytest.fixture
def start_with_history(start_cluster):
    def start_racks(nodes, racks):
        cluster = start_cluster(nodes=nodes, racks=racks, disks=1, memory="64MiB", failure_timeout="3s")
        cluster.put_bytes("history", RECORDS)
        assert survives_rack_loss(cluster)
        return cluster

    return start_racks


def survives_rack_loss(cluster):
    return cluster.list_datasets()["history"]["survives_rack_loss"]


@pytest.mark.parametrize("nodes, racks", [(12, 4), (10, 2)])
def test_merge_survives_a_rack_in_a_cluster_with_few_racks(start_with_history, nodes, racks):
    cluster = start_with_history(nodes, racks)
    cluster.run("sort", "history", "history", "--replace")
    cluster.kill_workers_and_wait(*range(1, nodes, racks))
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


def test_repair_keeps_the_rack_protection_of_a_replacement(start_with_history):
    cluster = start_with_history(12, 4)
    cluster.run("sort", "history", "history", "--replace")
    cluster.kill_workers_and_wait(5)
    cluster.run("repair")
    assert survives_rack_loss(cluster)


@pytest.mark.parametrize("is_repaired", [True, False])
def test_replacement_keeps_rack_protection(start_with_history, is_repaired):
    cluster = start_with_history(17, 8)
    cluster.kill_workers_and_wait(5)
    if is_repaired:
        cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace")
    assert survives_rack_loss(cluster)
    cluster.kill_workers_and_wait(0, 8, 16)
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


@pytest.mark.parametrize("command", ["put", "generate", "import"])
@pytest.mark.parametrize("nodes, racks, protection", [(12, 4, "--parity"), (4, 2, "--replicas=2")])
def test_loaded_replacement_survives_a_rack_while_a_worker_is_down(
    start_with_history, command, nodes, racks, protection
):
    cluster = start_with_history(nodes, racks)
    cluster.kill_workers_and_wait(1)
    path = cluster.write_import_file(0, 0, "feed", RECORDS)
    sources = {"put": [path], "generate": ["--records", 100_000],
               "import": ["--glob", "feed", "--worker", "worker-0"]}
    cluster.run(command, "history", *sources[command], protection, "--replace")
    assert survives_rack_loss(cluster)
    cluster.run("verify", "history")


@pytest.mark.parametrize("state", ["down", "draining"])
def test_replicas_of_a_merge_cross_two_racks_that_have_become_unequal(start_with_history, state):
    cluster = start_with_history(4, 2)
    if state == "down":
        cluster.kill_workers_and_wait(3)
    else:
        cluster.run("sort", "history", "history", "--replace", "--replicas", 2)
        cluster.run("nodes", "drain", "worker-3")
    cluster.run("sort", "history", "history", "--replace", "--replicas", 2)
    assert survives_rack_loss(cluster)


def test_merge_during_a_drain_does_not_leave_one_copy(start_with_history):
    cluster = start_with_history(2, 2)
    cluster.run("nodes", "drain", "worker-1")
    result = cluster.run("sort", "history", "history", "--replace", "--replicas", 2, expected_exit_code=EXIT_FAILED)
    assert "would replace dataset history" in result.stderr and survives_rack_loss(cluster)


def test_default_put_during_a_drain_gets_its_second_replica_afterwards(start_cluster):
    cluster = start_cluster(nodes=2, racks=2, disks=1)
    cluster.run("nodes", "drain", "worker-1")
    cluster.put_bytes("history", RECORDS)
    cluster.run("nodes", "undrain", "worker-1")
    cluster.run("repair")
    assert survives_rack_loss(cluster)


def test_request_for_one_copy_ends_the_protection(start_with_history):
    cluster = start_with_history(4, 2)
    cluster.run("sort", "history", "history", "--replace", "--replicas", 1)
    assert not survives_rack_loss(cluster)


def test_merge_outlasts_a_drain_that_lets_parity_survive_a_rack(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, threads=1)
    cluster.stop()
    for index, rack in enumerate("aaabbc"):
        cluster.configure("worker", index, rack=rack)
    cluster.start()
    checksum = cluster.run_json("generate", "history", "--records", 200_000)["checksum"]
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "history", "history", "--replace", "--job-id", "merge", "--detach")
    wait_for_phase(cluster, "merge", "exchange")
    cluster.run("nodes", "drain", "worker-2")
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "merge")
    assert cluster.run_json("verify", "history")["checksum"] == checksum


def start_with_locations(start_cluster, racks, failure_domains=""):
    cluster = start_cluster(nodes=len(racks), disks=1, memory="64MiB", failure_timeout="3s")
    cluster.stop()
    for index, rack in enumerate(racks):
        cluster.configure("worker", index, rack=rack)
    for index, failure_domain in enumerate(failure_domains):
        cluster.configure("worker", index, failure_domain=failure_domain)
    cluster.start()
    return cluster


@pytest.mark.xfail(strict=True, reason="the previous tolerance is required although the request is lower")
def test_replacement_may_have_fewer_replicas_while_a_rack_is_down(start_with_history):
    cluster = start_with_history(6, 2)
    cluster.run("sort", "history", "history", "--replace", "--replicas", 3)
    cluster.kill_workers_and_wait(1, 3, 5)
    cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace", "--replicas", 2)


@pytest.mark.xfail(strict=True, reason="parity has no rack layout for failure domains that span racks")
def test_merge_succeeds_if_failure_domains_span_racks(start_cluster):
    cluster = start_with_locations(start_cluster, "aaaaabbbbb", "pqrstpqrst")
    cluster.run("generate", "history", "--records", 200_000)
    cluster.run("sort", "history", "history", "--replace")


@pytest.mark.xfail(strict=True, reason="a merge during the drain clears keeps_rack_protection")
def test_rack_protection_returns_after_a_merge_during_a_drain(start_with_history):
    cluster = start_with_history(7, 2)
    for action in ("drain", "undrain"):
        cluster.run("sort", "history", "history", "--replace")
        for worker in ("worker-1", "worker-3"):
            cluster.run("nodes", action, worker)
    cluster.run("repair")
    assert survives_rack_loss(cluster)
