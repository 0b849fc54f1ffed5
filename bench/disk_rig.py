"""Real file systems on loop devices with the timing of hard disks, which build/disk_server provides. Needs root."""

import argparse
import ctypes
import fcntl
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from profiles import MIB, SEEK_SECONDS

BUILD_DIRECTORY = Path(__file__).resolve().parent.parent / "build"
LOOP_CTL_ADD = 0x4C80
LOOP_CTL_REMOVE = 0x4C81
FALLOC_FL_KEEP_SIZE = 1
FALLOC_FL_PUNCH_HOLE = 2
MKFS_COMMANDS = {
    "ext4": ["mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=0,lazy_journal_init=0"],
    "xfs": ["mkfs.xfs", "-q"],
}
STOP_TIMEOUT_SECONDS = 30


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(predicate: Callable[[], bool], description: str, timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within timeout_seconds={timeout_seconds}")
        time.sleep(0.05)


@contextmanager
def start_daemon(command: Sequence[object], log_path: Path) -> Iterator[None]:
    """Stops the process on exit. It has its own session, so that Ctrl-C does not end it before its users."""
    with log_path.open("wb") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)
    try:
        yield
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def control_loop_device(request: int, index: int) -> int:
    with open("/dev/loop-control", "rb") as control:
        return fcntl.ioctl(control, request, index)


def list_extents(path: Path) -> list[tuple[int, int, int]]:
    """Returns the file offset, the device offset and the size of each extent."""
    rows = re.findall(r"(?m)^ *\d+: *(\d+)\.\. *\d+: *(\d+)\.\. *\d+: *(\d+):", run_command("filefrag", "-eb1", path))
    return [(int(file_offset), int(device_offset), int(size)) for file_offset, device_offset, size in rows]


def count_fragments(path: Path) -> int:
    """Returns the number of physically contiguous pieces of a file."""
    return int(re.findall(r"(\d+) extents? found", run_command("filefrag", path))[0])


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
    if ctypes.CDLL(None, use_errno=True).fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(size)):
        raise OSError(ctypes.get_errno(), f"cannot free size={size} at offset={offset}")


@dataclass(frozen=True)
class Disk:
    mount_point: Path
    capacity_bytes: int

    @property
    def fuse_path(self) -> Path:
        return self.mount_point.with_suffix(".fuse")

    def get_statistics(self) -> dict[str, float]:
        statistics: dict[str, float] = json.loads(os.getxattr(self.fuse_path, "user.statistics"))
        return statistics

    def set_throttled(self, is_throttled: bool) -> None:
        """Also empties the drive's cache."""
        run_command("sync", "--file-system", self.mount_point)
        os.setxattr(self.fuse_path, "user.throttled", b"1" if is_throttled else b"0")

    def restrict_free_space(self, is_free: Callable[[int], bool]) -> None:
        """Occupies the free space, except for each MiB whose device offset satisfies is_free."""
        path = self.mount_point / "filler"
        with path.open("wb") as file:
            while (free_bytes := shutil.disk_usage(self.mount_point).free) > MIB:
                os.posix_fallocate(file.fileno(), path.stat().st_size, free_bytes // 8192 * 4096)
            for file_offset, device_offset, size in list_extents(path):
                for start in range(-(device_offset % MIB), size, MIB):
                    if is_free(device_offset + start):
                        punch_hole(file.fileno(), file_offset + max(start, 0), min(start + MIB, size) - max(start, 0))


def add_rig_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--server", type=Path, default=BUILD_DIRECTORY / "disk_server")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="a tmpfs for the sparse images")
    parser.add_argument("--file-system", choices=MKFS_COMMANDS, default="ext4")
    parser.add_argument("--capacity-bytes", type=float, default=16 << 30, help="per disk")
    parser.add_argument("--seek-seconds", type=float, default=SEEK_SECONDS, help="a short seek takes half")
    parser.add_argument("--cache-bytes", type=float, default=0, help="the drive's cache, such as 512e6")
    parser.add_argument("--inner-rate-fraction", type=float, default=1, help="of the outer tracks' rate, such as 0.5")


def create_disk(cleanup: ExitStack, disk: Disk, bytes_per_second: float, arguments: argparse.Namespace) -> None:
    disk.mount_point.mkdir()
    disk.fuse_path.touch()
    image_path = disk.mount_point.with_suffix(".image")
    with image_path.open("wb") as image:
        image.truncate(disk.capacity_bytes)
    command = [arguments.server, image_path, disk.fuse_path, "--outer-rate", bytes_per_second]
    command += ["--inner-rate", bytes_per_second * arguments.inner_rate_fraction]
    command += ["--seek-seconds", arguments.seek_seconds, "--cache-bytes", int(arguments.cache_bytes)]
    cleanup.enter_context(start_daemon(command, disk.mount_point.with_suffix(".log")))
    wait_until(lambda: os.path.ismount(disk.fuse_path), f"{disk.fuse_path} to be mounted")
    cleanup.callback(run_command, "umount", disk.fuse_path)

    loop_index = control_loop_device(LOOP_CTL_ADD, -1)
    cleanup.callback(control_loop_device, LOOP_CTL_REMOVE, loop_index)
    device, attributes = Path(f"/dev/loop{loop_index}"), Path(f"/sys/block/loop{loop_index}")
    run_command("losetup", "--direct-io=on", device, disk.fuse_path)
    cleanup.callback(wait_until, lambda: not (attributes / "loop").exists(), f"{device} to be detached")
    cleanup.callback(run_command, "losetup", "--detach", device)
    for name, value in {"scheduler": "none", "rotational": "1", "max_sectors_kb": "1024"}.items():
        (attributes / "queue" / name).write_text(value)

    run_command(*MKFS_COMMANDS[arguments.file_system], device)
    run_command("mount", "-o", "noatime", device, disk.mount_point)
    # A mount namespace created since the mount keeps the device open until the mount point is deleted.
    cleanup.callback(disk.mount_point.rmdir)
    cleanup.callback(run_command, "umount", disk.mount_point)
    cleanup.callback(os.setxattr, disk.fuse_path, "user.throttled", b"0")


@contextmanager
def create_disks(disk_count: int, bytes_per_second: float, arguments: argparse.Namespace) -> Iterator[list[Disk]]:
    """Yields empty disks whose timing model is disabled, and removes them on exit."""
    with ExitStack() as cleanup:
        directory = Path(tempfile.mkdtemp(prefix="disk-rig-", dir=arguments.directory))
        cleanup.callback(shutil.rmtree, directory)
        disks = [Disk(directory / f"disk-{index}", int(arguments.capacity_bytes)) for index in range(disk_count)]
        for disk in disks:
            create_disk(cleanup, disk, bytes_per_second, arguments)
        yield disks
