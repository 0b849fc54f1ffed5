"""A one-machine cluster of real processes, with fault injection."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster_directory import ClusterDirectory, has_same_start, read_process_fields, read_start_ticks
from harness.program import BINARY, Invocation, assert_no_sanitizer_report, run_pipesort
from harness.waiting import wait_until

LOG_TAIL_LINE_COUNT = 25
MEMORY_DIRECTORY = os.environ.get("PIPESORT_TEST_MEMORY_DIRECTORY", "/dev/shm")


def copy_logs(cluster_directory, log_directory):
    ignore = shutil.ignore_patterns("disk-*", "data", "*.dat")
    # A running process may delete a temporary file during the copy. The other files are copied all the same.
    with suppress(shutil.Error):
        shutil.copytree(cluster_directory, log_directory, symlinks=True, ignore=ignore, dirs_exist_ok=True)


@contextmanager
def use_memory_directory(log_directory):
    """Yields a directory for a cluster on tmpfs, and finally copies its logs and settings to `log_directory`.

    Parallel tests share one real disk. Its stalls would enter the measured rates of emulated disks, and change plans.
    """
    with tempfile.TemporaryDirectory(prefix="pipesort-", dir=MEMORY_DIRECTORY) as directory:
        try:
            yield Path(directory)
        finally:
            copy_logs(directory, log_directory)


def format_options(options):
    """Turns {"disk_bandwidth": "5MB/s", "tls": True} into ["--disk-bandwidth", "5MB/s", "--tls"]."""
    arguments = []
    for name, value in options.items():
        arguments.append("--" + name.replace("_", "-"))
        if value is not True:
            arguments.append(value)
    return arguments


def is_stopped(pid):
    try:
        return {"State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status")} == {True}
    except (FileNotFoundError, ProcessLookupError):
        # A thread has exited meanwhile.
        return False


class Cluster(ClusterDirectory):
    """Worker I is named "worker-I"."""

    def __init__(self, directory):
        super().__init__(Path(directory))
        self.process_table_lock = threading.Lock()

    def start(self, **options):
        """Takes the options of `cluster start`. On an existing cluster it restarts the processes that have exited."""
        run_pipesort("cluster", "start", "--directory", self.directory, *format_options(options))
        return self

    def stop(self):
        run_pipesort("cluster", "stop", "--directory", self.directory)

    def destroy(self):
        """Stops the cluster, checks its logs for sanitizer reports, and deletes everything but the logs."""
        if not (self.directory / "cluster.toml").exists():
            return
        self.stop()
        for data_directory in [*self.directory.glob("worker-*/disk-*"), *self.directory.glob("etcd-*/data")]:
            shutil.rmtree(data_directory, ignore_errors=True)
        for log_path in self.list_logs():
            assert_no_sanitizer_report(log_path.read_text(errors="replace"), log_path)

    def run(self, *arguments, **wait_options):
        """Runs a client command, and returns its Invocation. `wait_options` are those of Invocation.wait()."""
        return run_pipesort(*arguments, client_config=self.client_config, **wait_options)

    def run_json(self, *arguments, **wait_options):
        return self.run(*arguments, "--json", **wait_options).parse_json()

    def spawn(self, *arguments, **popen_options):
        """Starts a client command, and returns its Invocation without waiting."""
        return Invocation(arguments, self.client_config, **popen_options)

    def put_bytes(self, name, data, *arguments):
        path = self.directory / f"upload-{name}.dat"
        path.write_bytes(data)
        status = self.run_json("put", name, path, *arguments)
        path.unlink()
        return status

    def get_bytes(self, name, *arguments):
        return self.run("get", name, "-", *arguments).stdout

    def write_import_file(self, node_index, disk_index, relative_path, data):
        path = self.list_disks(node_index)[disk_index] / "import" / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        return path

    def list_datasets(self):
        return {dataset["name"]: dataset for dataset in self.run_json("ls")["datasets"]}

    def list_nodes(self):
        return {node["name"]: node for node in self.run_json("nodes")["nodes"]}

    def wait_for_status(self, job_id, predicate, description, **wait_options):
        """Returns the first status of the job that satisfies `predicate`."""

        def get_matching_status():
            status = self.run_json("status", job_id)
            return status if predicate(status) else None

        return wait_until(get_matching_status, f"job {job_id}: {description}", **wait_options)

    def list_disks(self, node_index):
        return [Path(disk) for disk in self.get_process("worker", node_index)["disks"]]

    def list_managed_files(self):
        """Returns the files of all datasets that the service has written, on all disks."""
        return [
            Path(directory, name)
            for data_directory in self.directory.glob("worker-*/disk-*/data")
            for directory, _, names in os.walk(data_directory)
            for name in names
        ]

    def list_logs(self):
        return sorted(self.directory.glob("*/*.log"))

    def format_log_tails(self, max_log_count=12):
        tails = [
            f"==> {path} <==\n" + "\n".join(path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:])
            for path in self.list_logs()
            if path.name != "etcd.log"
        ]
        return "\n".join(tails[:max_log_count])

    def wait_until_down(self, *node_indexes):
        """Waits until the coordinator lists all these workers as down at the same time."""
        names = {f"worker-{index}" for index in node_indexes}
        wait_until(
            lambda: names <= {name for name, node in self.list_nodes().items() if node["state"] == "down"},
            f"{sorted(names)} are down",
        )

    def kill_workers_and_wait(self, *node_indexes):
        for index in node_indexes:
            self.kill("worker", index)
        self.wait_until_down(*node_indexes)

    def pause(self, role, index):
        """Sends SIGSTOP, and waits until it has taken effect. Until then, threads may still serve requests."""
        pid = self.get_process(role, index)["pid"]
        self.send_signal(role, index, signal.SIGSTOP)
        wait_until(lambda: is_stopped(pid), f"process {pid} has stopped")

    def resume(self, role, index):
        self.send_signal(role, index, signal.SIGCONT)

    def restart(self, role, index):
        """Kills the process, and then starts it along with any other that has exited."""
        self.kill(role, index)
        self.start()

    def start_process(self, role, index):
        """Starts one process that has exited, and no other, without waiting until it is ready. Thread-safe."""
        entry = self.get_process(role, index)
        command = ["etcd", "--config-file"] if role == "etcd" else [BINARY, role, "--config"]
        with open(entry["log"], "ab") as log:
            # As by `cluster start`. The kernel sends SIGHUP to an orphaned process group that has a paused member.
            options = {"cwd": Path(entry["config"]).parent, "stdout": log, "stderr": log, "start_new_session": True}
            pid = subprocess.Popen([*command, entry["config"]], **options).pid
        with self.process_table_lock:
            path = self.directory / "cluster.json"
            table = json.loads(path.read_text())
            start_ticks = read_start_ticks(pid)
            table["processes"][table["processes"].index(entry)].update(pid=pid, start_ticks=start_ticks)
            path.with_suffix(".new").write_text(json.dumps(table))
            path.with_suffix(".new").rename(path)

    def is_running(self, role, index):
        process = self.get_process(role, index)
        try:
            return has_same_start(process) and read_process_fields(process["pid"])[0] != "Z"
        except (FileNotFoundError, ProcessLookupError):
            return False

    def configure(self, role, index, **values):
        """Sets top-level keys in the configuration file of a worker or coordinator, for its next start.

        A value of None removes its key.
        """
        path = Path(self.get_process(role, index)["config"])
        text = path.read_text()
        for key, value in values.items():
            line = "" if value is None else f"{key} = {json.dumps(value)}\n"
            text = line + re.sub(rf"(?m)^{key} = .*\n", "", text)
        path.write_text(text)

    def list_descriptors(self, role, index):
        """Returns the target of each open descriptor of a process, by its path in /proc."""
        targets = {}
        for path in Path(f"/proc/{self.get_process(role, index)['pid']}/fd").iterdir():
            with suppress(FileNotFoundError):
                targets[path] = os.readlink(path)
        return targets

    def count_threads(self, role, index, name):
        count = 0
        for path in Path(f"/proc/{self.get_process(role, index)['pid']}/task").glob("*/comm"):
            with suppress(FileNotFoundError, ProcessLookupError):
                count += path.read_text() == name + "\n"
        return count

    def get_peak_rss_bytes(self, role, index):
        status = Path(f"/proc/{self.get_process(role, index)['pid']}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024

    def list_scratch_files(self, node_index):
        """Returns paths in /proc for a worker's files that have no name: runs, and replicas that are being written."""
        pattern = re.compile(r"/disk-\d+/#\d+ \(deleted\)$")
        return [path for path, target in self.list_descriptors("worker", node_index).items() if pattern.search(target)]

    def throttle(self, node_index, disk_index, disk_bandwidth):
        options = {"directory": self.directory, "node": node_index, "disk": disk_index}
        run_pipesort("cluster", "throttle", *format_options(options), "--disk-bandwidth", disk_bandwidth)

    def throttle_link(self, node_index, link_bandwidth):
        options = {"directory": self.directory, "node": node_index, "link_bandwidth": link_bandwidth}
        run_pipesort("cluster", "throttle", *format_options(options))

    def throttle_workers(self, disk_bandwidth, node_indexes=None):
        """Throttles every disk of the given workers, by default of all."""
        for node_index in range(len(self.list_processes("worker"))) if node_indexes is None else node_indexes:
            for disk_index in range(len(self.list_disks(node_index))):
                self.throttle(node_index, disk_index, disk_bandwidth)

    def set_disk_fault(self, node_index, disk_index, fault):
        """`fault` is "none", "io_error", "no_space" or "hang"."""
        path = self.list_disks(node_index)[disk_index] / "emulation.toml"
        temporary_path = path.with_suffix(".new")
        temporary_path.write_text(re.sub(r"(?m)^fault\b.*$", "", path.read_text()) + f'\nfault = "{fault}"\n')
        temporary_path.rename(path)
