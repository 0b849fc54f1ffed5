"""A restored catalog accepts the workers of its backup's catalog, and an administrator confirms their number."""

import shutil

import pytest
from harness.backups import adopt_workers, list_data_files, restart_under_prefix, run_catalog_command
from harness.clients import NamedClient
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.records import make_records
from harness.snapshots import start_workers, wait_for_refusal, wait_for_workers
from harness.waiting import wait_until

RECORDS = make_records(1000)
IMPORT = ["import", "raw", "--glob", "part", "--replace"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.put_bytes("data", RECORDS)
    cluster.write_import_file(0, 0, "part", RECORDS)
    return cluster


@pytest.fixture
def backup(cluster, tmp_path):
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    return tmp_path / "backup"


@pytest.mark.core
def test_import_after_a_restore_omits_no_newer_worker_that_is_down(cluster, backup):
    cluster.start(nodes=3)
    cluster.write_import_file(2, 0, "part", RECORDS)
    cluster.kill("worker", 2)
    restart_under_prefix(cluster, "/restored/", backup)
    wait_for_workers(cluster, 2)
    cluster.run("sort", "data", "sorted")
    cluster.run(*IMPORT, "--expect-files", 1)
    # The lack of a confirmation outlasts a failover.
    restart_under_prefix(cluster, "/restored/")
    assert "catalog adopt" in cluster.run(*IMPORT, expected_exit_code=EXIT_REFUSED).stderr
    adoption = cluster.run("catalog", "adopt", "--workers", 3, expected_exit_code=EXIT_REFUSED)
    assert "worker-0, worker-1" in adoption.stderr
    cluster.run(*IMPORT, expected_exit_code=EXIT_REFUSED)
    start_workers(cluster, 2)
    adopt_workers(cluster)
    restart_under_prefix(cluster, "/restored/")
    assert int(cluster.run_json(*IMPORT)["record_count"]) == 2000


def test_restore_lists_only_the_workers_of_the_backup_and_those_that_register(cluster, tmp_path):
    cluster.start(nodes=3)
    cluster.kill_workers_and_wait(1, 2)
    cluster.run("nodes", "remove", "worker-2")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restart_under_prefix(cluster, "/restored/", tmp_path / "backup")
    cluster.run("catalog", "adopt", "--workers", 2)
    assert "worker-1" in cluster.run(*IMPORT, expected_exit_code=EXIT_FAILED).stderr
    start_workers(cluster, 1)
    assert list(cluster.list_nodes()) == ["worker-0", "worker-1"]
    cluster.run(*IMPORT)


def test_worker_that_has_missed_two_restores_joins(cluster, backup, tmp_path):
    cluster.kill("worker", 1)
    restart_under_prefix(cluster, "/first/", backup)
    wait_for_workers(cluster, 1)
    run_catalog_command(cluster, "backup", tmp_path / "second")
    restart_under_prefix(cluster, "/second/", tmp_path / "second")
    start_workers(cluster, 1)
    wait_for_workers(cluster, 2)


def test_second_restore_of_a_backup_needs_an_adoption_and_ends_the_first(cluster, backup):
    restart_under_prefix(cluster, "/first/", backup)
    wait_for_workers(cluster, 2)
    client = NamedClient(cluster, "reader", "analyst")
    restart_under_prefix(cluster, "/second/", backup)
    wait_for_refusal(cluster, "obeys another catalog", worker_count=2)
    adopt_workers(cluster)
    assert cluster.get_bytes("data") == RECORDS
    client.run("ls", expected_exit_code=EXIT_REFUSED)
    restart_under_prefix(cluster, "/first/")
    wait_for_refusal(cluster, "has left the catalog at catalog_prefix=/first/", worker_count=2)


def swap_disk(cluster, index, output_path, input_path=None):
    """Moves the worker's only disk to `output_path`, and gives it the disk at `input_path`, or an empty one."""
    cluster.kill_workers_and_wait(index)
    disk = cluster.list_disks(index)[0].resolve()
    shutil.move(disk, output_path)
    if input_path:
        shutil.move(input_path, disk)
    (disk / "import").mkdir(parents=True, exist_ok=True)


@pytest.mark.parametrize("disk_age", ["older", "newer"])
def test_worker_with_other_disks_than_in_the_backup_needs_a_confirmation(cluster, backup, disk_age):
    swap_disk(cluster, 1, cluster.directory / "old-disk")
    cluster.start()
    wait_until((cluster.list_disks(1)[0] / "leader.json").exists, "the leader is stored")
    if disk_age == "older":
        cluster.put_bytes("later", RECORDS)
        run_catalog_command(cluster, "backup", backup)
        swap_disk(cluster, 1, cluster.directory / "new-disk", cluster.directory / "old-disk")
    restart_under_prefix(cluster, "/restored/", backup)
    cluster.start()
    adopt_workers(cluster)
    assert "undrain worker-1" in cluster.run(*IMPORT, expected_exit_code=EXIT_FAILED).stderr
    cluster.run("nodes", "undrain", "worker-1")
    cluster.run(*IMPORT)


def test_running_workers_repair_a_restored_dataset_that_they_have_deleted(cluster, backup):
    cluster.kill_workers_and_wait(1)
    cluster.run("rm", "data")
    wait_until(lambda: not list(cluster.list_disks(0)[0].glob("data/*/*.dat")), "worker 0 has deleted its files")
    restart_under_prefix(cluster, "/restored/", backup)
    cluster.start()
    cluster.run("repair")
    assert cluster.list_datasets()["data"]["health"] == "healthy"


def test_named_client_frees_space_after_a_failover_with_half_of_the_workers(cluster, tmp_path):
    client = NamedClient(cluster, "writer", "nightly")
    cluster.put_bytes("spread", RECORDS, "--replicas", 1)
    cluster.kill("worker", 1)
    restart_under_prefix(cluster, "/pipesort/")
    client.run("export", "data", "night", "--replace")
    client.run("unexport", "night")
    for name in ("data", "spread"):
        client.run("rm", name)
    disk = cluster.list_disks(0)[0]
    wait_until(lambda: not [path for path in list_data_files(cluster) if disk in path.parents], "the files are deleted")
    cluster.run("nodes", "remove", "worker-1", "--force")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restart_under_prefix(cluster, "/restored/", tmp_path / "backup")
    assert cluster.list_datasets() == {}
