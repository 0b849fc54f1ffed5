"""Health, repair and the commit count the failure domains and racks of replicas by one rule."""

import pytest
from harness.records import assert_same_records, make_records
from harness.stored_files import fill_disk, get_condition, list_data_files, list_locations, set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records(120_000)


def survives_rack_loss(cluster, name="data"):
    return cluster.list_datasets()[name]["survives_rack_loss"]


def wait_for_two_copies(cluster):
    file_count = len(list_locations(cluster))
    wait_until(lambda: len(list_data_files(cluster)) == 2 * file_count, "each file has two copies")


def test_replicas_in_one_failure_domain_are_degraded_and_repaired(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", RECORDS)
    cluster.configure("worker", 1, failure_domain="worker-0")
    cluster.restart("worker", 1)
    assert get_condition(cluster) == ("degraded", 0)
    set_repair_delay(cluster, "1s")
    wait_until(lambda: get_condition(cluster) == ("healthy", 1), "the dataset is repaired")
    wait_for_two_copies(cluster)
    cluster.kill("worker", 0)
    cluster.kill("worker", 1)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_retirement_keeps_the_replicas_in_two_racks(start_cluster):
    cluster = start_cluster(nodes=9, racks=3, disks=1)
    cluster.put_bytes("data", RECORDS * 3)
    for node_index in range(3):
        cluster.run("nodes", "retire", f"worker-{node_index}")
        assert survives_rack_loss(cluster)


def test_replicas_return_to_a_rack_after_its_outage(start_cluster):
    cluster = start_cluster(nodes=4, racks=2, disks=1, failure_timeout="2s")
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS)
    cluster.kill_workers_and_wait(0, 2)
    cluster.run("repair")
    cluster.start()
    wait_until(lambda: survives_rack_loss(cluster), "the dataset survives a rack", 30)
    wait_for_two_copies(cluster)
    cluster.kill_workers_and_wait(1, 3)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_small_put_beside_a_full_disk_survives_a_rack(start_cluster):
    cluster = start_cluster(nodes=6, racks=2, disks=2, memory="2GB")
    fill_disk(cluster, 0, 0)
    # The choice of workers depends on the random dataset ID.
    for index in range(40):
        cluster.put_bytes(f"data-{index}", RECORDS[:1000])
    assert {dataset["survives_rack_loss"] for dataset in cluster.list_datasets().values()} == {True}


def test_import_from_a_worker_that_accepts_no_data_survives_a_rack(start_cluster):
    cluster = start_cluster(nodes=6, racks=2, disks=1)
    for node_index in range(6):
        name = f"part-{node_index}"
        cluster.write_import_file(node_index, 0, name, RECORDS[:1000])
        cluster.run("nodes", "drain", f"worker-{node_index}")
        cluster.run("import", name, "--glob", name, "--replicas", 2)
        assert survives_rack_loss(cluster, name)
        cluster.run("nodes", "undrain", f"worker-{node_index}")


@pytest.mark.parametrize("command", ["put", "generate"])
def test_default_replica_count_includes_a_worker_that_is_down(start_cluster, command):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.kill_workers_and_wait(1)
    if command == "put":
        status = cluster.put_bytes("data", RECORDS)
    else:
        status = cluster.run_json("generate", "data", "--records", 1000)
    assert "dataset_degraded" in status["counters"]
    cluster.start()
    cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 1)
