"""The HTTP API as docs/openapi.yaml and docs/api.md describe it."""

import re
import socket
from pathlib import Path

import jsonschema
import pytest
import yaml
from harness.api import Api
from harness.program import REPOSITORY
from harness.records import assert_same_records, make_records, sort_records

SPECIFICATION = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())
OPERATIONS = {
    (method.upper(), path): operation
    for path, path_item in SPECIFICATION["paths"].items()
    for method, operation in path_item.items()
    if method != "parameters"
}
STATUS_PAGE_PATHS = {"/", "/status.css", "/status.js", "/charts.js", "/dom.js", "/jobs.js", "/breakdown.js"}
RECORDS = make_records(50_000)


@pytest.fixture
def api(cluster):
    return Api(cluster)


def fill_path(path, parameter="1"):
    return re.sub(r"{\w+}", parameter, path)


def validate_body(body, document):
    """`body` is an OpenAPI request body or response."""
    if "$ref" in body:
        body = SPECIFICATION["components"]["responses"][body["$ref"].split("/")[-1]]
    schema = body["content"]["application/json"]["schema"]
    jsonschema.validate(document, {**schema, "components": SPECIFICATION["components"]})


def test_specification_lists_exactly_the_served_routes(api):
    pattern = r'pipesort_api_requests_total{method="(\w+)",path="(.*)"}'
    routes = set(re.findall(pattern, api.request("GET", "/metrics").text))
    assert routes == OPERATIONS.keys() | {("GET", path) for path in STATUS_PAGE_PATHS}


@pytest.mark.core
def test_every_json_response_matches_its_schema(cluster, api):
    called_operations = {("GET", "/metrics")}

    def call(method, path, parameter="", document=None, query="", expected_status=200):
        operation = OPERATIONS[method, path]
        if document is not None:
            validate_body(operation["requestBody"], document)
        response = api.request(method, fill_path(path, parameter) + query, document)
        assert response.status == expected_status, response.text
        validate_body(operation["responses"]["200" if expected_status == 200 else "default"], response.parse_json())
        called_operations.add((method, path))
        return response.parse_json()

    cluster.write_import_file(0, 0, "part-0", RECORDS)
    cluster.run("import", "input", "--glob", "part-*")
    cluster.run("verify", "input")
    sort_request = {"job_id": "schema", "sort": {"input": "input", "output": "output"}}
    call("POST", "/v1/plan", document=sort_request)
    assert call("POST", "/v1/jobs", document=sort_request, query="?wait_seconds=60")["state"] == "succeeded"
    assert call("GET", "/v1/jobs/{job_id}", "schema")["nodes"]
    call("POST", "/v1/jobs", document={"job_id": "upload", "put": {"name": "upload", "record_size": 100}})
    call("POST", "/v1/jobs/{job_id}/allocations", "upload", {"record_counts": [10]})
    assert call("POST", "/v1/jobs/{job_id}/cancel", "upload")["state"] == "cancelled"
    call("POST", "/v1/jobs", document={"job_id": "empty", "put": {"name": "empty", "record_size": 100}})
    call("POST", "/v1/jobs/{job_id}/commit", "empty", {})
    assert call("GET", "/v1/jobs/{job_id}", "empty", query="?wait_seconds=60")["state"] == "succeeded"
    for path in ["/v1/jobs", "/v1/datasets", "/v1/nodes", "/v1/coordinators", "/v1/ticket", "/healthz", "/readyz"]:
        call("GET", path)
    for name in ["input", "output"]:
        call("GET", "/v1/datasets/{name}/manifest", name)
        call("GET", "/v1/datasets/{name}/layout", name)
    assert call("POST", "/v1/imported-files/lookup", document={"inode": 1, "size": 1}) == {"datasets": []}
    lease_id = call("POST", "/v1/datasets/{name}/leases", "output")["lease_id"]
    call("POST", "/v1/leases/{lease_id}/renew", lease_id)
    call("DELETE", "/v1/leases/{lease_id}", lease_id)
    call("POST", "/v1/leases/{lease_id}/renew", lease_id, expected_status=404)
    call("DELETE", "/v1/datasets/{name}", "input")
    expire_request = {"prefix": "out", "older_than_seconds": 0.001}
    assert call("POST", "/v1/expire", document=expire_request) == {"removed": ["output"]}
    call("POST", "/v1/catalog/adopt", document={"worker_count": 3})
    assert call("GET", "/v1/catalog") == {"is_unconfirmed": False, "refused_workers": []}
    call("POST", "/v1/clients/{name}/tokens", "unused", {"role": "reader", "read_prefixes": ["out"]})
    call("POST", "/v1/clients/{name}/revoke", "unused", {"unix_ms": 1})
    assert call("GET", "/v1/clients")["clients"]
    call("POST", "/v1/nodes/{name}/drain", "worker-2")
    call("POST", "/v1/nodes/{name}/undrain", "worker-2")
    call("DELETE", "/v1/nodes/{name}", "worker-2", expected_status=409)
    assert called_operations == OPERATIONS.keys()


def test_token_is_required_wherever_the_specification_says_so(api):
    for (method, path), operation in OPERATIONS.items():
        expected_status = 200 if operation.get("security") == [] else 401
        for token in ["", "0" * len(api.token)]:
            assert api.request(method, fill_path(path), token=token).status == expected_status, (method, path)


@pytest.mark.parametrize(
    "method, path, document, expected_text",
    [
        ("POST", "/v1/jobs", {"sort": {"input": "a", "ouptut": "b"}}, "unknown field ouptut"),
        ("POST", "/v1/jobs", {"generate": {"name": "../a", "record_count": 1}}, "../a"),
        ("POST", "/v1/jobs", None, "invalid JSON"),
        ("POST", "/v1/plan", {"repair": {}}, "only a sort"),
        ("POST", "/v1/expire", {}, "at least one must be positive"),
        ("POST", "/v1/expire", {"keep_count": 1}, "prefix is empty"),
        ("GET", "/v1/jobs/a?wait_seconds=61", None, "wait_seconds=61"),
        ("GET", "/v1/jobs/a?wait_seconds=nan", None, "wait_seconds=nan"),
        ("GET", "/v1/jobs/a?view=short", None, "view=short"),
        ("DELETE", "/v1/leases/xyz", None, "lease_id=xyz"),
    ],
)
def test_invalid_request_is_refused_with_its_cause(api, method, path, document, expected_text):
    response = api.request(method, path, document)
    assert (response.status, response.parse_json()["code"]) == (400, 2)
    assert expected_text in response.parse_json()["message"]


def send_raw_request(api, request_text):
    """Returns the first bytes of the response."""
    host, port = api.address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        connection.sendall(request_text.encode())
        return connection.recv(100)


def test_post_without_content_length_has_an_empty_body(api):
    request_text = f"POST /v1/jobs/none/cancel HTTP/1.1\r\nAuthorization: Bearer {api.token}\r\n\r\n"
    assert send_raw_request(api, request_text).startswith(b"HTTP/1.1 404")


def test_more_waiting_clients_than_threads_do_not_block_a_cancellation(api):
    api.call("POST", "/v1/jobs", {"job_id": "idle", "put": {"name": "idle", "record_size": 100}})
    waiting_clients = [api.start_request("GET", "/v1/jobs/idle?wait_seconds=60") for _ in range(600)]
    assert api.request("POST", "/v1/jobs/idle/cancel", timeout_seconds=30).status == 200
    states = [read_response().parse_json()["state"] for read_response in waiting_clients]
    assert states.count("cancelled") >= 256


def read_partition(partition, record_size):
    """Follows docs/api.md."""
    contents = []
    for file in partition["files"]:
        location = file["locations"][-1]
        assert location["host"] == socket.gethostname()
        contents.append(Path(location["path"]).read_bytes()[location["offset"]:][:file["record_count"] * record_size])
    if not partition["stripe_file_indexes"]:
        return b"".join(contents)
    stripe_size = partition["stripe_record_count"] * record_size
    stripes = []
    for index in partition["stripe_file_indexes"]:
        stripes.append(contents[index][:stripe_size])
        contents[index] = contents[index][stripe_size:]
    return b"".join(stripes)


def test_layout_suffices_to_read_a_dataset_with_other_programs(cluster, api):
    cluster.write_import_file(1, 1, "part-0", b"header" + RECORDS)
    cluster.run("import", "input", "--glob", "part-*", "--header-bytes", 6)
    cluster.run("sort", "input", "output", "--replicas", 2)
    for name, expected_records in [("input", RECORDS), ("output", sort_records(RECORDS))]:
        layout = api.call("GET", f"/v1/datasets/{name}/layout")
        records = b"".join(read_partition(partition, layout["record_size"]) for partition in layout["partitions"])
        assert_same_records(records, expected_records)
    for partition in layout["partitions"]:
        assert partition["first_key"] == records[partition["first_ordinal"] * 100:][:10].hex()


@pytest.mark.parametrize(
    "request_text",
    [
        "\0\r\n\r\n",
        f"GET /{'a' * 9000} HTTP/1.1\r\n\r\n",
        "GET / HTTP/1.1\r\nRange: bytes=999999-,-999999,5-1\r\n\r\n",
        "GET / HTTP/1.1\r\nRange: bytes=999999-9999999\r\n\r\n",
        f"GET / HTTP/1.1\r\nRange: bytes={'0-,' * 2700}0-\r\n\r\n",
        f"GET / HTTP/1.1\r\nRange: bytes={'9' * 8000}-\r\n\r\n",
        "POST /v1/jobs HTTP/1.1\r\nContent-Length: 99999999999999999999\r\n\r\n",
    ],
    ids=range(7),
)
def test_coordinator_survives_a_malformed_request(api, request_text):
    assert send_raw_request(api, request_text).startswith(b"HTTP/1.1 ")
    assert api.get_role() == "leader"
