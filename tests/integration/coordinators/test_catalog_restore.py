"""Backup and restore of the catalog. No empty or outdated catalog causes a deletion."""

import shutil
import stat
from base64 import urlsafe_b64encode
from pathlib import Path
from random import Random

import pytest
from harness.api import Api, configure_coordinator
from harness.backups import (
    adopt_workers,
    list_data_files,
    restore_under_new_prefix,
    run_catalog_command,
    run_job_on_every_worker,
)
from harness.clients import NamedClient
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import assert_same_records, make_records, sort_records
from harness.snapshots import restore_outdated_catalog
from harness.waiting import wait_until

RECORDS = make_records(30_000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", RECORDS)
    return cluster


@pytest.mark.core
def test_catalog_is_restored_after_the_loss_of_etcd(cluster, tmp_path):
    cluster.run("sort", "input", "output", "--job-id", "nightly")
    expected_datasets = cluster.list_datasets()
    expected_files = list_data_files(cluster)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    assert stat.S_IMODE((tmp_path / "backup").stat().st_mode) == 0o600

    cluster.kill("coordinator", 0)
    cluster.kill("etcd", 0)
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start()
    assert Api(cluster).request("GET", "/v1/datasets").status == 503
    adopt_workers(cluster)
    assert cluster.list_datasets() == {}
    run_job_on_every_worker(cluster)
    assert expected_files <= list_data_files(cluster)

    restore_under_new_prefix(cluster, tmp_path / "backup")
    assert cluster.list_datasets() == expected_datasets
    assert cluster.run_json("status", "nightly")["state"] == "succeeded"
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    cluster.run("sort", "input", "output", "--replace")


@pytest.mark.parametrize("mechanism", ["backup", "etcd_directory_copy"])
def test_outdated_catalog_keeps_later_files_and_refuses_revoked_tokens(cluster, tmp_path, mechanism):
    etcd_directory = cluster.directory / "etcd-0" / "data"
    cluster.set_disk_fault(0, 0, "hang")
    cluster.run("generate", "newer", "--records", 10_000, "--job-id", "unfinished", "--detach")
    cluster.wait_for_status("unfinished", lambda status: status["state"] == "running", "state=running")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.pause("etcd", 0)
    shutil.copytree(etcd_directory, tmp_path / "etcd")
    cluster.resume("etcd", 0)
    cluster.set_disk_fault(0, 0, "none")
    cluster.run("wait", "unfinished")
    # The workers then know a leader revision that the copy of etcd has not reached.
    cluster.restart("coordinator", 0)
    cluster.run("sort", "newer", "newest")
    cluster.run("verify", "newest")
    revoked_client = NamedClient(cluster, "reader", "revoked")
    revoked_client.run("get", "input", "-")
    cluster.run("credentials", "token", "revoke", "--name", "revoked")
    expected_files = list_data_files(cluster)

    if mechanism == "backup":
        restore_under_new_prefix(cluster, tmp_path / "backup")
    else:
        cluster.stop()
        shutil.rmtree(etcd_directory)
        shutil.move(tmp_path / "etcd", etcd_directory)
        restore_outdated_catalog(cluster)
    assert cluster.run_json("status", "unfinished", expected_exit_code=None)["state"] == "failed"
    run_job_on_every_worker(cluster)
    assert "newest" not in cluster.list_datasets()
    assert expected_files <= list_data_files(cluster)
    assert cluster.get_bytes("input") == RECORDS
    assert "has been revoked" in revoked_client.run("ls", expected_exit_code=EXIT_REFUSED).stderr
    assert NamedClient(cluster, "reader", "revoked").run("get", "input", "-").stdout == RECORDS


def test_restore_refuses_a_used_catalog_and_a_damaged_file(cluster, tmp_path):
    path = tmp_path / "backup"
    run_catalog_command(cluster, "backup", path)
    assert "has a leader" in run_catalog_command(cluster, "restore", path, expected_exit_code=EXIT_REFUSED).stderr
    path.write_bytes(path.read_bytes()[:-10])
    assert "truncated" in run_catalog_command(cluster, "restore", path, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.get_bytes("input") == RECORDS


def wait_for_tolerance(cluster, name, tolerance):
    wait_until(lambda: cluster.list_datasets()[name]["tolerated_loss_count"] == tolerance, f"tolerance={tolerance}")


@pytest.mark.parametrize("node_count", [6, 16])
def test_parity_dataset_that_was_repaired_after_the_backup_is_available(start_cluster, tmp_path, node_count):
    cluster = start_cluster(nodes=node_count, disks=1, failure_timeout="2s")
    cluster.run("generate", "input", "--records", 200_000, "--parity")
    expected_records = cluster.get_bytes("input")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    old_files = list_data_files(cluster)
    cluster.kill_workers_and_wait(1)
    cluster.run("repair")
    wait_until(lambda: old_files - list_data_files(cluster), "the replaced parity files are deleted")

    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix="/restored/")
    run_catalog_command(cluster, "restore", tmp_path / "backup")
    cluster.start_process("coordinator", 0)
    wait_until(lambda: cluster.run("get", "input", "-", expected_exit_code=None).exit_code == 0, "input is readable")
    assert cluster.list_datasets()["input"]["health"] == "degraded"
    assert_same_records(cluster.get_bytes("input"), expected_records)
    cluster.run("repair")
    wait_for_tolerance(cluster, "input", 2)
    for index in (0, 2):
        cluster.kill_workers_and_wait(index)
    assert_same_records(cluster.get_bytes("input"), expected_records)


@pytest.mark.slow
def test_catalog_above_half_of_the_quota_is_rotated_and_restored(cluster, tmp_path):
    quota_bytes = 64 * 2**20
    cluster.stop()
    with Path(cluster.get_process("etcd", 0)["config"]).open("a") as config:
        config.write(f"quota-backend-bytes: {quota_bytes}\n")
    cluster.start()
    generator = Random(1)
    for _ in range(8000):
        cluster.write_import_file(0, 0, "f" + urlsafe_b64encode(generator.randbytes(186)).decode(), RECORDS[:100])
    backup_path = tmp_path / "backup"

    def import_files(index):
        cluster.run("import", f"night-{index}", "--glob", "f*", "--record-format", "binary")

    import_files(0)
    run_catalog_command(cluster, "backup", backup_path)
    for index in range(int(0.55 * quota_bytes) // backup_path.stat().st_size):
        import_files(index + 1)
    expected_names = cluster.list_datasets().keys()

    cluster.stop()
    for _ in range(3):
        run_pipesort("credentials", "rotate", "--directory", cluster.directory / "credentials")
    cluster.start()
    assert cluster.list_datasets().keys() == expected_names
    run_catalog_command(cluster, "backup", backup_path)
    assert backup_path.stat().st_size > quota_bytes / 2

    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    cluster.start()
    restore_under_new_prefix(cluster, backup_path)
    assert cluster.list_datasets().keys() == expected_names
    cluster.run("sort", "input", "output")
    api = Api(cluster)
    wait_until(lambda: api.get_metrics()["pipesort_catalog_quota_bytes"] == quota_bytes, "the quota is reported")
