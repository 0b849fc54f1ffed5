"""A cluster whose first name server is silent, in its own network and mount namespaces."""

import os
import socket
import struct
import subprocess
import sys
import threading
import tomllib
from pathlib import Path

import pytest

from harness.records import assert_same_records, make_records, sort_records

NAMESPACE_VARIABLE = "PIPESORT_TEST_IN_NAMESPACE"
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]
SILENT_SERVER, WORKING_SERVER = "127.0.0.2", "127.0.0.3"
DNS_PORT = 53
DNS_HEADER_BYTES = 12
TYPE_A = 1
NODE_COUNT = 6


def bind_name_server(host):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((host, DNS_PORT))
    return server


def answer_queries(server, host):
    """Gives every name the IPv4 address `host`, and no IPv6 address. See RFC 1035 section 4.1."""
    while True:
        query, client = server.recvfrom(512)
        question = query[DNS_HEADER_BYTES:query.index(0, DNS_HEADER_BYTES) + 5]
        answer_count = int(struct.unpack("!H", question[-4:-2])[0] == TYPE_A)
        answer = struct.pack("!HHHIH", 0xC000 | DNS_HEADER_BYTES, TYPE_A, 1, 60, 4) + socket.inet_aton(host)
        header = query[:2] + struct.pack("!5H", 0x8180, 1, answer_count, 0, 0)
        server.sendto(header + question + answer * answer_count, client)


def replace_system_file(directory, name, text):
    (directory / name).write_text(text)
    subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)


def read_config(cluster, role, index):
    return tomllib.loads(Path(cluster.get_process(role, index)["config"]).read_text())


# The resolver waits 5 s for a name server.
@pytest.mark.parametrize("failure_timeout", ["10s", "2s"])
def test_silent_first_name_server_costs_no_worker(request, start_cluster, tmp_path, failure_timeout):
    if NAMESPACE_VARIABLE not in os.environ:
        if subprocess.run([*UNSHARE, "ip", "link", "set", "lo", "up"]).returncode != 0:
            pytest.skip("namespaces are not available")
        test_id = f"{request.path}::{request.node.name}"
        command = [*UNSHARE, sys.executable, "-m", "pytest", f"--basetemp={tmp_path / 'inner'}", test_id]
        subprocess.run(command, env={**os.environ, NAMESPACE_VARIABLE: "1"}, check=True)
        return

    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = start_cluster(nodes=NODE_COUNT, disks=1, memory="64MiB", failure_timeout=failure_timeout)
    records = make_records(60_000)
    cluster.put_bytes("input", records, "--replicas", 1)
    cluster.stop()

    host, etcd_port = read_config(cluster, "coordinator", 0)["etcd_endpoints"][0].split(":")
    replace_system_file(tmp_path, "hosts", "")
    replace_system_file(tmp_path, "resolv.conf", f"nameserver {SILENT_SERVER}\nnameserver {WORKING_SERVER}\n")
    cluster.configure("coordinator", 0, etcd_endpoints=[f"localhost:{etcd_port}"])
    for index in range(NODE_COUNT):
        port = read_config(cluster, "worker", index)["listen_address"].split(":")[1]
        cluster.configure("worker", index, advertised_address=f"worker-{index}.test:{port}")
    with bind_name_server(SILENT_SERVER):
        threading.Thread(target=answer_queries, args=(bind_name_server(WORKING_SERVER), host), daemon=True).start()
        cluster.start()
        status = cluster.run_json("sort", "input", "output")
        assert status["recovery_round_count"] == 0
        assert_same_records(cluster.get_bytes("output"), sort_records(records))
