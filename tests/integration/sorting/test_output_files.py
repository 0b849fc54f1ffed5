"""What `get` and `sort-file` do to the file or stream that they write."""

import os
import shutil
import signal
import stat
import struct
import subprocess
from fcntl import F_GETPIPE_SZ, fcntl, ioctl
from termios import FIONREAD

import pytest
from harness.acls import ACCESS_ACL, DEFAULT_ACL, make_acl
from harness.mounts import mount_bindfs, requires_fuse
from harness.program import BINARY, EXIT_INVALID_INPUT, EXIT_REFUSED, Invocation, run_pipesort
from harness.records import make_records, sort_records
from harness.waiting import wait_until

RECORDS = sort_records(make_records(30_000))
OTHER_ID = 61001
ACL = make_acl(OTHER_ID)


@pytest.fixture(params=["get", "sort-file"])
def start_writer(request, cluster, tmp_path_factory):
    """A function that starts a command which writes RECORDS to the given path."""
    if request.param == "get":
        cluster.put_bytes("input", RECORDS)
        arguments = ["get", "input"]
    else:
        arguments = ["sort-file", "--replace", tmp_path_factory.mktemp("input") / "input.dat"]
        arguments[-1].write_bytes(RECORDS)
    return lambda path, **options: cluster.spawn(*arguments, path, **options)


def test_dev_stdout_gets_only_records(start_writer):
    assert start_writer("/dev/stdout").wait().stdout == RECORDS


@pytest.mark.parametrize("name", ["/dev/stdout", "/dev/fd/{}", "/proc/self/fd/{}"])
def test_descriptor_is_appended_to(start_writer, tmp_path, name):
    path = tmp_path / "output.dat"
    path.write_bytes(b"earlier")
    with path.open("ab") as file:
        options = {"stdout": file} if name == "/dev/stdout" else {"pass_fds": [file.fileno()]}
        start_writer(name.format(file.fileno()), **options).wait()
    assert path.read_bytes() == b"earlier" + RECORDS


def test_descriptor_that_was_not_inherited_is_refused(start_writer):
    for descriptor in range(3, 12):
        start_writer(f"/dev/fd/{descriptor}").wait(expected_exit_code=EXIT_INVALID_INPUT)


def test_full_nonblocking_pipe_is_waited_for(start_writer):
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    writer = start_writer("-", stdout=write_end)
    os.close(write_end)

    def is_half_full():
        return struct.unpack("i", ioctl(read_end, FIONREAD, bytes(4)))[0] > fcntl(read_end, F_GETPIPE_SZ) / 2

    wait_until(is_half_full, "the pipe fills")
    with open(read_end, "rb") as pipe:
        assert len(pipe.read()) == len(RECORDS)
    writer.wait()


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs privileges")
def test_replaced_file_keeps_its_owner_group_and_mode(start_writer, tmp_path):
    path = tmp_path / "output.dat"
    path.touch()
    os.chown(path, OTHER_ID, OTHER_ID)
    path.chmod(0o660)
    start_writer(path, umask=0o077).wait()
    assert (path.stat().st_uid, path.stat().st_gid, stat.S_IMODE(path.stat().st_mode)) == (OTHER_ID, OTHER_ID, 0o660)


def test_replaced_file_keeps_its_acl_and_gains_none(start_writer, tmp_path):
    for name in ("shared", "plain"):
        (tmp_path / name).touch(mode=0o640)
    os.setxattr(tmp_path / "shared", ACCESS_ACL, ACL)
    start_writer(tmp_path / "shared").wait()
    assert os.getxattr(tmp_path / "shared", ACCESS_ACL) == ACL
    os.setxattr(tmp_path, DEFAULT_ACL, ACL)
    start_writer(tmp_path / "plain").wait()
    assert ACCESS_ACL not in os.listxattr(tmp_path / "plain")


def test_dangling_link_is_followed(start_writer, tmp_path):
    (tmp_path / "link").symlink_to("target")
    start_writer(tmp_path / "link").wait()
    assert (tmp_path / "target").read_bytes() == RECORDS


def start_slow_download(cluster, directory, hangup_handler=signal.SIG_DFL):
    cluster.put_bytes("input", RECORDS)
    cluster.throttle_workers("20KB/s")
    options = {"preexec_fn": lambda: signal.signal(signal.SIGHUP, hangup_handler)}
    download = cluster.spawn("get", "input", directory / "output.dat", **options)
    command = ["find", f"/proc/{download.process.pid}/fd", "-lname", f"{directory}/*"]
    wait_until(lambda: subprocess.run(command, capture_output=True).stdout, "the output is open")
    return download


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGKILL])
def test_killed_get_leaves_no_file(start_cluster, tmp_path, signal_number):
    download = start_slow_download(start_cluster(nodes=1, disks=1), tmp_path)
    download.process.send_signal(signal_number)
    assert download.wait(expected_exit_code=None).exit_code != 0
    assert list(tmp_path.iterdir()) == []


@requires_fuse
def test_hangup_leaves_no_file_on_a_file_system_without_anonymous_files(start_cluster, tmp_path):
    (tmp_path / "backing").mkdir()
    with mount_bindfs(tmp_path / "backing", tmp_path / "mount"):
        download = start_slow_download(start_cluster(nodes=1, disks=1), tmp_path / "mount")
        download.process.send_signal(signal.SIGHUP)
        assert download.wait(expected_exit_code=None).exit_code != 0
        wait_until(lambda: not os.listdir(tmp_path / "backing"), "the temporary file is gone")


def test_get_under_nohup_ignores_a_hangup(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    download = start_slow_download(cluster, tmp_path, signal.SIG_IGN)
    download.process.send_signal(signal.SIGHUP)
    cluster.throttle_workers("1GB/s")
    download.wait()
    assert (tmp_path / "output.dat").read_bytes() == RECORDS


def test_directory_without_read_permission_is_written_or_named_in_the_error(cluster, tmp_path):
    def run_without_privileges(*arguments):
        prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
        return subprocess.run([*prefix, BINARY, *arguments], input="", capture_output=True, text=True)

    cluster.put_bytes("input", RECORDS)
    tmp_path.chmod(0o300)
    download = run_without_privileges("get", "input", tmp_path / "output.dat", "--cluster", cluster.client_config)
    sort = run_without_privileges("sort-file", "-", tmp_path / "sorted.dat")
    tmp_path.chmod(0o700)
    assert download.returncode == 0, download.stderr
    assert os.listdir(tmp_path) == ["output.dat"] and (tmp_path / "output.dat").read_bytes() == RECORDS
    assert sort.returncode == EXIT_INVALID_INPUT and f"{tmp_path} for reading: Permission denied" in sort.stderr


def test_sort_file_keeps_an_output_that_appears_during_the_sort(tmp_path):
    path = tmp_path / "output.dat"
    first_sort = Invocation(["sort-file", "-", path])
    # The pipe holds less, so the sort has started when this returns.
    first_sort.process.stdin.write(RECORDS)
    run_pipesort("sort-file", "-", path, stdin_bytes=RECORDS[:1000])
    first_sort.wait(expected_exit_code=EXIT_REFUSED)
    assert list(tmp_path.iterdir()) == [path] and path.read_bytes() == RECORDS[:1000]


@pytest.mark.parametrize("input_name, output_name", [("[feed]", "[sorted]"), ("[feed,feed]", "[]"), ("++", "out")])
def test_path_is_literal(tmp_path, input_name, output_name):
    contents = {input_name: RECORDS[:1000], "feed": RECORDS[:100], "sorted": b"unrelated"}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    Invocation(["sort-file", input_name, output_name, "--replace"], cwd=tmp_path).wait()
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {**contents, output_name: RECORDS[:1000]}


@pytest.mark.skipif(shutil.which("strace") is None, reason="strace injects the error")
def test_sort_file_publishes_on_a_file_system_without_rename_flags(tmp_path):
    (tmp_path / "input").write_bytes(RECORDS)
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", "trace=renameat2", "-e", "inject=renameat2:error=EINVAL"]
    # LeakSanitizer does not work under ptrace.
    environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}
    subprocess.run([*tracer, BINARY, "sort-file", "input", "output"], cwd=tmp_path, env=environment, check=True)
    assert sorted(os.listdir(tmp_path)) == ["input", "output"]
    assert (tmp_path / "output").read_bytes() == RECORDS


def test_url_is_not_called_a_missing_file(cluster, tmp_path):
    cluster.put_bytes("input", RECORDS)
    (tmp_path / "input").write_bytes(RECORDS)
    url = "s3://bucket/key"
    commands = [["put", "other", url], ["get", "input", url], ["sort-file", url, "-"], ["sort-file", "input", url]]
    for arguments in commands:
        result = cluster.spawn(*arguments, cwd=tmp_path).wait(expected_exit_code=EXIT_INVALID_INPUT)
        assert f"{url} is a URL, but this command takes local paths" in result.stderr
    (tmp_path / "s3:" / "bucket").mkdir(parents=True)
    cluster.spawn("get", "input", url, cwd=tmp_path).wait()
    assert cluster.spawn("sort-file", url, "-", cwd=tmp_path).wait().stdout == RECORDS
