"""`export` writes plain files on the nodes."""

import os
import re

import pytest

from harness.compression import list_compressed_files
from harness.exports import list_export_directories, list_exported_files, read_export
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records


@pytest.mark.core
@pytest.mark.parametrize("record_count", [0, 2, 400_001])
def test_file_names_sort_in_key_order(cluster, record_count):
    data = make_records(record_count)
    cluster.put_bytes("input", data)
    cluster.run("sort", "input", "output")
    cluster.run("export", "output", "night")
    assert_same_records(read_export(list_export_directories(cluster)), sort_records(data))


def test_unsorted_dataset_keeps_its_order(cluster):
    cluster.run("generate", "data", "--records", 200_000)
    cluster.run("export", "data", "night")
    assert_same_records(read_export(list_export_directories(cluster)), cluster.get_bytes("data"))


def test_fast_disk_gets_a_file_for_each_stream(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, threads=2)
    content = ["--distribution", "transactions", "--compress"]
    cluster.run("generate", "input", "--records", 2_700_000, "--replicas", 1, *content)
    cluster.run("sort", "input", "output", "--replicas", 1)
    cluster.run("export", "output", "night")
    (disk,) = cluster.run_json("nodes")["nodes"][0]["hardware"]["disks"]
    is_fast = disk["write_bytes_per_second"] >= 800e6 and not disk["is_hard_disk"]
    assert len(list_exported_files(list_export_directories(cluster))) == (2 if is_fast else 1)
    assert_same_records(read_export(list_export_directories(cluster)), cluster.get_bytes("output"))
    cluster.run("put", "copy", *list_exported_files(list_export_directories(cluster)), "--replicas", 1, "--compress")
    assert len(list_compressed_files(cluster, "copy")) == (2 if is_fast else 1)
    assert_same_records(cluster.get_bytes("copy"), cluster.get_bytes("output"))


def test_existing_files_are_never_overwritten(cluster):
    cluster.run("generate", "data", "--records", 1000)
    cluster.run("export", "data", "night")
    assert "completed export" in cluster.run("export", "data", "night", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster)), cluster.get_bytes("data"))

    foreign_path = cluster.list_disks(1)[0] / "export" / "day" / "part-1-2.dat"
    foreign_path.parent.mkdir()
    foreign_path.write_text("foreign")
    assert "not empty" in cluster.run("export", "data", "day", expected_exit_code=EXIT_REFUSED).stderr
    assert foreign_path.read_text() == "foreign"


def test_directory_outside_the_export_roots_is_rejected(cluster, tmp_path):
    cluster.run("generate", "data", "--records", 1000)
    (cluster.list_disks(0)[0] / "export" / "link").symlink_to(tmp_path)
    for directory in (tmp_path / "night", "../night", "link/night"):
        cluster.run("export", "data", directory, expected_exit_code=EXIT_INVALID_INPUT)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("interruption", ["cancel", "worker_loss"])
def test_interrupted_export_has_no_marker_and_is_completed_later(start_cluster, interruption):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    data = make_records(300_000)
    cluster.put_bytes("data", data)
    cluster.throttle(2, 0, "500kB/s")
    cluster.run("export", "data", "night", "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["phase"] == "write" and status["progress"] > 0, "it writes")
    assert list_export_directories(cluster) == []
    if interruption == "cancel":
        cluster.run("cancel", "job")
        cluster.throttle(2, 0, "1GB/s")
        cluster.run("export", "data", "night")
        assert_same_records(read_export(list_export_directories(cluster)), data)
    else:
        cluster.kill("worker", 2)
        cluster.run("wait", "job")
        assert list_export_directories(cluster, node_pattern="2") == []
        assert_same_records(read_export(list_export_directories(cluster, node_pattern="[01]")), data)


def test_directory_is_a_relative_link_to_a_generation(cluster):
    cluster.run("generate", "data", "--records", 1000)
    cluster.run("export", "data", "2027/night")
    targets = {os.readlink(directory) for directory in list_export_directories(cluster, "2027/night")}
    assert len(targets) == 1 and re.fullmatch(r"\.export-[0-9a-f]{16}/night", targets.pop())


@pytest.mark.parametrize("directory", ["night/inner", ".export-name"])
def test_directory_inside_a_generation_is_rejected(cluster, directory):
    cluster.run("generate", "data", "--records", 1000)
    cluster.run("export", "data", "night")
    result = cluster.run("export", "data", directory, expected_exit_code=EXIT_INVALID_INPUT)
    assert "inside another export" in result.stderr


def test_export_root_itself_is_refused(cluster):
    cluster.run("generate", "data", "--records", 1000)
    assert "name a directory below it" in cluster.run("export", "data", ".", expected_exit_code=EXIT_REFUSED).stderr


def test_put_reads_the_parent_of_an_export_once(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    data = make_records(1000)
    cluster.put_bytes("data", data)
    cluster.run("export", "data", "2027/night")
    cluster.run("put", "again", *list_export_directories(cluster, "2027"))
    assert_same_records(cluster.get_bytes("again"), data)
