"""An S3 server in memory, on loopback, for faults and for emulated rates. It checks signatures and digests."""

import base64
import hashlib
import hmac
import re
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, quote, quote_plus, unquote
from xml.sax.saxutils import escape

BUCKET = "feeds"
MIN_PART_SIZE = 5 << 20


@dataclass(frozen=True)
class Credentials:
    access_key_id: str = "EXAMPLEACCESSKEYID"
    secret_access_key: str = "example/secret+access=key"
    session_token: str = ""

    def write_file(self, path: Path) -> Path:
        lines = [f"aws_{name} = {value}\n" for name, value in vars(self).items() if value]
        path.with_suffix(".new").write_text("[default]\n" + "".join(lines))
        return path.with_suffix(".new").rename(path)


@dataclass
class Request:
    method: str
    path: str
    query: dict[str, str]
    headers: dict[str, str]
    body: bytes = b""

    @property
    def key(self) -> str:
        return self.path.removeprefix(f"/{BUCKET}").removeprefix("/")

    @property
    def operation(self) -> str:
        if "uploads" in self.query:
            return {"GET": "list_uploads", "POST": "create_upload"}[self.method]
        if "uploadId" in self.query:
            return {"GET": "list_parts", "PUT": "upload_part", "POST": "complete", "DELETE": "abort"}[self.method]
        return self.method.lower() if self.key else "list_objects"

    def format_query(self) -> str:
        return "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted(self.query.items()))

    def compute_authorization(self, credentials: Credentials, header_names: list[str]) -> str:
        timestamp = self.headers["x-amz-date"]
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        header_lines = "".join(f"{name}:{self.headers[name]}\n" for name in header_names)
        lines = [self.method, quote(self.path), self.format_query(), header_lines, ";".join(header_names)]
        digest = hashlib.sha256("\n".join([*lines, self.headers["x-amz-content-sha256"]]).encode()).hexdigest()
        value = f"AWS4{credentials.secret_access_key}".encode()
        for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{digest}"]:
            value = hmac.digest(value, message.encode(), "sha256")
        return (
            f"AWS4-HMAC-SHA256 Credential={credentials.access_key_id}/{scope}, "
            f"SignedHeaders={';'.join(header_names)}, Signature={value.hex()}"
        )


@dataclass
class Response:
    status: int = 200
    body: bytes | memoryview = b""
    headers: dict[str, str] = field(default_factory=dict)
    # The connection is closed after this many bytes of the body, or before the headers if it is negative.
    cut_size: int | None = None


@dataclass
class StoredBytes:
    parts: list[bytes]
    etag: str

    # Joining the parts at their completion would make the mock the bottleneck of an export.
    @cached_property
    def data(self) -> bytes:
        return b"".join(self.parts)


def format_element(name: str, *children: str, **fields: object) -> str:
    texts = [f"<{key}>{escape(str(value))}</{key}>" for key, value in fields.items()]
    return f"<{name}>{''.join([*texts, *children])}</{name}>"


def make_error(status: int, code: str, message: str = "") -> Response:
    return Response(status, format_element("Error", Code=code, Message=message).encode())


def store_bytes(data: bytes) -> StoredBytes:
    return StoredBytes([data], f'"{hashlib.md5(data).hexdigest()}"')


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "MockStore"

    def serve_request(self) -> None:
        start_time = time.monotonic()
        path, _, query = self.path.partition("?")
        size = int(self.headers.get("content-length", 0))
        headers = {name.lower(): value for name, value in self.headers.items()}
        request = Request(self.command, unquote(path), dict(parse_qsl(query, True)), headers, self.rfile.read(size))
        response = self.server.answer(request) if len(request.body) == size else Response(cut_size=-1)
        self.server.wait_for_transfer(start_time, size + len(response.body))
        self.close_connection = response.cut_size is not None
        if response.cut_size is not None and response.cut_size < 0:
            return
        self.send_response(response.status)
        for name, value in {**response.headers, "Content-Length": str(len(response.body))}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.body[:response.cut_size])

    do_GET = do_PUT = do_POST = do_DELETE = serve_request

    def handle(self) -> None:
        with suppress(ConnectionError, ssl.SSLError):
            super().handle()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class MockStore(ThreadingHTTPServer):
    """Has the one bucket BUCKET, and serves it while it is used as a context manager."""

    request_queue_size = socket.SOMAXCONN
    block_on_close = False

    def __init__(self, tls_context: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.endpoint = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.credentials = Credentials()
        self.page_size = 1000
        self.latency_seconds = 0.0
        self.connection_bytes_per_second = self.total_bytes_per_second = float("inf")
        # Answers each authenticated request. A replacement may call carry_out().
        self.intercept: Callable[[Request], Response] = self.carry_out
        self.objects: dict[str, StoredBytes] = {}
        # By key and upload ID, and then by part number.
        self.uploads: dict[tuple[str, str], dict[int, StoredBytes]] = {}
        # The operation and the key of each request.
        self.history: list[tuple[str, str]] = []
        self.lock = threading.Lock()
        self.busy_until = 0.0

    def __enter__(self) -> "MockStore":
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.shutdown()
        self.server_close()

    def wait_for_transfer(self, start_time: float, size: int) -> None:
        with self.lock:
            self.busy_until = max(self.busy_until, start_time) + size / self.total_bytes_per_second
            end_time = max(self.busy_until, start_time + self.latency_seconds + size / self.connection_bytes_per_second)
        time.sleep(max(0.0, end_time - time.monotonic()))

    def answer(self, request: Request) -> Response:
        self.history.append((request.operation, request.key))
        authorization = request.headers.get("authorization", "")
        names = re.search(r"SignedHeaders=([^,]*)", authorization)
        token = request.headers.get("x-amz-security-token", "")
        if (
            not names
            or authorization != request.compute_authorization(self.credentials, names[1].split(";"))
            or token != self.credentials.session_token
        ):
            return make_error(403, "SignatureDoesNotMatch", f"{authorization} {token}")
        if request.path.split("/")[1] != BUCKET:
            return make_error(404, "NoSuchBucket")
        return self.intercept(request)

    def carry_out(self, request: Request) -> Response:
        body = store_bytes(request.body)
        if "content-md5" in request.headers and base64.b64decode(request.headers["content-md5"]).hex() not in body.etag:
            return make_error(400, "BadDigest")
        with self.lock:
            if "uploadId" in request.query:
                return self.change_upload(request, body)
            match request.operation:
                case "list_objects" | "list_uploads":
                    return self.list_keys(request)
                case "create_upload":
                    upload_id = uuid.uuid4().hex + "+/="
                    self.uploads[request.key, upload_id] = {}
                    return Response(body=format_element("InitiateMultipartUploadResult", UploadId=upload_id).encode())
                case "put":
                    self.objects[request.key] = body
                    return Response(headers={"ETag": body.etag})
            return self.access_object(request)

    def access_object(self, request: Request) -> Response:
        stored = self.objects.get(request.key)
        if stored is None:
            return make_error(404, "NoSuchKey")
        if request.headers.get("if-match", stored.etag) != stored.etag:
            return make_error(412, "PreconditionFailed")
        if request.method == "DELETE":
            del self.objects[request.key]
            return Response(204)
        if "range" not in request.headers:
            return Response(200, stored.data, {"ETag": stored.etag})
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        headers = {"ETag": stored.etag, "Content-Range": f"bytes {first}-{last}/{len(stored.data)}"}
        return Response(206, memoryview(stored.data)[first:last + 1], headers)

    def make_page(self, name: str, entries: Mapping[Any, str], marker_name: str, **fields: str) -> Response:
        """`entries` are the elements after the request's marker, by the marker that follows each."""
        markers = sorted(entries)[:self.page_size]
        fields["IsTruncated"] = str(len(entries) > len(markers)).lower()
        fields[marker_name] = markers[-1] if markers else ""
        return Response(body=format_element(name, *(entries[marker] for marker in markers), **fields).encode())

    def list_keys(self, request: Request) -> Response:
        prefix = request.query.get("prefix", "")
        if request.operation == "list_uploads":
            entries = {
                upload_id: format_element("Upload", Key=key, UploadId=upload_id)
                for key, upload_id in self.uploads
                if key.startswith(prefix) and upload_id > request.query.get("upload-id-marker", "")
            }
            return self.make_page("ListMultipartUploadsResult", entries, "NextUploadIdMarker")
        start = bytes.fromhex(request.query.get("continuation-token", "")).decode()
        keys = sorted(key for key in self.objects if key.startswith(prefix) and key > start)[:self.page_size + 1]
        entries = {
            key.encode().hex(): format_element(
                "Contents", Key=quote_plus(key, "/"), Size=sum(map(len, stored.parts)), ETag=stored.etag
            )
            for key, stored in zip(keys, map(self.objects.__getitem__, keys))
        }
        return self.make_page("ListBucketResult", entries, "NextContinuationToken", EncodingType="url")

    def change_upload(self, request: Request, body: StoredBytes) -> Response:
        upload = request.key, request.query["uploadId"]
        parts = self.uploads.get(upload)
        if parts is None:
            return make_error(404, "NoSuchUpload")
        match request.operation:
            case "upload_part":
                parts[int(request.query["partNumber"])] = body
                return Response(headers={"ETag": body.etag})
            case "list_parts":
                entries = {
                    number: format_element("Part", PartNumber=number, ETag=part.etag)
                    for number, part in parts.items()
                    if number > int(request.query.get("part-number-marker", 0))
                }
                return self.make_page("ListPartsResult", entries, "NextPartNumberMarker")
            case "abort":
                del self.uploads[upload]
                return Response(204)
        if request.headers.get("if-none-match") == "*" and request.key in self.objects:
            return make_error(412, "PreconditionFailed")
        listed = re.findall(r"<PartNumber>(\d+)</PartNumber><ETag>(.*?)</ETag>", request.body.decode())
        if not listed or any(int(number) not in parts or parts[int(number)].etag != etag for number, etag in listed):
            return make_error(400, "InvalidPart")
        contents = [parts[int(number)].data for number, _ in listed]
        if any(len(data) < MIN_PART_SIZE for data in contents[:-1]):
            return make_error(400, "EntityTooSmall")
        self.objects[request.key] = StoredBytes(contents, f'"{uuid.uuid4().hex}-{len(contents)}"')
        del self.uploads[upload]
        return Response(body=format_element("CompleteMultipartUploadResult", Key=request.key).encode())
