"""Real file systems in loop-mounted images, which a test can freeze, shut down and unmount.

A test that uses them is skipped without the privilege to attach a loop device.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.cluster import MEMORY_DIRECTORY
from harness.waiting import wait_until

# The image is sparse. XFS needs at least 300 MiB.
DEFAULT_IMAGE_BYTES = 512 << 20
MKFS_OPTIONS = {"ext4": ["-m", "0", "-b", "4096"], "xfs": []}
FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


class DiskImage:
    def __init__(self, image_path, mount_point):
        self.image_path = image_path
        self.mount_point = mount_point
        self.thaw_process = None

    def mount(self):
        # The mount namespace of a concurrent test keeps a copy of the previous mount. While that holds the loop device,
        # mount would return the same file system, which may have been shut down.
        command = ["losetup", "--associated", self.image_path]
        wait_until(lambda: not subprocess.check_output(command), "the loop device is detached", timeout_seconds=300)
        subprocess.run(["mount", "-o", "loop", self.image_path, self.mount_point], check=True)

    def unmount(self):
        """Waits until no process uses the file system."""
        self.thaw()
        wait_until(
            lambda: subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0,
            f"{self.mount_point} is unmounted",
        )

    def assert_mounted(self):
        device = self.mount_point.stat().st_dev
        backing_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
        assert (
            self.mount_point.is_mount()
            and backing_file.exists()
            and self.image_path.samefile(backing_file.read_text().strip())
        ), f"{self.mount_point} is not the mount point of {self.image_path}"

    def freeze(self):
        """Until thaw(), every call that changes the file system blocks, and cannot be killed. Reads still work."""
        self.assert_mounted()
        # It thaws at the end of its input, and thus also if the test's process is killed.
        command = ["sh", "-c", 'read line; fsfreeze --unfreeze "$0"', self.mount_point]
        self.thaw_process = subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)
        subprocess.run(["fsfreeze", "--freeze", self.mount_point], check=True)

    def thaw(self):
        if self.thaw_process:
            self.thaw_process.communicate(b"\n")
            self.thaw_process = None

    def remount_read_only(self):
        self.assert_mounted()
        command = ["mount", "-o", "remount,ro", self.mount_point]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "no file is open for writing")

    def shut_down(self):
        """Discards what is not synced, as a power loss does. Calls then fail with EIO until unmount() and mount()."""
        self.assert_mounted()
        descriptor = os.open(self.mount_point, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        finally:
            os.close(descriptor)


@contextmanager
def mount_image(directory, file_system_type="ext4", size_bytes=DEFAULT_IMAGE_BYTES):
    """Mounts a new image at `directory`, moves any content of `directory` into it, and yields the DiskImage."""
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("attaching a loop device needs privileges")
    with ExitStack() as teardown:
        scratch = Path(teardown.enter_context(tempfile.TemporaryDirectory(prefix="pipesort-", dir=MEMORY_DIRECTORY)))
        image = DiskImage(scratch / "image", directory)
        with image.image_path.open("xb") as file:
            file.truncate(size_bytes)
        options = MKFS_OPTIONS[file_system_type]
        subprocess.run([f"mkfs.{file_system_type}", "-q", *options, image.image_path], check=True)
        directory.mkdir(parents=True, exist_ok=True)
        content = shutil.move(directory, scratch / "content")
        directory.mkdir()
        image.mount()
        # This fails if the test has unmounted the image.
        teardown.callback(subprocess.run, ["umount", "--lazy", directory], capture_output=True)
        teardown.callback(image.thaw)
        shutil.copytree(content, directory, symlinks=True, dirs_exist_ok=True)
        subprocess.run(["sync", "--file-system", directory], check=True)
        yield image


@contextmanager
def use_disk_images(cluster, directories, **image_options):
    """Restarts `cluster` with an image at each of `directories`, such as disks or roots, and yields the DiskImages.

    `image_options` are those of mount_image(). On exit, it thaws the images, stops the cluster and unmounts them.
    """
    with ExitStack() as teardown:
        cluster.stop()
        images = [teardown.enter_context(mount_image(directory, **image_options)) for directory in directories]
        teardown.callback(cluster.stop)
        for image in images:
            teardown.callback(image.thaw)
        cluster.start()
        yield images
