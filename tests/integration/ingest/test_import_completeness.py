"""An import has all of its input, of one version, or fails."""

import shutil
from pathlib import Path

import pytest

from harness.disk_images import use_disk_images
from harness.exports import list_export_directories, list_exported_files, make_exports_importable, restart_with_roots
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

RECORDS = make_records(60_000)


def write_file(path, data):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data)


def test_absolute_pattern_enters_a_root_through_a_link_that_a_wildcard_matches(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    machine = cluster.directory / "machine"
    write_file(machine / "disk1/incoming/part-1.dat", RECORDS[:1000])
    write_file(machine / "mnt/incoming/part-2.dat", RECORDS[1000:])
    (machine / "disk2").symlink_to("mnt")
    restart_with_roots(cluster, lambda _: [machine / "disk1/incoming", machine / "disk2/incoming"])
    cluster.run("import", "raw", "--glob", machine / "disk*/incoming/part-*")
    assert_same_records(cluster.get_bytes("raw"), RECORDS)


def test_absolute_directory_includes_the_roots_below_it(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    paths = [cluster.write_import_file(index, 0, "night/part", RECORDS) for index in range(2)]
    restart_with_roots(cluster, lambda index: [paths[index].parents[index]])
    cluster.run("import", "raw", "--glob", cluster.directory / "worker-*/disk-0/import")
    assert_same_records(cluster.get_bytes("raw"), RECORDS * 2)


def test_mirrored_import_below_nested_roots_takes_each_file_once(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    paths = [cluster.write_import_file(index, 0, "night/part", RECORDS) for index in range(2)]
    restart_with_roots(cluster, lambda index: [paths[index].parents[index], paths[index].parents[1 - index]])
    cluster.run("import", "raw", "--mirrored", "--glob", cluster.directory / "worker-*/disk-0/import/night/part")
    assert_same_records(cluster.get_bytes("raw"), RECORDS)


@pytest.mark.parametrize("wildcard", ["?", "[aü]"], ids=["question_mark", "brackets"])
def test_wildcard_matches_a_character_of_several_bytes(cluster, wildcard):
    for letter in "aü":
        cluster.write_import_file(0, 0, f"part-{letter}", RECORDS)
    cluster.run("import", "raw", "--glob", f"part-{wildcard}")
    assert_same_records(cluster.get_bytes("raw"), RECORDS * 2)


@pytest.mark.parametrize("case", ["restart", "linked_disks", "running_worker"])
def test_mount_point_of_an_unmounted_disk_is_no_empty_root(start_cluster, case):
    cluster = start_cluster(nodes=1, disks=2)
    mount_points = [cluster.directory / f"disk-{index}" for index in range(2)]
    for mount_point in mount_points:
        write_file(mount_point / "night/part", RECORDS)
        (mount_point / "pipesort").mkdir()
        (cluster.directory / f"link-{mount_point.name}").symlink_to(mount_point / "pipesort")
    name = "link-disk-{}" if case == "linked_disks" else "disk-{}/pipesort"
    cluster.configure("worker", 0, disks=[str(cluster.directory / name.format(index)) for index in range(2)])
    restart_with_roots(cluster, lambda _: mount_points)
    if case != "running_worker":
        cluster.kill("worker", 0)
    mount_points[1].rename(cluster.directory / "disk-unmounted")
    mount_points[1].mkdir()
    cluster.start()
    command = ["import", "raw", "--glob", "night"]
    assert "not mounted" in cluster.run(*command, expected_exit_code=EXIT_FAILED).stderr
    cluster.run(*command, "--expect-files", 1)
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][1]["failure"], "the disk has failed")
    assert cluster.run_json("export", "raw", "copy")["counters"]["export_root_skipped"] == 1
    assert list(mount_points[1].iterdir()) == []


@pytest.mark.parametrize("options", [[], ["--shared"]], ids=["local", "shared"])
def test_mount_point_of_a_volume_without_a_disk_is_no_empty_root(start_cluster, options):
    cluster = start_cluster(nodes=1, disks=1)
    roots = [cluster.directory / f"disk {index}" for index in range(2)]
    for root in roots:
        write_file(root / "part", RECORDS)
    restart_with_roots(cluster, lambda _: roots)
    command = ["import", "raw", "--glob", "part", "--replace", *options]
    with use_disk_images(cluster, roots[1:]) as [image]:
        image.unmount()
        assert "not mounted" in cluster.run(*command, expected_exit_code=EXIT_FAILED).stderr
        cluster.restart("worker", 0)
        assert "not mounted" in cluster.run(*command, expected_exit_code=EXIT_FAILED).stderr
        cluster.run(*command, "--expect-files", 1)
        cluster.run("import", "other", "--glob", roots[0] / "part", *options)
        image.mount()
        cluster.run(*command)
        assert_same_records(cluster.get_bytes("raw"), 2 * RECORDS)
    restart_with_roots(cluster, lambda _: roots[:1])
    restart_with_roots(cluster, lambda _: roots)
    cluster.run(*command)


def test_restarted_import_needs_the_files_of_its_first_listing(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    paths = [cluster.write_import_file(index, 0, f"part-{index}", RECORDS) for index in range(3)]
    cluster.throttle_workers("10kB/s")
    cluster.run("import", "raw", "--glob", "part-*", "--parity", "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["phase"] == "copy", "it copies")
    cluster.kill("coordinator", 0)
    paths[2].unlink()
    cluster.throttle_workers("1GB/s")
    cluster.start()
    assert "worker-2" in cluster.run("wait", "job", expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}


def test_second_worker_with_a_name_does_not_displace_the_first_after_a_failover(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="120s")
    cluster.put_bytes("data", RECORDS)
    cluster.kill("worker", 1)
    cluster.kill("coordinator", 0)
    cluster.pause("worker", 0)
    cluster.configure("worker", 1, name="worker-0")
    cluster.start_process("coordinator", 0)
    cluster.start_process("worker", 1)
    log_path = Path(cluster.get_process("worker", 1)["log"])
    wait_until(lambda: "set a unique name" in log_path.read_text(), "the second worker is refused")
    cluster.resume("worker", 0)
    first_pid = cluster.get_process("worker", 0)["pid"]
    wait_until(lambda: cluster.list_nodes()["worker-0"]["process_id"] == first_pid, "the first worker registers")


@pytest.mark.parametrize("marker", ["_temporary/0/hour=1/part-0", "_INCOMPLETE"])
def test_unfinished_parent_directory_is_refused(cluster, marker):
    root = cluster.write_import_file(0, 0, "night/hour=0/part-0", RECORDS).parents[2]
    (root / "latest").symlink_to("night/hour=0")
    cluster.write_import_file(0, 0, f"night/{marker}", b"")
    for pattern in ("night/*/part-*", "*/hour=0/part-*", "night/hour=0/part-0", "latest"):
        result = cluster.run("import", "raw", "--glob", pattern, expected_exit_code=EXIT_INVALID_INPUT)
        assert "is unfinished" in result.stderr


def test_export_is_imported_only_as_one_whole_attempt(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    make_exports_importable(cluster)
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    directories = list_export_directories(cluster)
    outdated_directory = shutil.copytree(directories[0], cluster.directory / "outdated")
    cluster.run("export", "data", "night", "--replace")
    directories[0].unlink()
    command = ["import", "copy", "--replace", "--glob"]
    for pattern in ("night", "night/part-*"):
        assert "file_count=" in cluster.run(*command, pattern, expected_exit_code=EXIT_INVALID_INPUT).stderr
    paths = list_exported_files(directories)
    cluster.run(*command, "night", "--expect-files", len(paths))
    cluster.run(*command, f"night/{paths[0].name}")
    outdated_directory.rename(directories[0])
    assert "different exports" in cluster.run(*command, "night", expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_export_with_a_truncated_or_missing_file_is_refused(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    root = cluster.directory / "disk-shared"
    restart_with_roots(cluster, lambda _: [root])
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", "night")
    path = list_exported_files([root / "night"])[1]
    for damage_file in (lambda: path.write_bytes(b""), path.unlink):
        damage_file()
        for pattern in ("night", root / "night", "night/part-000*"):
            cluster.run("import", "copy", "--shared", "--glob", pattern, expected_exit_code=EXIT_INVALID_INPUT)


def test_every_mirrored_copy_is_compared(start_cluster):
    worker_count = 18
    cluster = start_cluster(nodes=worker_count, disks=1, memory="64MiB", threads=1)
    paths = [cluster.write_import_file(index, 0, "table", RECORDS[:100]) for index in range(worker_count)]
    for path in paths:
        path.write_bytes(RECORDS[100:200])
        result = cluster.run("import", "table", "--glob", "table", "--mirrored", expected_exit_code=EXIT_INVALID_INPUT)
        assert str(path) in result.stderr
        path.write_bytes(RECORDS[:100])
    cluster.run("import", "table", "--glob", "table", "--mirrored")


@pytest.mark.parametrize("phase", ["list", "replicate"])
def test_shared_import_survives_a_lost_worker(start_cluster, phase):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    root = cluster.directory / "disk-shared"
    files = [b"header" + make_records(60_000, seed=index) for index in range(3)]
    for index, data in enumerate([b"header", *files]):
        write_file(root / f"night/part-{index}", data)
    restart_with_roots(cluster, lambda _: [root])
    cluster.run("generate", "first", "--records", 1)
    cluster.throttle_workers("10kB/s")
    if phase == "list":
        cluster.pause("worker", 3)
    options = ["--shared", "--replicas", 2, "--header-bytes", 6, "--job-id", "job", "--detach"]
    cluster.run("import", "raw", "--glob", "night", *options)
    cluster.wait_for_status("job", lambda status: phase in status["phases"], f"it has phase={phase}")
    cluster.kill("worker", 3)
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "job")
    assert_same_records(cluster.get_bytes("raw"), b"".join(data[6:] for data in files))
