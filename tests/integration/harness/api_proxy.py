"""An HTTP proxy between one client and a coordinator, in which a test acts between requests, or drops responses."""

import http.client
import tempfile
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.api import REQUEST_TIMEOUT_SECONDS


@contextmanager
def run_api_proxy(cluster, handle_request):
    """Yields the path of a client.toml that leads to the proxy.

    handle_request(method, path, forward_request) returns the result of forward_request(), or None to close the
    connection without a response.
    """
    address = cluster.get_process("coordinator", 0)["address"]

    class Handler(BaseHTTPRequestHandler):
        def serve_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward_request():
                with closing(http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)) as connection:
                    connection.request(self.command, self.path, body, {"Authorization": self.headers["Authorization"]})
                    response = connection.getresponse()
                    return response.status, response.read()

            if result := handle_request(self.command, self.path, forward_request):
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
        config.write(cluster.client_config.read_text().replace(address, f"127.0.0.1:{server.server_port}"))
        config.flush()
        threading.Thread(target=server.serve_forever, kwargs={"poll_interval": 0.02}).start()
        try:
            yield config.name
        finally:
            server.shutdown()
