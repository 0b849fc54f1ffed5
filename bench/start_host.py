#!/usr/bin/env python3
"""Starts this host's processes of a benchmark cluster that spans several hosts.

Run it on every host with the same arguments but --index. The first host also runs etcd and two coordinators, and its
DIRECTORY is the value for sort_benchmark.py --cluster. The credentials must name the first host.
"""

import argparse
import json
import subprocess
from dataclasses import replace
from functools import partial
from pathlib import Path

from benchmark_cluster import (
    Document,
    LocalCluster,
    create_memory_cgroup,
    join_cgroup,
    write_disk_emulation,
    write_link_emulation,
)
from cluster_directory import has_same_start, read_process_fields, read_start_ticks
from profiles import PROFILES

ETCD_PORT = 2379
COORDINATOR_PORTS = [7400, 7402]
FIRST_WORKER_PORT = 7410


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--first-host", required=True)
    parser.add_argument("--host", required=True, help="the name by which the other hosts reach this one")
    parser.add_argument("--index", type=int, required=True, help="this host's workers start at index x --workers")
    parser.add_argument("--workers", type=int, default=1, help="workers on this host")
    parser.add_argument("--memory", type=int, help="bytes per worker; default: the profile's")
    parser.add_argument("--link-mb", type=float, help="link rate in MB/s, 0 for no emulation; default: the profile's")
    parser.add_argument("--disks", type=int, help="disks per worker; default: the profile's")
    parser.add_argument("--threads", type=int, default=1, help="threads per worker")
    parser.add_argument("--domain-per-worker", action="store_true", help="let replicas share a host")
    parser.add_argument("--rack", help="the rack of this host's workers")
    parser.add_argument("--cgroup", action="store_true", help="limit each worker's memory by a cgroup; needs root")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--binary", type=Path, required=True, help="bin/pipesort of the unpacked tarball")
    return parser.parse_args()


def format_toml(values: Document) -> str:
    return "".join(f"{key} = {json.dumps(value, default=str)}\n" for key, value in values.items())


def spawn_process(entry: Document) -> None:
    """Starts the command of an entry of cluster.json, and stores the identity of the process in the entry."""
    with Path(entry["log"]).open("ab") as log:
        process = subprocess.Popen(
            entry["command"],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            preexec_fn=None if entry["cgroup"] is None else partial(join_cgroup, Path(entry["cgroup"])),
        )
    entry.update(pid=process.pid, start_ticks=read_start_ticks(process.pid))


def write_process_list(directory: Path, processes: list[Document]) -> None:
    (directory / "cluster.json").write_text(json.dumps({"processes": processes}, default=str))


class HostCluster(LocalCluster):
    """The processes that this program has started on one host."""

    def start(self, *options: object) -> None:
        """Starts the processes that have exited, with their earlier commands."""
        processes = self.list_processes()
        for entry in processes:
            if not has_same_start(entry) or read_process_fields(entry["pid"])[0] == "Z":
                spawn_process(entry)
        write_process_list(self.directory, processes)


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory.resolve()
        self.credentials: Path = arguments.credentials.resolve()
        self.processes: list[Document] = []

    def spawn(self, role: str, name: str, command: list[object], cgroup: Path | None = None) -> Document:
        log_path = self.directory / f"{name}.log"
        entry: Document = {"role": role, "command": list(map(str, command)), "log": log_path, "cgroup": cgroup}
        spawn_process(entry)
        self.processes.append(entry)
        return entry

    def spawn_service(self, role: str, name: str, config: Document, cgroup: Path | None = None) -> Document:
        config_path = self.directory / f"{name}.toml"
        config_path.write_text(format_toml({"name": name, "credentials_directory": self.credentials, **config}))
        return self.spawn(role, name, [self.arguments.binary, role, "--config", config_path], cgroup)

    def start_control_plane(self) -> None:
        url = f"https://127.0.0.1:{ETCD_PORT}"
        command = [self.arguments.binary.with_name("etcd"), "--data-dir", self.directory / "etcd"]
        command += ["--listen-client-urls", url, "--advertise-client-urls", url, "--client-cert-auth"]
        command += ["--cert-file", self.credentials / "certificate.pem", "--key-file", self.credentials / "key.pem"]
        command += ["--trusted-ca-file", self.credentials / "ca.pem", "--logger", "zap", "--log-level", "error"]
        self.spawn("etcd", "etcd", command)
        for port in COORDINATOR_PORTS:
            addresses: Document = {"listen_address": f"0.0.0.0:{port}", "api_address": f"0.0.0.0:{port + 1}"}
            config: dict[str, object] = {**addresses, "etcd_endpoints": [f"127.0.0.1:{ETCD_PORT}"]}
            self.spawn_service("coordinator", f"coordinator-{port}", config)
        api_addresses = [f"{self.arguments.first_host}:{port + 1}" for port in COORDINATOR_PORTS]
        client_config = {"coordinators": api_addresses, "credentials_directory": self.credentials, "tls": True}
        (self.directory / "client.toml").write_text(format_toml({**client_config, "connect_timeout": "60s"}))

    def start_worker(self, local_index: int) -> None:
        arguments = self.arguments
        profile = PROFILES[arguments.profile]
        profile = replace(profile, memory_bytes=arguments.memory or profile.memory_bytes)
        if arguments.link_mb is not None:
            profile = replace(profile, link_rate=arguments.link_mb * 1e6)
        name = f"worker-{arguments.index * arguments.workers + local_index}"
        disks = [self.directory / name / f"disk-{index}" for index in range(arguments.disks or profile.disk_count)]
        for disk in disks:
            (disk / "import").mkdir(parents=True, exist_ok=True)
            (disk / "export").mkdir(exist_ok=True)
            write_disk_emulation(disk, profile.disk_rate)
        config: Document = {
            "listen_address": f"0.0.0.0:{FIRST_WORKER_PORT + local_index}",
            "advertised_address": f"{arguments.host}:{FIRST_WORKER_PORT + local_index}",
            "coordinators": [f"{arguments.first_host}:{port}" for port in COORDINATOR_PORTS],
            "failure_domain": name if arguments.domain_per_worker else arguments.host,
            "memory": profile.memory_bytes,
            "threads": arguments.threads,
            "disks": disks,
            "import_roots": [disk / "import" for disk in disks],
            "export_roots": [disk / "export" for disk in disks],
        }
        if arguments.rack:
            config["rack"] = arguments.rack
        if profile.disk_rate:
            config["emulation.disk_files"] = [disk / "emulation.toml" for disk in disks]
        if profile.link_rate:
            write_link_emulation(self.directory / name, profile.link_rate)
            config["emulation.link_file"] = self.directory / name / "link.toml"
            config["emulation.link_bandwidth"] = f"{profile.link_rate:.0f}B/s"
        cgroup = create_memory_cgroup(name, profile.memory_bytes) if arguments.cgroup else None
        self.spawn_service("worker", name, config, cgroup)["disks"] = disks

    def start(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        if self.arguments.host == self.arguments.first_host:
            self.start_control_plane()
        for local_index in range(self.arguments.workers):
            self.start_worker(local_index)
        write_process_list(self.directory, self.processes)


if __name__ == "__main__":
    Host(parse_arguments()).start()
