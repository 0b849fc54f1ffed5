"""The catalog and its backups stay usable, and an etcd that has lost data destroys nothing."""

import shutil

import pytest
from harness.api import configure_coordinator
from harness.backups import (
    adopt_workers,
    copy_etcd_directory,
    list_data_files,
    restart_from_etcd_copy,
    restore_under_new_prefix,
    run_catalog_command,
    run_job_on_every_worker,
)
from harness.clients import NamedClient, get_listing_status
from harness.exports import list_export_directories, read_export
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import assert_same_records, make_records
from harness.snapshots import restore_outdated_catalog, wait_for_refusal
from harness.waiting import wait_until

RECORDS = make_records(30_000)
LATIN_1_PREFIX = "équipe-".encode("latin-1")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", RECORDS)
    return cluster


@pytest.fixture
def etcd_copy(tmp_path):
    yield tmp_path / "etcd"
    shutil.rmtree(tmp_path / "etcd", ignore_errors=True)


@pytest.mark.core
def test_backup_after_the_loss_of_etcd_keeps_the_good_backup(cluster, tmp_path):
    path = tmp_path / "backup"
    run_catalog_command(cluster, "backup", path)
    restart_from_etcd_copy(cluster, None)
    for target in (path, tmp_path / "new"):
        assert "is empty" in run_catalog_command(cluster, "backup", target, expected_exit_code=EXIT_REFUSED).stderr
    adopt_workers(cluster)
    cluster.put_bytes("other", RECORDS[:100])
    assert "dataset_count=1" in run_catalog_command(cluster, "backup", path, expected_exit_code=EXIT_REFUSED).stderr

    restore_under_new_prefix(cluster, path)
    assert cluster.get_bytes("input") == RECORDS
    cluster.run("rm", "input")
    wait_until(lambda: run_catalog_command(cluster, "backup", path, expected_exit_code=None).exit_code == 0, "a backup")


def test_backup_replaces_an_empty_file_but_no_unknown_one(cluster, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(RECORDS)
    run_catalog_command(cluster, "backup", path, expected_exit_code=EXIT_REFUSED)
    assert path.read_bytes() == RECORDS
    path.write_bytes(b"")
    run_catalog_command(cluster, "backup", path)
    assert path.read_bytes().startswith(b"pipesort catalog backup")


def test_backup_writes_the_target_of_a_symbolic_link(cluster, tmp_path):
    (tmp_path / "volume").mkdir()
    (tmp_path / "link").symlink_to("volume/backup")
    for name in ("first", "second"):
        cluster.run("generate", name, "--records", 10)
        run_catalog_command(cluster, "backup", tmp_path / "link")
        assert (tmp_path / "link").is_symlink()
    restore_under_new_prefix(cluster, tmp_path / "volume" / "backup")
    assert "second" in cluster.list_datasets()


def test_token_prefix_must_be_utf_8(cluster, tmp_path):
    arguments = ["--directory", cluster.directory / "credentials", "--role", "reader", "--name", "analyst"]
    arguments += ["--read-prefix", LATIN_1_PREFIX.decode(errors="surrogateescape"), "--output", tmp_path / "client"]
    creation = run_pipesort("credentials", "token", "create", *arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert "UTF-8" in creation.stderr


def copy_etcd_during_job(cluster, etcd_copy, *arguments):
    cluster.throttle_workers("50KB/s")
    cluster.run(*arguments, "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["state"] == "running", "state=running")
    copy_etcd_directory(cluster, etcd_copy)


def run_job_across_etcd_copy(cluster, etcd_copy, *arguments):
    copy_etcd_during_job(cluster, etcd_copy, *arguments)
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "job")


@pytest.mark.core
def test_etcd_snapshot_keeps_an_export_that_has_succeeded_since(cluster, etcd_copy):
    run_job_across_etcd_copy(cluster, etcd_copy, "export", "input", "night")
    cluster.run("rm", "input")
    wait_until(lambda: not list_data_files(cluster), "the dataset is deleted")
    restart_from_etcd_copy(cluster, etcd_copy)
    restore_outdated_catalog(cluster)
    assert "restored" in cluster.run("wait", "job", expected_exit_code=EXIT_FAILED).stderr
    run_job_on_every_worker(cluster)
    assert read_export(list_export_directories(cluster)) == RECORDS
    # The workers have left the snapshot's catalog by now.
    configure_coordinator(cluster, catalog_prefix="/pipesort/")
    restart_from_etcd_copy(cluster, etcd_copy)
    wait_for_refusal(cluster, "has left", worker_count=2)
    assert read_export(list_export_directories(cluster)) == RECORDS


@pytest.mark.parametrize("arguments", [["sort", "input", "output"], ["generate", "output", "--records", 30_000]])
def test_etcd_snapshot_keeps_the_output_of_a_job_that_has_succeeded_since(cluster, etcd_copy, tmp_path, arguments):
    run_job_across_etcd_copy(cluster, etcd_copy, *arguments)
    expected_records = cluster.get_bytes("output")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    expected_files = list_data_files(cluster)
    cluster.stop()
    # As if this worker had missed the publication.
    for marker in cluster.directory.glob("worker-0/disk-*/data/*/published"):
        marker.unlink()
    restart_from_etcd_copy(cluster, etcd_copy)
    run_catalog_command(cluster, "backup", tmp_path / "backup", expected_exit_code=EXIT_REFUSED)
    restore_outdated_catalog(cluster)
    cluster.restart("coordinator", 0)
    run_job_on_every_worker(cluster)
    assert expected_files <= list_data_files(cluster)
    run_catalog_command(cluster, "backup", tmp_path / "backup", expected_exit_code=EXIT_REFUSED)
    restore_under_new_prefix(cluster, tmp_path / "backup", "/later/")
    assert_same_records(cluster.get_bytes("output"), expected_records)


def test_etcd_snapshot_does_not_run_a_job_that_was_cancelled_since(cluster, etcd_copy):
    copy_etcd_during_job(cluster, etcd_copy, "generate", "input", "--records", 30_000, "--replace")
    cluster.run("cancel", "job")
    cluster.throttle_workers("1GB/s")
    restart_from_etcd_copy(cluster, etcd_copy)
    restore_outdated_catalog(cluster)
    cluster.run("wait", "job", expected_exit_code=EXIT_FAILED)
    assert cluster.get_bytes("input") == RECORDS


def test_etcd_snapshot_does_not_catch_up_before_the_workers_register(cluster, etcd_copy, tmp_path):
    copy_etcd_directory(cluster, etcd_copy)
    cluster.put_bytes("newer", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    shutil.copytree(etcd_copy, cluster.directory / "etcd-0" / "data")
    for role in ("etcd", "coordinator"):
        cluster.start_process(role, 0)
    for job_id in ("first", "second", "third"):
        cluster.run("verify", "input", "--job-id", job_id, "--detach")
        cluster.run("cancel", job_id)
    run_catalog_command(cluster, "backup", tmp_path / "backup", expected_exit_code=EXIT_REFUSED)


def test_etcd_snapshot_of_the_same_term_does_not_revive_a_token(cluster, etcd_copy):
    client = NamedClient(cluster, "reader", "analyst")
    client.run("ls")
    copy_etcd_directory(cluster, etcd_copy)
    cluster.run("credentials", "token", "revoke", "--name", "analyst")
    restart_from_etcd_copy(cluster, etcd_copy)
    assert get_listing_status(cluster, client.token) == 503
    restore_outdated_catalog(cluster)
    client.run("ls", expected_exit_code=EXIT_REFUSED)


def test_restored_dataset_regains_its_parity_without_an_operator(start_cluster, tmp_path):
    cluster = start_cluster(nodes=6, disks=1, failure_timeout="2s")
    cluster.run("generate", "input", "--records", 200_000, "--parity")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    old_files = list_data_files(cluster)
    cluster.kill_workers_and_wait(1)
    cluster.run("repair")
    wait_until(lambda: old_files - list_data_files(cluster), "the replaced parity files are deleted")
    cluster.configure("coordinator", 0, repair_delay="1s")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    wait_until(lambda: cluster.run_json("jobs", "--kind", "repair")["jobs"], "a repair has started")
    wait_until(lambda: cluster.list_datasets()["input"]["tolerated_loss_count"] == 2, "the parity is back")


@pytest.mark.xfail(strict=True, reason="only etcd has the manifest of a dataset that is newer than the backup")
def test_restore_finds_a_dataset_that_was_published_after_the_backup(cluster, tmp_path):
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.put_bytes("newer", RECORDS)
    restore_under_new_prefix(cluster, tmp_path / "backup")
    assert "newer" in cluster.list_datasets()


@pytest.mark.parametrize("repeats_unexport", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only etcd has a removal that was deferred after the backup"))])
def test_returning_worker_loses_its_part_of_a_removed_export_after_a_restore(start_cluster, tmp_path, repeats_unexport):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.kill_workers_and_wait(1)
    cluster.run("unexport", "night")
    restore_under_new_prefix(cluster, tmp_path / "backup")
    # It runs on each worker, after any cleanup of the registration.
    cluster.run("export", "data", "later")
    if repeats_unexport:
        cluster.run("unexport", "night")
    assert not list(cluster.list_disks(1)[0].glob("export/night/*"))
