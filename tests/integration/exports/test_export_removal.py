"""`export --replace` and `unexport`."""

import json
import os
import time

import pytest

from harness.exports import (
    add_shared_export_root,
    delete_export_directory,
    export_one_file,
    get_shared_export_root,
    list_containers,
    list_export_directories,
    list_exported_files,
    read_export,
    snapshot_files,
    submit_blocked_export,
    wait_for_cleanups,
)
from harness.program import EXIT_CANCELLED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

RECORDS = make_records(100_000)
OLD_RECORDS, NEW_RECORDS = RECORDS[:4_000_000], RECORDS[4_000_000:]
DAY_SECONDS = 86400


def export_old_records(cluster, directory="night"):
    cluster.put_bytes("old", OLD_RECORDS, "--replace")
    cluster.run("export", "old", directory)


def edit_markers(cluster, name, edit_marker):
    for directory in list_export_directories(cluster, name):
        marker = json.loads((directory / "_SUCCESS").read_text())
        edit_marker(marker)
        (directory / "_SUCCESS").write_text(json.dumps(marker))


@pytest.mark.core
def test_export_is_replaced_and_removed(cluster):
    export_old_records(cluster)
    cluster.put_bytes("new", NEW_RECORDS)
    assert "--replace" in cluster.run("export", "new", "night", expected_exit_code=EXIT_REFUSED).stderr
    for name in ("night", "day"):
        cluster.run("export", "new", name, "--replace")
        assert_same_records(read_export(list_export_directories(cluster, name)), NEW_RECORDS)

    assert b"would remove  night\n" in cluster.run("unexport", "night", "--dry-run").stdout
    assert_same_records(read_export(list_export_directories(cluster)), NEW_RECORDS)
    assert cluster.run_json("unexport", "night")["export_directories"] == ["night"]
    assert list_export_directories(cluster) == []
    wait_until(lambda: len(list_containers(cluster)) == len(list_export_directories(cluster, "day")), "day remains")
    assert "check the name" in cluster.run("unexport", "night", expected_exit_code=EXIT_NOT_FOUND).stderr
    assert_same_records(read_export(list_export_directories(cluster, "day")), NEW_RECORDS)


def test_unexport_selects_by_age(faulty_cluster):
    cluster = faulty_cluster
    for name in ("a/recent", "a/old", "a/deep/old", "a/no-attempt", "b/old"):
        export_old_records(cluster, name)
    for name in ("a/old", "a/deep/old", "b/old"):
        edit_markers(cluster, name, lambda marker: marker.update(attempt=marker["attempt"] - 8000 * DAY_SECONDS))
    # The markers of release 0.2.0 have only their modification time.
    edit_markers(cluster, "a/no-attempt", lambda marker: marker.pop("attempt"))
    for directory in list_export_directories(cluster, "a/no-attempt"):
        os.utime(directory / "_SUCCESS", (0, time.time() - 8 * DAY_SECONDS))
    list_export_directories(cluster, "a")[0].joinpath("link").symlink_to("../b")

    cluster.run("unexport", "a", expected_exit_code=EXIT_NOT_FOUND)
    assert cluster.run_json("unexport", "a", "--older-than", "9d")["export_directories"] == []
    status = cluster.run_json("unexport", "a", "--older-than", "7d")
    assert status["export_directories"] == ["a/deep/old", "a/no-attempt", "a/old"]
    assert not any(list_export_directories(cluster, name) for name in status["export_directories"])
    for name in ("a/recent", "b/old"):
        assert_same_records(read_export(list_export_directories(cluster, name)), OLD_RECORDS)
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == ["a/recent", "b/old"]


def test_removal_by_age_finds_an_export_at_any_depth(faulty_cluster):
    cluster = faulty_cluster
    directory = "/".join(["d"] * 41)
    cluster.run("generate", "data", "--records", 100)
    cluster.run("export", "data", directory)
    assert cluster.run_json("unexport", ".", "--older-than", "0s")["export_directories"] == [directory]
    assert not list(cluster.directory.rglob("_SUCCESS"))


@pytest.mark.parametrize("directory", [".", "./"])
def test_removal_by_age_forgets_a_deleted_export(start_cluster, directory):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    holder_index = export_one_file(cluster, "night")
    for path in list_export_directories(cluster):
        delete_export_directory(path)
    cluster.run("unexport", directory, "--older-than", "0s")
    cluster.kill_workers_and_wait(holder_index)
    cluster.run("nodes", "remove", f"worker-{holder_index}")


@pytest.mark.parametrize(
    "command",
    [["unexport", "night"], ["unexport", ".", "--older-than", "0s"], ["export", "small", "night/", "--replace"]],
)
def test_export_that_only_a_down_worker_has_is_removed_on_its_return(start_cluster, command):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    holder_index = export_one_file(cluster, "night")
    for path in list_export_directories(cluster, node_pattern=f"[!{holder_index}]"):
        delete_export_directory(path)
    cluster.kill_workers_and_wait(holder_index)
    assert "completed export" in cluster.run("export", "small", "night", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run(*command)
    assert list_containers(cluster, holder_index)
    cluster.start()
    wait_until(lambda: not list_containers(cluster, holder_index), "the holder has removed its part")
    assert list_export_directories(cluster, node_pattern=holder_index) == []


def test_foreign_files_are_never_removed(cluster):
    export_old_records(cluster)
    directories = list_export_directories(cluster)
    (directories[0] / "notes.txt").write_text("foreign")
    other_directory = directories[0].with_name("other")
    other_directory.mkdir()
    (other_directory / "_SUCCESS").touch()
    (other_directory / "part-1-2.dat").write_text("foreign")
    expected_files = snapshot_files([*directories, other_directory])
    for name in ("night", "other"):
        cluster.run("export", "old", name, "--replace", expected_exit_code=EXIT_REFUSED)
    cluster.run("unexport", "other", expected_exit_code=EXIT_NOT_FOUND)
    cluster.run("unexport", "../import", "--older-than", "0s", expected_exit_code=EXIT_INVALID_INPUT)
    assert snapshot_files([*directories, other_directory]) == expected_files

    cluster.run("unexport", ".", "--older-than", "0s")
    assert list_export_directories(cluster) == directories[:1] and os.listdir(directories[0]) == ["notes.txt"]
    assert sorted(os.listdir(other_directory)) == ["_SUCCESS", "part-1-2.dat"]


@pytest.fixture
def faulty_cluster(start_cluster):
    return start_cluster(nodes=3, disks=1, failure_timeout="2s")


def test_unfinished_replacement_keeps_the_old_export(faulty_cluster):
    cluster = faulty_cluster
    export_old_records(cluster)
    directories = list_export_directories(cluster)
    expected_files = snapshot_files(directories)
    cluster.put_bytes("new", NEW_RECORDS)
    submit_blocked_export(cluster, "job", "export", "new", "night", "--replace", "--job-id", "job")
    assert snapshot_files(directories) == expected_files
    cluster.run("cancel", "job")
    cluster.run("wait", "job", expected_exit_code=EXIT_CANCELLED)
    cluster.throttle_workers("1GB/s", [2])
    wait_for_cleanups([directory.parent for directory in directories])
    assert snapshot_files(directories) == expected_files


def test_consumer_that_has_opened_the_directory_gets_no_file_of_the_replacement(cluster):
    export_old_records(cluster)
    path = list_exported_files(list_export_directories(cluster))[0]
    expected_bytes = path.read_bytes()
    descriptor = os.open(path.parent, os.O_RDONLY)
    with path.open("rb") as file:
        cluster.run("export", "old", "night", "--replace")
        wait_for_cleanups([path.parent.parent])
        assert file.read() == expected_bytes
    assert path.exists()
    with pytest.raises(FileNotFoundError):
        os.stat(path.name, dir_fd=descriptor)
    os.close(descriptor)


@pytest.mark.parametrize("command", [["export", "old", "night", "--replace"], ["unexport", "night"]])
def test_worker_that_was_down_removes_the_old_export(faulty_cluster, command):
    cluster = faulty_cluster
    export_old_records(cluster)
    cluster.kill_workers_and_wait(2)
    status = cluster.run_json(*command)
    assert status["counters"].get("unexport_deferred", 0) == (command[0] == "unexport")
    assert list_export_directories(cluster, node_pattern="2")
    cluster.restart("coordinator", 0)
    wait_until(lambda: not list_export_directories(cluster, node_pattern="2"), "the worker has removed its files")
    if command[0] == "export":
        assert_same_records(read_export(list_export_directories(cluster)), OLD_RECORDS)
    else:
        assert list_export_directories(cluster) == []


def test_shared_directory_and_imported_files(faulty_cluster):
    cluster = faulty_cluster
    add_shared_export_root(cluster)
    cluster.configure("worker", 2, import_roots=[str(cluster.list_disks(2)[0] / "export")])
    cluster.stop()
    cluster.start()
    directory = get_shared_export_root(cluster) / "shared"
    export_old_records(cluster, directory)
    cluster.put_bytes("new", NEW_RECORDS)
    cluster.run("export", "new", directory, "--replace")
    assert_same_records(read_export([directory]), NEW_RECORDS)
    cluster.run("unexport", directory)
    wait_until(lambda: not directory.exists(), "the directory is gone")

    cluster.run("export", "old", "night")
    cluster.run("import", "imported", "--glob", "night", "--worker", "worker-2")
    expected_files = snapshot_files(list_export_directories(cluster))
    for is_worker_down in (False, True):
        if is_worker_down:
            cluster.kill_workers_and_wait(2)
        for command in (["export", "new", "night", "--replace"], ["unexport", "night"]):
            assert "imported file" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert snapshot_files(list_export_directories(cluster)) == expected_files
