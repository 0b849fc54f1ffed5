"""The readers of a mount do not wait for each other."""

import signal
import subprocess
import time
from contextlib import ExitStack

from harness.cluster import is_stopped
from harness.mounts import mount_bindfs, mount_cluster, requires_fuse
from harness.records import make_records
from harness.waiting import wait_until


@requires_fuse
def test_readers_of_a_hung_import_root_delay_no_other_reader(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    (tmp_path / "volume").mkdir()
    (tmp_path / "volume" / "part").write_bytes(make_records(200_000))
    names = [f"imported-{index}" for index in range(32)]
    with ExitStack() as stack:
        daemon = stack.enter_context(mount_bindfs(tmp_path / "volume", tmp_path / "root"))
        cluster.configure("worker", 0, import_roots=[str(tmp_path / "root")])
        cluster.restart("worker", 0)
        for name in names:
            cluster.run("import", name, "--glob", "part")
        mount = stack.enter_context(mount_cluster(cluster, tmp_path / "mount"))

        def start_reader(name):
            command = ["cat", mount / name / "part-0000000.dat"]
            return stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))

        daemon.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(daemon.pid), "the FUSE daemon has stopped")
            for name in names:
                start_reader(name)
            deadline = time.monotonic() + 3
            # The readers block at an unknown time. Each attempt reads a new generation, which is not in the page cache.
            while time.monotonic() < deadline:
                cluster.run("generate", "healthy", "--records", 30_000, "--replace")
                assert start_reader("healthy").wait(timeout=30) == 0
        finally:
            daemon.send_signal(signal.SIGCONT)
