"""A request that its client has given up takes no effect after that client's exit."""

import ctypes
import socket
import struct
from pathlib import Path

import pytest
from harness.api_proxy import run_api_proxy
from harness.program import EXIT_UNAVAILABLE, run_pipesort

SO_ATTACH_FILTER = 26
# Classic BPF, which sees a segment from its TCP header on: load the flags, and drop the segment if it has PSH.
DROP_DATA_PROGRAM = [(0x30, 0, 0, 13), (0x45, 0, 1, 0x08), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFF)]


class DelayedRequestAppliedError(Exception):
    pass


def drop_incoming_data(listener):
    """Its connections are established, but acknowledge no request."""
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *entry) for entry in DROP_DATA_PROGRAM))
    listener.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(DROP_DATA_PROGRAM), ctypes.addressof(program))
    )


def count_unacknowledged_bytes(host, port):
    """Sums the send queues of all connections to that address."""
    address = f"{int.from_bytes(socket.inet_aton(host), 'little'):08X}:{port:04X}"
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(int(row[4].split(":")[0], 16) for row in rows if row[2] == address)


def test_kernel_does_not_retransmit_a_request_after_its_timeout(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    address = cluster.get_process("coordinator", 0)["address"]
    host = address.split(":")[0]
    with socket.create_server((host, 0)) as listener:
        drop_incoming_data(listener)
        port = listener.getsockname()[1]
        config_path = cluster.directory / "lossy-client.toml"
        config_path.write_text(cluster.client_config.read_text().replace(address, f"{host}:{port}"))
        result = run_pipesort("nodes", "drain", "worker-0", client_config=config_path,
                              expected_exit_code=EXIT_UNAVAILABLE)
        assert "no response" in result.stderr
        assert count_unacknowledged_bytes(host, port) == 0


@pytest.mark.xfail(strict=True, raises=DelayedRequestAppliedError, reason="the leader cannot tell a request's age")
def test_request_that_a_proxy_delays_does_not_undo_a_later_command(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    delayed_requests = []

    def delay_first_change(method, path, forward_request):
        if method == "GET" or delayed_requests:
            return forward_request()
        delayed_requests.append(forward_request)
        return 503, b"{}"

    with run_api_proxy(cluster, delay_first_change) as client_config:
        run_pipesort("nodes", "drain", "worker-0", client_config=client_config)
    cluster.run("nodes", "undrain", "worker-0")
    [forward_delayed_request] = delayed_requests
    forward_delayed_request()
    if (state := cluster.list_nodes()["worker-0"]["state"]) != "up":
        raise DelayedRequestAppliedError(state)
