"""`mount` shows each partition as a plain file."""

import errno
import grp
import mmap
import os
import pwd
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.api import Api
from harness.clients import NamedClient
from harness.corruption import corrupt_file
from harness.mounts import mount_cluster, read_partitions, requires_fuse, start_mount
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

pytestmark = requires_fuse
RECORDS = make_records(300_001)


@pytest.fixture
def mount(cluster, tmp_path):
    with mount_cluster(cluster, tmp_path / "mount point") as directory:
        yield directory


def get_error_number(function):
    with pytest.raises(OSError) as raised:
        function()
    return raised.value.errno


def list_dataset_paths(cluster, name):
    files = [file for partition in cluster.run_json("manifest", name)["partitions"] for file in partition["files"]]
    return [Path(location["path"]) for file in files for location in file["locations"]]


@pytest.mark.core
def test_files_are_the_partitions(cluster, mount):
    assert os.listdir(mount) == []
    cluster.put_bytes("input", RECORDS)
    cluster.put_bytes("empty", b"")
    cluster.run("sort", "input", "output")
    assert sorted(os.listdir(mount)) == ["empty", "input", "output"]
    paths = sorted((mount / "output").iterdir())
    assert [path.name for path in paths] == [f"part-000000{index}.dat" for index in range(3)]
    with ThreadPoolExecutor() as executor:
        contents = list(executor.map(Path.read_bytes, paths))
    assert [path.stat().st_size for path in paths] == [len(data) for data in contents]
    assert_same_records(contents[1], cluster.get_bytes("output", "--partition", 1))
    assert_same_records(b"".join(contents), sort_records(RECORDS))
    assert_same_records(read_partitions(mount / "input"), RECORDS)
    assert read_partitions(mount / "empty") == b""
    assert not (mount / "other").exists() and not (mount / "output" / "part-0000003.dat").exists()


@pytest.mark.parametrize("record_size", [11, 100, 1 << 20])
def test_reads_at_any_offset(cluster, mount, record_size):
    generator = random.Random(record_size)
    data = generator.randbytes((24 << 20) // record_size * record_size)
    cluster.put_bytes("input", data, "--record-size", record_size)
    cluster.run("sort", "input", "output")
    expected = cluster.get_bytes("output", "--partition", 1)
    ranges = [(generator.randrange(len(expected) + 10), int(2 ** generator.uniform(0, 21))) for _ in range(60)]
    with open(mount / "output" / "part-0000001.dat", "rb") as file, ThreadPoolExecutor(4) as executor:

        def is_range_equal(offset, size):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return os.pread(file.fileno(), size, offset) == expected[offset:offset + size]

        assert all(executor.map(is_range_equal, *zip(*ranges)))
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:] == expected


@pytest.mark.parametrize("options, flags", [([], os.O_RDONLY), (["--compress"], os.O_RDONLY), ([], os.O_DIRECT)])
def test_parallel_readers_get_their_parts_of_one_partition(cluster, mount, options, flags):
    cluster.run("generate", "input", "--records", 1_500_000, "--distribution", "transactions", *options)
    cluster.run("sort", "input", "output")
    expected = cluster.get_bytes("output", "--partition", 0)
    part_size = len(expected) // 6 + 1

    def read_part(offset):
        with open(os.open(mount / "output" / "part-0000000.dat", flags), "rb", buffering=0) as file:
            starts = range(offset, offset + part_size, 300_001)
            return b"".join(os.pread(file.fileno(), min(starts.step, starts.stop - start), start) for start in starts)

    with ThreadPoolExecutor(6) as executor:
        assert b"".join(executor.map(read_part, range(0, len(expected), part_size))) == expected


def test_each_partition_is_local_to_one_worker(cluster, mount, tmp_path):
    cluster.put_bytes("input", RECORDS[:3_000_000])
    cluster.run("sort", "input", "output", "--replicas", 2, "--group-prefix", 1)
    partitions = cluster.run_json("manifest", "output")["partitions"]
    local_names = []
    for worker in cluster.list_nodes():
        with mount_cluster(cluster, tmp_path / worker, "--worker", worker) as directory:
            [path] = (directory / ".local" / "output").iterdir()
            index = int(path.stem.removeprefix("part-"))
            assert all(file["locations"][0]["worker"] == worker for file in partitions[index]["files"])
            assert_same_records(path.read_bytes(), cluster.get_bytes("output", "--partition", index))
            assert not (path.parent / f"part-000000{(index + 1) % 3}.dat").exists()
            local_names.append(path.name)
    # All workers run on this host.
    assert os.listdir(mount / ".local" / "output") == os.listdir(mount / "output") == sorted(local_names)


def test_open_directory_keeps_its_generation(cluster, mount):
    old_records, new_records = RECORDS[:6_000_000], RECORDS[-3_000_000:]
    cluster.put_bytes("data", old_records)
    old_paths = list_dataset_paths(cluster, "data")
    directory = os.open(mount / "data", os.O_RDONLY)
    # It pins nothing, like a working directory.
    unpinned_directory = os.open(mount / "data", os.O_PATH)
    cluster.put_bytes("data", new_records, "--replace")
    assert_same_records(read_partitions(mount / "data"), new_records)
    new_paths = list_dataset_paths(cluster, "data")
    cluster.run("rm", "data")
    assert not (mount / "data").exists()
    wait_until(lambda: not any(path.exists() for path in new_paths), "the generation that is not open is deleted")

    assert_same_records(read_partitions(Path(f"/proc/self/fd/{directory}")), old_records)
    os.close(directory)
    wait_until(lambda: not any(path.exists() for path in old_paths), "the closed generation is deleted")
    cluster.put_bytes("data", new_records)
    assert get_error_number(lambda: os.open("part-0000000.dat", os.O_RDONLY, dir_fd=unpinned_directory)) == errno.ESTALE
    os.close(unpinned_directory)


@pytest.mark.parametrize("root", [".", ".local"])
def test_rewound_root_lists_the_current_datasets(cluster, mount, root):
    directory = os.open(mount / root, os.O_RDONLY)
    try:
        assert os.listdir(directory) == []
        cluster.run("generate", "data", "--records", 1)
        assert os.listdir(directory) == ["data"]
        cluster.run("rm", "data")
        assert os.listdir(directory) == []
    finally:
        os.close(directory)


def test_long_listing_resolves_the_name_once(cluster, mount):
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "output")

    def count_requests():
        return sum(value for series, value in Api(cluster).get_metrics().items() if '"/v1/datasets"' in series)

    request_count = count_requests()
    assert sum(os.stat(entry.path).st_size for entry in os.scandir(mount / "output")) == len(RECORDS)
    assert count_requests() == request_count + 1


def test_corrupt_replica_is_never_delivered(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    for name, replica_count in [("one", 1), ("two", 2)]:
        cluster.put_bytes(name, RECORDS[:2_000_000], "--replicas", replica_count)
        assert corrupt_file(list_dataset_paths(cluster, name)[0])
    with mount_cluster(cluster, tmp_path / "mount") as mount:
        assert_same_records(read_partitions(mount / "two"), RECORDS[:2_000_000])
        assert get_error_number(lambda: read_partitions(mount / "one")) == errno.EIO


def test_partition_that_differs_from_the_manifest_is_refused(cluster, mount):
    """The file of another dataset has valid block checksums."""
    paths = {}
    for name, data in [("first", RECORDS[:100]), ("second", RECORDS[100:200])]:
        cluster.put_bytes("input", data, "--replace")
        cluster.run("sort", "input", name, "--replicas", 1)
        [paths[name]] = list_dataset_paths(cluster, name)
    paths["first"].write_bytes(paths["second"].read_bytes())
    checksum_paths = {name: path.with_suffix(".crc") for name, path in paths.items()}
    # The last four bytes are the checksum of the only block.
    checksum_paths["first"].write_bytes(
        checksum_paths["first"].read_bytes()[:-4] + checksum_paths["second"].read_bytes()[-4:]
    )
    assert "but the manifest has" in cluster.run("get", "first", "-", expected_exit_code=EXIT_FAILED).stderr
    for _ in range(2):
        assert get_error_number(lambda: read_partitions(mount / "first")) == errno.EIO


def test_open_file_is_rebuilt_from_parity_and_follows_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="2s")
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.run("sort", "input", "output", "--parity")
    with mount_cluster(NamedClient(cluster, "reader", "consumer"), tmp_path / "mount") as mount:
        files = [open(path, "rb") for path in sorted((mount / "output").iterdir())]
        cluster.kill("worker", 1)
        assert_same_records(b"".join(file.read() for file in files), sort_records(RECORDS))
        for file in files:
            file.close()
        cluster.wait_until_down(1)
        # This lease lacks the address of the worker.
        directory = os.open(mount / "input", os.O_RDONLY)
        assert get_error_number(lambda: read_partitions(mount / "input")) == errno.EIO
        cluster.start()
        assert_same_records(read_partitions(mount / "input"), RECORDS)
        os.close(directory)


def test_monitor_sees_only_names(cluster, tmp_path):
    cluster.put_bytes("data", RECORDS[:1000])
    with mount_cluster(NamedClient(cluster, "monitor", "dashboard"), tmp_path) as mount:
        assert os.listdir(mount) == ["data"]
        assert get_error_number(lambda: read_partitions(mount / "data")) == errno.EACCES


def test_mount_is_read_only(cluster, mount):
    cluster.put_bytes("data", RECORDS[:1000])
    path = mount / "data" / "part-0000000.dat"
    for change in (lambda: path.write_bytes(b""), path.unlink, (mount / "new").mkdir, lambda: path.chmod(0o777)):
        assert get_error_number(change) == errno.EROFS


@pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")
def test_other_users_need_the_group(cluster):
    cluster.put_bytes("data", RECORDS[:100])
    user = pwd.getpwnam("nobody")

    def can_read(mount, group_id):
        command = ["cat", mount / "data" / "part-0000000.dat"]
        process = subprocess.run(command, user=user.pw_uid, group=group_id, extra_groups=[], capture_output=True)
        return process.returncode == 0

    with tempfile.TemporaryDirectory() as directory:
        with mount_cluster(cluster, Path(directory)) as mount:
            assert not can_read(mount, user.pw_gid) and not can_read(mount, os.getegid())
        with mount_cluster(cluster, Path(directory), "--group", grp.getgrgid(user.pw_gid).gr_name) as mount:
            assert can_read(mount, user.pw_gid) and not can_read(mount, os.getegid())


def test_mount_ends_with_the_unmount_or_the_process(cluster, tmp_path):
    invocation = start_mount(cluster, tmp_path)
    subprocess.run(["fusermount3", "-u", tmp_path], check=True)
    invocation.wait()
    invocation = start_mount(cluster, tmp_path)
    invocation.process.kill()
    invocation.wait(expected_exit_code=None)
    wait_until(lambda: str(tmp_path) not in Path("/proc/self/mounts").read_text(), "the mount is gone")


def test_invalid_arguments_are_refused(cluster, tmp_path):
    cluster.run("mount", tmp_path / "missing", expected_exit_code=EXIT_INVALID_INPUT)
    cluster.run("mount", tmp_path, "--group", "no such group", expected_exit_code=EXIT_INVALID_INPUT)
    cluster.run("mount", tmp_path, "--worker", "worker-9", expected_exit_code=EXIT_NOT_FOUND)
    (tmp_path / "file").touch()
    assert "not empty" in cluster.run("mount", tmp_path, expected_exit_code=EXIT_INVALID_INPUT).stderr
