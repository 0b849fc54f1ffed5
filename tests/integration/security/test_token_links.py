"""The prefixes of a token apply to paths with their symbolic links resolved."""

import shutil

import pytest

from harness.clients import NamedClient
from harness.exports import (
    list_export_directories,
    list_exported_files,
    make_exports_importable,
    read_export,
    snapshot_files,
)
from harness.program import EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

OWN_RECORDS, OTHER_RECORDS = make_records(1000, seed=1), make_records(1000, seed=2)


@pytest.fixture
def team(cluster):
    cluster.put_bytes("fraud-1", OWN_RECORDS)
    cluster.put_bytes("pay-1", OTHER_RECORDS)
    return NamedClient(cluster, "writer", "fraud", "--read-prefix", "sorted-", "--write-prefix", "fraud-")


@pytest.mark.parametrize("target", ["../pay-in", "../pay-in/part"])
def test_import_follows_links_only_within_the_prefixes(cluster, team, target):
    cluster.write_import_file(0, 0, "pay-in/part", OTHER_RECORDS)
    directory = cluster.write_import_file(0, 0, "sorted-in/part", OWN_RECORDS).parent.with_name("fraud-in")
    directory.mkdir()
    (directory / "allowed").symlink_to("../sorted-in")
    (directory / "denied").symlink_to(target)
    for pattern in ("fraud-in", "fraud-in/denied", "fraud-*/d*"):
        assert "token" in team.run("import", "fraud-2", "--glob", pattern, expected_exit_code=EXIT_REFUSED).stderr
    team.run("import", "fraud-2", "--glob", "fraud-in/allowed")
    assert_same_records(cluster.get_bytes("fraud-2"), OWN_RECORDS)


def test_absolute_prefix_may_reach_its_root_through_a_link(cluster, tmp_path):
    cluster.write_import_file(0, 0, "pay-in/part", OTHER_RECORDS)
    root = cluster.write_import_file(0, 0, "fraud-in/part", OWN_RECORDS).parents[1]
    (root / "fraud-link").symlink_to("pay-in")
    (tmp_path / "root").symlink_to(root)
    limits = ["--read-prefix", "fraud-", "--read-prefix", tmp_path / "root/fraud-"]
    team = NamedClient(cluster, "writer", "absolute", *limits)
    team.run("import", "fraud-2", "--glob", tmp_path / "root/fraud-link", expected_exit_code=EXIT_REFUSED)
    team.run("import", "fraud-2", "--glob", tmp_path / "root/fraud-in")
    assert_same_records(cluster.get_bytes("fraud-2"), OWN_RECORDS)


def test_export_and_unexport_follow_links_only_within_the_prefixes(cluster, team):
    cluster.run("export", "pay-1", "pay-out")
    for root in list_export_directories(cluster, ""):
        (root / "fraud-denied").symlink_to("pay-out")
        (root / "fraud-out").mkdir()
        (root / "fraud-allowed").symlink_to("fraud-out")
    for command in (["unexport", "fraud-denied"], ["export", "fraud-1", "fraud-denied", "--replace"]):
        assert "token" in team.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster, "pay-out")), OTHER_RECORDS)
    team.run("export", "fraud-1", "fraud-allowed")
    assert_same_records(read_export(list_export_directories(cluster, "fraud-out")), OWN_RECORDS)


def test_replacement_does_not_touch_the_target_of_a_link_in_an_export(cluster, team):
    cluster.run("export", "pay-1", "pay-out")
    team.run("export", "fraud-1", "fraud-out")
    directories = list_export_directories(cluster, "pay-out")
    expected_files = snapshot_files(directories)
    path = list_exported_files(list_export_directories(cluster, "fraud-out"))[0]
    path.unlink()
    path.symlink_to(list_exported_files(directories)[0])
    team.run("export", "fraud-1", "fraud-out", "--replace", expected_exit_code=EXIT_REFUSED)
    assert snapshot_files(directories) == expected_files


def test_export_does_not_follow_a_link_that_replaces_its_directory_during_a_step(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    for index in range(8):
        cluster.write_import_file(0, 0, f"in/{index}", make_records(20_000, seed=index))
    cluster.run("import", "fraud-1", "--glob", "in")
    team = NamedClient(cluster, "writer", "fraud", "--write-prefix", "fraud-")
    root = cluster.list_disks(0)[0] / "export"
    cluster.throttle_workers("10kB/s")
    export = team.spawn("export", "fraud-1", "fraud-out")
    wait_until(lambda: list(root.glob(".export-*/fraud-out/.part-*")), "the step write has begun")
    [generation] = root.glob(".export-*/fraud-out")
    shutil.copytree(generation, root / "pay-out")
    expected_files = snapshot_files([root / "pay-out"])
    cluster.pause("worker", 0)
    generation.rename(root / "fraud-moved")
    generation.symlink_to("../pay-out")
    (root / "fraud-out").symlink_to("pay-out")
    cluster.resume("worker", 0)
    cluster.throttle_workers("1GB/s")
    assert "token" in export.wait(EXIT_REFUSED).stderr
    assert snapshot_files([root / "pay-out"]) == expected_files


def test_link_to_the_generation_of_another_client_grants_nothing(cluster, team):
    cluster.run("export", "pay-1", "pay-out")
    for directory in list_export_directories(cluster, "pay-out"):
        directory.with_name("fraud-denied").symlink_to(directory.readlink())
    for command in (["unexport", "fraud-denied"], ["export", "fraud-1", "fraud-denied", "--replace"]):
        assert "token" in team.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(read_export(list_export_directories(cluster, "pay-out")), OTHER_RECORDS)


def test_prefix_of_an_export_covers_the_import_of_its_generation(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    make_exports_importable(cluster)
    cluster.put_bytes("data", OWN_RECORDS)
    for directory in ("fraud-out", "pay-out"):
        cluster.run("export", "data", directory)
    [other_directory] = list_export_directories(cluster, "pay-out")
    other_directory.with_name("fraud-denied").symlink_to(other_directory.readlink())
    team = NamedClient(cluster, "writer", "fraud", "--read-prefix", "fraud-")
    team.run("import", "fraud-1", "--glob", "fraud-out")
    assert "token" in team.run("import", "fraud-2", "--glob", "fraud-denied", expected_exit_code=EXIT_REFUSED).stderr
