"""The procedures of docs/operations.md, and the limits and file systems that workers meet."""

import json
import re
import resource
import shutil
from pathlib import Path

import pytest

from harness.mounts import mount_bindfs
from harness.program import EXIT_INVALID_INPUT, run_pipesort
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until


def configure_worker(cluster, index, key, paths):
    """Sets a list of directories, and returns the path of the configuration."""
    path = Path(cluster.get_process("worker", index)["config"])
    line = f"{key} = {json.dumps(paths, default=str)}"
    text, match_count = re.subn(rf"(?ms)^{key} = \[.*?\]", line, path.read_text())
    assert match_count == 1
    path.write_text(text)
    return path


def count_data_files(cluster):
    return sum(path.suffix == ".dat" for path in cluster.list_managed_files())


@pytest.fixture
def fuse_directory(tmp_path):
    """A directory on a file system without O_TMPFILE."""
    backing_directory, mount_point = tmp_path / "backing", tmp_path / "mount"
    backing_directory.mkdir()
    with mount_bindfs(backing_directory, mount_point):
        yield mount_point


def test_worker_that_returns_after_a_repair_frees_its_replaced_replicas(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    data = make_records(100_000)
    cluster.put_bytes("input", data)
    file_count = count_data_files(cluster)
    cluster.kill_workers_and_wait(0)
    cluster.run("repair")
    assert count_data_files(cluster) > file_count
    cluster.start()
    wait_until(lambda: count_data_files(cluster) == file_count, "the replaced replicas are deleted")
    cluster.run("repair", "--scrub")
    assert_same_records(cluster.get_bytes("input"), data)


def test_added_worker_takes_over_from_a_drained_one(start_cluster):
    cluster = start_cluster(nodes=1, disks=2)
    data = make_records(50_000)
    cluster.put_bytes("input", data)
    cluster.start(nodes=2)
    cluster.run("nodes", "drain", "worker-0")
    cluster.run("repair")
    wait_until(lambda: not list(cluster.directory.glob("worker-0/*/data/*/*.dat")), "the drained worker is empty")
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_export_does_not_create_the_root_of_an_unmounted_disk(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=2)
    roots = [tmp_path / "disk1" / "sorted", tmp_path / "disk2" / "sorted"]
    roots[0].mkdir(parents=True)
    roots[1].parent.mkdir()
    configure_worker(cluster, 0, "export_roots", roots)
    cluster.restart("worker", 0)
    data = make_records(50_000)
    cluster.put_bytes("input", data)
    cluster.run("export", "input", "night")
    assert not roots[1].exists()
    assert_same_records(b"".join(path.read_bytes() for path in sorted(roots[0].glob("night/part-*"))), data)
    shutil.rmtree(roots[0])
    refused = cluster.run("export", "input", "night", expected_exit_code=None)
    assert f"below any of its export_roots: worker worker-0: {roots[1]} is missing" in refused.stderr


def test_thousands_of_small_files_at_the_lowest_descriptor_limit(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    resource.prlimit(cluster.get_process("worker", 0)["pid"], resource.RLIMIT_NOFILE, (512, 512))
    data = make_records(3000)
    for index in range(3000):
        cluster.write_import_file(0, 0, f"small/part-{index}", data[100 * index:100 * (index + 1)])
    cluster.run("import", "input", "--glob", "small")
    # On a slow disk, reads stay pending.
    cluster.throttle(0, 0, "4MB/s")
    assert_same_records(cluster.get_bytes("input"), data)
    cluster.throttle(0, 0, "1GB/s")
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_file_system_without_anonymous_files_serves_only_import_and_export(start_cluster, fuse_directory):
    cluster = start_cluster(nodes=1, disks=1)
    data = make_records(10_000)
    (fuse_directory / "input.dat").write_bytes(data)
    for key in ("import_roots", "export_roots"):
        configure_worker(cluster, 0, key, [fuse_directory])
    cluster.restart("worker", 0)
    cluster.run("import", "input", "--glob", "input.dat")
    cluster.run("sort", "input", "output")
    cluster.run("export", "output", "night")
    exported_paths = sorted(fuse_directory.glob("night/part-*"))
    assert_same_records(b"".join(path.read_bytes() for path in exported_paths), sort_records(data))

    cluster.kill("worker", 0)
    for arguments in (
        ["worker", "--config", configure_worker(cluster, 0, "disks", [fuse_directory])],
        ["sort-file", fuse_directory / "input.dat", fuse_directory / "output.dat"],
    ):
        stderr = run_pipesort(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert f"{fuse_directory} is on a file system without O_TMPFILE" in stderr
