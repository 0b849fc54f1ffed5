"""S3 servers on loopback, a client for them, and the reading of an export as docs/object-storage.md describes it."""

import gzip
import http.client
import json
import socket
import ssl
import subprocess
import threading
import time
import zlib
from contextlib import ExitStack, contextmanager, suppress
from urllib.parse import quote, unquote_plus
from xml.etree import ElementTree

import pytest

from harness.cluster import use_memory_directory
from harness.program import REPOSITORY
from harness.waiting import wait_until
from s3_mock import BUCKET, Credentials, Request

WEED = REPOSITORY / "build" / "seaweedfs" / "bin" / "weed"
ROOT = f"s3://{BUCKET}"
GATE_TIMEOUT_SECONDS = 120


class Bucket:
    """A client of the bucket BUCKET on a server without TLS."""

    def __init__(self, endpoint):
        self.endpoint = endpoint

    def send(self, method, key, body=b"", **query):
        """Returns the status and the body."""
        host = self.endpoint.removeprefix("http://")
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
        query = {name.replace("_", "-"): value for name, value in query.items()}
        request = Request(method, f"/{BUCKET}/{key}" if key else f"/{BUCKET}", query, headers)
        headers["authorization"] = request.compute_authorization(Credentials(), sorted(headers))
        connection = http.client.HTTPConnection(host, timeout=60)
        try:
            connection.request(method, f"{quote(request.path)}?{request.format_query()}", body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def call(self, method, key, body=b"", **query):
        status, data = self.send(method, key, body, **query)
        assert status in (200, 204), data
        return data

    def put(self, key, data):
        """Like any client, it retries after status 500, which SeaweedFS can give while it adds volumes."""

        def try_put():
            status, body = self.send("PUT", key, data)
            assert status in (200, 500), body
            return status == 200

        wait_until(try_put, f"the store has accepted {key}")

    def get(self, key):
        return self.call("GET", key)

    def delete(self, key):
        self.call("DELETE", key)

    def list_names(self, prefix):
        """Returns the keys below `prefix`, without it."""
        keys = []
        query = {"list_type": "2", "prefix": prefix, "encoding_type": "url"}
        while True:
            page = ElementTree.fromstring(self.call("GET", "", **query))
            keys += [unquote_plus(element.text) for element in page.findall("{*}Contents/{*}Key")]
            if page.findtext("{*}IsTruncated") == "false":
                return sorted(key.removeprefix(prefix) for key in keys)
            query["continuation_token"] = page.findtext("{*}NextContinuationToken")

    def has_uploads(self, prefix):
        return bool(ElementTree.fromstring(self.call("GET", "", uploads="", prefix=prefix)).findall("{*}Upload"))

    def read_marker(self, directory):
        return json.loads(self.get(f"{directory}/_SUCCESS"))

    def read_export(self, directory):
        """Returns the decompressed objects of a prefix that holds one complete export and nothing else."""
        marker = self.read_marker(directory)
        objects = marker["store"]["objects"]
        assert self.list_names(f"{directory}/") == ["_SUCCESS", *(entry["name"] for entry in objects)]
        assert len(objects) == marker["file_count"]
        contents = []
        for entry in objects:
            data = self.get(f"{directory}/{entry['name']}")
            assert (len(data), zlib.crc32(data)) == (entry["size"], entry["crc32"])
            contents.append(decompress_by_name(entry["name"], data))
        return contents

    def wait_until_empty(self, prefix):
        wait_until(lambda: not self.list_names(prefix) and not self.has_uploads(prefix), f"{prefix} is empty")


def run_zstd(data, *arguments):
    return subprocess.run(["zstd", "--quiet", *arguments], input=data, capture_output=True, check=True).stdout


def decompress_by_name(name, data):
    if name.endswith(".gz"):
        return gzip.decompress(data)
    return run_zstd(data, "--decompress") if name.endswith(".zst") else data


def make_s3_options(endpoint, directory, root=ROOT):
    """Returns the options of `cluster start`."""
    credentials_file = Credentials().write_file(directory / "s3-credentials")
    return {"s3_endpoint": endpoint, "s3_credentials_file": credentials_file, "s3_root": root}


def create_certificate(directory, name):
    """Returns a TLS context with a self-signed certificate for `name`, and the certificate's path."""
    key, certificate = directory / "server.key", directory / "server.pem"
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-subj", "/CN=store", "-addext", f"subjectAltName={name}", "-keyout", key, "-out", certificate]
    subprocess.run(command, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    return context, certificate


def reserve_ports(count):
    """Returns bound sockets, and keeps other users of ephemeral ports from taking theirs. A server that sets
    SO_REUSEADDR can still listen on them."""
    sockets = [socket.socket() for _ in range(count)]
    for reserved in sockets:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
    return sockets


@contextmanager
def run_seaweedfs(log_directory):
    """Yields the Bucket of a new server, which listens only on loopback and sends no telemetry."""
    if not WEED.exists():
        pytest.skip(f"{WEED} is missing; make test-tools installs it")
    with ExitStack() as stack:
        directory = stack.enter_context(use_memory_directory(log_directory))
        (directory / "data").mkdir()
        names = [f"{name}.port{suffix}" for name in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")]
        ports = [stack.enter_context(reserved).getsockname()[1] for reserved in reserve_ports(len(names))]
        keys = {"accessKey": Credentials().access_key_id, "secretKey": Credentials().secret_access_key}
        identity = {"name": "pipesort", "credentials": [keys], "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        command = [WEED, "-logtostderr", "server", "-s3", "-s3.config=s3.json", "-dir=data", "-master.telemetry=false"]
        command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-volume.max=100"]
        command += ["-volume.minFreeSpace=0", "-master.volumeSizeLimitMB=1024"]
        command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        command += [f"-{name}={port}" for name, port in zip(names, ports)]
        log = stack.enter_context(open(directory / "seaweedfs.log", "wb"))
        server = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log, env={}))
        stack.callback(server.kill)
        bucket = Bucket(f"http://127.0.0.1:{ports[0]}")

        def is_writable():
            assert server.poll() is None, (directory / "seaweedfs.log").read_text()
            with suppress(ConnectionError):
                return bucket.send("PUT", "")[0] in (200, 409) and bucket.send("PUT", "probe", b"probe")[0] == 200

        wait_until(is_writable, "SeaweedFS accepts objects", timeout_seconds=120)
        yield bucket


class RequestGate:
    """Holds the requests of a MockStore that `predicate` selects, before they take effect or after, until open()."""

    def __init__(self, store, predicate, holds_response=False):
        self.held_requests = []
        self.opened = threading.Event()

        def intercept(request):
            response = store.carry_out(request) if holds_response else None
            if not self.opened.is_set() and predicate(request):
                self.held_requests.append(request)
                self.opened.wait(GATE_TIMEOUT_SECONDS)
            return response or store.carry_out(request)

        store.intercept = intercept

    def wait_for_request(self):
        return wait_until(lambda: self.held_requests, "the store holds a request")[0]

    def open(self):
        self.opened.set()
