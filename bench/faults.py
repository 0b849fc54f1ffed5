#!/usr/bin/env python3
"""Injects faults into the processes and emulated disks of a benchmark cluster, each at its own time.

A fault is written NAME[:PARAMETER=VALUE,...][@SECONDS], such as slow-disk:factor=10,worker=5@30. Without a time it
precedes the job. As a program, this applies the faults that concern one host of start_host.py, with times counted from
its own start. Run it on every host with the same arguments but --first-worker.
"""

import argparse
import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from pathlib import Path

from benchmark_cluster import LocalCluster, write_disk_emulation
from profiles import PROFILES, Profile
from start_host import HostCluster


@dataclass(frozen=True)
class Fault:
    name: str
    parameters: dict[str, float]
    # After the submission. None selects the caller's default.
    seconds: float | None = None

    def __str__(self) -> str:
        parameters = ",".join(f"{name}={value:g}" for name, value in self.parameters.items())
        return self.name + (f":{parameters}" if parameters else "") + (f"@{self.seconds:g}" if self.seconds else "")


class FaultInjector:
    """Applies faults to the workers of `cluster`, which are those from first_worker_index on among node_count."""

    def __init__(
        self, cluster: LocalCluster, profile: Profile, node_count: int, seed: int, first_worker_index: int = 0
    ) -> None:
        self.cluster = cluster
        self.profile = profile
        self.node_count = node_count
        self.seed = seed
        self.first_worker_index = first_worker_index
        self.disks_by_worker = dict(enumerate(cluster.list_disks(), first_worker_index))
        self.disk_rates = {disk: profile.disk_rate for disks in self.disks_by_worker.values() for disk in disks}

    def inject_fault(self, fault: Fault) -> None:
        """Does nothing if the fault concerns a worker of another host."""
        kind = FAULT_KINDS[fault.name]
        parameters = {**kind.default_parameters, **fault.parameters}
        if parameters.get("worker", self.first_worker_index) in self.disks_by_worker:
            kind.inject(self, **parameters)

    def inject_on_schedule(self, faults: Iterable[Fault], stop: threading.Event) -> None:
        """Injects each fault at its time after this call, until `stop` is set."""
        start_time = time.monotonic()
        for fault in sorted(faults, key=lambda fault: fault.seconds or 0):
            if stop.wait(start_time + (fault.seconds or 0) - time.monotonic()):
                return
            self.inject_fault(fault)

    def divide_disk_rates(self, disks: Iterable[Path], factor: float) -> None:
        for disk in disks:
            self.disk_rates[disk] /= factor
            write_disk_emulation(disk, self.disk_rates[disk])

    def slow_disk(self, worker: int, disk: int, factor: float) -> None:
        self.divide_disk_rates([self.disks_by_worker[worker][disk]], factor)

    def slow_worker(self, worker: int, factor: float) -> None:
        self.divide_disk_rates(self.disks_by_worker.get(worker, []), factor)

    def slow_workers(self, fraction: float, factor: float) -> None:
        for worker in range(int(fraction * self.node_count)):
            self.slow_worker(worker, factor)

    def spread_disk_rates(self, percent: float) -> None:
        disk_count = self.node_count * self.profile.disk_count
        ranks = random.Random(self.seed).sample(range(disk_count), disk_count)
        for worker, disks in self.disks_by_worker.items():
            for disk, rank in zip(disks, ranks[worker * self.profile.disk_count:]):
                self.divide_disk_rates([disk], 1 / (1 + percent / 100 * (2 * rank / max(1, disk_count - 1) - 1)))

    def set_disk_fault(self, worker: int, disk: int, fault: str) -> None:
        directory = self.disks_by_worker[worker][disk]
        write_disk_emulation(directory, self.disk_rates[directory])
        with (directory / "emulation.toml").open("a") as file:
            file.write(f'fault = "{fault}"\n')

    def fail_disk(self, worker: int, disk: int) -> None:
        self.set_disk_fault(worker, disk, "io_error")

    def hang_disk(self, worker: int, disk: int) -> None:
        self.set_disk_fault(worker, disk, "hang")

    def stall_disks(self, fraction: float, duration: float) -> None:
        """Returns after `duration` seconds, so it delays the faults that are due meanwhile."""
        disks = list(itertools.product(range(self.node_count), range(self.profile.disk_count)))
        stalled_disks = random.Random(self.seed).sample(disks, int(fraction * len(disks)))
        for fault, seconds in (("hang", duration), ("none", 0)):
            for worker, disk in stalled_disks:
                if worker in self.disks_by_worker:
                    self.set_disk_fault(worker, disk, fault)
            time.sleep(seconds)

    def restore_disk(self, worker: int, disk: int) -> None:
        self.disk_rates[self.disks_by_worker[worker][disk]] = self.profile.disk_rate
        self.set_disk_fault(worker, disk, "none")

    def slow_link(self, worker: int, factor: float, loss: float) -> None:
        self.cluster.set_link(worker - self.first_worker_index, self.profile.link_rate / factor, loss / 100)

    def slow_cpu(self, worker: int, cores: float) -> None:
        self.cluster.set_cpu_quota(worker - self.first_worker_index, cores)

    def destroy_worker(self, worker: int) -> None:
        # Unlike SIGKILL, this closes no connection, so detection takes the whole failure timeout.
        self.cluster.send_signal("worker", worker - self.first_worker_index, signal.SIGSTOP)

    def resume_worker(self, worker: int) -> None:
        self.cluster.send_signal("worker", worker - self.first_worker_index, signal.SIGCONT)

    def kill_worker(self, worker: int) -> None:
        self.cluster.kill("worker", worker - self.first_worker_index)

    def start_workers(self) -> None:
        self.cluster.start()

    def restart_worker(self, worker: int) -> None:
        self.kill_worker(worker)
        self.start_workers()

    def kill_leader(self) -> None:
        if self.cluster.list_processes("coordinator"):
            self.cluster.kill("coordinator", self.cluster.find_leader_index())


@dataclass(frozen=True)
class FaultKind:
    description: str
    # Receives the injector, and the parameters by name.
    inject: Callable[..., None]
    # A parameter has the type of its default.
    default_parameters: dict[str, float]


ONE_WORKER: dict[str, float] = {"worker": 1}
ONE_DISK: dict[str, float] = {"worker": 1, "disk": 0}
FAULT_KINDS = {
    "destroy": FaultKind("a worker stops responding", FaultInjector.destroy_worker, ONE_WORKER),
    "resume": FaultKind("a worker responds again after `destroy`", FaultInjector.resume_worker, ONE_WORKER),
    "kill": FaultKind("a worker is killed", FaultInjector.kill_worker, ONE_WORKER),
    "start": FaultKind("all killed processes are started again", FaultInjector.start_workers, {}),
    "restart": FaultKind("a worker is killed and started again", FaultInjector.restart_worker, ONE_WORKER),
    "failover": FaultKind("the leading coordinator is killed", FaultInjector.kill_leader, {}),
    "slow-disk": FaultKind("a disk becomes slower", FaultInjector.slow_disk, {**ONE_DISK, "factor": 3.0}),
    "dead-disk": FaultKind("all requests of a disk fail", FaultInjector.fail_disk, ONE_DISK),
    "hung-disk": FaultKind("all requests of a disk block", FaultInjector.hang_disk, ONE_DISK),
    "stall-disks": FaultKind(
        "random disks block for `duration` seconds", FaultInjector.stall_disks, {"fraction": 0.5, "duration": 3.0}
    ),
    "restore-disk": FaultKind("a disk works again at the profile's rate", FaultInjector.restore_disk, ONE_DISK),
    "spread-disks": FaultKind(
        "disk rates are spread evenly over +-percent", FaultInjector.spread_disk_rates, {"percent": 25.0}
    ),
    "slow-node": FaultKind("a worker's disks become slower", FaultInjector.slow_worker, {**ONE_WORKER, "factor": 3.0}),
    "slow-quarter": FaultKind(
        "the disks of some workers become slower", FaultInjector.slow_workers, {"fraction": 0.25, "factor": 2.0}
    ),
    "slow-link": FaultKind(
        "a link becomes slower, and loses a percentage of its packets",
        FaultInjector.slow_link,
        {**ONE_WORKER, "factor": 10.0, "loss": 0.0},
    ),
    "slow-cpu": FaultKind("a cgroup limits a worker's CPU time", FaultInjector.slow_cpu, {**ONE_WORKER, "cores": 0.02}),
    "slow-cluster": FaultKind("all disks become slower", FaultInjector.slow_workers, {"fraction": 1.0, "factor": 3.0}),
}


def describe_faults() -> str:
    """Returns the help text of an option that takes a fault."""
    kinds = (f"{Fault(name, kind.default_parameters)} ({kind.description})" for name, kind in FAULT_KINDS.items())
    return "NAME[:PARAMETER=VALUE,...][@SECONDS]. Names, with default parameters: " + "; ".join(kinds)


def parse_fault(text: str) -> Fault:
    description, _, seconds = text.partition("@")
    name, _, assignments = description.partition(":")
    if name not in FAULT_KINDS:
        raise argparse.ArgumentTypeError(f"fault {name!r} is not one of {', '.join(FAULT_KINDS)}")
    defaults = FAULT_KINDS[name].default_parameters
    parameters = {}
    for assignment in filter(None, assignments.split(",")):
        key, _, value = assignment.partition("=")
        if key not in defaults:
            raise argparse.ArgumentTypeError(f"fault {name} has no parameter {key!r}, only {list(defaults)}")
        parameters[key] = type(defaults[key])(value)
    return Fault(name, parameters, float(seconds) if seconds else None)


def resolve_faults(faults: Iterable[Fault], node_count: int, default_seconds: float = 0) -> list[Fault]:
    """Gives each fault a time. Raises ValueError if one concerns a worker that does not exist."""
    resolved = [replace(fault, seconds=default_seconds) if fault.seconds is None else fault for fault in faults]
    for fault in resolved:
        worker = {**FAULT_KINDS[fault.name].default_parameters, **fault.parameters}.get("worker", 0)
        if not 0 <= worker < node_count:
            raise ValueError(f"fault {fault}: worker={worker} is not in [0, node_count={node_count})")
    return resolved


def draw_night(seed: int, profile: Profile, node_count: int) -> list[Fault]:
    """Returns the faults of an imperfect night: uneven disks, a dead machine, a slow link and two slow disks."""
    generator = random.Random(seed)
    dead_worker, slow_link_worker, *slow_workers = generator.sample(range(1, node_count), 4)
    first_disk, second_disk = (
        {"worker": worker, "disk": generator.randrange(profile.disk_count)} for worker in slow_workers
    )
    # The slow parts prolong the first pass to as much as half of T2.
    merge_seconds = round(generator.uniform(0.55, 0.75) * profile.compute_two_pass_seconds())
    return [
        Fault("spread-disks", {"percent": 15}, 0),
        Fault("kill", {"worker": dead_worker}, 0),
        Fault("slow-link", {"worker": slow_link_worker}, 0),
        Fault("slow-disk", {**first_disk, "factor": 3}, 0),
        Fault("slow-disk", {**second_disk, "factor": 10}, merge_seconds),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("faults", nargs="*", type=parse_fault, metavar="FAULT", help=describe_faults())
    parser.add_argument("--nodes", type=int, required=True, help="workers of all hosts")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--first-worker", type=int, default=0, help="index of this host's first worker")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--directory", type=Path, help="that of start_host.py")
    action.add_argument("--draw-night", action="store_true", help="only print the faults of an imperfect night")
    arguments = parser.parse_intermixed_args()
    profile = PROFILES[arguments.profile]
    if arguments.draw_night:
        print(*draw_night(arguments.seed, profile, arguments.nodes))
        return
    cluster = HostCluster(Path(__file__).resolve().parents[1] / "build" / "pipesort", arguments.directory)
    injector = FaultInjector(cluster, profile, arguments.nodes, arguments.seed, arguments.first_worker)
    injector.inject_on_schedule(resolve_faults(arguments.faults, arguments.nodes), threading.Event())


if __name__ == "__main__":
    main()
