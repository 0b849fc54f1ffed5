"""Disks may change their order or their worker at any time, and no needed file is deleted or taken for bad."""

import json
import re
import shutil
from pathlib import Path

import pytest
from harness.disk_images import use_disk_images
from harness.records import assert_same_records, make_records
from harness.stored_files import get_condition, list_data_files, list_locations, list_missing_paths, wait_for_phase
from harness.waiting import wait_until

RECORDS = make_records(120_000)


def restart_with_disks(cluster, node_index, disk_indexes):
    """Starts no other process, and waits for the registration."""
    cluster.kill("worker", node_index)
    wait_until(lambda: not cluster.is_running("worker", node_index), "the worker has exited")
    # The start may calibrate the disks.
    cluster.throttle_workers("1GB/s", [node_index])
    disks = [f"disk-{index}" for index in disk_indexes]
    cluster.configure("worker", node_index, disks=disks)
    config = Path(cluster.get_process("worker", node_index)["config"])
    disk_files = json.dumps([f"{disk}/emulation.toml" for disk in disks])
    config.write_text(re.sub("disk_files = .*", f"disk_files = {disk_files}", config.read_text()))
    cluster.start_process("worker", node_index)
    pid = cluster.get_process("worker", node_index)["pid"]
    wait_until(lambda: cluster.list_nodes()[f"worker-{node_index}"]["process_id"] == pid, "the worker has registered")


@pytest.mark.core
@pytest.mark.parametrize("options, tolerance", [(["--replicas", 1], 0), (["--parity"], 2)])
def test_disks_are_reordered_during_a_repair(start_cluster, options, tolerance):
    cluster = start_cluster(nodes=6, disks=2)
    cluster.put_bytes("data", RECORDS, *options)
    cluster.throttle_workers("20kB/s", [5])
    cluster.run("nodes", "drain", "worker-5")
    cluster.run("repair", "--job-id", "repair", "--detach")
    wait_for_phase(cluster, "repair", "replicate")
    for node_index in range(3):
        restart_with_disks(cluster, node_index, [1, 0])
    assert cluster.run_json("status", "repair")["state"] == "running"
    cluster.throttle_workers("1GB/s", [5])
    cluster.run("wait", "repair")
    wait_until(lambda: not list_data_files(cluster, 5), "the surplus files are deleted")
    assert list_missing_paths(cluster) == []
    assert get_condition(cluster) == ("healthy", tolerance)
    cluster.kill_workers_and_wait(5, *range(3, 3 + tolerance))
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def try_start_repair_with_two_targets(start_cluster):
    """Returns None unless workers 1 and 2 each get a copy. A repair avoids disks whose calibration was slow."""
    cluster = start_cluster(nodes=1, disks=2)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    cluster.start(nodes=3)
    cluster.throttle_workers("20kB/s", [2])
    cluster.run("nodes", "drain", "worker-0")
    cluster.run("repair", "--job-id", "repair", "--detach")

    def list_targets(status):
        return {node["name"] for node in status["nodes"]} - {"worker-0"}

    status = cluster.wait_for_status("repair", lambda status: list_targets(status) or status["state"] == "succeeded",
                                     "it copies")
    if list_targets(status) == {"worker-1", "worker-2"}:
        return cluster
    cluster.destroy()
    return None


def test_target_of_a_finished_copy_reorders_its_disks_before_the_commit(start_cluster):
    cluster = wait_until(lambda: try_start_repair_with_two_targets(start_cluster), "the repair has two targets")
    wait_until(lambda: list_data_files(cluster, 1), "its copy is complete")
    cluster.wait_for_status("repair", lambda status: status["progress"] >= 0.5, "the copy is reported")
    restart_with_disks(cluster, 1, [1, 0])
    cluster.throttle_workers("1GB/s", [2])
    cluster.run("wait", "repair")
    wait_until(lambda: not list_data_files(cluster, 0), "the surplus files are deleted")
    assert list_missing_paths(cluster) == []
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("job", [["verify", "data"], ["export", "data", "out"], ["sort", "data", "sorted"]])
def test_disks_are_reordered_while_a_job_reads_them(start_cluster, job):
    cluster = start_cluster(nodes=3, disks=2)
    cluster.put_bytes("data", RECORDS)
    cluster.throttle_workers("50kB/s")
    cluster.run(*job, "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["nodes"], "it has tasks")
    for node_index in range(2):
        restart_with_disks(cluster, node_index, [1, 0])
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "job")
    assert get_condition(cluster) == ("healthy", 1)


def test_disk_moves_to_another_worker_before_the_first_has_noticed(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    with use_disk_images(cluster, [cluster.list_disks(0)[1]]) as (image,):
        cluster.put_bytes("data", RECORDS, "--replicas", 1)
        wait_until(lambda: list(image.mount_point.glob("data/*/published")), "the disk is idle")
        moved_disk = shutil.copytree(image.mount_point, cluster.directory / "worker-1" / "disk-2")
        image.shut_down()
        restart_with_disks(cluster, 1, [0, 1, 2])
        wait_until(lambda: str(moved_disk) in str(list_locations(cluster)), "the moved files are listed", 20)
        assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_imported_file_follows_its_disk_to_another_index(start_cluster):
    cluster = start_cluster(nodes=2, disks=2)
    cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part")
    restart_with_disks(cluster, 0, [1, 0])
    other_disk = cluster.list_disks(0)[1]
    other_disk.rename(other_disk.with_name("disk-unmounted"))
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][0]["failure"], "the other disk has failed")
    assert get_condition(cluster) == ("healthy", 0)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.xfail(strict=True, reason="an imported file is found only under the path that it had at the import")
def test_imported_file_follows_its_disk_to_another_mount_point(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part")
    cluster.stop()
    first_disk, second_disk = cluster.list_disks(0)
    temporary_path = first_disk.rename(first_disk.with_name("temporary"))
    second_disk.rename(first_disk)
    temporary_path.rename(second_disk)
    cluster.start()
    cluster.run("verify", "data")
