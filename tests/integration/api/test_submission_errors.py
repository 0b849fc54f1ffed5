"""A submission fails only if it is invalid, and its exit code tells whether the job may be running."""

import socket
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from harness.api_proxy import run_api_proxy
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.program import COMMAND_TIMEOUT_SECONDS, EXIT_REFUSED
from harness.waiting import wait_until

READY_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
TICKET_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}"


@pytest.mark.parametrize("record_size, input_options, options", [
    (100, ["--key", "20:8"], ["--partition-like", "accounts"]),
    (100, ["--key", "20:8", "--key", "40:2", "--group-prefix", 1],
     ["--key", "20:8", "--key", "40:2", "--partition-like", "accounts"]),
    (8, ["--key", "0:4"], []),
], ids=["key", "group_prefix", "short_records"])
def test_sort_that_inherits_the_order_of_a_pending_input_is_queued(start_cluster, record_size, input_options, options):
    cluster = start_idle_cluster(start_cluster)
    cluster.run("generate", "feed", "--records", 1000)
    cluster.run("sort", "feed", "accounts", "--key", "20:8", "--key", "30:4")
    cluster.put_bytes("day", bytes(range(200)) * 100, "--record-size", record_size, "--record-format", "binary")
    start_blocking_job(cluster)
    cluster.run("sort", "day", "day", "--replace", *input_options, "--detach")
    cluster.run("sort", "day", "aligned", *options, "--job-id", "align", "--detach")
    end_blocking_job(cluster)
    cluster.run("wait", "align")


def test_missing_permission_after_a_lost_response_exits_with_3(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    client = NamedClient(cluster, "reader", "analyst")
    responses = []

    def handle_request(method, path, forward_request):
        responses.append(forward_request())
        return responses[-1] if len(responses) > 1 else None

    with run_api_proxy(cluster, handle_request) as config_path, open(config_path) as config:
        client.client_config.write_text(config.read())
        client.run("sort", "data", "sorted", expected_exit_code=EXIT_REFUSED)
    assert [status for status, _ in responses] == [403, 403]


class RevokedTokenHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(TICKET_RESPONSE if self.path.startswith("/v1/ticket") else READY_RESPONSE)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"code": 3, "message": "revoked"}'
        self.send_response_only(401)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


def submit_through_refused_connection(client, leader_port):
    """The first coordinator stops listening between the client's probe and its submission.

    Returns False if the probe has timed out, so that the client has skipped that coordinator.
    """
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(COMMAND_TIMEOUT_SECONDS)
        client.client_config.write_text(
            f'coordinators = ["127.0.0.1:{listener.getsockname()[1]}", "127.0.0.1:{leader_port}"]\n'
            'credentials_directory = "credentials"\nconnect_timeout = "1h"\n')
        submission = client.spawn("sort", "data", "sorted")
        probe, _ = listener.accept()
    with probe:
        assert probe.recv(4096).startswith(b"GET /readyz ")
        probe.sendall(READY_RESPONSE)
        submission.wait(EXIT_REFUSED)
        # A client that closes its socket without reading the response resets the connection.
        return probe.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == 0


def test_revoked_token_after_a_refused_connection_exits_with_3(start_cluster):
    client = NamedClient(start_cluster(nodes=1, disks=1), "writer", "former")
    with HTTPServer(("127.0.0.1", 0), RevokedTokenHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            wait_until(lambda: submit_through_refused_connection(client, server.server_port), "a submission is refused")
        finally:
            server.shutdown()
