"""An import has exactly the listed versions of its objects, whatever fails in the store or in the cluster."""

import itertools

import pytest

from harness.api import wait_for_leader
from harness.clients import NamedClient
from harness.object_store import ROOT, RequestGate
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from s3_mock import MockStore, Response, make_error, store_bytes

OBJECTS = {f"night/part-{index}": make_records(20_000, seed=index) for index in range(9)}
RECORDS = b"".join(OBJECTS.values())
IMPORT = ["import", "data", "--parity", "--glob", f"{ROOT}/night/part-*"]


@pytest.fixture(autouse=True)
def store_objects(store):
    store.objects.update({key: store_bytes(data) for key, data in OBJECTS.items()})


def test_transient_faults_of_each_request_are_retried(start_s3_cluster, store):
    cluster = start_s3_cluster(failure_timeout="10s")
    attempt_counts = {}

    def fail_first_attempts(request):
        identity = (request.key, request.format_query(), request.headers.get("range"))
        response = store.carry_out(request)
        match next(attempt_counts.setdefault(identity, itertools.count())):
            case 0:
                return make_error(503, "SlowDown")
            case 1:
                response.cut_size = len(response.body) // 2
            case 2:
                response.body = response.body[:-1]
        return response

    store.intercept = fail_first_attempts
    assert "task_retried" not in cluster.run_json(*IMPORT)["counters"]
    assert_same_records(cluster.get_bytes("data"), RECORDS)


@pytest.mark.parametrize("change", ["overwrite", "overwrite_without_condition", "delete"])
def test_object_that_changes_fails_the_import(start_s3_cluster, store, change):
    cluster = start_s3_cluster()

    def change_before_read(request):
        if request.key == "night/part-4":
            store.objects[request.key] = store_bytes(make_records(20_000, seed=99))
            if change == "overwrite_without_condition":
                del request.headers["if-match"]
            if change == "delete":
                return make_error(404, "NoSuchKey")
        return store.carry_out(request)

    store.intercept = change_before_read
    assert "night/part-4 has been changed" in cluster.run(*IMPORT, expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}


def test_store_that_ignores_ranges_fails_the_import(start_s3_cluster, store):
    cluster = start_s3_cluster()
    store.objects["night/part-9"] = store_bytes(make_records(200_000))

    def ignore_range(request):
        request.headers.pop("range", None)
        return store.carry_out(request)

    store.intercept = ignore_range
    assert "requested range" in cluster.run(*IMPORT, expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}


@pytest.mark.parametrize("operation", ["list_objects", "get"])
def test_retries_have_a_limit(start_s3_cluster, store, operation):
    cluster = start_s3_cluster(failure_timeout="1s")
    error = make_error(503, "SlowDown")
    store.intercept = lambda request: error if request.operation == operation else store.carry_out(request)
    assert "SlowDown" in cluster.run(*IMPORT, expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}


@pytest.mark.parametrize("operation", ["list_objects", "get"])
@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_import_survives_a_lost_process(start_s3_cluster, store, role, operation):
    cluster = start_s3_cluster(nodes=5, coordinators=2)
    gate = RequestGate(store, lambda request: request.operation == operation)
    running_import = cluster.spawn(*IMPORT)
    gate.wait_for_request()
    if role == "worker":
        cluster.kill_workers_and_wait(0)
    else:
        cluster.kill("coordinator", wait_for_leader(cluster))
    gate.open()
    running_import.wait()
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_others_read_for_a_worker_that_cannot_reach_the_store(start_s3_cluster):
    cluster = start_s3_cluster(nodes=4, failure_timeout="1s")
    with MockStore() as failing_store:
        failing_store.intercept = lambda request: Response(cut_size=-1)
        cluster.configure("worker", 0, s3_endpoint=failing_store.endpoint)
        cluster.restart("worker", 0)
        cluster.run(*IMPORT)
        assert failing_store.history
    assert_same_records(cluster.get_bytes("data"), RECORDS)


def test_roots_and_prefixes_of_a_token_apply(start_s3_cluster, store):
    cluster = start_s3_cluster(s3_root=f"{ROOT}/night")
    for pattern in ["*", "night*", "night/../other", "nights"]:
        cluster.run(*IMPORT[:-1], f"{ROOT}/{pattern}", expected_exit_code=EXIT_INVALID_INPUT)
    client = NamedClient(cluster, "writer", "team", "--read-prefix", f"{ROOT}/night/part-1", "--write-prefix", "data")
    client.run(*IMPORT, expected_exit_code=EXIT_REFUSED)
    assert store.history == []
    client.run(*IMPORT[:-1], f"{ROOT}/night/part-1*")
    assert cluster.get_bytes("data") == OBJECTS["night/part-1"]
    cluster.run(*IMPORT[:-1], f"{ROOT}/night", "--replace")
    assert_same_records(cluster.get_bytes("data"), RECORDS)
