"""The process behind harness.network.Network: TCP proxies that block or corrupt the links of a local cluster.

Usage: proxy.py CLUSTER_DIRECTORY. Each line of stdin is a JSON list with the name and arguments of a method of Proxies,
and each line of stdout is its result. The process has one thread, since threads that share the interpreter lock with
each other and with a test delay new connections for longer than a failure timeout.
"""

import asyncio
import json
import os
import socket
import struct
import sys
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

CLIENTS = "clients"
BUFFER_BYTES = 256 * 1024
LISTEN_BACKLOG = 1024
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


def list_descriptor_targets(pid):
    with suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                yield os.readlink(f"/proc/{pid}/fd/{name}")


class Proxies:
    def __init__(self, cluster_directory):
        self.process_table_path = Path(cluster_directory, "cluster.json")
        self.worker_index_by_target = {}
        self.changed = asyncio.Condition()
        self.block_counts = Counter()
        # By link: the offset of the byte to invert, or None for the middle of the read.
        self.links_to_corrupt = {}
        self.corrupting_links = set()
        self.connection_count = 0
        # The connections up to this number existed when `worker_index_by_target` was built.
        self.scanned_connection_count = 0
        # By link: the connections up to this number deliver nothing.
        self.stalled_connection_numbers = Counter()
        # The event loop keeps only weak references to tasks.
        self.tasks = set()

    async def start_proxy(self, address, endpoint):
        host, port = address.rsplit(":", 1)
        listener = socket.create_server((host, 0), backlog=LISTEN_BACKLOG)
        listener.setblocking(False)
        self.start_task(self.accept_connections(listener, partial(self.serve_connection, (host, int(port)), endpoint)))
        return f"{host}:{listener.getsockname()[1]}"

    async def add_to_block_counts(self, links, increment):
        async with self.changed:
            for link in links:
                self.block_counts[tuple(link)] += increment
            self.changed.notify_all()

    async def set_stalled(self, links, is_stalled):
        async with self.changed:
            for link in links:
                self.stalled_connection_numbers[tuple(link)] = self.connection_count if is_stalled else 0
            self.changed.notify_all()

    async def corrupt_next_read(self, link, offset):
        self.links_to_corrupt[tuple(link)] = offset

    async def set_corrupting_links(self, links):
        self.corrupting_links = set(map(tuple, links))

    def start_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.remove)

    async def accept_connections(self, listener, serve_connection):
        while True:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            self.connection_count += 1
            self.start_task(serve_connection(connection, self.connection_count))

    def find_initiator(self, connection, number):
        """One scan serves a whole backlog. A scan for each connection would let the backlog grow further."""
        target = f"socket:[{find_socket_inode(connection.getpeername(), connection.getsockname())}]"
        if target not in self.worker_index_by_target and number > self.scanned_connection_count:
            self.scanned_connection_count = self.connection_count
            self.worker_index_by_target = {
                worker_target: process["index"]
                for process in json.loads(self.process_table_path.read_text())["processes"]
                if process["role"] == "worker"
                for worker_target in list_descriptor_targets(process["pid"])
            }
        return self.worker_index_by_target.get(target, CLIENTS)

    async def serve_connection(self, address, endpoint, downstream, number):
        with downstream, socket.socket() as upstream, suppress(OSError):
            initiator = self.find_initiator(downstream, number)
            upstream.setblocking(False)
            await asyncio.get_running_loop().sock_connect(upstream, address)
            for connection in (downstream, upstream):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(
                self.forward_bytes(downstream, upstream, (initiator, endpoint), number),
                self.forward_bytes(upstream, downstream, (endpoint, initiator), number),
            )

    async def forward_bytes(self, source, destination, link, number):
        loop = asyncio.get_running_loop()
        with suppress(OSError):
            while data := await loop.sock_recv(source, BUFFER_BYTES):
                await self.wait_until_unblocked(link, number)
                await loop.sock_sendall(destination, self.apply_corruption(link, data))
                # Calls on ready sockets do not suspend, so one busy connection would starve the others.
                await asyncio.sleep(0)
        await self.wait_until_unblocked(link, number)
        for connection in (source, destination):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    async def wait_until_unblocked(self, link, number):
        def is_unblocked():
            return self.block_counts[link] == 0 and number > self.stalled_connection_numbers[link]

        async with self.changed:
            await self.changed.wait_for(is_unblocked)

    def apply_corruption(self, link, data):
        if link not in {*self.links_to_corrupt, *self.corrupting_links} or len(data) < MIN_CORRUPTED_READ_BYTES:
            return data
        offset = self.links_to_corrupt.pop(link, None)
        corrupted = bytearray(data)
        corrupted[len(data) // 2 if offset is None else offset] ^= 0xFF
        return corrupted


async def serve_commands(proxies):
    commands = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(commands), sys.stdin)
    async for line in commands:
        name, *arguments = json.loads(line)
        print(json.dumps(await getattr(proxies, name)(*arguments)), flush=True)


if __name__ == "__main__":
    asyncio.run(serve_commands(Proxies(sys.argv[1])))
