"""Jobs on one name or export directory take effect in the order of their submission, or are refused."""

import pytest

from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.exports import list_export_directories, read_export
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.puts import start_parity_put, start_stream_put
from harness.records import assert_same_records, make_records, sort_records

HISTORY, FEED, EARLIER, LATER = (make_records(500, seed=seed) for seed in range(4))
MERGE = ["sort", "history", "feed", "history", "--replace"]


def put_inputs(cluster):
    cluster.put_bytes("history", HISTORY)
    cluster.put_bytes("feed", FEED)


def submit_job(cluster, job_id, *arguments):
    return cluster.run_json(*arguments, "--job-id", job_id, "--detach")["job_id"]


def assert_refused(cluster, job_id, expected_text):
    assert expected_text in cluster.run("wait", job_id, expected_exit_code=EXIT_REFUSED).stderr


@pytest.fixture
def busy_cluster(start_cluster):
    cluster = start_idle_cluster(start_cluster, nodes=3)
    put_inputs(cluster)
    start_blocking_job(cluster)
    return cluster


@pytest.fixture
def earlier_path(tmp_path):
    path = tmp_path / "earlier.dat"
    path.write_bytes(EARLIER)
    return path


@pytest.mark.core
@pytest.mark.parametrize("later_kind", ["put", "merge"])
def test_slow_put_does_not_undo_a_later_job(cluster, later_kind):
    put_inputs(cluster)
    client = start_stream_put(cluster, "history", f"before-{later_kind}", "--replace")
    if later_kind == "put":
        cluster.put_bytes("history", LATER, "--replace")
    else:
        cluster.run(*MERGE)
    assert "would be lost" in client.wait(EXIT_REFUSED, stdin_bytes=EARLIER).stderr
    assert_same_records(cluster.get_bytes("history"), LATER if later_kind == "put" else sort_records(HISTORY + FEED))


def test_overlapping_puts_succeed_in_their_order_across_a_failover(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    clients = [start_stream_put(cluster, "data", job_id, "--replace") for job_id in ("earlier", "later")]
    clients[0].wait(stdin_bytes=EARLIER)
    cluster.restart("coordinator", 0)
    clients[1].wait(stdin_bytes=LATER)
    assert_same_records(cluster.get_bytes("data"), LATER)


def test_put_of_a_killed_client_does_not_undo_a_later_put(busy_cluster, earlier_path):
    client = start_parity_put(busy_cluster, "history", earlier_path, "earlier")
    client.process.kill()
    client.wait(None)
    busy_cluster.put_bytes("history", LATER, "--replace")
    end_blocking_job(busy_cluster)
    assert_refused(busy_cluster, "earlier", "would be lost")
    assert_same_records(busy_cluster.get_bytes("history"), LATER)


@pytest.mark.parametrize("arguments", [["sort", "feed", "history", "--replace"], MERGE], ids=["load", "merge"])
def test_waiting_job_does_not_undo_a_later_put(busy_cluster, arguments):
    job_ids = [submit_job(busy_cluster, job_id, *arguments) for job_id in ("first", "second")]
    busy_cluster.put_bytes("history", LATER, "--replace")
    end_blocking_job(busy_cluster)
    for job_id in job_ids:
        assert_refused(busy_cluster, job_id, "would be lost")
    assert_same_records(busy_cluster.get_bytes("history"), LATER)


def test_waiting_merge_does_not_undo_a_later_removal(busy_cluster):
    submit_job(busy_cluster, "load", "sort", "feed", "history", "--replace")
    submit_job(busy_cluster, "merge", *MERGE)
    busy_cluster.run("rm", "history")
    end_blocking_job(busy_cluster)
    assert_refused(busy_cluster, "merge", "was removed")


def test_merge_behind_a_failed_load_is_refused_but_not_the_next_merge(busy_cluster):
    busy_cluster.put_bytes("later", LATER)
    submit_job(busy_cluster, "load", "generate", "feed", "--records", 10, "--replace")
    submit_job(busy_cluster, "merge", *MERGE)
    submit_job(busy_cluster, "export", "export", "history", "night")
    submit_job(busy_cluster, "next-merge", "sort", "history", "later", "history", "--replace")
    submit_job(busy_cluster, "archive", "sort", "history", "archive")
    busy_cluster.run("cancel", "load")
    end_blocking_job(busy_cluster)
    assert_refused(busy_cluster, "merge", "input feed lacks the result of the earlier job load")
    assert_refused(busy_cluster, "export", "input history lacks the result of the earlier job merge")
    busy_cluster.run("wait", "archive")
    assert_same_records(busy_cluster.get_bytes("archive"), sort_records(HISTORY + LATER))


def test_merge_reads_the_feed_of_an_unfinished_put(busy_cluster, earlier_path):
    client = start_parity_put(busy_cluster, "feed", earlier_path, "load")
    submit_job(busy_cluster, "merge", *MERGE, "--priority", 10)
    end_blocking_job(busy_cluster)
    client.wait()
    busy_cluster.run("wait", "merge")
    assert_same_records(busy_cluster.get_bytes("history"), sort_records(HISTORY + EARLIER))


def test_jobs_wait_for_an_input_that_is_being_created(busy_cluster):
    submit_job(busy_cluster, "create", "sort", "feed", "sorted")
    submit_job(busy_cluster, "merge", "sort", "sorted", "history", "sorted", "--replace")
    submit_job(busy_cluster, "verify", "verify", "sorted")
    submit_job(busy_cluster, "export", "export", "sorted", "night")
    submit_job(busy_cluster, "cancelled", "generate", "absent", "--records", 10)
    submit_job(busy_cluster, "orphan", "sort", "absent", "output")
    busy_cluster.run("sort", "unknown", "other", expected_exit_code=EXIT_NOT_FOUND)
    busy_cluster.restart("coordinator", 0)
    busy_cluster.run("cancel", "cancelled")
    end_blocking_job(busy_cluster)
    assert_refused(busy_cluster, "orphan", "earlier job cancelled")
    for job_id in ("verify", "export"):
        busy_cluster.run("wait", job_id)
    assert_same_records(read_export(list_export_directories(busy_cluster)), sort_records(FEED + HISTORY))


def test_repeated_job_reads_the_result_of_an_unfinished_writer(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    put_inputs(cluster)
    steps = {"first": ["sort", "feed", "sorted"], "second": ["sort", "sorted", "history", "merged"]}
    for job_id, arguments in steps.items():
        cluster.run(*arguments, "--job-id", job_id)
    cluster.put_bytes("feed", LATER, "--replace")
    start_blocking_job(cluster)
    job_ids = [submit_job(cluster, job_id, *arguments, "--retry-failed") for job_id, arguments in steps.items()]
    end_blocking_job(cluster)
    cluster.run("wait", job_ids[-1])
    assert_same_records(cluster.get_bytes("merged"), sort_records(LATER + HISTORY))


def test_export_does_not_undo_a_later_export(busy_cluster):
    submit_job(busy_cluster, "merge", *MERGE)
    submit_job(busy_cluster, "earlier", "export", "history", "night", "--replace")
    submit_job(busy_cluster, "later", "export", "feed", "./night/", "--replace", "--priority", 5)
    end_blocking_job(busy_cluster)
    for job_id in ("earlier", "later"):
        busy_cluster.run("wait", job_id)
    assert_same_records(read_export(list_export_directories(busy_cluster)), FEED)


def test_unexport_waits_only_for_an_earlier_export_of_its_directory(busy_cluster):
    submit_job(busy_cluster, "export", "export", "history", "night")
    submit_job(busy_cluster, "unexport", "unexport", "night")
    busy_cluster.run("unexport", "night-2", expected_exit_code=EXIT_NOT_FOUND)
    end_blocking_job(busy_cluster)
    for job_id in ("export", "unexport"):
        busy_cluster.run("wait", job_id)
    assert list_export_directories(busy_cluster) == []


def link_export_directories(cluster):
    for root in cluster.directory.glob("worker-*/disk-0/export"):
        (root / "2027").mkdir()
        (root / "current").symlink_to("2027")


def test_export_does_not_undo_a_later_export_through_a_symbolic_link(busy_cluster):
    link_export_directories(busy_cluster)
    submit_job(busy_cluster, "earlier", "export", "history", "2027/night", "--replace")
    submit_job(busy_cluster, "later", "export", "feed", "current/night", "--replace", "--priority", 5)
    end_blocking_job(busy_cluster)
    assert_refused(busy_cluster, "earlier", "submitted after this one has changed export directory")
    assert_same_records(read_export(list_export_directories(busy_cluster, "2027/night")), FEED)


def test_load_that_keeps_the_partition_bounds_is_no_merge(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    put_inputs(cluster)
    cluster.run("sort", "history", "history", "--replace")
    start_blocking_job(cluster)
    submit_job(cluster, "load", "sort", "feed", "history", "--replace", "--partition-like", "history")
    submit_job(cluster, "merge", *MERGE)
    cluster.run("cancel", "load")
    end_blocking_job(cluster)
    assert_refused(cluster, "merge", "earlier job load")


def test_key_must_fit_only_the_awaited_generation(busy_cluster):
    submit_job(busy_cluster, "load", "generate", "feed", "--records", 10, "--record-size", 200, "--replace")
    submit_job(busy_cluster, "valid", "sort", "feed", "sorted", "--key", "150:10")
    submit_job(busy_cluster, "invalid", "sort", "feed", "other", "--key", "250:10")
    end_blocking_job(busy_cluster)
    busy_cluster.run("wait", "valid")
    busy_cluster.run("wait", "invalid", expected_exit_code=EXIT_INVALID_INPUT)


def test_submission_is_rejected_only_for_what_no_queued_job_can_change(busy_cluster):
    busy_cluster.put_bytes("wide", EARLIER, "--record-size", 200, "--record-format", "binary")
    submit_job(busy_cluster, "load", "generate", "feed", "--records", 10, "--record-size", 200, "--replace")
    submit_job(busy_cluster, "order", "sort", "history", "history", "--replace")
    valid_jobs = {
        "verify": ["verify", "feed", "--key", "150:10"],
        "sizes": ["sort", "wide", "feed", "merged"],
        "bounds": ["sort", "wide", "aligned", "--partition-like", "history"],
    }
    submit_job(busy_cluster, "order-feed", "sort", "feed", "feed", "--replace", "--key", "150:10")
    for job_id, arguments in valid_jobs.items():
        submit_job(busy_cluster, job_id, *arguments)
    for arguments in (
        ["sort", "history", "other", "--key", "150:10"],
        ["verify", "history", "--key", "150:10"],
        ["sort", "history", "wide", "other"],
        ["sort", "feed", "wide", "other", "--key", "250:10"],
        ["sort", "feed", "other", "--key", "150:10", "--replicas", 1000],
    ):
        busy_cluster.run(*arguments, "--detach", expected_exit_code=EXIT_INVALID_INPUT)
    end_blocking_job(busy_cluster)
    for job_id in valid_jobs:
        busy_cluster.run("wait", job_id)


def test_export_does_not_undo_a_later_unexport_that_has_overtaken_it(cluster):
    put_inputs(cluster)
    link_export_directories(cluster)
    cluster.run("export", "history", "2027/night")
    client = start_stream_put(cluster, "feed", "blocking-put", "--replace")
    submit_job(cluster, "overtaken", "export", "feed", "2027/night", "--replace")
    cluster.run("unexport", "current/night")
    client.wait(stdin_bytes=LATER)
    assert_refused(cluster, "overtaken", "submitted after this one has changed export directory")
    assert list_export_directories(cluster, "2027/night") == []


def test_merge_reads_the_feed_of_a_put_with_an_open_stream(cluster):
    put_inputs(cluster)
    client = start_stream_put(cluster, "feed", "open-stream", "--replace")
    submit_job(cluster, "after-stream", *MERGE)
    client.wait(stdin_bytes=LATER)
    cluster.run("wait", "after-stream")
    assert_same_records(cluster.get_bytes("history"), sort_records(HISTORY + LATER))


def test_reader_of_a_cancelled_stream_is_refused(cluster):
    put_inputs(cluster)
    client = start_stream_put(cluster, "feed", "cancelled-stream", "--replace")
    submit_job(cluster, "after-cancelled-stream", *MERGE)
    cluster.run("cancel", "cancelled-stream")
    client.wait(None)
    assert_refused(cluster, "after-cancelled-stream", "input feed lacks the result of the earlier job cancelled-stream")


def test_reader_is_refused_if_the_producer_of_the_stream_waits_for_it(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    put_inputs(cluster)
    client = start_stream_put(cluster, "feed", "stream", "--replace")
    submit_job(cluster, "merge", *MERGE)
    cluster.configure("coordinator", 0, no_progress_timeout="10s")
    cluster.restart("coordinator", 0)
    assert_refused(cluster, "merge", "earlier job stream, whose stream has stalled")
    client.wait(stdin_bytes=LATER)
    assert_same_records(cluster.get_bytes("feed"), LATER)
    assert_same_records(cluster.get_bytes("history"), HISTORY)
