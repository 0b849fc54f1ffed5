"""A join gives the same records when workers, disks, files or the leader fail."""

import shutil
from pathlib import Path

import pytest
from harness.corruption import corrupt_file
from harness.joins import JOINED_SIZE, MerchantPayments
from harness.records import assert_same_records
from harness.stored_files import get_node_index, list_locations

NODE_COUNT = 6
JOIN = ["join", "payments", "merchants", "output", "--job-id", "join"]


@pytest.fixture(scope="module")
def payments(tmp_path_factory):
    return MerchantPayments(tmp_path_factory.mktemp("payments"), 150_000, merchant_count=20_000)


@pytest.fixture(scope="module")
def expected_records(payments):
    return payments.select_pairs()


def destroy_workers(cluster):
    cluster.kill_workers_and_wait(1, 4)
    for disk in (*cluster.list_disks(1), *cluster.list_disks(4)):
        shutil.rmtree(disk / "data")


def pause_worker(cluster):
    cluster.pause("worker", 2)
    cluster.wait_until_down(2)
    cluster.resume("worker", 2)


FAULTS = {
    "two_destroyed_workers": (["--parity"], destroy_workers),
    "lost_replicas": (["--replicas", 2], lambda cluster: cluster.kill_workers_and_wait(3)),
    "paused_worker": (["--parity", "--compress"], pause_worker),
    "failed_disk": (["--parity", "--compress"], lambda cluster: cluster.set_disk_fault(0, 1, "io_error")),
    "full_disk": (["--replicas", 2], lambda cluster: cluster.set_disk_fault(5, 0, "no_space")),
    "failover": (["--parity"], lambda cluster: cluster.restart("coordinator", 0)),
    "only_holder_restarts": (["--replicas", 1], lambda cluster: cluster.restart("worker", 2)),
}


def check_output(cluster, expected_records):
    assert_same_records(cluster.get_bytes("output"), expected_records, JOINED_SIZE)
    cluster.run("verify", "output", "--input", "payments", "--input", "merchants")


@pytest.mark.parametrize("fault", FAULTS)
def test_fault_during_the_join_costs_only_time(start_cluster, payments, expected_records, fault):
    options, inject_fault = FAULTS[fault]
    cluster = start_cluster(nodes=NODE_COUNT, disks=2, memory="64MiB", failure_timeout="2s")
    payments.put_sorted(cluster, *options)
    cluster.throttle_workers("300kB/s")
    cluster.run(*JOIN, "--detach", *options)
    cluster.wait_for_status("join", lambda status: status["phase"] == "join" and status["progress"] > 0, "it joins")
    inject_fault(cluster)
    cluster.throttle_workers("100MB/s")
    status = cluster.run_json("wait", "join")
    assert status["left"]["record_count"] == len(payments.rows)
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] == (2 if "--parity" in options else options[1] - 1)
    check_output(cluster, expected_records)


@pytest.mark.parametrize("options", [["--parity"], ["--replicas", 2]])
def test_corrupt_files_and_indexes_are_read_around(start_cluster, payments, expected_records, options):
    cluster = start_cluster(nodes=NODE_COUNT, disks=2, memory="64MiB", failure_timeout="2s")
    payments.put_sorted(cluster, *options)
    replicas = [locations for name in ("payments", "merchants") for locations in list_locations(cluster, name)]
    data_paths = {Path(location["path"]) for locations in replicas for location in locations}
    for location in (locations[0] for locations in replicas if get_node_index(locations[0]) == 0):
        corrupt_file(Path(location["path"]))
    if "--parity" in options:
        cluster.kill_workers_and_wait(1)
    else:
        # Without parity, the other files are key indexes.
        for path in {path for data_path in data_paths for path in data_path.parent.glob("*.dat")} - data_paths:
            corrupt_file(path)
    cluster.run(*JOIN)
    check_output(cluster, expected_records)
