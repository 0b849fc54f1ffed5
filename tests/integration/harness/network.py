"""Proxies between the processes of a local cluster, which partition the network without privileges."""

import json
import subprocess
import sys
import threading
import tomllib
from contextlib import contextmanager
from pathlib import Path

from harness import proxy

COORDINATORS = "coordinators"
CLIENTS = proxy.CLIENTS


class Network:
    """Carries all connections to workers, and from workers to coordinators, from each worker's next start on.

    An endpoint is a worker's index, COORDINATORS or CLIENTS. A link is a pair (sender, receiver). Thread-safe.
    """

    def __init__(self, cluster):
        self.node_count = len(cluster.list_processes("worker"))
        self.lock = threading.Lock()
        command = [sys.executable, "-I", proxy.__file__, cluster.directory]
        # The kernel divides the CPUs among sessions, and each process of the cluster has its own.
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "start_new_session": True}
        self.process = subprocess.Popen(command, text=True, **options)
        for index, worker in enumerate(cluster.list_processes("worker")):
            coordinators = tomllib.loads(Path(worker["config"]).read_text())["coordinators"]
            cluster.configure(
                "worker",
                index,
                advertised_address=self.start_proxy(worker["address"], index),
                coordinators=[self.start_proxy(address, COORDINATORS) for address in coordinators],
            )

    def close(self):
        self.process.communicate()
        assert self.process.returncode == 0

    @contextmanager
    def block(self, *links):
        """Delivers no byte and no end of stream over `links` until the context exits."""
        self.call_method("add_to_block_counts", links, 1)
        try:
            yield
        finally:
            self.call_method("add_to_block_counts", links, -1)

    @contextmanager
    def stall(self, *links):
        """Like block(), but only for the connections that exist now, as if each were in TCP's backoff."""
        self.call_method("set_stalled", links, True)
        try:
            yield
        finally:
            self.call_method("set_stalled", links, False)

    def corrupt(self, link, offset=None):
        """Inverts the byte at `offset`, by default the middle one, in the next large read from `link`."""
        self.call_method("corrupt_next_read", link, offset)

    @contextmanager
    def corrupt_continuously(self, *links):
        """Inverts one byte in every large read from `links` until the context exits."""
        self.call_method("set_corrupting_links", links)
        try:
            yield
        finally:
            self.call_method("set_corrupting_links", [])

    def start_proxy(self, address, endpoint):
        """Returns the address of a new proxy for `address`."""
        return self.call_method("start_proxy", address, endpoint)

    def call_method(self, *name_and_arguments):
        with self.lock:
            print(json.dumps(name_and_arguments), file=self.process.stdin, flush=True)
            return json.loads(self.process.stdout.readline())
