"""A null in a request, as an unset variable gives, is not taken for an omitted value."""

import pytest

from harness.api import Api
from harness.records import make_records


@pytest.mark.parametrize("path, request_body, field", [
    ("/v1/jobs", {"sort": {"inputs": [None, "feed"], "output": "history", "replace": True}}, "inputs"),
    ("/v1/jobs", {"sort": {"inputs": ["feed"], "output": "history", "replace": True, "key": None}}, "key"),
    ("/v1/expire", {"prefix": "history", "older_than_seconds": 1, "keep_count": None}, "keep_count"),
])
def test_null_is_refused(cluster, path, request_body, field):
    cluster.put_bytes("history", make_records(1000))
    cluster.put_bytes("feed", make_records(10))
    response = Api(cluster).request("POST", path, request_body)
    assert response.status == 400
    assert f".{field}: expected a value" in response.text
    assert cluster.list_datasets()["history"]["record_count"] == 1000
