"""Named clients of a cluster, and its audit log."""

import hmac
import json
import tempfile
from pathlib import Path

from harness.api import Api
from harness.program import Invocation, run_pipesort


class NamedClient:
    """New credentials, and a client.toml that has them."""

    def __init__(self, cluster, role, name, *limits):
        self.directory = Path(tempfile.mkdtemp(dir=cluster.directory, prefix="client-"))
        arguments = ["--directory", cluster.directory / "credentials", "--role", role, "--name", name, *limits]
        run_pipesort("credentials", "token", "create", *arguments, "--output", self.directory / "credentials")
        self.token = (self.directory / "credentials" / "token").read_text().strip()
        lines = [line for line in cluster.client_config.read_text().splitlines() if "credentials_directory" not in line]
        self.client_config = self.directory / "client.toml"
        self.client_config.write_text("\n".join([*lines, 'credentials_directory = "credentials"\n']))

    def run(self, *arguments, **wait_options):
        return run_pipesort(*arguments, client_config=self.client_config, **wait_options)

    def spawn(self, *arguments, **popen_options):
        return Invocation(arguments, self.client_config, **popen_options)


def make_dated_token(cluster, name, created_unix_ms):
    """Returns the reader's token that releases up to 0.5.0 created at that time, which limits may follow."""
    claims = f"{name}.reader.{created_unix_ms}"
    return f"{claims}.{hmac.digest(Api(cluster).token.encode(), f'token {claims}'.encode(), 'sha256').hex()}"


def get_listing_status(cluster, token):
    return Api(cluster).request("GET", "/v1/datasets", token=token).status


def list_audit_events(cluster, event="audit", **expected_fields):
    """Returns the events of all processes that have `expected_fields`, in the order of each log."""
    lines = [line for path in cluster.list_logs() for line in path.read_text().splitlines(keepends=True)]
    entries = [json.loads(line) for line in lines if f'"event":"{event}"' in line and line.endswith("\n")]
    return [entry for entry in entries if expected_fields.items() <= entry.items()]
