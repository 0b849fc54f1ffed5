"""An HTTP proxy between one client and a coordinator, in which a test acts between requests, or drops responses."""

import http.client
import re
import tempfile
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.api import REQUEST_TIMEOUT_SECONDS

FORWARDED_HEADERS = ("Authorization", "Pipesort-Ticket")


@contextmanager
def run_api_proxy(cluster, handle_request, coordinator_index=0):
    """Yields the path of a client.toml that leads to the proxy.

    handle_request(method, path, forward_request) returns the result of forward_request(), or None to close the
    connection without a response. It does not see the requests for tickets.
    """
    address = cluster.get_process("coordinator", coordinator_index)["address"]

    class Handler(BaseHTTPRequestHandler):
        def serve_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward_request():
                with closing(http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)) as connection:
                    headers = {name: self.headers[name] for name in FORWARDED_HEADERS if name in self.headers}
                    connection.request(self.command, self.path, body, headers)
                    response = connection.getresponse()
                    return response.status, response.read()

            if self.path.startswith("/v1/ticket"):
                result = forward_request()
            else:
                result = handle_request(self.command, self.path, forward_request)
            if result:
                status, response_body = result
                self.send_response_only(status)
                self.send_header("Content-Length", len(response_body))
                self.end_headers()
                self.wfile.write(response_body)

        do_GET = do_POST = do_DELETE = serve_request

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server,
        tempfile.NamedTemporaryFile("w", dir=cluster.client_config.parent, suffix=".toml") as config,
    ):
        # Leaving the context then waits for the running handlers.
        server.daemon_threads = False
        setting = f'coordinators = ["127.0.0.1:{server.server_port}"]'
        config.write(re.sub(r"^coordinators = .*", setting, cluster.client_config.read_text(), flags=re.MULTILINE))
        config.flush()
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.02}).start()
        try:
            yield config.name
        finally:
            server.shutdown()
