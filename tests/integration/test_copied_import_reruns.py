"""A repeated import with parity notices every file that it has not copied, and never shrinks to a remainder."""

import shutil
import uuid

import pytest

from harness.program import EXIT_REFUSED
from harness.records import assert_same_records, make_records


def deliver_files(cluster, directory, seed=0):
    return [
        cluster.write_import_file(index // 2, 0, f"{directory}/part-{index}", make_records(100, seed=[seed, index]))
        for index in range(6)
    ]


def read_files(paths):
    return b"".join(path.read_bytes() for path in paths)


def import_night(cluster, *options):
    """Returns the command that repeats the import."""
    command = ["import", "raw", "--glob", "night/part-*", "--parity", "--retry-failed", "--job-id", uuid.uuid4().hex]
    cluster.run(*command, *options)
    return command


def test_delivery_with_older_change_times_is_imported(cluster):
    staged_paths = deliver_files(cluster, "_staging", seed=1)
    paths = deliver_files(cluster, "night")
    command = import_night(cluster)
    for directory in {path.parent for path in staged_paths}:
        directory.with_name("night").rename(directory.with_name("_withdrawn"))
        directory.rename(directory.with_name("night"))
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


@pytest.mark.parametrize("options", [[], ["--expect-files", 6]], ids=["any-count", "expected-count"])
def test_partly_deleted_input_is_reported_until_all_of_it_is_deleted(cluster, options):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster, *options)
    for path in paths[:-1]:
        path.unlink()
        assert "are gone" in cluster.run(*command, *options, expected_exit_code=EXIT_REFUSED).stderr
    paths[-1].unlink()
    assert cluster.run_json(*command, *options)["job_id"] == command[-1]
    assert_same_records(cluster.get_bytes("raw"), expected_records)


def test_withdrawn_file_is_dropped_once_the_count_is_corrected(cluster):
    paths = deliver_files(cluster, "night")
    command = import_night(cluster, "--expect-files", 6)
    paths.pop(3).unlink()
    cluster.run(*command, "--expect-files", 5)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


def test_one_corrected_file_does_not_replace_the_copy_of_deleted_files(cluster):
    paths = deliver_files(cluster, "night")
    expected_records = read_files(paths)
    command = import_night(cluster)
    for path in paths:
        path.unlink()
    paths[0].write_bytes(make_records(10))
    assert "deliver all of the input again" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("raw"), expected_records)
    deliver_files(cluster, "night", seed=1)
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), read_files(paths))


def test_files_of_a_dead_or_replaced_machine_do_not_count_as_withdrawn(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    deliver_files(cluster, "night")
    command = import_night(cluster)
    cluster.kill_workers_and_wait(1)
    assert cluster.run_json(*command)["job_id"] == command[-1]
    [disk] = cluster.list_disks(1)
    for name in ("data", "import/night"):
        shutil.rmtree(disk / name)
    (disk / "pipesort-disk").unlink()
    cluster.start()
    assert cluster.run_json(*command)["job_id"] == command[-1]
