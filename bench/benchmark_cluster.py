"""The clusters that benchmarks run on."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster_directory import ClusterDirectory, Document as Document
from profiles import SEEK_SECONDS, Profile

START_TIMEOUT_SECONDS = 180
CGROUP_ROOT = Path("/sys/fs/cgroup")
HAS_CGROUP_V1 = (CGROUP_ROOT / "memory").is_dir()
CPU_PERIOD_MICROSECONDS = 100_000


def write_disk_emulation(disk_directory: Path, rate: float) -> None:
    temporary_path = disk_directory / "emulation.new"
    temporary_path.write_text(f"bytes_per_second = {rate:.1f}\nseek_seconds = {SEEK_SECONDS if rate else 0.0}\n")
    temporary_path.rename(disk_directory / "emulation.toml")


def write_link_emulation(worker_directory: Path, rate: float) -> None:
    temporary_path = worker_directory / "link.new"
    temporary_path.write_text(f'link_bandwidth = "{rate:.0f}B/s"\n')
    temporary_path.rename(worker_directory / "link.toml")


def create_cgroup(controller: str, name: str) -> Path:
    cgroup = (CGROUP_ROOT / controller if HAS_CGROUP_V1 else CGROUP_ROOT) / f"pipesort-{os.getpid()}-{name}"
    cgroup.mkdir()
    return cgroup


def create_memory_cgroup(name: str, memory_limit_bytes: int) -> Path:
    cgroup = create_cgroup("memory", name)
    (cgroup / ("memory.limit_in_bytes" if HAS_CGROUP_V1 else "memory.max")).write_text(str(memory_limit_bytes))
    return cgroup


def join_cgroup(cgroup: Path) -> None:
    (cgroup / "cgroup.procs").write_text("0")


class Client:
    """Runs client commands against any cluster."""

    def __init__(self, binary: Path, client_config: Path) -> None:
        self.binary = binary
        self.environment = {**os.environ, "PIPESORT_CLUSTER": str(client_config)}

    def spawn(self, *arguments: object) -> "subprocess.Popen[str]":
        command = [str(argument) for argument in (self.binary, *arguments)]
        return subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )

    @staticmethod
    def wait_for_output(process: "subprocess.Popen[str]") -> str:
        stdout, stderr = process.communicate()
        if process.returncode != 0:
            raise RuntimeError(f"{process.args!r} ended with exit_code={process.returncode}:\n{stderr[-4000:]}")
        return stdout

    def run(self, *arguments: object) -> str:
        return self.wait_for_output(self.spawn(*arguments))

    def run_json(self, *arguments: object) -> Document:
        document: Document = json.loads(self.run(*arguments, "--json"))
        return document

    def format_breakdown(self, status: Document) -> str:
        """Returns the text of `status --breakdown`, or nothing for a job or a release without a breakdown."""
        return self.run("status", status["job_id"], "--breakdown") if "breakdown" in status else ""

    def wait_for_workers(self, worker_count: int) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while sum(node["state"] == "up" for node in self.run_json("nodes")["nodes"]) < worker_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"fewer than worker_count={worker_count} workers are up")
            time.sleep(1)


class LocalCluster(Client, ClusterDirectory):
    """A cluster on this machine, with control of its emulation, cgroups and cores."""

    def __init__(self, binary: Path, directory: Path) -> None:
        ClusterDirectory.__init__(self, directory)
        Client.__init__(self, binary, self.client_config)
        self.cgroups: list[Path] = []
        # By worker index.
        self.cpu_cgroups: dict[int, Path] = {}

    def start(self, *options: object) -> None:
        self.run("cluster", "start", "--directory", self.directory, *options)

    def start_with_profile(self, profile: Profile, *options: object) -> None:
        throttles = ["--disk-bandwidth", f"{profile.disk_rate:.0f}B/s", "--seek-time", f"{SEEK_SECONDS}s"]
        throttles += ["--link-bandwidth", f"{profile.link_rate:.0f}B/s"]
        sizes = ["--memory", profile.memory_bytes, "--disks", profile.disk_count]
        self.start(*sizes, *(throttles if profile.disk_rate else []), *options)

    def stop(self) -> None:
        self.run("cluster", "stop", "--directory", self.directory)

    def destroy(self) -> None:
        self.stop()
        shutil.rmtree(self.directory)
        for cgroup in (*self.cgroups, *self.cpu_cgroups.values()):
            cgroup.rmdir()

    def list_disks(self) -> list[list[Path]]:
        return [[Path(disk) for disk in worker["disks"]] for worker in self.list_processes("worker")]

    def set_all_disk_rates(self, rate: float) -> None:
        for disks in self.list_disks():
            for disk in disks:
                write_disk_emulation(disk, rate)

    def set_link(self, worker_index: int, rate: float, loss_fraction: float = 0) -> None:
        if loss_fraction:
            raise ValueError(f"loss_fraction={loss_fraction} needs the links of network_rig_benchmark.py")
        write_link_emulation(self.list_disks()[worker_index][0].parent, rate)

    def set_all_link_rates(self, rate: float) -> None:
        for worker_index in range(len(self.list_processes("worker"))):
            self.set_link(worker_index, rate)

    def set_all_uplink_rates(self, rack_count: int, rate: float) -> None:
        for rack_index in range(rack_count):
            options = ["--rack", rack_index, "--uplink-bandwidth", f"{rate:.0f}B/s"]
            self.run("cluster", "throttle", "--directory", self.directory, *options)

    def set_cpu_quota(self, worker_index: int, core_count: float) -> None:
        """A core_count of zero removes the quota. Needs root."""
        if worker_index not in self.cpu_cgroups:
            self.cpu_cgroups[worker_index] = create_cgroup("cpu", f"cpu-{worker_index}")
        cgroup = self.cpu_cgroups[worker_index]
        (cgroup / "cgroup.procs").write_text(str(self.get_process("worker", worker_index)["pid"]))
        file_name, unlimited = ("cpu.cfs_quota_us", "-1") if HAS_CGROUP_V1 else ("cpu.max", "max")
        (cgroup / file_name).write_text(str(round(core_count * CPU_PERIOD_MICROSECONDS) or unlimited))

    def find_leader_index(self) -> int:
        """Returns the coordinator that has logged the latest term."""
        terms = [
            (int(json.loads(line)["leader_revision"]), index)
            for index, process in enumerate(self.list_processes("coordinator"))
            for line in Path(process["log"]).read_text().splitlines()
            if '"event":"term_started"' in line
        ]
        return max(terms)[1]

    def restart_workers(self, memory_limit_bytes: int | None) -> None:
        """Gives cold processes. With a limit, each starts inside its own memory cgroup, which needs root."""
        for index in range(len(self.list_processes("worker"))):
            self.kill("worker", index)
            if memory_limit_bytes is not None:
                self.start_in_cgroup(f"worker-{index}", memory_limit_bytes)
        self.start()

    def pin_workers(self, core_count: int) -> None:
        """Restricts all threads of each worker to core_count cores that no other worker uses."""
        cores = sorted(os.sched_getaffinity(0))
        workers = self.list_processes("worker")
        if len(workers) * core_count > len(cores):
            raise ValueError(f"{len(workers)} workers with core_count={core_count} need more than {len(cores)} cores")
        for index, worker in enumerate(workers):
            core_list = ",".join(map(str, cores[index * core_count:][:core_count]))
            command = ["taskset", "--all-tasks", "--cpu-list", "--pid", core_list, str(worker["pid"])]
            subprocess.run(command, check=True, capture_output=True)

    def start_in_cgroup(self, name: str, memory_limit_bytes: int) -> None:
        cgroup = create_memory_cgroup(name, memory_limit_bytes)
        self.cgroups.append(cgroup)
        subprocess.run(
            [self.binary, "cluster", "start", "--directory", self.directory],
            preexec_fn=lambda: join_cgroup(cgroup),
            check=True,
            capture_output=True,
        )


@contextmanager
def use_temporary_cluster(binary: Path, parent_directory: Path | None) -> Iterator[LocalCluster]:
    """Yields a cluster that has yet to be started, in a new directory, and destroys it on exit."""
    cluster = LocalCluster(binary, Path(tempfile.mkdtemp(prefix="pipesort-", dir=parent_directory)))
    try:
        yield cluster
    finally:
        cluster.destroy()
