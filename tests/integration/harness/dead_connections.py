"""Drops the packets of single TCP connections, as a failed path or a firewall that has forgotten them does."""

import ctypes
import os
import socket
import struct
from contextlib import suppress
from pathlib import Path

from cluster_directory import open_pidfd

SYS_PIDFD_GETFD = 438
SO_ATTACH_FILTER = 26
# The instruction BPF_RET | BPF_K, which keeps 0 bytes of each packet.
DROP_INSTRUCTION = struct.pack("HBBI", 0x06, 0, 0, 0)
# BPF_LD | BPF_LEN, BPF_JGT 600, and BPF_RET of 0 or all bytes: drops only large packets, like an MTU black hole.
DROP_LARGE_INSTRUCTIONS = struct.pack("HBBI" * 4, 0x80, 0, 0, 0, 0x25, 0, 1, 600, 0x06, 0, 0, 0, 0x06, 0, 0, 0xFFFFFFFF)
# Of tcpi_bytes_acked and tcpi_bytes_received in struct tcp_info.
BYTE_COUNT_OFFSETS = {"sent": 120, "received": 128}
MIN_BULK_BYTES = 200_000


def duplicate_sockets(process):
    """Yields a copy of each socket of `process`, which is an entry of cluster.json."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open_pidfd(process) as pidfd:
        for path in Path(f"/proc/{process['pid']}/fd").iterdir():
            if (descriptor := libc.syscall(SYS_PIDFD_GETFD, pidfd, int(path.name), 0)) < 0:
                continue
            if not os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
                os.close(descriptor)
                continue
            with socket.socket(fileno=descriptor) as connection:
                yield connection


def drop_bulk_connections(cluster, worker_index, direction, instructions=DROP_INSTRUCTION):
    """Makes the worker ignore all further packets of the connections that it has opened to other workers, and on which
    it has "sent" or "received" many bytes. Returns their number. Other BPF `instructions` drop fewer packets."""
    ports = {int(worker["address"].rsplit(":", 1)[1]) for worker in cluster.list_processes("worker")}
    program = ctypes.create_string_buffer(instructions)
    dropped_count = 0
    for connection in duplicate_sockets(cluster.get_process("worker", worker_index)):
        # The socket may not be connected.
        with suppress(OSError):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
            (byte_count,) = struct.unpack_from("Q", info, BYTE_COUNT_OFFSETS[direction])
            if connection.getpeername()[1] in ports and byte_count >= MIN_BULK_BYTES:
                connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                      struct.pack("HP", len(instructions) // 8, ctypes.addressof(program)))
                dropped_count += 1
    return dropped_count
