"""Direct access to the HTTP API and the configuration of a cluster's coordinators."""

import http.client
import json
from dataclasses import dataclass
from pathlib import Path

from harness.waiting import wait_until

REQUEST_TIMEOUT_SECONDS = 90
PROBE_TIMEOUT_SECONDS = 1


@dataclass
class Response:
    status: int
    text: str

    def parse_json(self):
        return json.loads(self.text)


class Api:
    """One coordinator of a cluster without TLS."""

    def __init__(self, cluster, index=0):
        self.address = cluster.get_process("coordinator", index)["address"]
        self.token = (cluster.directory / "credentials" / "token").read_text().split()[0]

    def start_request(self, method, path, document=None, token=None, timeout_seconds=REQUEST_TIMEOUT_SECONDS):
        """Sends a request, and returns a function that waits for its Response."""
        connection = http.client.HTTPConnection(self.address, timeout=timeout_seconds)
        headers = {"Authorization": f"Bearer {self.token if token is None else token}"}
        connection.request(method, path, None if document is None else json.dumps(document), headers)

        def read_response():
            try:
                response = connection.getresponse()
                return Response(response.status, response.read().decode())
            finally:
                connection.close()

        return read_response

    def request(self, *arguments, **options):
        return self.start_request(*arguments, **options)()

    def call(self, method, path, document=None):
        """Returns the document of a response that must succeed."""
        response = self.request(method, path, document)
        assert response.status == 200, response.text
        return response.parse_json()

    def get_stored_manifest(self, name):
        lease = self.call("POST", f"/v1/datasets/{name}/leases")
        self.call("DELETE", f"/v1/leases/{lease['lease_id']}")
        return lease["manifest"]

    def get_role(self):
        """Returns "leader", "standby", or None if the coordinator does not answer."""
        try:
            return self.request("GET", "/healthz", timeout_seconds=PROBE_TIMEOUT_SECONDS).parse_json()["role"]
        except (OSError, http.client.HTTPException):
            return None

    def get_metrics(self):
        """Returns the values by series, as in {'pipesort_jobs{state="queued"}': 0.0}."""
        lines = self.request("GET", "/metrics").text.splitlines()
        return {series: float(value) for series, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}


def wait_for_leader(cluster):
    """Returns the index of the leading coordinator."""
    indexes = range(len(cluster.list_processes("coordinator")))
    return wait_until(lambda: [i for i in indexes if Api(cluster, i).get_role() == "leader"], "a coordinator leads")[0]


def get_coordinator_config(cluster, index=0):
    return Path(cluster.get_process("coordinator", index)["config"])


def configure_coordinator(cluster, index=0, **values):
    """Sets keys in the configuration file, for the coordinator's next start."""
    cluster.configure("coordinator", index, **values)
