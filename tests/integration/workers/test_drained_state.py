"""`drained`, and exit code 0 of `nodes retire` and `nodes remove`, mean that the worker's disks can be erased."""

import json
import shutil
import signal
import time

import pytest
from harness.api_proxy import run_api_proxy
from harness.disk_images import use_disk_images
from harness.exports import restart_with_permission_checks
from harness.program import EXIT_FAILED, EXIT_REFUSED, EXIT_UNAVAILABLE, run_pipesort
from harness.records import assert_same_records, make_records, sort_records
from harness.stored_files import (
    acquire_lease,
    get_condition,
    list_data_files,
    list_locations,
    set_repair_delay,
    wait_for_phase,
    wait_for_repair_job,
)
from harness.waiting import wait_until

RECORDS = make_records(60_000)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, disks=2, failure_timeout="3s")


def spawn_waiting_retirement(cluster, worker, reason):
    retirement = cluster.spawn("nodes", "retire", worker)
    assert any(reason.encode() in line for line in retirement.process.stderr)
    return retirement


@pytest.mark.core
@pytest.mark.parametrize("has_failover", [False, True])
def test_retirement_waits_for_an_unfinished_put(start_cluster, has_failover):
    cluster = start_cluster(nodes=1, disks=1)
    put = cluster.spawn("put", "data", "-", "--replicas", 1, "--job-id", "upload", "--record-format", "binary")
    put.process.stdin.write(RECORDS * 5)
    wait_until(lambda: cluster.list_scratch_files(0) or list_data_files(cluster, 0), "the upload has begun")
    cluster.start(nodes=2)
    retirement = spawn_waiting_retirement(cluster, "worker-0", "the jobs [upload]")
    if has_failover:
        cluster.restart("coordinator", 0)
    node = cluster.list_nodes()["worker-0"]
    assert (node["state"], node["remaining_jobs"]) == ("draining", ["upload"])
    put.wait()
    retirement.wait()
    assert list_data_files(cluster, 0) == []
    cluster.kill("worker", 0)
    assert_same_records(cluster.get_bytes("data"), RECORDS * 5)


def test_retirement_waits_for_a_repair_that_writes_to_the_worker(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    cluster.run("nodes", "drain", "worker-5")
    cluster.put_bytes("data", RECORDS, "--parity")
    cluster.run("nodes", "undrain", "worker-5")
    cluster.kill_workers_and_wait(0)
    cluster.throttle_workers("20kB/s", range(1, 5))
    cluster.run("repair", "--job-id", "repair", "--detach")
    wait_for_phase(cluster, "repair", "replicate")
    cluster.run("nodes", "drain", "worker-5")
    node = cluster.list_nodes()["worker-5"]
    assert (node["state"], node["remaining_jobs"]) == ("draining", ["repair"])
    retirement = cluster.spawn("nodes", "retire", "worker-5", "--quiet")
    cluster.throttle_workers("1GB/s", range(1, 5))
    retirement.wait()
    assert list_data_files(cluster, 5) == []
    cluster.run("wait", "repair")
    assert list_data_files(cluster, 5) == []


def test_retirement_does_not_wait_for_a_later_put(cluster):
    cluster.run("nodes", "drain", "worker-0")
    put = cluster.spawn("put", "data", "-", "--record-format", "binary")
    put.process.stdin.write(RECORDS * 5)
    wait_until(lambda: cluster.run_json("jobs")["jobs"], "the put has started")
    cluster.run("nodes", "retire", "worker-0")
    put.wait()
    assert list_data_files(cluster, 0) == []


def test_worker_with_an_only_copy_on_a_failed_disk_is_neither_drained_nor_removed(cluster):
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    disk = cluster.list_disks(0)[1]
    disk.rename(disk.with_name("unmounted"))
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][1]["failure"], "the disk has failed")
    cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_FAILED)
    wait_until(lambda: not list_data_files(cluster, 0), "the other disk is empty")
    assert cluster.list_nodes()["worker-0"]["remaining_datasets"] == ["data"]
    cluster.run("nodes", "undrain", "worker-0")
    cluster.kill_workers_and_wait(0)
    assert "[data]" in cluster.run("nodes", "remove", "worker-0", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("nodes", "remove", "worker-0", "--force")


def test_key_index_leaves_the_worker_although_its_first_copy_is_lost(cluster):
    cluster.put_bytes("input", RECORDS * 5)
    cluster.run("sort", "input", "data")
    cluster.run("rm", "input")
    cluster.throttle_workers("2MB/s")
    retirement = cluster.spawn("nodes", "retire", "worker-2", "--quiet")
    wait_for_phase(cluster, wait_for_repair_job(cluster), "index")
    cluster.kill("worker", 0)
    cluster.kill("worker", 1)
    cluster.throttle_workers("1GB/s")
    cluster.start()
    if retirement.wait(expected_exit_code=None).exit_code != 0:
        cluster.run("nodes", "retire", "worker-2")
    assert list_data_files(cluster, 2) == []


def test_retirement_waits_for_a_reader_of_imported_files(cluster):
    cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part")
    release_lease = acquire_lease(cluster)
    retirement = spawn_waiting_retirement(cluster, "worker-0", "files of [data]")
    assert cluster.list_nodes()["worker-0"]["state"] == "draining"
    release_lease()
    retirement.wait()


def spawn_retirement_that_waits_for_a_reader(cluster):
    cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part")
    # The lease keeps the worker draining.
    acquire_lease(cluster)
    return spawn_waiting_retirement(cluster, "worker-0", "files of [data]")


def test_interrupt_ends_a_retirement_that_waits_for_a_reader(cluster):
    retirement = spawn_retirement_that_waits_for_a_reader(cluster)
    retirement.process.send_signal(signal.SIGTERM)
    assert "worker-0 keeps draining" in retirement.wait(expected_exit_code=EXIT_UNAVAILABLE).stderr


def test_interrupt_ends_a_retirement_without_a_leader(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    retirement = spawn_retirement_that_waits_for_a_reader(cluster)
    try:
        cluster.kill("coordinator", 0)
        # The signal must arrive after the next poll has begun.
        time.sleep(3)
        retirement.process.send_signal(signal.SIGTERM)
        retirement.wait(expected_exit_code=EXIT_UNAVAILABLE, timeout_seconds=10)
        assert "worker-0 keeps draining" in retirement.stderr
    finally:
        retirement.process.kill()
        retirement.process.wait()


def test_crashed_worker_is_not_drained(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="5s")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    release_lease = acquire_lease(cluster)
    retirement = spawn_waiting_retirement(cluster, "worker-1", "files of [data]")
    wait_until(lambda: not cluster.list_nodes()["worker-1"]["is_deleting"], "the worker has applied all commands")
    cluster.kill("worker", 1)
    release_lease()
    retirement.wait(expected_exit_code=EXIT_REFUSED)


def test_replaced_copy_is_listed_again_if_its_replacement_is_lost(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    cluster.stop()
    cluster.start(nodes=2)
    acquire_lease(cluster)
    cluster.run("nodes", "drain", "worker-0")
    cluster.run("repair")
    cluster.kill_workers_and_wait(1)
    wait_until(lambda: get_condition(cluster) == ("healthy", 0), "the dataset is available", 20)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_retirement_reports_the_copies_on_a_read_only_disk(cluster):
    with use_disk_images(cluster, [cluster.list_disks(0)[1]]) as (image,):
        cluster.put_bytes("data", RECORDS)
        image.remount_read_only()
        error = cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr
        assert f"cannot delete its copies in {image.mount_point}" in error


@pytest.mark.parametrize("is_removed", [False, True])
def test_retirement_reports_a_dataset_directory_that_the_worker_cannot_enter(cluster, is_removed):
    cluster.put_bytes("data", RECORDS)
    directory = list_data_files(cluster, 0)[0].parent
    cluster.stop()
    directory.chmod(0)
    try:
        restart_with_permission_checks(cluster)
        if is_removed:
            cluster.run("rm", "data")
        error = cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED).stderr
        assert "cannot delete its copies" in error and directory.name in error
    finally:
        directory.chmod(0o700)


def test_retirement_reports_a_dataset_directory_that_is_not_writable(cluster):
    cluster.put_bytes("data", RECORDS)
    directory = list_data_files(cluster, 0)[0].parent
    cluster.stop()
    directory.chmod(0o500)
    try:
        restart_with_permission_checks(cluster)
        cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_REFUSED)
    finally:
        directory.chmod(0o700)


def test_retirement_deletes_the_managed_copy_of_a_mirrored_import(cluster):
    for node_index in (0, 1):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--mirrored", "--replicas", 2)
    cluster.kill_workers_and_wait(1)
    cluster.run("repair")
    cluster.start()
    assert list_data_files(cluster, 2)
    cluster.run("nodes", "retire", "worker-2", timeout_seconds=60)
    assert list_data_files(cluster, 2) == []
    assert get_condition(cluster) == ("healthy", 1)


def start_cluster_with_shared_import(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    root = cluster.directory / "shared"
    root.mkdir()
    for node_index in range(4):
        cluster.configure("worker", node_index, import_roots=[str(root)])
        (root / f"part-{node_index}.dat").write_bytes(RECORDS)
    cluster.stop()
    cluster.start()
    cluster.run("import", "data", "--glob", "part-*", "--shared")
    return cluster


def test_shared_import_gets_other_readers(start_cluster):
    cluster = start_cluster_with_shared_import(start_cluster)
    cluster.run("nodes", "retire", "worker-0")
    assert {len(locations) for locations in list_locations(cluster)} == {3}
    cluster.kill_workers_and_wait(0, 1, 2)
    assert_same_records(cluster.get_bytes("data"), RECORDS * 4)


def test_shared_import_gets_a_reader_for_a_removed_worker(start_cluster):
    cluster = start_cluster_with_shared_import(start_cluster)
    set_repair_delay(cluster, "1s")
    cluster.kill_workers_and_wait(0)
    assert get_condition(cluster) == ("healthy", 1)
    cluster.run("nodes", "remove", "worker-0")
    wait_until(lambda: get_condition(cluster) == ("healthy", 2), "each file has three readers", 30)


def test_retirement_succeeds_although_another_worker_has_lost_a_file(cluster):
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    cluster.kill_workers_and_wait(0)
    cluster.run("nodes", "retire", "worker-1")
    assert list_data_files(cluster, 1) == []
    cluster.start()
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_retirement_ends_while_a_dataset_with_parity_is_unavailable(start_cluster):
    cluster = start_cluster(nodes=7, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS * 5, "--parity")
    cluster.kill_workers_and_wait(0, 1, 2)
    assert get_condition(cluster)[0] == "unavailable"
    exit_code = cluster.run("nodes", "retire", "worker-3", expected_exit_code=None).exit_code
    assert exit_code == (EXIT_FAILED if list_data_files(cluster, 3) else 0)
    cluster.start()
    cluster.kill("worker", 3)
    assert_same_records(cluster.get_bytes("data"), RECORDS * 5)


def test_loss_elsewhere_does_not_hide_that_another_dataset_needs_the_worker(cluster):
    cluster.put_bytes("lost", RECORDS, "--replicas", 1)
    cluster.put_bytes("data", RECORDS)
    cluster.kill_workers_and_wait(0)
    error = cluster.run("nodes", "retire", "worker-1", expected_exit_code=EXIT_FAILED).stderr
    assert "could not be repaired: dataset data" in error


def test_retirement_deletes_a_data_file_without_checksums(cluster):
    cluster.put_bytes("data", RECORDS)
    path = list_data_files(cluster, 0)[0]
    wait_until((path.parent / "published").exists, "the dataset is published")
    cluster.kill("worker", 0)
    path.with_suffix(".crc").unlink()
    cluster.start()
    cluster.run("nodes", "retire", "worker-0")
    assert list_data_files(cluster, 0) == []


def test_retirement_waits_for_a_preempted_sort(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.put_bytes("input", RECORDS * 5)
    cluster.throttle_workers("20kB/s")
    cluster.run("sort", "input", "data", "--replicas", 1, "--job-id", "preempted", "--detach")
    cluster.wait_for_status("preempted", lambda status: status["state"] == "running", "it runs")
    cluster.run("verify", "input", "--priority", 1, "--deadline", "1ms", "--detach")
    cluster.wait_for_status("preempted", lambda status: status["state"] == "queued", "it is preempted")
    cluster.run("nodes", "drain", "worker-0")
    assert cluster.list_nodes()["worker-0"]["remaining_jobs"] == ["preempted"]
    retirement = cluster.spawn("nodes", "retire", "worker-0", "--quiet")
    cluster.throttle_workers("1GB/s")
    retirement.wait()
    assert cluster.run_json("status", "preempted")["state"] == "succeeded"
    assert list_data_files(cluster, 0) == []
    cluster.kill("worker", 0)
    assert_same_records(cluster.get_bytes("data"), sort_records(RECORDS * 5))


def test_retirement_keeps_the_protection_of_a_default_mirrored_import(cluster):
    for node_index in (0, 1):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--mirrored")
    cluster.run("nodes", "retire", "worker-0")
    assert get_condition(cluster) == ("healthy", 1)


def test_retirement_keeps_the_protection_of_mirrors_on_cloned_volumes(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    roots = [cluster.list_disks(node_index)[0] / "import" for node_index in (0, 1)]
    cluster.write_import_file(0, 0, "part", RECORDS)
    with use_disk_images(cluster, roots, size_bytes=32 << 20) as (original, clone):
        cluster.stop()
        for image in (original, clone):
            image.unmount()
        # A loop device that another mount namespace still holds keeps the previous file.
        clone.image_path.unlink()
        shutil.copyfile(original.image_path, clone.image_path)
        for image in (original, clone):
            image.mount()
        first, second = ((root / "part").stat() for root in roots)
        assert (first.st_ino, first.st_ctime_ns) == (second.st_ino, second.st_ctime_ns)
        cluster.start()
        cluster.run("import", "data", "--glob", "part", "--mirrored")
        cluster.run("nodes", "retire", "worker-0")
        assert get_condition(cluster) == ("healthy", 1)


def test_retirement_repairs_more_datasets_than_one_request_can_name(cluster):
    names = [f"{index:04}".ljust(200, "x") for index in range(2500)]
    requested_names = []

    def handle_request(method, path, forward_request):
        status, body = forward_request()
        document = json.loads(body)
        if (method, path) == ("POST", "/v1/jobs") and status == 200:
            requested_names.extend(document["request"]["repair"]["datasets"])
        elif (method, path) == ("GET", "/v1/nodes") and not requested_names:
            document["nodes"][0]["remaining_datasets"] = names
        return status, json.dumps(document).encode()

    with run_api_proxy(cluster, handle_request) as client_config:
        run_pipesort("nodes", "retire", "worker-0", client_config=client_config)
    assert sorted(set(requested_names)) == names


def test_mirrored_import_survives_a_loss_after_the_retirement_of_both_mirrors(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    for node_index in (0, 1):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--mirrored")
    cluster.run("nodes", "retire", "worker-0")
    cluster.restart("coordinator", 0)
    cluster.run("nodes", "retire", "worker-1")
    cluster.kill_workers_and_wait(0, 1, 2)
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_retirement_keeps_a_mirror_that_no_other_worker_can_replace(cluster):
    for node_index in (0, 1):
        cluster.write_import_file(node_index, 0, "part", RECORDS)
    cluster.run("import", "data", "--glob", "part", "--mirrored")
    cluster.run("nodes", "drain", "worker-2")
    cluster.run("nodes", "retire", "worker-0", expected_exit_code=EXIT_FAILED)
    assert get_condition(cluster) == ("healthy", 1)
    cluster.run("nodes", "undrain", "worker-2")
    cluster.run("nodes", "retire", "worker-0")
    assert get_condition(cluster) == ("healthy", 1)


def test_retirement_replaces_a_mirror_although_another_file_has_one_copy(cluster):
    for name, node_indexes in (("part-0", (0, 1)), ("part-1", (1, 2))):
        for node_index in node_indexes:
            cluster.write_import_file(node_index, 0, name, RECORDS)
    cluster.run("import", "data", "--glob", "part-*", "--mirrored")
    cluster.start(nodes=4)
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")
    cluster.run("nodes", "retire", "worker-0")
    assert get_condition(cluster) == ("healthy", 1)


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("drained_count", [4, 5])
def test_drain_keeps_the_parity_if_too_few_failure_domains_stay(start_cluster, drained_count, is_sequential):
    cluster = start_cluster(nodes=6, disks=1, threads=1)
    cluster.put_bytes("data", RECORDS * 5, "--parity")
    workers = [f"worker-{node_index}" for node_index in range(drained_count)]
    for node_index, worker in enumerate(workers):
        cluster.run("nodes", "drain", worker)
        if is_sequential:
            cluster.run("nodes", "retire", worker, expected_exit_code=0 if node_index < 3 else EXIT_FAILED)
    for _ in range(2):
        cluster.run("nodes", "retire", workers[-1], expected_exit_code=EXIT_FAILED)
        assert get_condition(cluster) == ("healthy", 2)
    assert cluster.list_nodes()[workers[-1]]["state"] == "draining"
    for node_index in (4, 5):
        cluster.kill("worker", node_index)
    assert_same_records(cluster.get_bytes("data"), RECORDS * 5)
    cluster.start(nodes=8)
    cluster.run("nodes", "retire", workers[-1])
    assert (get_condition(cluster), list_data_files(cluster, drained_count - 1)) == (("healthy", 2), [])
