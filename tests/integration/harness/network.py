"""Proxies between the processes of a local cluster, which partition the network without privileges."""

import socket
import struct
import threading
import tomllib
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

COORDINATORS = "coordinators"
CLIENTS = "clients"
BUFFER_BYTES = 256 * 1024
# Reads of this size consist mostly of records.
MIN_CORRUPTED_READ_BYTES = 4096

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
INODE_OFFSET = 84


def find_socket_inode(local_address, remote_address):
    """Returns the inode of a connected IPv4 socket of any process, or None if it is closed. See sock_diag(7)."""
    hosts = [socket.inet_aton(host) for host, _ in (local_address, remote_address)]
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16sIq", local_address[1], remote_address[1], *hosts, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        response = netlink.recv(4096)
    is_found = struct.unpack_from("=H", response, 4)[0] == SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("=I", response, INODE_OFFSET)[0] if is_found else None


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def shut_down(*sockets):
    for connection in sockets:
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


class Network:
    """Carries all connections to workers, and from workers to coordinators, from each worker's next start on.

    An endpoint is a worker's index, COORDINATORS or CLIENTS. A link is a pair (sender, receiver). Thread-safe.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.node_count = len(cluster.list_processes("worker"))
        self.changed = threading.Condition()
        self.block_counts = Counter()
        self.links_to_corrupt = set()
        self.listeners = []
        for index, worker in enumerate(cluster.list_processes("worker")):
            coordinators = tomllib.loads(Path(worker["config"]).read_text())["coordinators"]
            cluster.configure(
                "worker",
                index,
                advertised_address=self.start_proxy(worker["address"], index),
                coordinators=[self.start_proxy(address, COORDINATORS) for address in coordinators],
            )

    def close(self):
        shut_down(*self.listeners)

    @contextmanager
    def block(self, *links):
        """Delivers no byte and no end of stream over `links` until the context exits."""
        with self.changed:
            self.block_counts.update(links)
        try:
            yield
        finally:
            with self.changed:
                self.block_counts.subtract(links)
                self.changed.notify_all()

    def corrupt(self, link):
        """Inverts one byte in the next large read from `link`."""
        with self.changed:
            self.links_to_corrupt.add(link)

    def start_proxy(self, address, endpoint):
        """Returns the address of a new proxy for `address`."""
        host, port = address.rsplit(":", 1)
        listener = socket.create_server((host, 0))
        self.listeners.append(listener)
        start_thread(self.accept_connections, listener, (host, int(port)), endpoint)
        return f"{host}:{listener.getsockname()[1]}"

    def accept_connections(self, listener, address, endpoint):
        with listener, suppress(OSError):
            while True:
                start_thread(self.serve_connection, listener.accept()[0], address, endpoint)

    def find_initiator(self, connection):
        target = f"socket:[{find_socket_inode(connection.getpeername(), connection.getsockname())}]"
        for index in range(self.node_count):
            with suppress(OSError):
                if target in self.cluster.list_descriptors("worker", index).values():
                    return index
        return CLIENTS

    def serve_connection(self, downstream, address, endpoint):
        with downstream, suppress(OSError), socket.create_connection(address) as upstream:
            initiator = self.find_initiator(downstream)
            for connection in (downstream, upstream):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            responder = start_thread(self.forward_bytes, upstream, downstream, (endpoint, initiator))
            self.forward_bytes(downstream, upstream, (initiator, endpoint))
            responder.join()

    def forward_bytes(self, source, destination, link):
        with suppress(OSError):
            while data := source.recv(BUFFER_BYTES):
                self.wait_until_unblocked(link)
                destination.sendall(self.apply_corruption(link, data))
        self.wait_until_unblocked(link)
        shut_down(source, destination)

    def wait_until_unblocked(self, link):
        with self.changed:
            self.changed.wait_for(lambda: self.block_counts[link] == 0)

    def apply_corruption(self, link, data):
        with self.changed:
            if link not in self.links_to_corrupt or len(data) < MIN_CORRUPTED_READ_BYTES:
                return data
            self.links_to_corrupt.remove(link)
        corrupted = bytearray(data)
        corrupted[len(data) // 2] ^= 0xFF
        return corrupted
