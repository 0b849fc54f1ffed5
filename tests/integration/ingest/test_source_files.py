"""What a dataset knows about the user's files that it was loaded from."""

import mmap
import subprocess
from pathlib import Path

import pytest
from harness.corruption import create_mapped_file
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(30_000)


@pytest.mark.parametrize("terminator", [b"\n", b"\r\n"])
@pytest.mark.parametrize("trailer", [b"", b"TRAILER"])
def test_layout_has_the_terminator_that_a_last_line_lacks(cluster, terminator, trailer):
    lines = terminator.rjust(100, b"x") * 100
    cluster.write_import_file(0, 0, "part-0", lines.removesuffix(terminator) + trailer)
    cluster.write_import_file(0, 0, "part-1", lines + trailer)
    cluster.run("import", "input", "--glob", "part-*", "--trailer-bytes", len(trailer), "--replicas", 2)
    files = [file for partition in cluster.run_json("manifest", "input")["partitions"] for file in partition["files"]]

    def read_replica(file, replica_index):
        location = file["locations"][replica_index]
        missing_bytes = bytes.fromhex(location.get("missing_terminator", ""))
        stored_size = 100 * file["record_count"] - len(missing_bytes)
        return Path(location["path"]).read_bytes()[location["offset"]:][:stored_size] + missing_bytes

    for replica_index in range(2):
        assert b"".join(read_replica(file, replica_index) for file in files) == 2 * lines


@pytest.mark.parametrize("load", ["import", "put", "put_with_parity", "put_with_stream"])
def test_invalid_number_in_a_copy_is_located_in_its_source(cluster, load):
    numbers = b"%010d" % 42 * 1000
    contents = [numbers, b"", numbers[:70] + b"00#0000000" + numbers, numbers]
    paths = [cluster.write_import_file(index // 2, 0, f"feed-{index}", data) for index, data in enumerate(contents)]
    arguments = {
        "import": ["import", "input", "--glob", "feed-*", "--parity"],
        "put": ["put", "input", *paths],
        "put_with_parity": ["put", "input", *paths, "--parity"],
        "put_with_stream": ["put", "input", "-", *paths],
    }
    cluster.run(*arguments[load], "--record-size", 10, stdin_bytes=numbers)
    cluster.put_bytes("valid", numbers, "--record-size", 10)
    sort = cluster.run("sort", "valid", "input", "output", "--key=0:10:zoned", expected_exit_code=EXIT_INVALID_INPUT)
    assert f"{paths[2]}{' on worker worker-1' if load == 'import' else ''}: record_index=7 " in sort.stderr


def test_invalid_number_beyond_the_remembered_files_is_located_in_the_dataset(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    for index in range(20_001):
        path = cluster.write_import_file(0, 0, f"part-{index}", b"1" if index < 20_000 else b"#")
    cluster.run("put", "input", path.parent, "--record-size", 1)
    sort = cluster.run("sort", "input", "output", "--key=0:1:decimal", expected_exit_code=EXIT_INVALID_INPUT)
    assert "dataset input: record_index=20000 " in sort.stderr


@pytest.mark.parametrize("command", [["sort", "input", "output"], ["import", "output", "--glob=part", "--parity"]])
def test_tmpfs_file_that_is_rewritten_through_a_mapping_fails_its_job(start_cluster, command):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB")
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", RECORDS) as mapping:
        cluster.run("import", "input", "--glob", "part")
        cluster.set_disk_fault(0, 0, "hang")
        cluster.run(*command, "--job-id", "job", "--detach")
        cluster.wait_for_status("job", lambda status: status["phase"] in ("sample", "copy"), "it reads the file")
        mapping[:100_000] = make_records(1000, seed=1)
    cluster.set_disk_fault(0, 0, "none")
    assert "has changed" in cluster.run("wait", "job", expected_exit_code=EXIT_FAILED).stderr
    assert "output" not in cluster.list_datasets()


def test_whole_reads_of_a_tmpfs_file_succeed_only_with_the_imported_records(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", RECORDS[:10_000]) as mapping:
        cluster.run("import", "input", "--glob", "part")
        mapping[5000] ^= 1
        for name, *arguments in (["get", "-"], ["verify"], ["export", "directory"], ["sort", "output"]):
            assert "has changed" in cluster.run(name, "input", *arguments, expected_exit_code=EXIT_FAILED).stderr
        mapping[5000] ^= 1
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS[:10_000]))


def test_changed_tmpfs_file_beside_a_file_on_a_disk_fails_the_sort(start_cluster, tmp_path):
    if subprocess.check_output(["stat", "--file-system", "--format=%T", tmp_path]) == b"tmpfs\n":
        pytest.skip("needs a temporary directory on a disk")
    cluster = start_cluster(nodes=2, disks=1)
    cluster.configure("worker", 1, import_roots=[str(tmp_path)])
    cluster.restart("worker", 1)
    (tmp_path / "part").write_bytes(RECORDS[:10_000])
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", RECORDS[:10_000]) as mapping:
        cluster.run("import", "input", "--glob", "part")
        mapping[5000] ^= 1
    cluster.run("sort", "input", "output", expected_exit_code=EXIT_FAILED)


@pytest.mark.parametrize("restarts_worker", [False, True])
def test_partial_read_of_a_tmpfs_file_returns_only_the_imported_records(start_cluster, restarts_worker):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.write_import_file(1, 0, "part", RECORDS[:100])
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", 2 * RECORDS) as mapping:
        cluster.run("import", "input", "--glob", "part")
        mapping[-1] ^= 1
        if restarts_worker:
            cluster.restart("worker", 0)
        arguments = ["get", "input", "-", "--partition", 0]
        download = cluster.run(*arguments, expected_exit_code=EXIT_FAILED)
        assert "has changed" in download.stderr and (2 * RECORDS).startswith(download.stdout)
        mapping[-1] ^= 1
    assert_same_records(cluster.run(*arguments).stdout, 2 * RECORDS)


def test_replica_replaces_a_changed_tmpfs_file(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", RECORDS) as mapping:
        cluster.run("import", "input", "--glob", "part", "--replicas", 2)
        mapping[5000] ^= 1
    assert_same_records(cluster.get_bytes("input"), RECORDS)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.parametrize("options", [[], ["--parity"]])
def test_repeated_import_notices_a_write_through_a_mapping(start_cluster, options):
    cluster = start_cluster(nodes=3, disks=1)
    arguments = ["import", "input", "--glob", "part", "--job-id", "nightly", "--retry-failed", "--replace", *options]
    with create_mapped_file(cluster.list_disks(0)[0] / "import" / "part", RECORDS) as mapping:
        cluster.run(*arguments)
        mapping[5000] ^= 1
        cluster.run(*arguments)
        assert_same_records(cluster.get_bytes("input"), mapping[:])


@pytest.mark.parametrize("offset", [5000, 9_000_000], ids=["data", "hole"])
def test_mapped_write_to_a_sparse_file_that_exceeds_its_tmpfs_is_noticed(start_cluster, offset):
    cluster = start_cluster(nodes=1, disks=1)
    root = cluster.list_disks(0)[0] / "import"
    if subprocess.check_output(["stat", "-f", "-c", "%T", root], text=True).strip() != "tmpfs":
        pytest.skip("the import root is not on a tmpfs")
    records = RECORDS[:10_000] + bytes(20_000_000)
    trailer_size = 2**50
    arguments = ["import", "input", "--glob", "part", "--trailer-bytes", trailer_size, "--record-format", "binary"]
    arguments += ["--job-id", "nightly"]
    with open(root / "part", "w+b") as file:
        file.truncate(len(records) + trailer_size)
        with mmap.mmap(file.fileno(), len(records)) as mapping:
            mapping[:10_000] = records[:10_000]
            cluster.run(*arguments)
            # A read fault allocates the page of a hole, and lets the write change no timestamp.
            assert mapping[offset] == records[offset]
            cluster.restart("worker", 0)
            assert_same_records(cluster.get_bytes("input"), records)
            mapping[offset] ^= 1
            assert "has changed" in cluster.run("get", "input", "-", expected_exit_code=EXIT_FAILED).stderr
            assert cluster.run(*arguments, expected_exit_code=None).exit_code != 0


@requires_fuse
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="FUSE hides the type of the file system")
def test_mapped_write_to_a_tmpfs_behind_fuse_is_noticed(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    [disk] = cluster.list_disks(0)
    if subprocess.check_output(["stat", "--file-system", "--format=%T", disk]) != b"tmpfs\n":
        pytest.skip("the disk is not on a tmpfs")
    (disk / "backing").mkdir()
    with create_mapped_file(disk / "backing" / "part", RECORDS) as mapping:
        with mount_bindfs(disk / "backing", disk / "import" / "volume"):
            cluster.run("import", "input", "--glob", "volume/part")
            mapping[5000] ^= 1
            download = cluster.run("get", "input", "-", expected_exit_code=None)
    if download.exit_code == 0 and download.stdout != RECORDS:
        pytest.fail("get has returned the changed records")
