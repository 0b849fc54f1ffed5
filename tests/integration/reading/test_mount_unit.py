"""The commands of the systemd unit pipesort-mount."""

import os
import re
import select
import signal
import subprocess
from pathlib import Path

from harness.mounts import requires_fuse, start_mount
from harness.program import REPOSITORY


def run_start_pre_commands(directory):
    unit = (REPOSITORY / "packaging" / "systemd" / "pipesort-mount.service").read_text()
    for ignores_failure, command in re.findall(r"(?m)^ExecStartPre=(-?)(.*)$", unit):
        subprocess.run(command.replace("/mnt/pipesort", str(directory)).split(), check=not ignores_failure)


def kill_with_children(pid):
    for process_id in [*Path(f"/proc/{pid}/task/{pid}/children").read_text().split(), pid]:
        descriptor = os.pidfd_open(int(process_id))
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        select.select([descriptor], [], [])
        os.close(descriptor)


@requires_fuse
def test_unit_restarts_after_a_kill_before_the_first_access(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 10)
    directory = tmp_path / "mount"
    run_start_pre_commands(directory)
    assert directory.is_dir()
    mount = start_mount(cluster, directory)
    try:
        kill_with_children(mount.process.pid)
        mount.wait(expected_exit_code=-signal.SIGKILL)
        run_start_pre_commands(directory)
        mount = cluster.spawn("mount", directory)
        assert mount.process.stdout.readline().startswith(b"mounted")
        assert os.listdir(directory) == ["input"]
    finally:
        mount.process.terminate()
        mount.process.wait()
        subprocess.run(["fusermount3", "-uzq", directory])
