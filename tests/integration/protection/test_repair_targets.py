"""A repair uses the disks that have space, and the replicas that the leader finds meanwhile."""

from harness.api import configure_coordinator, wait_for_leader
from harness.backups import run_catalog_command
from harness.records import assert_same_records, make_records
from harness.stored_files import fill_disk, get_condition, get_node_index, list_locations, wait_for_phase
from harness.waiting import wait_until


def test_repair_uses_workers_with_space_beyond_the_peers_of_the_source(start_cluster):
    cluster = start_cluster(nodes=24, disks=1, threads=1, memory="64MiB", failure_timeout="5s")
    cluster.run("generate", "data", "--records", 240_000)
    for node_index in range(22):
        cluster.set_disk_fault(node_index, 0, "no_space")
    wait_until(
        lambda: sum(int(node["disks"][0]["available_bytes"]) > 0 for node in cluster.list_nodes().values()) == 2,
        "only two workers report free space",
    )
    cluster.kill_workers_and_wait(2)
    cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 1)


def test_key_indexes_are_restored_on_the_disk_that_has_space(start_cluster):
    cluster = start_cluster(nodes=4, disks=1)
    cluster.run("generate", "input", "--records", 400_000)
    cluster.run("sort", "input", "data", "--replicas", 1)
    cluster.run("rm", "input")
    fill_disk(cluster, 2, 0)
    for worker in ("worker-0", "worker-1"):
        cluster.run("nodes", "drain", worker)
    assert "index_count=2" in cluster.run("repair").stderr


def test_repair_keeps_the_replicas_that_are_found_during_its_copies(start_cluster, tmp_path):
    records = make_records(200_000)
    cluster = start_cluster(nodes=2, disks=2, threads=1, failure_timeout="3s")
    cluster.put_bytes("data", records)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.start(nodes=7)
    for worker in ("worker-0", "worker-1"):
        cluster.run("nodes", "retire", worker)
    holders = [{get_node_index(location) for location in locations} for locations in list_locations(cluster)]
    # Without these, one file has no replica, and another has one.
    other_holders = next(indexes for indexes in holders if indexes != holders[0])
    late_indexes = holders[0] | (other_holders - {max(other_holders - holders[0])})
    cluster.kill("coordinator", 0)
    for node_index in late_indexes:
        cluster.kill("worker", node_index)
    cluster.throttle_workers("10kB/s")
    configure_coordinator(cluster, catalog_prefix="/restored/")
    run_catalog_command(cluster, "restore", tmp_path / "backup")
    cluster.start_process("coordinator", 0)
    wait_for_leader(cluster)
    # The leader awaits only the workers of the backup, so a repair could start before it knows any replica.
    found_workers = {f"worker-{index}" for index in set().union(*holders) - late_indexes}
    wait_until(
        lambda: found_workers <= {entry["worker"] for locations in list_locations(cluster) for entry in locations},
        "the replicas of the running workers are found",
    )
    cluster.run("repair", "--job-id", "first", "--detach")
    wait_for_phase(cluster, "first", "replicate")
    assert get_condition(cluster)[0] == "unavailable"
    cluster.throttle_workers("1GB/s", late_indexes)
    cluster.start()
    wait_until(lambda: get_condition(cluster)[0] != "unavailable", "the leader has found the replicas")
    assert cluster.run_json("status", "first")["phase"] == "replicate"
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "first")
    assert_same_records(cluster.get_bytes("data"), records)
