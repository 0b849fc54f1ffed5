"""An unusable root or directory affects only the imports, and the files, that depend on it."""

import os
import shutil
import subprocess

import pytest

from harness.corruption import create_mapped_file
from harness.disk_images import mount_image, use_disk_images
from harness.exports import PERMISSION_CHECK_PREFIX, restart_with_permission_checks, restart_with_roots
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import BINARY, EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import make_records
from harness.waiting import wait_until

RECORDS = make_records(300)
IMPORT = ["import", "raw", "--glob", "*/part", "--parity", "--job-id", "import"]


def import_files(cluster, *options):
    paths = [cluster.write_import_file(index, 0, "night/part", RECORDS) for index in range(3)]
    cluster.run(*IMPORT, *options)
    return paths


def test_withdrawn_file_is_not_hidden_by_a_missing_root(start_cluster):
    cluster = start_cluster(nodes=3, disks=2)
    import_files(cluster)[0].unlink()
    root = cluster.list_disks(0)[1] / "import"
    root.rmdir()
    assert str(root) in cluster.run(*IMPORT, expected_exit_code=EXIT_INVALID_INPUT).stderr
    root.mkdir()
    assert "are gone" in cluster.run(*IMPORT, expected_exit_code=EXIT_REFUSED).stderr


def test_correction_is_noticed_on_a_worker_without_a_usable_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_roots(cluster, lambda index: [cluster.directory / f"root-{index}"])
    path = cluster.directory / "root-0/night/part"
    path.parent.mkdir()
    path.write_bytes(RECORDS)
    cluster.run(*IMPORT)
    cluster.list_disks(0)[0].rename(cluster.directory / "unmounted")
    wait_until(lambda: cluster.list_nodes()["worker-0"]["disks"][0]["failure"], "the disk has failed")
    cluster.run(*IMPORT)
    path.write_bytes(RECORDS[:1000])
    assert "changed on worker worker-0" in cluster.run(*IMPORT, expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("pattern, exit_code", [("in/*/part", EXIT_FAILED), ("i?/a/part", 0)])
def test_unmounted_root_fails_only_a_pattern_that_enters_it(start_cluster, pattern, exit_code):
    cluster = start_cluster(nodes=1, disks=1)
    roots = [cluster.directory / name for name in ("in", "volume")]
    restart_with_roots(cluster, lambda _: roots)
    (roots[0] / "a").mkdir()
    (roots[0] / "b").symlink_to(roots[1])
    for name in "ab":
        (roots[0] / name / "part").write_bytes(RECORDS)
    with use_disk_images(cluster, roots[1:]) as [image]:
        image.unmount()
        cluster.run("import", "raw", "--glob", cluster.directory / pattern, expected_exit_code=exit_code)


def test_unmounted_volume_below_a_root_is_no_empty_directory(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    paths = [cluster.write_import_file(0, 0, f"{name}/part", RECORDS) for name in "ab"]
    with use_disk_images(cluster, [paths[1].parent]) as [image]:
        # The worker reads the mount table at its start, and for each import and export.
        cluster.restart("worker", 0)
        image.unmount()
        for _ in range(2):
            error = cluster.run("import", "raw", "--glob", "*/part", expected_exit_code=EXIT_FAILED).stderr
            assert f'{paths[1].parent}" is not mounted' in error
            cluster.restart("worker", 0)
        shutil.rmtree(paths[1].parent)
        cluster.run("import", "raw", "--glob", "*/part")
        paths[1].parent.mkdir()
        cluster.run("import", "again", "--glob", "*/part")


@pytest.mark.parametrize("options", [[], ["--expect-files", 3]], ids=["any-count", "expected-count"])
@pytest.mark.parametrize("name", ["", "private"], ids=["root", "directory"])
def test_unreadable_directory_fails_a_rerun_only_if_the_pattern_enters_it(start_cluster, name, options):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    root = import_files(cluster, *options)[0].parents[1]
    other_import = ["import", "other", "--glob", "night/part", "--parity", "--job-id", "other", *options]
    cluster.run(*other_import)
    directory = root / name
    directory.mkdir(exist_ok=True)
    directory.chmod(0)
    results = [cluster.run(*command, expected_exit_code=None) for command in ([*IMPORT, *options], other_import)]
    directory.chmod(0o700)
    assert [result.exit_code for result in results] == [EXIT_INVALID_INPUT, 0 if name else EXIT_INVALID_INPUT]
    assert f"worker worker-0: cannot list {directory}" in results[0].stderr
    assert cluster.run_json(*IMPORT, *options)["is_unchanged"]
    assert cluster.get_bytes("raw") == 3 * RECORDS


@pytest.mark.parametrize("options", [[], ["--expect-files", 3]], ids=["any-count", "expected-count"])
def test_rerun_fails_if_a_new_unreadable_directory_replaces_a_delivery(start_cluster, options):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    for path in import_files(cluster, *options):
        path.unlink()
    directory = cluster.write_import_file(0, 0, "corrected/part", RECORDS[:1000]).parent
    directory.chmod(0)
    result = cluster.run(*IMPORT, *options, expected_exit_code=None)
    directory.chmod(0o700)
    assert result.exit_code == EXIT_INVALID_INPUT and "cannot list" in result.stderr


@pytest.mark.parametrize("parent_index", [1, 2], ids=["directory", "root"])
def test_unreadable_parent_of_a_link_target_fails_an_import_and_its_rerun(start_cluster, parent_index):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    paths = [cluster.write_import_file(index, 0, "feeds/night/part", RECORDS) for index in range(3)]
    for index, path in enumerate(paths):
        (cluster.directory / f"latest-{index}").symlink_to(path.parent)
    pattern = ["--glob", cluster.directory / "latest-*/part"]
    rerun = ["import", "raw", *pattern, "--parity", "--job-id", "import", "--expect-files", 3]
    cluster.run(*rerun)
    paths[1].parents[parent_index].chmod(0)
    results = [cluster.run(*command, expected_exit_code=None) for command in (rerun, ["import", "other", *pattern])]
    paths[1].parents[parent_index].chmod(0o700)
    assert [result.exit_code for result in results] == [EXIT_INVALID_INPUT] * 2


def test_cycle_of_links_through_an_unreadable_directory_matches_nothing(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    restart_with_permission_checks(cluster)
    cluster.write_import_file(0, 0, "part", RECORDS)
    private_directory = cluster.directory / "private"
    private_directory.mkdir(mode=0)
    (cluster.directory / "parent").symlink_to("private/..")
    (cluster.directory / "cycle").symlink_to("parent/cycle")
    result = cluster.run("import", "raw", "--glob", cluster.directory / "cycle/part", expected_exit_code=None)
    private_directory.rmdir()
    assert result.exit_code == EXIT_INVALID_INPUT, result.stderr
    cluster.run("import", "raw", "--glob", "part")


def test_mount_point_without_permissions_fails_a_rerun_and_keeps_the_copy(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_roots(cluster, lambda index: [cluster.directory / f"root-{index}"])
    root = cluster.directory / "root-0"
    with use_disk_images(cluster, [root]) as [image]:
        restart_with_permission_checks(cluster)
        (root / "night").mkdir()
        (root / "night/part").write_bytes(RECORDS)
        cluster.run(*IMPORT)
        image.unmount()
        root.chmod(0)
        assert str(root) in cluster.run(*IMPORT, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert cluster.get_bytes("raw") == RECORDS
        root.chmod(0o755)
        assert "input_not_checked" in cluster.run_json(*IMPORT)["counters"]


def test_repeated_shared_import_notices_a_mapped_write(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_roots(cluster, lambda _: [cluster.directory / "shared"])
    (cluster.directory / "shared/night").mkdir()
    with create_mapped_file(cluster.directory / "shared/night/part", RECORDS) as mapping:
        cluster.run(*IMPORT, "--shared")
        mapping[5000] ^= 1
        cluster.run(*IMPORT, "--shared", expected_exit_code=EXIT_REFUSED)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can grant a capability")
def test_worker_imports_a_private_directory_with_a_capability(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.stop()
    subprocess.run(["chown", "-R", "65534:65534", cluster.directory], check=True)
    path = cluster.write_import_file(0, 0, "night/part", RECORDS)
    path.chmod(0o600)
    path.parent.chmod(0o700)
    user = ["--reuid=65534", "--regid=65534", "--clear-groups"]
    capabilities = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    command = [BINARY, "cluster", "start", "--directory", cluster.directory]
    subprocess.run(["setpriv", *user, *capabilities, *command], check=True)
    cluster.run("import", "raw", "--glob", "night/*")
    assert cluster.get_bytes("raw") == RECORDS


@requires_fuse
def test_file_that_two_mounts_of_one_host_show_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    volume = tmp_path / "volume"
    volume.mkdir()
    (volume / "part").write_bytes(RECORDS)
    with mount_bindfs(volume, tmp_path / "mount-0"), mount_bindfs(volume, tmp_path / "mount-1"):
        restart_with_roots(cluster, lambda index: [tmp_path / f"mount-{index}"])
        error = cluster.run("import", "raw", "--glob", "part", expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert "same file" in error
        cluster.stop()


def test_rerun_fails_if_an_unreadable_directory_hides_a_mirror(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    options = ["--mirrored", "--expect-files", 1]
    path = import_files(cluster, *options)[0]
    path.write_bytes(RECORDS[:1000])
    path.parent.chmod(0)
    try:
        assert "Permission denied" in cluster.run(*IMPORT, *options, expected_exit_code=EXIT_INVALID_INPUT).stderr
    finally:
        path.parent.chmod(0o755)


@pytest.mark.parametrize("corrected_name", ["a", "b"])
def test_failed_volume_below_a_root_hides_no_correction(start_cluster, corrected_name):
    cluster = start_cluster(nodes=3, disks=1)
    root = cluster.list_disks(0)[0] / "import"
    for name in "ab":
        cluster.write_import_file(0, 0, f"{name}/part", RECORDS)
    with mount_image(root / "a", "xfs", 320 << 20) as image:
        cluster.run(*IMPORT)
        (root / corrected_name / "part").write_bytes(RECORDS[:1000])
        image.shut_down()
        assert str(root / "a") in cluster.run(*IMPORT, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.get_bytes("raw") == 2 * RECORDS


def test_error_below_a_root_without_read_permission_fails_a_rerun(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    restart_with_permission_checks(cluster)
    directory = cluster.write_import_file(0, 0, "night/part", RECORDS).parent
    command = ["import", "raw", "--glob", "night", "--parity", "--job-id", "import"]
    cluster.run(*command)
    name = "d" * 250
    try:
        directory.parent.chmod(0o311)
        subprocess.run(["mkdir", "-p", os.path.join(*[name] * 20)], cwd=directory, check=True)
        assert cluster.run(*command, expected_exit_code=None).exit_code != 0
    finally:
        directory.parent.chmod(0o755)
        subprocess.run(["rm", "-rf", name], cwd=directory, check=True)


@requires_fuse
def test_rerun_reports_a_root_whose_server_denies_the_listing(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1, threads=1)
    backing_directory, root = tmp_path / "backing", tmp_path / "root"
    (backing_directory / "night").mkdir(parents=True)
    (backing_directory / "night/part").write_bytes(RECORDS)
    with mount_bindfs(backing_directory, root, "--perms=a+rX", command_prefix=PERMISSION_CHECK_PREFIX):
        restart_with_roots(cluster, lambda index: [root if index == 0 else tmp_path / f"root-{index}"])
        cluster.run(*IMPORT, "--expect-files", 1)
        backing_directory.chmod(0o311)
        try:
            rerun = cluster.run(*IMPORT, "--expect-files", 1, expected_exit_code=EXIT_INVALID_INPUT)
            assert "Permission denied" in rerun.stderr
        finally:
            backing_directory.chmod(0o755)
