"""An export is complete or absent, whatever fails in the store or in the cluster."""

import itertools
import threading
import time

import pytest

from harness.api import wait_for_leader
from harness.object_store import GATE_TIMEOUT_SECONDS, ROOT, Bucket, RequestGate
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records
from harness.snapshots import start_workers
from harness.waiting import wait_until
from s3_mock import MockStore, Response, make_error, store_bytes

RECORDS = make_records(60_000)
EXPORT = ["export", "data", f"{ROOT}/night", "--job-id", "job", "--retry-failed"]
# An attempt to export to an empty prefix begins one upload of _SUCCESS for its marker, and one for its rollback.
MARKER_UPLOAD_COUNT = 2


@pytest.fixture
def bucket(store):
    return Bucket(store.endpoint)


@pytest.fixture
def cluster(start_s3_cluster):
    cluster = start_s3_cluster(coordinators=2)
    cluster.put_bytes("data", RECORDS)
    return cluster


def assert_complete_export(bucket, expected_records=RECORDS):
    assert_same_records(b"".join(bucket.read_export("night")), expected_records)
    wait_until(lambda: not bucket.has_uploads("night/"), "no upload remains")


def select_requests(operation, name="part-"):
    return lambda request: request.operation == operation and request.key.startswith(f"night/{name}")


def is_marker_upload_listing(request):
    return request.operation == "list_uploads" and request.query["prefix"] == "night/_SUCCESS"


def test_no_object_appears_before_all_parts_and_the_marker_comes_last(cluster, store, bucket):
    cluster.run(*EXPORT)
    changes = [(operation, key) for operation, key in store.history if operation in ("upload_part", "complete")]
    assert changes[-2:] == [("upload_part", "night/_SUCCESS"), ("complete", "night/_SUCCESS")]
    assert [operation for operation, _ in itertools.groupby(change[0] for change in changes[:-2])] == [
        "upload_part",
        "complete",
    ]
    assert_complete_export(bucket)


def corrupt_body(store, request):
    request.body = request.body[:-1] + b"\0\1" if request.body else b""
    return store.carry_out(request)


def drop_response(store, request):
    store.carry_out(request)
    return Response(cut_size=-1)


def truncate_listing(store, request):
    response = store.carry_out(request)
    if request.operation.startswith("list_"):
        response.body = response.body[:-10]
    return response


@pytest.mark.parametrize(
    "fault",
    [
        lambda store, request: make_error(503, "SlowDown"),
        lambda store, request: make_error(200, "InternalError"),
        corrupt_body,
        drop_response,
        truncate_listing,
    ],
    ids=["throttling", "error_in_200", "corrupt_body", "dropped_response", "truncated_listing"],
)
def test_transient_fault_of_each_request_is_retried(start_s3_cluster, store, bucket, fault):
    cluster = start_s3_cluster(failure_timeout="10s")
    cluster.put_bytes("data", RECORDS)
    cluster.run("export", "data", f"{ROOT}/night")
    attempt_counts = {}

    def fail_two_of_three_attempts(request):
        counter = attempt_counts.setdefault((request.method, request.key, request.format_query()), itertools.count())
        return fault(store, request) if next(counter) % 3 < 2 else store.carry_out(request)

    store.intercept = fail_two_of_three_attempts
    status = cluster.run_json(*EXPORT, "--replace")
    store.intercept = store.carry_out
    assert "task_retried" not in status["counters"]
    assert bucket.read_marker("night")["job_id"] == "job"
    assert_complete_export(bucket)


@pytest.mark.parametrize(
    "operation, response",
    [
        ("upload_part", make_error(403, "AccessDenied")),
        ("upload_part", make_error(503, "SlowDown")),
        ("complete", make_error(200, "InvalidPart")),
    ],
)
def test_failed_export_leaves_nothing(start_s3_cluster, store, bucket, operation, response):
    cluster = start_s3_cluster(nodes=2, failure_timeout="1s")
    cluster.put_bytes("data", RECORDS)
    counter = itertools.count()
    is_selected = select_requests(operation)
    store.intercept = lambda request: response if is_selected(request) and next(counter) else store.carry_out(request)
    assert f"status={response.status}" in cluster.run(*EXPORT, expected_exit_code=EXIT_FAILED).stderr
    bucket.wait_until_empty("night/")
    store.intercept = store.carry_out
    cluster.run(*EXPORT)
    assert_complete_export(bucket)


@pytest.mark.parametrize(
    "operation, name, deletes_marker",
    [("upload_part", "part-", False), ("list_parts", "part-", False), ("complete", "part-", True),
     ("upload_part", "_SUCCESS", True)],
)
def test_failed_replacement_keeps_the_old_export(cluster, store, bucket, operation, name, deletes_marker):
    cluster.run("export", "data", f"{ROOT}/night")
    old_objects = dict(store.objects)
    old_contents = {key: stored.data for key, stored in old_objects.items()}
    is_selected = select_requests(operation, name)
    # The first part of _SUCCESS is that of the rollback.
    counter = itertools.count()
    store.intercept = lambda request: (
        make_error(403, "Denied") if is_selected(request) and next(counter) else store.carry_out(request)
    )
    cluster.run(*EXPORT, "--replace", expected_exit_code=EXIT_FAILED)
    assert deletes_marker or store.objects == old_objects
    wait_until(lambda: store.objects.keys() == old_contents.keys(), "only the old export remains")
    assert_complete_export(bucket)
    assert {key: stored.data for key, stored in store.objects.items()} == old_contents
    assert (("delete", "night/_SUCCESS") in store.history) == deletes_marker


def export_old_records(cluster):
    cluster.put_bytes("old", make_records(30_000, seed=1))
    cluster.run("export", "old", f"{ROOT}/night")


@pytest.mark.parametrize("operation, name", [("delete", "part-"), ("complete", "_SUCCESS")])
def test_replacement_that_is_cancelled_in_its_last_step_is_finished(cluster, store, bucket, operation, name):
    export_old_records(cluster)
    has_cancelled = threading.Event()
    is_selected = select_requests(operation, name)
    gate = RequestGate(store, lambda request: is_selected(request) and not has_cancelled.is_set())
    export = cluster.spawn(*EXPORT, "--replace")
    gate.wait_for_request()
    has_cancelled.set()
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the new _SUCCESS is written")
    gate.open()
    assert_complete_export(bucket)


@pytest.mark.parametrize("operation, name", [("delete", "part-"), ("complete", "_SUCCESS")])
def test_replacement_that_fails_in_its_last_step_is_finished(cluster, store, bucket, operation, name):
    export_old_records(cluster)
    is_selected = select_requests(operation, name)
    # One old object is deleted in any case.
    counter = itertools.count(operation == "complete")
    store.intercept = lambda request: (
        make_error(403, "Denied") if is_selected(request) and next(counter) else store.carry_out(request)
    )
    cluster.run(*EXPORT, "--replace", expected_exit_code=EXIT_FAILED)
    store.intercept = store.carry_out
    # A job cleans up the earlier attempts before it inspects the prefix.
    refusal = cluster.run("export", "old", f"{ROOT}/night", expected_exit_code=EXIT_REFUSED)
    assert "already holds a completed export" in refusal.stderr
    assert_complete_export(bucket)


class ConflictingStore:
    """Refuses to complete the uploads in `conflicting_ids`, which gets those that span a deletion of their object."""

    def __init__(self, store):
        self.store = store
        self.conflicting_ids = set()
        store.intercept = self.answer

    def answer(self, request):
        if request.operation == "delete":
            self.conflicting_ids.update(upload_id for key, upload_id in list(self.store.uploads) if key == request.key)
        if request.operation == "complete" and request.query["uploadId"] in self.conflicting_ids:
            return make_error(409, "ConditionalRequestConflict")
        return self.store.carry_out(request)


def test_replacement_and_rollback_complete_no_upload_that_spans_a_deletion(cluster, store, bucket):
    export_old_records(cluster)
    conflicting_store = ConflictingStore(store)
    cluster.run(*EXPORT, "--replace")
    assert_complete_export(bucket)
    is_selected = select_requests("complete")
    store.intercept = lambda request: (
        make_error(403, "Denied") if is_selected(request) else conflicting_store.answer(request)
    )
    cluster.run("export", "old", f"{ROOT}/night", "--replace", expected_exit_code=EXIT_FAILED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the old _SUCCESS is restored")
    assert_complete_export(bucket)


@pytest.mark.parametrize("is_replacement", [False, True])
def test_conflict_restarts_the_upload_of_the_marker(cluster, store, bucket, is_replacement):
    if is_replacement:
        export_old_records(cluster)
    conflicting_store = ConflictingStore(store)
    counter = itertools.count()

    def refuse_first_marker(request):
        if select_requests("complete", "_SUCCESS")(request) and next(counter) == 0:
            conflicting_store.conflicting_ids.add(request.query["uploadId"])
        return conflicting_store.answer(request)

    store.intercept = refuse_first_marker
    cluster.run(*EXPORT, "--replace")
    assert_complete_export(bucket)


def test_cleanup_of_a_returning_worker_keeps_the_old_export_during_a_later_replacement(cluster, store, bucket):
    cluster.run("export", "data", f"{ROOT}/night")
    old_keys = set(store.objects)
    cluster.kill_workers_and_wait(2)
    is_part = select_requests("upload_part")
    store.intercept = lambda request: make_error(403, "Denied") if is_part(request) else store.carry_out(request)
    cluster.run(*EXPORT, "--replace", expected_exit_code=EXIT_FAILED)
    # The second attempt is held after it has deleted the old _SUCCESS.
    gate = RequestGate(store, select_requests("complete"))
    export = cluster.spawn(*EXPORT, "--replace")
    gate.wait_for_request()
    store.history.clear()
    start_workers(cluster, 2)
    wait_until(lambda: ("abort", "night/_SUCCESS") in store.history, "worker 2 cleans up the first attempt")
    wait_until(lambda: not cluster.count_threads("worker", 2, "task"), "worker 2 has no tasks")
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the old _SUCCESS is restored")
    gate.open()
    assert set(store.objects) == old_keys
    assert_complete_export(bucket)


def fail_other_export(cluster, store):
    """Each worker cleans up in the order of the attempts, so this one shows when it has finished the earlier ones."""
    store.intercept = lambda request: (
        make_error(403, "Denied") if request.operation == "upload_part" else store.carry_out(request)
    )
    cluster.run("export", "data", f"{ROOT}/other", expected_exit_code=EXIT_FAILED)


def wait_for_other_cleanups(store, worker_count):
    abort_count = worker_count * MARKER_UPLOAD_COUNT
    wait_until(lambda: store.history.count(("abort", "other/_SUCCESS")) >= abort_count, f"{worker_count} cleanups end")


def test_stalled_cleanup_keeps_a_published_generation_during_its_replacement(cluster, store, bucket):
    # The first export has written _SUCCESS when it is cancelled.
    publication_gate = RequestGate(store, select_requests("complete", "_SUCCESS"), holds_response=True)
    export = cluster.spawn(*EXPORT)
    publication_gate.wait_for_request()
    cleanup_gate = RequestGate(store, select_requests("get", "_SUCCESS"))
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    publication_gate.open()
    wait_until(lambda: len(cleanup_gate.held_requests) >= 3, "all cleanups are about to read _SUCCESS")
    fail_other_export(cluster, store)
    old_keys = set(store.objects)
    # The replacement is held after it has deleted the old _SUCCESS.
    replacement_gate = RequestGate(store, select_requests("complete"))
    export = cluster.spawn(*EXPORT, "--replace")
    replacement_gate.wait_for_request()
    cleanup_gate.open()
    wait_for_other_cleanups(store, worker_count=3)
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the old _SUCCESS is restored")
    replacement_gate.open()
    assert set(store.objects) == old_keys
    assert_complete_export(bucket)


def test_cleanup_of_a_returning_worker_keeps_a_published_generation_during_its_replacement(cluster, store, bucket):
    cluster.kill_workers_and_wait(2)
    # The first export has written _SUCCESS when it is cancelled.
    gate = RequestGate(store, select_requests("complete", "_SUCCESS"), holds_response=True)
    export = cluster.spawn(*EXPORT)
    gate.wait_for_request()
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    gate.open()
    fail_other_export(cluster, store)
    wait_for_other_cleanups(store, worker_count=2)
    old_keys = set(store.objects)
    gate = RequestGate(store, select_requests("complete"))
    export = cluster.spawn(*EXPORT, "--replace")
    gate.wait_for_request()
    start_workers(cluster, 2)
    wait_for_other_cleanups(store, worker_count=3)
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the old _SUCCESS is restored")
    gate.open()
    assert set(store.objects) == old_keys
    assert_complete_export(bucket)


def test_replacement_deletes_the_old_objects_last_and_never_beside_a_marker(cluster, store, bucket):
    cluster.run("export", "data", f"{ROOT}/night")
    store.history.clear()
    cluster.run(*EXPORT, "--replace")
    changes = [(action, key.endswith("_SUCCESS")) for action, key in store.history if action in ("delete", "complete")]
    expected_changes = [("delete", True), ("complete", False), ("delete", False), ("complete", True)]
    assert [change for change, _ in itertools.groupby(changes)] == expected_changes
    assert_complete_export(bucket)


def test_object_that_appears_during_a_replacement_keeps_the_old_export(cluster, store, bucket):
    cluster.run("export", "data", f"{ROOT}/night")
    gate = RequestGate(store, select_requests("upload_part"))
    export = cluster.spawn(*EXPORT, "--replace")
    gate.wait_for_request()
    bucket.put("night/notes.txt", b"notes")
    gate.open()
    export.wait(EXIT_REFUSED)
    bucket.delete("night/notes.txt")
    assert "_SUCCESS" in bucket.list_names("night/")
    assert_complete_export(bucket)


def test_marker_deletion_that_arrives_after_a_cancellation_keeps_the_old_objects(cluster, store, bucket):
    cluster.run("export", "data", f"{ROOT}/night")
    old_objects = {key: stored for key, stored in store.objects.items() if key != "night/_SUCCESS"}
    # Worker 0 starts its cleanup only after the deletion.
    cluster.kill_workers_and_wait(0)
    gate = RequestGate(store, select_requests("delete", "_SUCCESS"))
    export = cluster.spawn(*EXPORT, "--replace")
    gate.wait_for_request()
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: not bucket.has_uploads("night/"), "no upload remains")
    gate.open()
    wait_until(lambda: "night/_SUCCESS" not in store.objects, "the marker is deleted")
    cluster.start()
    # Worker 0 completes its cleanup before it inspects the prefix for this job.
    assert "no _SUCCESS lists" in cluster.run(*EXPORT, expected_exit_code=EXIT_REFUSED).stderr
    assert store.objects == old_objects


def test_cleanup_that_reads_a_corrupt_marker_keeps_the_old_export(cluster, store, bucket):
    cluster.run("export", "data", f"{ROOT}/night")
    has_failed = threading.Event()

    def fail_upload_and_corrupt_marker(request):
        if select_requests("upload_part")(request):
            has_failed.set()
            return make_error(403, "Denied")
        response = store.carry_out(request)
        if has_failed.is_set() and (request.method, request.key) == ("GET", "night/_SUCCESS"):
            response.body = response.body[:-10]
        return response

    store.intercept = fail_upload_and_corrupt_marker
    cluster.run(*EXPORT, "--replace", expected_exit_code=EXIT_FAILED)
    # A job cleans up the earlier attempts before it inspects the prefix.
    cluster.run(*EXPORT, "--replace", expected_exit_code=EXIT_REFUSED)
    store.intercept = store.carry_out
    assert_complete_export(bucket)


@pytest.mark.parametrize("operation", ["upload_part", "complete"])
def test_store_that_loses_confirmed_data_gets_no_marker(cluster, store, bucket, operation):
    def lose_data(request):
        response = store.carry_out(request)
        if select_requests(operation)(request) and response.status == 200:
            if operation == "complete":
                store.objects[request.key] = store_bytes(b"short")
            else:
                store.uploads[request.key, request.query["uploadId"]][1] = store_bytes(bytes(len(request.body)))
        return response

    store.intercept = lose_data
    assert "has confirmed" in cluster.run(*EXPORT, expected_exit_code=EXIT_FAILED).stderr
    bucket.wait_until_empty("night/")


def test_object_that_appears_during_the_job_prevents_the_marker(cluster, store, bucket):
    gate = RequestGate(store, select_requests("upload_part"))
    export = cluster.spawn(*EXPORT)
    gate.wait_for_request()
    bucket.put("night/notes.txt", b"notes")
    gate.open()
    export.wait(EXIT_REFUSED)
    wait_until(lambda: bucket.list_names("night/") == ["notes.txt"], "only the user's object remains")


@pytest.mark.parametrize("operation, name", [("upload_part", "part-"), ("complete", "part-"), ("complete", "_SUCCESS")])
def test_request_that_arrives_after_a_cancellation_has_no_effect(cluster, store, bucket, operation, name):
    gate = RequestGate(store, select_requests(operation, name))
    export = cluster.spawn(*EXPORT)
    late_request = gate.wait_for_request()
    cluster.run("cancel", "job")
    export.wait(EXIT_CANCELLED)
    bucket.wait_until_empty("night/")
    assert store.carry_out(late_request).status == 404
    gate.open()


@pytest.mark.parametrize("operation, name", [("upload_part", "part-"), ("complete", "part-"), ("complete", "_SUCCESS")])
def test_export_survives_a_lost_worker(start_s3_cluster, store, bucket, operation, name):
    cluster = start_s3_cluster(nodes=5)
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "data", "--parity")
    gate = RequestGate(store, select_requests(operation, name))
    export = cluster.spawn(*EXPORT, "--json")
    gate.wait_for_request()
    cluster.kill_workers_and_wait(0)
    gate.open()
    assert export.wait().parse_json()["counters"]["task_retried"] >= 1
    assert_complete_export(bucket, sort_records(RECORDS))
    assert store.history.count(("create_upload", "night/_SUCCESS")) == MARKER_UPLOAD_COUNT


@pytest.mark.parametrize(
    "operation, name, has_taken_effect",
    [
        ("upload_part", "part-", False),
        ("delete", "_SUCCESS", True),
        ("complete", "part-", True),
        ("delete", "part-", True),
        ("complete", "_SUCCESS", False),
        ("complete", "_SUCCESS", True),
    ],
)
def test_export_survives_a_failover(cluster, store, bucket, operation, name, has_taken_effect):
    cluster.put_bytes("data", make_records(1000, seed=1), "--replace")
    cluster.run(*EXPORT)
    cluster.put_bytes("data", RECORDS, "--replace")
    has_failed_over = threading.Event()
    is_selected = select_requests(operation, name)
    gate = RequestGate(store, lambda request: is_selected(request) and not has_failed_over.is_set(), has_taken_effect)
    export = cluster.spawn(*EXPORT)
    gate.wait_for_request()
    cluster.kill("coordinator", wait_for_leader(cluster))
    has_failed_over.set()
    export.wait()
    objects = dict(store.objects)
    for late_request in [] if has_taken_effect else gate.held_requests:
        assert store.carry_out(late_request).status == 404
    gate.open()
    assert_complete_export(bucket)
    assert store.objects == objects


def test_resumed_worker_leaves_the_finished_export_alone(cluster, store, bucket):
    gate = RequestGate(store, select_requests("upload_part"))
    export = cluster.spawn(*EXPORT)
    wait_until(lambda: cluster.count_threads("worker", 0, "task") and gate.held_requests, "worker 0 uploads")
    cluster.pause("worker", 0)
    gate.open()
    export.wait()
    objects = dict(store.objects)
    cluster.resume("worker", 0)
    wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] == "up", "worker 0 is up")
    wait_until(lambda: not cluster.count_threads("worker", 0, "task"), "worker 0 has no tasks")
    assert store.objects == objects
    assert_complete_export(bucket)


def test_resumed_publication_aborts_no_upload_of_a_later_replacement(cluster, store, bucket):
    counter = itertools.count()
    listing_gate = RequestGate(store, lambda request: is_marker_upload_listing(request) and next(counter) == 0)
    export = cluster.spawn(*EXPORT)
    listing_gate.wait_for_request()
    cluster.pause("worker", 0)
    export.wait()
    old_keys = set(store.objects)
    # The replacement is held after it has deleted the old _SUCCESS.
    replacement_gate = RequestGate(store, select_requests("complete"))
    export = cluster.spawn("export", "data", f"{ROOT}/night", "--replace", "--job-id", "replacement")
    replacement_gate.wait_for_request()
    listing_gate.open()
    # The response must reach the worker's socket before the leader can cancel the stale task.
    time.sleep(0.3)
    cluster.resume("worker", 0)
    wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] == "up", "worker 0 is up")
    wait_until(lambda: not cluster.count_threads("worker", 0, "task"), "worker 0 has no tasks")
    cluster.run("cancel", "replacement")
    export.wait(EXIT_CANCELLED)
    wait_until(lambda: "night/_SUCCESS" in store.objects, "the old _SUCCESS is restored")
    replacement_gate.open()
    assert set(store.objects) == old_keys
    assert_complete_export(bucket)


def test_stalled_request_is_repeated(start_s3_cluster, store, bucket):
    cluster = start_s3_cluster(failure_timeout="1s")
    cluster.put_bytes("data", RECORDS)
    counter = itertools.count()
    gate = RequestGate(store, lambda request: select_requests("upload_part")(request) and next(counter) == 0)
    cluster.run(*EXPORT, timeout_seconds=GATE_TIMEOUT_SECONDS / 2)
    assert len(gate.held_requests) == 1
    gate.open()
    assert_complete_export(bucket)


def test_others_write_for_a_worker_that_cannot_reach_the_store(start_s3_cluster, store, bucket):
    cluster = start_s3_cluster(failure_timeout="1s")
    cluster.put_bytes("data", RECORDS)
    with MockStore() as failing_store:
        failing_store.intercept = lambda request: Response(cut_size=-1)
        cluster.configure("worker", 1, s3_endpoint=failing_store.endpoint)
        cluster.restart("worker", 1)
        cluster.run(*EXPORT)
        assert failing_store.history
    assert_complete_export(bucket)
