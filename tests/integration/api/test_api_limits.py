"""No number or list in a request hangs the coordinator, ends its term or costs it much memory."""

import copy
import gzip
import http.client
from contextlib import suppress
from pathlib import Path

import pytest
import yaml
from harness.api import Api
from harness.program import REPOSITORY
from harness.records import make_records

SCHEMAS = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())["components"]["schemas"]
MIB = 1 << 20
RECORDS = make_records(1000)
KEY = [{"offset": 0, "length": 10}]
VALID_JOBS = [
    {"sort": {"input": "input", "output": "output", "key": KEY, "replace": True}},
    {"verify": {"name": "input", "key": KEY}},
    {"export": {"name": "input", "directory": "night"}},
    {"import": {"name": "output", "glob": "part-0", "replace": True}},
    *({kind: {"name": "output", "record_size": size, "replace": True}}
      for kind in ("put", "generate") for size in (1, 100, MIB)),
]


def list_extreme_values(schema):
    if schema["type"] == "number":
        return [-1e308, 5e-324, 1e308]
    # No disk holds what the smallest 64-bit value asks for, so that no job writes much.
    if schema.get("format") == "int64":
        return [2**48 - 1, 2**48 + 1, 2**55, 2**63, 2**64 - 2**20, 2**64 - 1]
    return [-(2**31), 2**31 - 1, 2**32 - 1]


def list_variants(schema, document):
    """Returns copies of `document`, in each of which one number is extreme or one list is long."""
    if "$ref" in schema:
        return list_variants(SCHEMAS[schema["$ref"].split("/")[-1]], document)
    if schema.get("type") in ("integer", "number"):
        return list_extreme_values(schema)
    if schema.get("type") == "array" and document:
        return [[item] for item in list_variants(schema["items"], document[0])] + [document[:1] * 5000]
    if schema.get("type") == "object" and document is not None:
        return [
            {**document, name: variant}
            for name, field_schema in schema.get("properties", {}).items()
            for variant in list_variants(field_schema, document.get(name))
        ]
    return []


def send_request(api, path, document):
    response = api.request("POST", path, document, timeout_seconds=30)
    assert response.status in (200, 400, 409) or "no replica left" in response.text, (str(document)[:300], response)
    return response


def assert_first_term_continues(cluster):
    log = Path(cluster.get_process("coordinator", 0)["log"]).read_text()
    assert log.count('"term_started"') == 1 and "term_ended" not in log
    assert cluster.get_bytes("input") == RECORDS


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", RECORDS)
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    return cluster


@pytest.mark.core
def test_every_number_of_a_job_may_be_extreme(cluster):
    api = Api(cluster)
    documents = [variant for job in VALID_JOBS for variant in list_variants(SCHEMAS["JobRequest"], job)]
    assert {"put": {"name": "output", "record_size": MIB, "replace": True, "expected_bytes": 2**64 - 1}} in documents
    for document in documents:
        if "sort" in document:
            send_request(api, "/v1/plan", document)
        response = send_request(api, "/v1/jobs" + ("" if "put" in document else "?wait_seconds=20"), document)
        if response.status == 200:
            job_id = response.parse_json()["job_id"]
            state = api.call("POST", f"/v1/jobs/{job_id}/cancel")["state"]
            # A put that is admitted waits for its client.
            assert state != "cancelled" or "put" in document, document
    for document in list_variants(SCHEMAS["ExpireRequest"], {"prefix": "output", "keep_count": 1}):
        send_request(api, "/v1/expire", document)
    cluster.run("jobs")
    assert_first_term_continues(cluster)


@pytest.mark.core
def test_every_number_of_an_upload_may_be_extreme(cluster):
    api = Api(cluster)

    def start_put():
        return "/v1/jobs/" + api.call("POST", "/v1/jobs", {"put": {"name": "output", "record_size": MIB}})["job_id"]

    for document in list_variants(SCHEMAS["PutAllocationRequest"], {"record_counts": [1]}):
        assert send_request(api, start_put() + "/allocations", document).status == 400
    file = {"id": "1", "record_count": 1, "replicas": [{"worker": "worker-0"}]}
    documents = list_variants(SCHEMAS["PutCommitRequest"], {"files": [file], "tally": {"record_count": 1}})
    for document in copy.deepcopy(documents):
        documents.append({**document, "tally": {"record_count": document["files"][0]["record_count"]}})
    documents.append({"files": [{**file, "replicas": [{"worker": "unknown"}]}], "tally": {"record_count": 1}})
    for document in documents:
        path = start_put()
        send_request(api, path + "/commit", document)
        send_request(api, path + "/cancel", None)
    assert cluster.list_datasets().keys() == {"input"}
    assert_first_term_continues(cluster)


def test_refused_body_costs_little_memory(cluster):
    api = Api(cluster)
    api.call("POST", "/v1/jobs", {"job_id": "upload", "put": {"name": "output"}})
    commit_path = "/v1/jobs/upload/commit"

    def fill(prefix, element, size=63 * MIB):
        return prefix + element * (size // len(element))

    def assert_refused(method, path, body, **headers):
        connection = http.client.HTTPConnection(api.address, timeout=60)
        # The server may close a connection whose body it does not read.
        with suppress(ConnectionError):
            headers = {name.replace("_", "-"): value for name, value in headers.items()}
            connection.request(method, path, body, {"Authorization": f"Bearer {api.token}", **headers})
            assert connection.getresponse().status in (400, 404)
        connection.close()
        assert cluster.get_peak_rss_bytes("coordinator", 0) < initial_bytes + 200 * MIB, (method, path, body[:50])

    initial_bytes = cluster.get_peak_rss_bytes("coordinator", 0)
    assert_refused("POST", "/v1/jobs", fill(b'{"sort":{"key":[', b"{},"))
    assert_refused("POST", "/v1/jobs", fill(b'{"import":{"workers":[', b'"",'))
    assert_refused("POST", commit_path, fill(b'{"files":[', b"{}," * 100 + b'{"id":"1"},'))
    assert_refused("POST", commit_path, fill(b'{"files":[{"replicas":[', b'{"worker":"a"},'))
    for prefix, element in [(b"", b"\n"), (b'{"', b"a"), (b'{"files":[', b"null,\n"), (b'{"files":', b"1")]:
        assert_refused("POST", commit_path, fill(prefix, element) + b"x")
    compressed = gzip.compress(bytes(300 * MIB), compresslevel=1)
    for method, path in [("POST", commit_path), ("POST", "/v1/missing"), ("PUT", "/v1/jobs")]:
        assert_refused(method, path, compressed, Content_Encoding="gzip")
    assert_refused("POST", commit_path, fill(b"", b"0", 300 * MIB), Transfer_Encoding="chunked")
    assert_first_term_continues(cluster)


def test_put_takes_more_paths_than_fit_in_a_job_request(cluster, tmp_path):
    paths = [tmp_path / f"{'long-name-' * 24}{index}" for index in range(2000)]
    data = make_records(len(paths))
    for index, path in enumerate(paths):
        path.write_bytes(data[index * 100:][:100])
    cluster.run("put", "output", *paths, "--job-id", "many")
    assert cluster.get_bytes("output") == data
    paths[-2:] = reversed(paths[-2:])
    assert "other arguments" in cluster.run("put", "output", *paths, "--job-id", "many", expected_exit_code=3).stderr
