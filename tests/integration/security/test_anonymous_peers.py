"""Peers without a valid token are audited, and neither end a coordinator nor keep its connections."""

import http.client
import resource
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, closing

import pytest

from harness.api import Api
from harness.clients import list_audit_events
from harness.program import BINARY
from harness.waiting import wait_until

MAX_CONNECTION_COUNT = 512
MAX_HANDSHAKE_COUNT = 256
GREETING_SIZE = 56
GREETING = b"PSRT\x06".ljust(GREETING_SIZE, b"\0")


def raise_descriptor_limit():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


@pytest.mark.parametrize("header_name", ["Range", "rANGE"])
def test_long_range_header_is_ignored(start_cluster, header_name):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.kill("coordinator", 0)
    # The size that glibc gives each thread under `ulimit -s unlimited`.
    command = ["prlimit", f"--stack={2 * 2**20}", BINARY, "cluster", "start", "--directory", cluster.directory]
    subprocess.run(command, check=True)
    with closing(http.client.HTTPConnection(Api(cluster).address, timeout=60)) as connection:
        connection.request("GET", "/healthz", headers={header_name: "bytes=" + "0" * 8000 + "-1"})
        response = connection.getresponse()
        assert (response.status, response.read()) == (200, b'{"role":"leader"}')


def test_connections_without_a_token_yield_to_a_client(start_cluster):
    raise_descriptor_limit()
    api = Api(start_cluster(nodes=1, disks=1))
    with ExitStack() as teardown:
        for _ in range(4 * MAX_CONNECTION_COUNT):
            teardown.enter_context(socket.create_connection(api.address.rsplit(":", 1))).sendall(b"GET /healthz")
        # Each of the four groups of connections could stay until the read timeout of 10 s.
        assert api.request("GET", "/v1/nodes", timeout_seconds=30).status == 200


@pytest.mark.parametrize("sent_size", [
    0,
    GREETING_SIZE - 1,
    pytest.param(GREETING_SIZE, marks=pytest.mark.xfail(strict=True, reason="it equals the greeting of a slow worker")),
])
def test_idle_connections_to_a_worker_do_not_delay_a_download(start_cluster, sent_size):
    raise_descriptor_limit()
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 10)
    address = cluster.get_process("worker", 0)["address"].rsplit(":", 1)
    start_time = time.monotonic()
    cluster.run("get", "input", "-")
    baseline_seconds = time.monotonic() - start_time
    with ExitStack() as teardown:
        for _ in range(8 * MAX_HANDSHAKE_COUNT):
            connection = teardown.enter_context(socket.create_connection(address))
            connection.sendall(GREETING[:sent_size])
        # One wait for a slot would last until the handshake_timeout of 10 s. The baseline covers the machine's load.
        cluster.run("get", "input", "-", timeout_seconds=min(5 + 10 * baseline_seconds, 20))


def test_connection_with_a_wrong_token_is_audited(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    credentials = shutil.copytree(cluster.directory / "credentials", cluster.directory / "wrong-credentials")
    (credentials / "token").write_text("0" * 64 + "\n")
    cluster.kill("worker", 0)
    assert list_audit_events(cluster, outcome="denied") == []
    cluster.configure("worker", 0, credentials_directory=str(credentials))
    cluster.start_process("worker", 0)
    events = wait_until(lambda: list_audit_events(cluster, outcome="denied"), "the connection is audited")
    assert {(event["process"], event["action"]) for event in events} == {("coordinator-0", "connect")}
