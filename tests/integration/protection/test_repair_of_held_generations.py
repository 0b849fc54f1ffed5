"""A repair covers a generation without a name while a reader or a job holds it, but named datasets go first."""

import pytest
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.corruption import flip_byte
from harness.mounts import mount_cluster, requires_fuse
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, sort_records
from harness.small_disks import set_free_space, use_small_disks
from harness.stored_files import (
    acquire_lease,
    get_condition,
    list_data_files,
    list_locations,
    set_repair_delay,
    wait_for_repair_job,
)
from harness.waiting import wait_until

RECORDS = make_records(20_000)


@requires_fuse
def test_named_dataset_gets_the_free_space_before_a_newer_removed_one(start_cluster, tmp_path):
    with use_small_disks(start_cluster(nodes=3, disks=1, threads=1, failure_timeout="4s")) as cluster:
        set_repair_delay(cluster, "1h")
        for name in ("history", "scratch"):
            cluster.run("generate", name, "--records", 1_500_000)
        with mount_cluster(cluster, tmp_path) as mount, open(next((mount / "scratch").iterdir()), "rb"):
            cluster.run("rm", "scratch")
            # This suffices for the repair of one dataset.
            set_free_space(cluster, 80_000_000)
            cluster.kill_workers_and_wait(0)
            assert "dataset scratch has" in cluster.run("repair", expected_exit_code=EXIT_FAILED).stderr
            cluster.kill_workers_and_wait(1)
            cluster.run("verify", "history")


@pytest.mark.parametrize("is_automatic", [False, True])
def test_repair_clears_the_mark_of_a_removed_input_of_a_queued_sort(start_cluster, is_automatic):
    cluster = start_cluster(nodes=1, disks=1)
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    path = list_locations(cluster)[0][0]["path"]
    put = cluster.spawn("put", "feed", "-", "--record-format", "binary", "--job-id", "put")
    wait_until(lambda: cluster.run("status", "put", expected_exit_code=None).exit_code == 0, "the put exists")
    cluster.run("sort", "data", "feed", "output", "--job-id", "sort", "--detach")
    flip_byte(path, 7)
    cluster.run("get", "data", "-", expected_exit_code=EXIT_FAILED)
    wait_until(lambda: get_condition(cluster)[0] == "unavailable", "the bad block is known")
    flip_byte(path, 7)
    cluster.run("rm", "data")
    if is_automatic:
        set_repair_delay(cluster, "1s")
        repair = cluster.run_json("wait", wait_for_repair_job(cluster))
    else:
        repair = cluster.run_json("repair")
    assert "replicas_found_intact" in repair.get("counters", {})
    put.wait(stdin_bytes=RECORDS)
    cluster.run("wait", "sort")
    assert_same_records(sort_records(cluster.get_bytes("output")), sort_records(RECORDS * 2))


@pytest.mark.parametrize("is_replaced", [False, True])
def test_repair_succeeds_beside_a_corrupt_generation_without_a_name(start_cluster, is_replaced):
    cluster = start_cluster(nodes=3, disks=1)
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    acquire_lease(cluster)
    flip_byte(list_locations(cluster)[0][0]["path"], 7)
    cluster.run("get", "data", "-", expected_exit_code=EXIT_FAILED)
    wait_until(lambda: get_condition(cluster)[0] == "unavailable", "the bad block is known")
    cluster.run("repair", expected_exit_code=EXIT_FAILED)
    if is_replaced:
        cluster.put_bytes("data", RECORDS, "--replace")
    else:
        cluster.run("rm", "data")
    assert "repair_incomplete" in cluster.run_json("repair")["counters"]


@pytest.mark.parametrize("protection", [["--replicas", 2], ["--parity"]], ids=["replicas", "parity"])
def test_repair_succeeds_beside_a_deleted_generation_that_a_restored_lease_holds(start_cluster, tmp_path, protection):
    cluster = start_cluster(nodes=4, disks=1)
    cluster.put_bytes("data", RECORDS, *protection)
    old_paths = list_data_files(cluster)
    release_lease = acquire_lease(cluster)
    cluster.put_bytes("data", RECORDS, "--replace", *protection)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    release_lease()
    wait_until(lambda: not any(path.exists() for path in old_paths), "the old generation has been deleted")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    wait_until(lambda: get_condition(cluster)[0] == "healthy", "the workers have registered")
    assert "repair_incomplete" in cluster.run_json("repair")["counters"]
