"""A restored catalog does no harm before the workers have registered, and learns the newer workers from them."""

import shutil

import pytest
from harness.api import Api, configure_coordinator, get_coordinator_config
from harness.backups import copy_etcd_directory, run_catalog_command
from harness.clients import NamedClient
from harness.exports import list_export_directories, read_latest_export, submit_blocked_export
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.puts import wait_for_phase
from harness.records import make_records
from harness.snapshots import restore_snapshot_without_workers, start_leader
from harness.waiting import wait_until

RECORDS = make_records(30_000)


def restore_backup(cluster, path, worker_count):
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix="/restored/")
    run_catalog_command(cluster, "restore", path)
    start_leader(cluster, worker_count)


def wait_for_stored_name(cluster, node_index, name):
    wait_until(lambda: name in (cluster.list_disks(node_index)[0] / "leader.json").read_text(), "the name is stored")


def test_revived_export_that_ends_before_any_registration_keeps_its_files(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="60s")
    cluster.put_bytes("data", RECORDS)
    submit_blocked_export(cluster, "night", "export", "data", "night", "--job-id", "night")
    cluster.pause("worker", 0)
    cluster.throttle_workers("1GB/s", [2])
    wait_for_phase(cluster, "night", "retire")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.resume("worker", 0)
    cluster.run("wait", "night")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    cluster.run("cancel", "night")
    cluster.start()
    # The workers get the cleanups when they register, and so before the tasks of this job.
    cluster.run("export", "data", "later")
    assert read_latest_export(list_export_directories(cluster)) == RECORDS


def create_revived_client(cluster, tmp_path):
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "writer", "former")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.run("credentials", "token", "revoke", "--name", "former")
    cluster.run("verify", "data")
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    return client


@pytest.mark.parametrize("is_restored", [False, True])
def test_snapshot_revives_no_token_that_another_leader_has_revoked(start_cluster, tmp_path, is_restored):
    """That leader has a restored catalog, or no worker yet."""
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("data", RECORDS)
    client = NamedClient(cluster, "writer", "former")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.stop()
    if is_restored:
        shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start_process("etcd", 0)
    if is_restored:
        wait_until(
            lambda: not run_catalog_command(cluster, "restore", tmp_path / "backup", expected_exit_code=None).exit_code,
            "the backup is restored",
        )
    start_leader(cluster, worker_count=0)
    cluster.run("credentials", "token", "revoke", "--name", "former")
    cluster.start()
    # The workers have stored the leader before they serve this read, which does not increment the version.
    assert cluster.get_bytes("data") == RECORDS
    restore_snapshot_without_workers(cluster, tmp_path / "etcd")
    cluster.start()
    client.run("rm", "data", expected_exit_code=EXIT_REFUSED)


def test_revived_token_lists_nothing_before_any_registration(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    client = create_revived_client(cluster, tmp_path)
    assert Api(cluster).request("GET", "/v1/datasets", token=client.token).status == 503


def test_revived_token_removes_nothing_before_any_registration(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    client = create_revived_client(cluster, tmp_path)
    assert Api(cluster).request("DELETE", "/v1/datasets/data", token=client.token).status == 503
    cluster.start()
    client.run("rm", "data", expected_exit_code=EXIT_REFUSED)
    assert "data" in cluster.list_datasets()


@pytest.mark.parametrize("has_empty_catalog", [False, True])
def test_adopted_worker_blocks_imports_but_not_rack_protection(start_cluster, tmp_path, has_empty_catalog):
    cluster = start_cluster(nodes=3, racks=3, disks=1, failure_timeout="2s")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.start()
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    cluster.kill_workers_and_wait(2)
    wait_for_stored_name(cluster, 0, "worker-2")
    if has_empty_catalog:
        cluster.kill("coordinator", 0)
        configure_coordinator(cluster, catalog_prefix="/empty/")
        start_leader(cluster, worker_count=2)
    # The leader has announced its names by the time it has declared this loss.
    cluster.kill_workers_and_wait(1)
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    assert "worker-2" in cluster.list_nodes()
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")
    assert "worker-2" in cluster.run("import", "raw", "--glob", "part-*", expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets()["data"].get("survives_rack_loss")


def test_worker_that_was_removed_before_the_backup_is_not_adopted(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS, "--replicas", 3)
    wait_for_stored_name(cluster, 1, "worker-2")
    cluster.kill_workers_and_wait(1, 2)
    cluster.run("nodes", "remove", "worker-2", "--force")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")
    assert "worker-2" not in cluster.list_nodes()


def test_backup_of_a_new_catalog_adopts_no_worker_of_the_previous_one(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    wait_for_stored_name(cluster, 0, "worker-2")
    cluster.kill_workers_and_wait(2)
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix="/new/")
    start_leader(cluster, worker_count=2)
    cluster.kill_workers_and_wait(1)
    cluster.run("nodes", "remove", "worker-1")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    assert list(cluster.list_nodes()) == ["worker-0"]


def swap_disk(cluster, index, output_path, input_path=None):
    """Moves the worker's only disk to `output_path`, and gives it the disk at `input_path`, or an empty one."""
    cluster.kill_workers_and_wait(index)
    disk = cluster.list_disks(index)[0].resolve()
    shutil.move(disk, output_path)
    if input_path:
        shutil.move(input_path, disk)
    (disk / "import").mkdir(parents=True, exist_ok=True)


@pytest.mark.parametrize("has_newer_worker", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the disks may be those of the newer worker"))])
def test_worker_whose_disks_were_replaced_after_the_backup_is_the_same_machine(
    start_cluster, tmp_path, has_newer_worker
):
    worker_count = 3 if has_newer_worker else 2
    cluster = start_cluster(nodes=worker_count, disks=1, failure_timeout="2s")
    if has_newer_worker:
        cluster.kill_workers_and_wait(2)
        cluster.run("nodes", "remove", "worker-2")
    cluster.put_bytes("data", RECORDS)
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    swap_disk(cluster, 1, cluster.directory / "old-disk")
    cluster.start()
    wait_until((cluster.list_disks(1)[0] / "leader.json").exists, "the leader is stored")
    wait_for_stored_name(cluster, 1, f"worker-{worker_count - 1}")
    if has_newer_worker:
        cluster.kill("worker", 2)
    restore_backup(cluster, tmp_path / "backup", worker_count=2)
    cluster.start()
    cluster.run("import", "raw", "--glob", "part-*")


def test_disk_of_a_removed_worker_is_another_machine_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    wait_for_stored_name(cluster, 2, "worker-1")
    swap_disk(cluster, 2, cluster.directory / "removed-disk")
    cluster.run("nodes", "remove", "worker-2")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    swap_disk(cluster, 1, cluster.directory / "own-disk", cluster.directory / "removed-disk")
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")
    assert "undrain worker-1" in cluster.run("import", "raw", "--glob", "part-*", expected_exit_code=EXIT_FAILED).stderr


def test_disks_that_were_replaced_before_the_backup_are_another_machine(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    wait_for_stored_name(cluster, 1, "worker-1")
    swap_disk(cluster, 1, cluster.directory / "old-disk")
    cluster.start()
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    swap_disk(cluster, 1, cluster.directory / "new-disk", cluster.directory / "old-disk")
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    cluster.start()
    assert "undrain worker-1" in cluster.run("import", "raw", "--glob", "part-*", expected_exit_code=EXIT_FAILED).stderr


def test_restored_catalog_adopts_a_newer_worker_after_all_members_were_added_again(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.run("rm", "data")
    cluster.start(nodes=2)
    cluster.kill_workers_and_wait(0)
    cluster.run("nodes", "remove", "worker-0")
    cluster.start()
    # Its end sends each worker a message after the names.
    cluster.run("generate", "later", "--records", 1000, "--replicas", 2)
    wait_for_stored_name(cluster, 0, "worker-1")
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    cluster.kill("worker", 1)
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    assert "worker-1" in cluster.run("import", "raw", "--glob", "part-*", expected_exit_code=EXIT_FAILED).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the true list may have no member of the backup either")
@pytest.mark.parametrize("is_confirmed", [True, False])
def test_restored_catalog_adopts_no_worker_from_the_disk_of_another_cluster(start_cluster, tmp_path, is_confirmed):
    other_cluster = start_cluster(nodes=3, disks=1)
    # A worker reports the longest list on its disks.
    for index in range(3):
        wait_for_stored_name(other_cluster, 0, f"worker-{index}")
    other_cluster.stop()
    cluster = start_cluster(nodes=2, disks=2, failure_timeout="10s")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup", worker_count=2)
    cluster.kill_workers_and_wait(1)
    if not is_confirmed:
        # The next leader has no registration before that of worker-1, and has not heard from worker-0.
        cluster.kill("coordinator", 0)
        cluster.kill("worker", 0)
        start_leader(cluster, worker_count=0)
    disk = cluster.list_disks(1)[1].resolve()
    shutil.rmtree(disk)
    shutil.copytree(other_cluster.list_disks(0)[0], disk)
    (disk / "initialize").touch()
    # The second registration has a list with the workers of both clusters.
    for start_index in range(2):
        if start_index > 0:
            cluster.run("generate", "new", "--records", 1000, "--replicas", 1)
            cluster.kill_workers_and_wait(1)
        cluster.start_process("worker", 1)
        wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")
        assert list(cluster.list_nodes()) == ["worker-0", "worker-1"]


def test_running_workers_repair_a_restored_dataset_that_they_have_deleted(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.kill_workers_and_wait(1)
    cluster.run("rm", "data")
    wait_until(lambda: not list(cluster.list_disks(0)[0].glob("data/*/*.dat")), "worker 0 has deleted its files")
    restore_backup(cluster, tmp_path / "backup", worker_count=1)
    cluster.start()
    cluster.run("repair")
    assert cluster.list_datasets()["data"]["health"] == "healthy"


def start_leader_with_previous_prefix(cluster, tmp_path):
    """The workers restart in between. Returns once the leader has refused both."""
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    config = get_coordinator_config(cluster).read_text()
    restore_backup(cluster, tmp_path / "backup", worker_count=2)
    cluster.put_bytes("later", RECORDS)
    cluster.stop()
    get_coordinator_config(cluster).write_text(config)
    for role, index in [("etcd", 0), ("coordinator", 0), ("worker", 0), ("worker", 1)]:
        cluster.start_process(role, index)
    for index in range(2):
        log_path = cluster.directory / f"worker-{index}" / "worker.log"
        wait_until(lambda: "restored under catalog_prefix=/restored/" in log_path.read_text(), "the worker is refused")


def test_workers_do_not_return_to_the_prefix_before_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    start_leader_with_previous_prefix(cluster, tmp_path)
    assert [node["state"] for node in cluster.list_nodes().values()] == ["down", "down"]
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix="/restored/")
    start_leader(cluster, worker_count=2)
    assert cluster.get_bytes("later") == RECORDS


def test_leader_with_the_prefix_before_a_restore_lists_nothing(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    start_leader_with_previous_prefix(cluster, tmp_path)
    for method, path in (("GET", "/v1/datasets"), ("DELETE", "/v1/datasets/data")):
        assert Api(cluster).request(method, path).status == 503


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a worker can tell the leader of the restore")
def test_leader_with_the_prefix_before_a_restore_lists_nothing_before_a_worker_connects(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    start_leader_with_previous_prefix(cluster, tmp_path)
    for role, index in [("worker", 0), ("worker", 1), ("coordinator", 0)]:
        cluster.kill(role, index)
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    assert Api(cluster).request("GET", "/v1/datasets").status == 503


def test_worker_that_is_newer_than_the_backup_stays_removed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    wait_until(lambda: "worker-2" not in (cluster.list_disks(1)[0] / "leader.json").read_text(), "the name is gone")
    cluster.start()
    # Its end sends each worker a message after the names.
    cluster.run("generate", "later", "--records", 1000, "--replicas", 3)
    wait_for_stored_name(cluster, 1, "worker-2")
    cluster.stop()
    cluster.start_process("etcd", 0)
    configure_coordinator(cluster, catalog_prefix="/restored/")
    wait_until(
        lambda: not run_catalog_command(cluster, "restore", tmp_path / "backup", expected_exit_code=None).exit_code,
        "the backup is restored",
    )
    cluster.start_process("worker", 2)
    start_leader(cluster, worker_count=1)
    cluster.kill_workers_and_wait(2)
    wait_until(lambda: not cluster.run("nodes", "remove", "worker-2", expected_exit_code=None).exit_code, "it is gone")
    cluster.start_process("worker", 1)
    wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")
    assert "worker-2" not in cluster.list_nodes()
