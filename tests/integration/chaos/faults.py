"""The faults of a chaos run. Each is a context manager that injects it on entry and ends it on exit."""

import shutil
import threading
from contextlib import contextmanager, suppress
from functools import partial

from chaos.history import Fault, get_time
from harness.api import Api
from harness.corruption import corrupt_file, corrupt_runs
from harness.network import CLIENTS, COORDINATORS
from harness.waiting import wait_until

# On both sides of the failure and election timeouts.
DURATIONS_SECONDS = (0.05, 0.5, 1.5, 3, 4)
RUN_POLL_INTERVAL_SECONDS = 0.05
RUN_POLL_COUNT = 100
# A key index has the suffix of a data file, but its loss costs no range. Those of the small input are below this size.
MAX_KEY_INDEX_BYTES = 20_000
DESTRUCTIVE_KINDS = ("empty_disks", "old_disks", "corrupt_replicas")


class FaultInjector:
    """Only the worker `faulty_index` loses replicas. Faults of one process do not overlap. Thread-safe."""

    def __init__(self, cluster, network, history, faulty_index, stop, disk_bandwidth):
        self.cluster = cluster
        self.network = network
        self.node_count = len(cluster.list_processes("worker"))
        self.history = history
        self.faulty_index = faulty_index
        self.stop = stop
        self.disk_bandwidth = disk_bandwidth
        self.locks = {process["name"]: threading.Lock() for process in cluster.list_processes()}
        self.worker_faults = {
            "crash": partial(self.crash_process, "worker"),
            "pause": partial(self.pause_process, "worker"),
            "empty_disks": self.empty_disks,
            "old_disks": self.restore_old_disks,
            "disk_error": partial(self.break_disk, "io_error"),
            "disk_hang": partial(self.break_disk, "hang"),
            "disk_full": partial(self.break_disk, "no_space"),
            "slow_disks": self.slow_disks,
            "corrupt_replicas": self.corrupt_replicas,
            "corrupt_runs": self.corrupt_runs,
            "corrupt_frames": self.corrupt_frames,
            "peer_partition": self.cut_peer_link,
            "control_partition": self.cut_control_link,
            "isolation": self.isolate_worker,
        }

    def inject_worker_faults(self, random):
        """Injects each kind once, in random order."""
        for kind in random.sample(sorted(self.worker_faults), len(self.worker_faults)):
            uses_faulty_index = self.history.has_one_faulty_worker or kind in DESTRUCTIVE_KINDS
            index = self.faulty_index if uses_faulty_index else random.randrange(self.node_count)
            self.inject(kind, f"worker-{index}", self.worker_faults[kind](index, random), random)
            yield

    def inject_control_faults(self, random):
        faults = {"crash": self.crash_process, "pause": self.pause_process}
        kinds = [(role, action) for role in ("coordinator", "etcd") for action in faults]
        for role, action in random.sample(kinds, len(kinds)):
            indexes = range(len(self.cluster.list_processes(role)))
            index = random.choice(indexes)
            if role == "coordinator":
                index = next((other for other in indexes if Api(self.cluster, other).get_role() == "leader"), index)
            self.inject(f"{role}_{action}", f"{role}-{index}", faults[action](role, index, random), random)
            yield

    def inject(self, kind, target, fault, random):
        duration_seconds = random.choice(DURATIONS_SECONDS)
        with self.locks[target]:
            start = get_time()
            with fault:
                self.stop.wait(duration_seconds)
            self.history.faults.append(Fault(kind, target, start, get_time(), kind in DESTRUCTIVE_KINDS))

    @contextmanager
    def crash_process(self, role, index, random=None):
        if self.cluster.is_running(role, index):
            self.cluster.kill(role, index)
        else:
            self.history.crashed_processes.append(f"{role}-{index}")
        yield
        self.cluster.start_process(role, index)

    @contextmanager
    def pause_process(self, role, index, random):
        self.cluster.pause(role, index)
        yield
        self.cluster.resume(role, index)

    @contextmanager
    def empty_disks(self, index, random):
        disks = self.cluster.list_disks(index)
        with self.crash_process("worker", index):
            for disk in disks:
                shutil.rmtree(disk / "data")
                (disk / "pipesort-disk").unlink()
            yield
        wait_until(lambda: all((disk / "data").exists() for disk in disks), "the worker has initialized its disks")

    @contextmanager
    def restore_old_disks(self, index, random):
        disks = self.cluster.list_disks(index)
        with self.pause_process("worker", index, random):
            for disk in disks:
                # A system call that was under way can still rename or delete a file.
                with suppress(shutil.Error):
                    shutil.copytree(disk / "data", disk / "old-data")
        yield
        with self.crash_process("worker", index):
            for disk in disks:
                shutil.rmtree(disk / "data")
                (disk / "old-data").rename(disk / "data")

    @contextmanager
    def break_disk(self, fault, index, random):
        disk_index = random.randrange(len(self.cluster.list_disks(index)))
        self.cluster.set_disk_fault(index, disk_index, fault)
        yield
        self.cluster.set_disk_fault(index, disk_index, "none")
        if fault != "no_space":
            # A failed disk stays failed until its worker restarts.
            with self.crash_process("worker", index):
                pass

    @contextmanager
    def slow_disks(self, index, random):
        disk_indexes = range(len(self.cluster.list_disks(index)))
        for disk_index in disk_indexes:
            self.cluster.throttle(index, disk_index, "2MB/s")
        yield
        for disk_index in disk_indexes:
            self.cluster.throttle(index, disk_index, self.disk_bandwidth)

    @contextmanager
    def corrupt_replicas(self, index, random):
        prefix = self.cluster.directory / f"worker-{index}"
        offset = random.choice([0, 500_000])
        for path in self.cluster.list_managed_files():
            if path.is_relative_to(prefix) and path.suffix == ".dat":
                corrupt_file(path, offset)
        yield

    @contextmanager
    def corrupt_runs(self, index, random):
        for _ in range(RUN_POLL_COUNT):
            if corrupt_runs(self.cluster, index) or self.stop.wait(RUN_POLL_INTERVAL_SECONDS):
                break
        yield

    def lose_finished_range(self, old_files):
        """Deletes the output of the faulty worker, which has no other replica, while slow peers delay the commit."""
        prefix = self.cluster.directory / f"worker-{self.faulty_index}"

        def list_output_files():
            new_files = set(self.cluster.list_managed_files()) - old_files
            paths = [path for path in new_files if path.is_relative_to(prefix) and path.suffix == ".dat"]
            return [path for path in paths if path.stat().st_size > MAX_KEY_INDEX_BYTES]

        start = get_time()
        for path in wait_until(list_output_files, "the faulty worker has written its range"):
            path.unlink()
        self.history.faults.append(Fault("lost_output", prefix.name, start, get_time(), True))

    def choose_peer(self, index, random):
        return random.choice([peer for peer in range(self.node_count) if peer != index])

    @contextmanager
    def corrupt_frames(self, index, random):
        peer = self.choose_peer(index, random)
        self.network.corrupt(random.choice([(index, peer), (peer, index), (index, CLIENTS), (CLIENTS, index)]))
        yield

    def cut_link(self, first, second, random):
        links = [(first, second), (second, first)]
        return self.network.block(*random.sample(links, random.choice([1, 2])))

    def cut_peer_link(self, index, random):
        return self.cut_link(index, self.choose_peer(index, random), random)

    def cut_control_link(self, index, random):
        return self.cut_link(index, COORDINATORS, random)

    def isolate_worker(self, index, random):
        others = [*range(self.node_count), COORDINATORS, CLIENTS]
        return self.network.block(*[link for other in others for link in ((index, other), (other, index))])
