"""The exports of release 0.5.0, which are plain directories, stay readable, replaceable and removable.

With that release as PIPESORT_BINARY, `PYTHONPATH=bench:tests/integration python3` on this file writes the archive.
"""

import os
import tempfile
from pathlib import Path

import pytest

from harness.archives import use_archived_cluster, write_cluster_archive
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.cluster import Cluster
from harness.exports import (
    list_export_directories,
    make_exports_importable,
    read_export,
    read_latest_export,
    snapshot_files,
    wait_for_cleanups,
)
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.records import assert_same_records

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "exports-0.5.0.tar.xz"
RECORDS = b"".join(b"%099d\n" % index for index in range(30_000))
NEW_RECORDS = RECORDS[:1_000_000]
NIGHTLY_EXPORT = ["export", "data", "night", "--job-id", "nightly", "--retry-failed"]


def write_archive():
    """Worker 2 has missed the removal of `removed`, so the catalog has a pending cleanup."""
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-"))
    cluster.start(nodes=3, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("data", RECORDS)
    cluster.run(*NIGHTLY_EXPORT)
    for directory in ("2027/day", "removed"):
        cluster.run("export", "data", directory)
    cluster.kill_workers_and_wait(2)
    cluster.run("unexport", "removed")
    run_catalog_command(cluster, "backup", cluster.directory / "catalog-backup")
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.fixture
def cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        yield cluster.start()


def test_plain_export_is_read_imported_and_pinned(cluster):
    make_exports_importable(cluster)
    expected_files = snapshot_files(list_export_directories(cluster))
    assert "completed export" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr
    assert cluster.run_json("import", "archive", "--glob", "night")["record_count"] == 30_000
    for command in (["unexport", "night"], ["export", "data", "night", "--replace"]):
        assert "imported file" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert snapshot_files(list_export_directories(cluster)) == expected_files
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


@pytest.mark.parametrize("command", [NIGHTLY_EXPORT, ["export", "data", "night", "--replace"]])
def test_plain_export_is_replaced(cluster, command):
    cluster.put_bytes("data", NEW_RECORDS, "--replace")
    cluster.run(*command)
    assert_same_records(read_export(list_export_directories(cluster)), NEW_RECORDS)
    wait_for_cleanups(list_export_directories(cluster, ""))
    assert not list_export_directories(cluster, "night.kept-*")
    cluster.run("unexport", "night")
    assert list_export_directories(cluster) == []


@pytest.mark.parametrize("restores_backup", [False, True])
def test_plain_exports_are_removed(cluster, restores_backup):
    if restores_backup:
        restore_under_new_prefix(cluster, cluster.directory / "catalog-backup")
    cluster.run("unexport", "night")
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == ["2027/day", "removed"]
    assert not list(cluster.directory.glob("worker-*/disk-*/export/**/*SUCCESS"))
    assert {path.name for path in list_export_directories(cluster, "*")} == {"2027"}
    cluster.kill_workers_and_wait(2)
    cluster.run("nodes", "remove", "worker-2")


@pytest.mark.parametrize("command", [NIGHTLY_EXPORT, NIGHTLY_EXPORT[:-1]])
def test_repeated_job_keeps_its_plain_export(cluster, command):
    # Python's tarfile rounds the times, whereas tar restores their whole seconds.
    for directory in list_export_directories(cluster):
        for path in directory.iterdir():
            os.utime(path, (0, int(path.stat().st_mtime)))
    expected_files = snapshot_files(list_export_directories(cluster))
    assert cluster.run_json(*command)["is_unchanged"]
    assert snapshot_files(list_export_directories(cluster)) == expected_files


def test_down_worker_keeps_its_part_of_a_plain_export_until_the_next_command(cluster):
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.kill_workers_and_wait(2)
    assert "night" in cluster.run("nodes", "remove", "worker-2", expected_exit_code=EXIT_REFUSED).stderr
    assert "[worker-2]" in cluster.run("unexport", "2027/day", expected_exit_code=EXIT_FAILED).stderr
    assert "export_kept" in cluster.run_json("export", "new", "night", "--replace")["counters"]
    assert read_latest_export(list_export_directories(cluster)) == NEW_RECORDS
    cluster.start()
    for directory in ("2027/day", "night"):
        cluster.run("unexport", directory)
        assert list_export_directories(cluster, directory) == []


if __name__ == "__main__":
    write_archive()
