"""A repeated submission through the HTTP API notices input that was corrected before it."""

import pytest
from harness.api import Api
from harness.program import EXIT_NOT_FOUND
from harness.waiting import wait_until

OLD_RECORDS, NEW_RECORDS = b"o" * 1000, b"n" * 1000


@pytest.mark.parametrize("has_submission_id", [True, False])
def test_submission_after_a_correction_does_not_use_an_earlier_check(start_cluster, has_submission_id):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="60s")
    api = Api(cluster)

    def submit_import(number):
        request = {"job_id": "night", "retry_failed": True, "import": {"name": "raw", "glob": "part", "parity": True}}
        if has_submission_id:
            request["submission_id"] = f"{number:016x}"
        return api.request("POST", "/v1/jobs?wait_seconds=60", request)

    cluster.write_import_file(0, 0, "part", OLD_RECORDS)
    assert submit_import(1).parse_json()["state"] == "succeeded"
    cluster.pause("worker", 3)
    assert submit_import(2).status == 503
    cluster.write_import_file(0, 0, "part", NEW_RECORDS)
    cluster.resume("worker", 3)
    wait_until(lambda: submit_import(3).status != 503, "the input has been checked")
    cluster.run("wait", "night")
    assert cluster.get_bytes("raw") == NEW_RECORDS


def test_retries_without_submission_id_get_the_unchanged_job(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="60s")
    api = Api(cluster)
    request = {"job_id": "night", "retry_failed": True, "import": {"name": "raw", "glob": "part", "parity": True}}
    cluster.write_import_file(0, 0, "part", OLD_RECORDS)
    assert api.call("POST", "/v1/jobs?wait_seconds=60", request)["state"] == "succeeded"
    cluster.pause("worker", 1)
    assert api.request("POST", "/v1/jobs", request).status == 503
    cluster.resume("worker", 1)
    wait_until(lambda: api.request("POST", "/v1/jobs", request).status == 200, "the input has been checked")
    cluster.run("status", "night.2", expected_exit_code=EXIT_NOT_FOUND)
