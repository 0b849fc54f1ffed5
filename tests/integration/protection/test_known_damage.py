"""Damage that a read or a check has met counts until it is repaired or disproved."""

from pathlib import Path

import pytest
from harness.api import Api
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.corruption import create_mapped_file, flip_byte, put_with_read_only_bad_block
from harness.disk_images import use_disk_images
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import get_condition, get_node_index, list_locations, set_repair_delay, wait_for_phase
from harness.waiting import wait_until

RECORDS = make_records(60_000)
CHECKSUM_BLOCK_BYTES = 16 << 10


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="4s")
    set_repair_delay(cluster, "1h")
    return cluster


@pytest.mark.core
@pytest.mark.parametrize("damage", ["bad block", ".dat", ".crc"])
def test_damage_that_get_has_met_outlasts_a_restart_of_all_processes(cluster, damage):
    cluster.put_bytes("data", RECORDS)
    first, second = list_locations(cluster)[0]
    if damage == "bad block":
        flip_byte(first["path"], 7)
    else:
        Path(first["path"]).with_suffix(damage).unlink()
    assert_same_records(cluster.get_bytes("data"), RECORDS)
    wait_until(lambda: get_condition(cluster) == ("degraded", 0), "the damage is known", 20)
    cluster.restart("coordinator", 0)
    assert get_condition(cluster) == ("degraded", 0)
    cluster.stop()
    cluster.start()
    assert get_condition(cluster) == ("degraded", 0)

    set_repair_delay(cluster, "1s")
    wait_until(lambda: get_condition(cluster) == ("healthy", 1), "the dataset is repaired")
    wait_until(lambda: not list(cluster.directory.glob("worker-*/disk-*/data/*/*.bad")), "the bad replica is gone")
    cluster.kill("worker", get_node_index(second))
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("has_failover", [False, True])
def test_bad_block_on_a_read_only_disk_stays_known(cluster, has_failover):
    with use_disk_images(cluster, [cluster.list_disks(0)[0]]) as (image,):
        put_with_read_only_bad_block(cluster, image, RECORDS)
        cluster.get_bytes("data")
        wait_until(lambda: get_condition(cluster) == ("degraded", 0), "the damage is known")
        cluster.restart("worker", 0)
        if has_failover:
            cluster.restart("coordinator", 0)
        assert get_condition(cluster) == ("degraded", 0)


def test_rm_deletes_the_damage_file(cluster):
    cluster.put_bytes("data", RECORDS)
    path = Path(list_locations(cluster)[0][0]["path"])
    flip_byte(path, 7)
    cluster.get_bytes("data")
    wait_until(path.with_suffix(".bad").exists, "the damage is stored", 20)
    cluster.run("rm", "data")
    wait_until(lambda: not path.parent.exists(), "the dataset's directory is deleted")


def test_repair_clears_the_mark_of_a_replica_that_reads_correctly_again(cluster):
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    path = list_locations(cluster)[0][0]["path"]
    flip_byte(path, 7)
    cluster.run("verify", "data", expected_exit_code=EXIT_FAILED)
    cluster.run("repair", expected_exit_code=EXIT_FAILED)
    flip_byte(path, 7)
    assert cluster.run_json("repair")["counters"]["replicas_found_intact"] == 1
    cluster.stop()
    cluster.start()
    assert get_condition(cluster) == ("healthy", 0)


def test_read_of_a_dead_ext4_disk_marks_it_as_failed(cluster):
    with use_disk_images(cluster, [cluster.list_disks(0)[1]]) as (image,):
        cluster.put_bytes("data", RECORDS)
        cluster.stop()
        cluster.start()
        image.shut_down()
        assert_same_records(cluster.get_bytes("data"), RECORDS)
        wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][1]["failure"], "the disk has failed", 20)
        assert get_condition(cluster) == ("degraded", 0)


def damage_both_replicas(cluster, second_offset):
    cluster.put_bytes("data", RECORDS)
    first, second = list_locations(cluster)[0]
    flip_byte(first["path"], 7)
    flip_byte(second["path"], second_offset)


@pytest.mark.parametrize("block_distance", [1, 2, 8])
def test_repair_combines_replicas_whose_bad_blocks_are_close(cluster, block_distance):
    damage_both_replicas(cluster, block_distance * CHECKSUM_BLOCK_BYTES)
    cluster.run("repair", "--scrub")
    assert get_condition(cluster) == ("healthy", 1)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_each_reader_combines_two_damaged_replicas(cluster):
    damage_both_replicas(cluster, 2 * CHECKSUM_BLOCK_BYTES)
    assert_same_records(cluster.get_bytes("data"), RECORDS)
    cluster.run("verify", "data")
    cluster.run("export", "data", "out")
    assert get_condition(cluster) == ("degraded", 0)
    cluster.run("sort", "data", "sorted", "--job-id", "sort", "--detach")
    wait_for_phase(cluster, "sort", "waiting_for_input")
    set_repair_delay(cluster, "1s")
    cluster.run("wait", "sort")
    assert_same_records(cluster.get_bytes("sorted"), sort_records(RECORDS))


def test_same_bad_block_in_both_replicas_makes_the_dataset_unavailable(cluster):
    damage_both_replicas(cluster, second_offset=9)
    for command in (["verify", "data"], ["repair"], ["sort", "data", "sorted"]):
        cluster.run(*command, expected_exit_code=EXIT_FAILED)
    assert get_condition(cluster) == ("unavailable", 0)


def test_repair_combines_replicas_whose_bad_sectors_fail_the_same_request(cluster):
    cluster.put_bytes("data", RECORDS)
    for index, location in enumerate(list_locations(cluster)[0]):
        path, offset = Path(location["path"]), index * 2 * CHECKSUM_BLOCK_BYTES
        with open(path.parents[2] / "emulation.toml", "a") as emulation_file:
            emulation_file.write(f'unreadable_file = "{path.name}"\nunreadable_offset = {offset}\n')
    cluster.stop()
    cluster.start()
    assert_same_records(cluster.get_bytes("data"), RECORDS)
    cluster.restart("coordinator", 0)
    assert get_condition(cluster) == ("degraded", 0)
    cluster.run("verify", "data")
    assert "replicas_restored" in cluster.run_json("repair")["counters"]
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("is_automatic", [False, True])
@pytest.mark.parametrize("records", [make_records(20_000), (b"x" * 99 + b"\n") * 20_000], ids=["binary", "lines"])
def test_repair_clears_the_mark_of_an_imported_file_whose_bad_sector_has_recovered(cluster, records, is_automatic):
    cluster.write_import_file(0, 0, "part", records)
    cluster.run("import", "data", "--glob", "part")
    emulation_path = cluster.list_disks(0)[0] / "emulation.toml"
    emulation = emulation_path.read_text()
    emulation_path.write_text(emulation + 'unreadable_file = "part"\nunreadable_offset = 1900000\n')
    cluster.restart("worker", 0)
    cluster.run("get", "data", "-", expected_exit_code=EXIT_FAILED)
    wait_until(lambda: get_condition(cluster)[0] == "unavailable", "the bad sector is known")
    cluster.run("repair", expected_exit_code=EXIT_FAILED)
    assert get_condition(cluster)[0] == "unavailable"
    emulation_path.with_suffix(".new").write_text(emulation)
    emulation_path.with_suffix(".new").rename(emulation_path)
    wait_until(lambda: cluster.run("get", "data", "-", expected_exit_code=None).exit_code == 0, "the sector recovers")
    if is_automatic:
        set_repair_delay(cluster, "1s")
        wait_until(lambda: get_condition(cluster)[0] == "healthy", "a repair has read the file")
    else:
        cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 0)
    cluster.run("sort", "data", "sorted")


def test_new_leader_counts_the_damage_that_its_catalog_already_has(cluster):
    cluster.put_bytes("data", make_records(1000))
    location = list_locations(cluster)[0][0]
    flip_byte(location["path"], 7)
    cluster.get_bytes("data")
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the bad block is known")
    # This commits the worker's record.
    for command in ("drain", "undrain"):
        cluster.run("nodes", command, location["worker"])
    cluster.restart("coordinator", 0)
    metric = 'pipesort_events_total{kind="corruption_found"}'
    wait_until(lambda: Api(cluster).get_metrics().get(metric) == 1, "the new leader counts the bad block", 30)


def test_restore_does_not_mark_a_replica_that_was_repaired_after_the_backup(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    cluster.put_bytes("data", make_records(1000))
    first_location, second_location = list_locations(cluster)[0]
    flip_byte(first_location["path"], 7)
    cluster.get_bytes("data")
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the bad block is known")
    # This commits the worker's record.
    for command in ("drain", "undrain"):
        cluster.run("nodes", command, first_location["worker"])
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.run("repair")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    cluster.kill_workers_and_wait(get_node_index(second_location))
    assert get_condition(cluster) == ("degraded", 0)
    cluster.run("verify", "data")


def read_file_changed_through_a_mapping(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    path = cluster.list_disks(0)[0] / "import" / "part"
    records = make_records(2000)
    with create_mapped_file(path, records) as mapping:
        cluster.run("import", "data", "--glob", "part", "--replicas", 2)
        mapping[5000] ^= 1
    assert "has changed" in cluster.run("get", "data", "-").stderr
    assert get_condition(cluster) == ("degraded", 0)
    return cluster, records


def test_repair_replaces_a_file_that_was_changed_through_a_mapping(start_cluster):
    cluster, records = read_file_changed_through_a_mapping(start_cluster)
    cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 1)
    cluster.kill_workers_and_wait(max(get_node_index(location) for location in list_locations(cluster)[0]))
    assert_same_records(cluster.get_bytes("data"), records)


@pytest.mark.xfail(strict=True, reason="a worker remembers a change only in memory")
def test_change_through_a_mapping_stays_known_after_a_restart(start_cluster):
    cluster, _ = read_file_changed_through_a_mapping(start_cluster)
    cluster.stop()
    cluster.start()
    assert get_condition(cluster) == ("degraded", 0)


def test_second_bad_block_on_a_read_only_disk_keeps_the_first_known(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")

    def look_up_key(key):
        cluster.run("get", "data", "-", "--from", f"{key:010}", "--to", f"{key + 1:010}", expected_exit_code=None)

    with use_disk_images(cluster, [cluster.list_disks(node_index)[0] for node_index in range(2)]) as images:
        records = b"".join(b"%010d" % key + bytes(90) for key in range(100_000))
        cluster.put_bytes("input", records, "--record-format", "binary")
        cluster.run("sort", "input", "data")
        first_location, second_location = list_locations(cluster)[0]
        for location, offset in ((first_location, 7), (first_location, 1_000_007), (second_location, 7)):
            flip_byte(location["path"], offset)
        images[get_node_index(first_location)].remount_read_only()
        look_up_key(0)
        wait_until(lambda: get_condition(cluster)[0] == "unavailable", "both copies of the block are known to be bad")
        cluster.restart("worker", get_node_index(first_location))
        look_up_key(10_000)
        # The worker reports its damage no later than the end of its next task.
        cluster.run("verify", "input")
        assert get_condition(cluster)[0] == "unavailable"


@pytest.mark.parametrize("steps", [
    "read restart backup",
    "read backup restart",
    pytest.param("backup read restart", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="neither the disk nor the backup has that bad block")),
])
def test_restore_keeps_the_bad_block_of_a_read_only_disk_whose_worker_has_restarted(cluster, tmp_path, steps):
    def read_bad_block():
        cluster.get_bytes("data")
        log_path = cluster.directory / "worker-0" / "worker.log"
        wait_until(lambda: "damage_not_stored" in log_path.read_text(), "the worker has failed to store the damage")
        # The worker reports its damage no later than the end of its next task.
        cluster.run("verify", "other")
        assert get_condition(cluster) == ("degraded", 0)

    def back_up_catalog():
        # This commits the worker's record.
        for command in ("drain", "undrain"):
            cluster.run("nodes", command, "worker-0")
        run_catalog_command(cluster, "backup", tmp_path / "backup")

    actions = {"read": read_bad_block, "restart": lambda: cluster.restart("worker", 0), "backup": back_up_catalog}
    with use_disk_images(cluster, [cluster.list_disks(0)[0]]) as (image,):
        cluster.put_bytes("data", RECORDS)
        cluster.put_bytes("other", RECORDS)
        flip_byte(list_locations(cluster)[0][0]["path"], 7)
        image.remount_read_only()
        for step in steps.split():
            actions[step]()
        restore_under_new_prefix(cluster, tmp_path / "backup")
        assert get_condition(cluster) == ("degraded", 0)
