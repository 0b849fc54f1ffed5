"""A cluster whose links the kernel limits, so that the product's own fair emulation cannot hide a fault. Needs root.

Each worker has a network namespace with a link to its rack's router, and each router has an uplink to the core. The
core is a new namespace of the calling process, where etcd, the coordinators and the clients run. Nothing in it can
reach another network.
"""

import ctypes
import json
import os
import shutil
import subprocess
import sys
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from benchmark_cluster import LocalCluster
from profiles import Profile

CLONE_NEWNET = 0x40000000
CORE_ADDRESS = "10.200.0.1"
# TCP with timestamps over IPv4, and the Ethernet header.
TCP_HEADER_BYTES = 52
ETHERNET_HEADER_BYTES = 14
BURST_SECONDS = 0.002
# Healthy links pass up to this much at once, which saves most of the CPU time. The token bucket of a slow or lossy link
# is smaller, and splits such batches into packets.
OFFLOAD_BYTES = 32768
# A namespace inherits arp_ignore from the machine, and with it would not answer for point-to-point addresses.
SETUP_SCRIPT = "ip link set lo up; cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >conf/all/arp_ignore"


@dataclass(frozen=True)
class Device:
    # None is the core.
    namespace: str | None
    name: str


def run_tool(tool: str, namespace: str | None, command: str, *arguments: str) -> None:
    subprocess.run([tool, *(["-n", namespace] if namespace else []), *command.split(), *arguments], check=True)


class NetworkRig:
    """Moves the calling thread into the core. Worker i is in rack i mod rack_count. Links start without a limit.

    With sender_queue_bytes, an uplink is divided evenly among the other racks, and each worker has a queue of that size
    for each of them, as in a switch with fair queueing and shallow buffers. Otherwise an uplink has one queue.
    """

    def __init__(
        self, worker_count: int, rack_count: int, mtu: int, queue_seconds: float, sender_queue_bytes: int = 0
    ) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) needs root")
        self.mtu = mtu
        self.queue_seconds = queue_seconds
        self.sender_queue_bytes = sender_queue_bytes
        self.routers = [f"pipesort-{os.getpid()}-rack-{index}" for index in range(rack_count)]
        self.hosts = [f"pipesort-{os.getpid()}-worker-{index}" for index in range(worker_count)]
        self.addresses = [f"10.200.{1 + index % rack_count}.{2 + index // rack_count}" for index in range(worker_count)]
        self.uplinks: list[tuple[Device, Device]] = []
        self.links: list[tuple[Device, Device]] = []

    def create_namespaces(self) -> None:
        subprocess.run(["sh", "-ec", SETUP_SCRIPT], check=True)
        for index, router in enumerate(self.routers):
            address = f"10.200.{1 + index}.1"
            self.uplinks.append(self.attach_namespace(router, address, Device(None, f"rack{index}"), CORE_ADDRESS))
            run_tool("ip", None, f"route add 10.200.{1 + index}.0/24 via {address}")
        for index, (host, address) in enumerate(zip(self.hosts, self.addresses)):
            rack_index = index % len(self.routers)
            port = Device(self.routers[rack_index], f"worker{index}")
            self.links.append(self.attach_namespace(host, address, port, f"10.200.{1 + rack_index}.1"))

    def attach_namespace(self, namespace: str, address: str, port: Device, gateway: str) -> tuple[Device, Device]:
        device = Device(namespace, "uplink")
        run_tool("ip", None, f"netns add {namespace}")
        run_tool("ip", None, f"netns exec {namespace} sh -ec", SETUP_SCRIPT)
        run_tool("ip", port.namespace, f"link add {port.name} type veth peer name {device.name} netns {namespace}")
        for end, local_address, peer_address in ((device, address, gateway), (port, gateway, address)):
            run_tool("ip", end.namespace, f"link set dev {end.name} mtu {self.mtu} gso_max_size {OFFLOAD_BYTES} up")
            run_tool("ip", end.namespace, f"address add {local_address} peer {peer_address} dev {end.name}")
        run_tool("ip", namespace, f"route add default via {gateway}")
        return device, port

    def limit_link(self, link: tuple[Device, Device], rate: float, loss_fraction: float = 0) -> None:
        """Limits each direction of a link or uplink to `rate` bytes of TCP payload per second; zero means no limit."""
        frame_bytes = self.mtu + ETHERNET_HEADER_BYTES
        wire_rate = rate * frame_bytes / (self.mtu - TCP_HEADER_BYTES)
        burst_bytes = 3 * frame_bytes if loss_fraction else max(2 * frame_bytes, BURST_SECONDS * wire_rate)
        bucket = f"tbf rate {wire_rate:.0f}bps burst {burst_bytes:.0f} latency {self.queue_seconds * 1000:.0f}ms"
        for end in link:
            run_tool("tc", end.namespace, f"qdisc replace dev {end.name} root handle 9: pfifo")
            if rate:
                run_tool("tc", end.namespace, f"qdisc replace dev {end.name} root handle 1: {bucket}")
            if loss_fraction:
                self.add_loss(end, loss_fraction, burst_bytes + self.queue_seconds * wire_rate)

    def limit_uplink(self, rack_index: int, rate: float) -> None:
        """`rate` is as for limit_link()."""
        if not self.sender_queue_bytes or not rate:
            self.limit_link(self.uplinks[rack_index], rate)
            return
        rack_count = len(self.routers)
        senders = self.addresses[rack_index::rack_count]
        frame_bytes = self.mtu + ETHERNET_HEADER_BYTES
        pair_rate = rate / (rack_count - 1) * frame_bytes / (self.mtu - TCP_HEADER_BYTES)
        limits = f"ceil {pair_rate:.0f}bps burst {frame_bytes} cburst {frame_bytes} quantum {frame_bytes}"
        commands = ["qdisc replace {} root handle 9: pfifo", "qdisc replace {} root handle 1: htb"]
        for destination in set(range(rack_count)) - {rack_index}:
            pair_id = (1 + destination) << 8
            commands.append(f"class add {{}} parent 1: classid 1:{pair_id:x} htb rate {pair_rate:.0f}bps {limits}")
            # The coordinators' traffic shares the queues to the first other rack.
            is_first = destination == int(rack_index == 0)
            for class_id, sender in enumerate(senders, pair_id + 1):
                share = f"rate {pair_rate / len(senders):.0f}bps {limits}"
                commands.append(f"class add {{}} parent 1:{pair_id:x} classid 1:{class_id:x} htb {share}")
                commands.append(f"qdisc add {{}} parent 1:{class_id:x} bfifo limit {self.sender_queue_bytes}")
                for network in [f"10.200.{1 + destination}.0/24", *[CORE_ADDRESS] * is_first]:
                    match = f"u32 match ip src {sender} match ip dst {network} flowid 1:{class_id:x}"
                    commands.append(f"filter add {{}} parent 1: protocol ip prio 1 {match}")
        device = self.uplinks[rack_index][0]
        script = "\n".join(command.format(f"dev {device.name}") for command in commands)
        subprocess.run(["tc", "-n", str(device.namespace), "-batch", "-"], input=script, text=True, check=True)

    @staticmethod
    def add_loss(end: Device, loss_fraction: float, queue_bytes: float) -> None:
        """Classifies random packets into a queue of length zero, because not every kernel has netem."""
        run_tool("tc", end.namespace, f"qdisc add dev {end.name} parent 1:1 handle 2: htb default 1")
        for class_id, limit in (("2:1", queue_bytes), ("2:2", 1)):
            unlimited_class = "htb rate 20gbit burst 10m cburst 10m quantum 60000"
            run_tool("tc", end.namespace, f"class add dev {end.name} parent 2: classid {class_id} {unlimited_class}")
            run_tool("tc", end.namespace, f"qdisc add dev {end.name} parent {class_id} bfifo limit {limit:.0f}")
        # Classic BPF: load a random number, and match if it is below the threshold.
        program = f"4,32 0 0 4294963256,53 1 0 {int(loss_fraction * 2**32)},6 0 0 4294967295,6 0 0 0"
        run_tool("tc", end.namespace, f"filter add dev {end.name} parent 2: bpf bytecode", program, "flowid", "2:2")

    def remove_namespaces(self) -> None:
        for device, _ in self.links + self.uplinks:
            run_tool("ip", None, f"netns delete {device.namespace}")


class NamespaceCluster(LocalCluster):
    """The processes of start_host.py, with one worker in each host namespace of `rig`."""

    def __init__(self, binary: Path, directory: Path, rig: NetworkRig) -> None:
        super().__init__(binary, directory)
        self.rig = rig
        (directory / "cluster.json").write_text(json.dumps({"processes": []}))

    def start_hosts(self, profile_name: str, profile: Profile, uplink_rate: float) -> None:
        """`profile` may override the named one's values. An uplink_rate of zero sets no limit."""
        self.rig.create_namespaces()
        self.set_all_uplink_rates(len(self.rig.uplinks), uplink_rate)
        credentials = self.directory / "credentials"
        self.run("credentials", "create", "--directory", credentials, "--host", CORE_ADDRESS, "--host", "127.0.0.1")
        binary = self.directory / "bin" / "pipesort"
        binary.parent.mkdir()
        binary.symlink_to(self.binary.resolve())
        binary.with_name("etcd").symlink_to(str(shutil.which("etcd")))
        command = [sys.executable, Path(__file__).with_name("start_host.py"), profile_name, "--link-mb", 0]
        command += ["--first-host", CORE_ADDRESS, "--directory", self.directory, "--credentials", credentials]
        command += ["--binary", binary, "--memory", profile.memory_bytes]
        self.start_host(*command, "--host", CORE_ADDRESS, "--index", 0, "--workers", 0)
        rack_count = len(self.rig.routers)
        for index, (host, address) in enumerate(zip(self.rig.hosts, self.rig.addresses)):
            self.set_link(index, profile.link_rate)
            rack = ["--rack", f"rack-{index % rack_count}"] if rack_count > 1 else []
            self.start_host("ip", "netns", "exec", host, *command, "--host", address, "--index", index, *rack)
        self.wait_for_workers(len(self.rig.hosts))

    def start_host(self, *command: object) -> None:
        processes = self.list_processes()
        subprocess.run([str(argument) for argument in command], check=True)
        (self.directory / "cluster.json").write_text(json.dumps({"processes": processes + self.list_processes()}))

    def set_link(self, worker_index: int, rate: float, loss_fraction: float = 0) -> None:
        self.rig.limit_link(self.rig.links[worker_index], rate, loss_fraction)

    def set_all_uplink_rates(self, rack_count: int, rate: float) -> None:
        for rack_index in range(rack_count):
            self.rig.limit_uplink(rack_index, rate)

    def stop(self) -> None:
        for role in ("worker", "coordinator", "etcd"):
            for index in range(len(self.list_processes(role))):
                with suppress(ProcessLookupError):
                    self.kill(role, index)
        self.rig.remove_namespaces()
