"""A repeated submission through the HTTP API notices input that was corrected before it."""

from harness.api import Api

OLD_RECORDS, NEW_RECORDS = b"o" * 1000, b"n" * 1000
REQUEST = {"job_id": "night", "retry_failed": True, "import": {"name": "raw", "glob": "part", "parity": True}}


def test_submission_after_a_correction_lists_the_files_again(cluster):
    def submit_import(**fields):
        status = Api(cluster).call("POST", "/v1/jobs?wait_seconds=60", REQUEST | fields)
        assert status["state"] == "succeeded"
        return status["attempt"], status["is_unchanged"]

    cluster.write_import_file(0, 0, "part", OLD_RECORDS)
    assert submit_import() == (1, False)
    assert submit_import(submission_id=f"{1:016x}") == (2, True)
    cluster.write_import_file(0, 0, "part", NEW_RECORDS)
    assert submit_import(submission_id=f"{1:016x}") == (2, True)
    assert submit_import() == (3, False)
    assert cluster.get_bytes("raw") == NEW_RECORDS


def test_retries_without_submission_id_attach_to_the_unfinished_attempt(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="60s")
    api = Api(cluster)
    cluster.write_import_file(0, 0, "part", OLD_RECORDS)
    assert api.call("POST", "/v1/jobs?wait_seconds=60", REQUEST)["state"] == "succeeded"
    cluster.pause("worker", 1)
    assert [api.call("POST", "/v1/jobs", REQUEST)["attempt"] for _ in range(2)] == [2, 2]
    cluster.resume("worker", 1)
    assert cluster.run_json("wait", "night")["is_unchanged"]
