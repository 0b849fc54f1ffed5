"""A job is recognized by the ID that was requested for it, however that is spelled, and by its arguments."""

import pytest

from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.exports import list_export_directories, read_export
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.puts import start_stream_put
from harness.records import assert_same_records, make_records, sort_records

BASE, FEED = make_records(500), make_records(200, seed=1)
MERGE = ["sort", "history", "feed", "history", "--replace"]


def start_cluster_with_short_history(start_cluster, max_finished_job_count=1):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.configure("coordinator", 0, max_finished_job_count=max_finished_job_count)
    cluster.restart("coordinator", 0)
    return cluster


def run_unrelated_job(cluster):
    cluster.run("generate", "unrelated", "--records", 1, "--replace")


@pytest.fixture(scope="module")
def short_history_module_cluster(start_module_cluster):
    return start_cluster_with_short_history(start_module_cluster)


@pytest.fixture
def short_history_cluster(short_history_module_cluster):
    """Remembers only the latest finished job, and has only the datasets base and feed."""
    cluster = short_history_module_cluster
    for name in cluster.list_datasets():
        cluster.run("rm", name)
    cluster.put_bytes("base", BASE)
    cluster.put_bytes("feed", FEED)
    return cluster


@pytest.mark.parametrize("option", ["--replace", "--retry-failed"])
def test_dotted_id_is_no_attempt_of_its_prefix(short_history_cluster, option):
    cluster = short_history_cluster
    creation = ["sort", "base", "history", option, "--job-id", "history"]
    cluster.run(*creation)
    cluster.run(*MERGE, "--job-id", "history.20270108")
    run_unrelated_job(cluster)
    cluster.run(*creation, expected_exit_code=EXIT_REFUSED)
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


def test_retry_keeps_the_dataset_of_a_job_with_a_dotted_id(short_history_cluster):
    cluster = short_history_cluster
    cluster.put_bytes("table", BASE, "--job-id", "load.11")
    run_unrelated_job(cluster)
    retry = ["generate", "table", "--records", 1, "--job-id", "load", "--retry-failed"]
    assert "already exists" in cluster.run(*retry, expected_exit_code=EXIT_REFUSED).stderr


def test_merge_with_a_generated_id_does_not_run_twice(short_history_cluster):
    cluster = short_history_cluster
    cluster.run("sort", "base", "history")
    job_id = cluster.run_json(*MERGE)["job_id"]
    run_unrelated_job(cluster)
    assert "already contains" in cluster.run(*MERGE, "--job-id", job_id, expected_exit_code=EXIT_REFUSED).stderr


def test_retry_replaces_the_result_of_a_forgotten_attempt_only_with_its_arguments(short_history_cluster):
    cluster = short_history_cluster
    options = ["sorted", "--job-id", "nightly", "--retry-failed"]
    for _ in range(2):
        cluster.run("sort", "base", *options)
        run_unrelated_job(cluster)
    assert "already exists" in cluster.run("sort", "feed", *options, expected_exit_code=EXIT_REFUSED).stderr


def test_new_leader_forgets_jobs_in_the_order_of_their_end(start_cluster):
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=4)
    client = start_stream_put(cluster, "data", "long")
    for index in range(3):
        cluster.put_bytes(f"short-{index}", FEED, "--job-id", f"short-{index}")
    client.wait(stdin_bytes=BASE)
    cluster.restart("coordinator", 0)
    run_unrelated_job(cluster)
    cluster.run("wait", "long")
    cluster.run("wait", "short-0", expected_exit_code=EXIT_NOT_FOUND)


def test_attempts_and_jobs_with_dotted_ids_coexist(cluster):
    def run_generate(name, job_id):
        return cluster.run_json("generate", name, "--records", 1, "--job-id", job_id, "--retry-failed")["job_id"]

    assert [run_generate("month", "ledger"), run_generate("day-2", "ledger.2")] == ["ledger", "ledger.2"]
    cluster.run("rm", "month")
    for _ in range(2):
        assert [run_generate("month", "ledger"), run_generate("day-3", "ledger.3")] == ["ledger.3", "ledger.3.2"]


@pytest.mark.parametrize("other_records", [FEED, make_records(500, seed=2)], ids=["other-size", "same-size"])
def test_retry_of_a_put_needs_the_same_files(cluster, tmp_path, other_records):
    paths = [tmp_path / "monday.dat", tmp_path / "tuesday.dat"]
    for path, records in zip(paths, [BASE, other_records]):
        path.write_bytes(records)
    options = ["--job-id", f"load-{len(other_records)}", "--retry-failed"]
    cluster.run("put", "table", paths[0], *options)
    assert "other arguments" in cluster.run("put", "table", paths[1], *options, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("table"), BASE)
    paths[1].rename(paths[0])
    cluster.run("put", "table", paths[0], *options)
    assert_same_records(cluster.get_bytes("table"), other_records)


def test_job_id_of_another_client_does_not_refuse_the_nightly_job(cluster):
    other_team = NamedClient(cluster, "writer", "fraud", "--write-prefix", "fraud-")
    scheduler = NamedClient(cluster, "writer", "scheduler")
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", FEED)
    for job_id in ("night", "night.2", "night.4294967295"):
        other_team.run("sort", "feed", f"fraud-{job_id}", "--job-id", job_id, "--retry-failed")
    for client in (scheduler, scheduler, cluster):
        assert client.run(*MERGE, "--job-id", "night", "--retry-failed", "--json").parse_json()["job_id"] == "night.3"
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))
    repetition = other_team.run("sort", "feed", "fraud-night", "--job-id", "night", "--retry-failed", "--json")
    assert repetition.parse_json()["job_id"] == "night"


def test_repeated_sort_is_outdated_by_an_input_that_was_replaced_before_its_removal(cluster):
    cluster.put_bytes("raw", BASE)
    command = ["sort", "raw", "sorted", "--job-id", "before-correction"]
    cluster.run(*command)
    cluster.put_bytes("raw", FEED, "--replace")
    cluster.run("rm", "raw")
    assert "its input raw has been replaced" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr


def test_retry_keeps_the_export_of_another_client_with_the_same_job_id(cluster):
    cluster.put_bytes("base", BASE)
    cluster.put_bytes("feed", FEED)
    options = ["--job-id", "export-night", "--retry-failed"]
    NamedClient(cluster, "writer", "exporter").run("export", "base", "night", *options)
    cluster.run("export", "feed", "./night", *options, expected_exit_code=EXIT_REFUSED)
    assert_same_records(read_export(list_export_directories(cluster)), BASE)


@pytest.mark.parametrize("job_ids", [["merge.2", "merge"], ["merge", "merge.2"]], ids=["attempt-first", "job-first"])
def test_retry_under_the_id_of_an_attempt_merges_once(start_cluster, job_ids):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", FEED)
    start_blocking_job(cluster)
    for _ in range(2):
        cluster.run("cancel", cluster.run_json(*MERGE, "--retry-failed", "--job-id", "merge", "--detach")["job_id"])
    end_blocking_job(cluster)
    for job_id in job_ids:
        assert cluster.run_json(*MERGE, "--retry-failed", "--job-id", job_id)["job_id"] == "merge.3"
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


@pytest.mark.xfail(strict=True, reason="only --retry-failed lets a job run under another ID than the requested one")
def test_job_id_of_another_client_does_not_refuse_a_job_without_retries(cluster):
    options = ["--records", 1, "--job-id", "taken"]
    NamedClient(cluster, "writer", "other-team").run("generate", "theirs", *options)
    cluster.run("generate", "ours", *options)


def test_forgotten_merge_is_refused_under_the_id_of_its_attempt(start_cluster):
    cluster = start_cluster_with_short_history(start_cluster)
    cluster.put_bytes("history", BASE)
    for name in ("feed", "other"):
        cluster.put_bytes(name, FEED)
    client = start_stream_put(cluster, "unused", "merge")
    cluster.run("cancel", "merge")
    client.wait(None)
    assert cluster.run_json(*MERGE, "--job-id", "merge", "--retry-failed")["job_id"] == "merge.2"
    run_unrelated_job(cluster)
    assert "already contains" in cluster.run(*MERGE, "--job-id", "merge.2", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("sort", "history", "other", "history", "--replace", "--job-id", "merge.2")


def succeed_as_third_attempt(start_cluster, command, job_id):
    """Returns a cluster that has forgotten the attempts of `night`. The last was submitted as `job_id`."""
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=8)
    cluster.put_bytes("history", BASE)
    # The upload keeps the first two attempts in the queue.
    upload = start_stream_put(cluster, "feed", "upload", "--record-format", "binary")
    for _ in range(2):
        cluster.run("cancel", cluster.run_json(*command, "--retry-failed", "--job-id", "night", "--detach")["job_id"])
    upload.process.stdin.write(FEED)
    upload.wait()
    for submitted_id in (job_id, "night.2"):
        assert cluster.run_json(*command, "--retry-failed", "--job-id", submitted_id)["job_id"] == "night.3"
    for _ in range(8):
        run_unrelated_job(cluster)
    cluster.run("status", "night.2", expected_exit_code=EXIT_NOT_FOUND)
    return cluster


@pytest.mark.parametrize("job_id", ["night", "night.2"])
def test_forgotten_merge_is_refused_under_the_id_of_a_cancelled_attempt(start_cluster, job_id):
    cluster = succeed_as_third_attempt(start_cluster, MERGE, job_id)
    result = cluster.run(*MERGE, "--retry-failed", "--job-id", "night.2", expected_exit_code=EXIT_REFUSED)
    assert "already contains" in result.stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


@pytest.mark.parametrize("has_later_merge", [False, True])
def test_sort_under_the_id_of_a_cancelled_attempt_replaces_only_its_own_result(start_cluster, has_later_merge):
    command = ["sort", "feed", "out", "--replace"]
    cluster = succeed_as_third_attempt(start_cluster, command, "night.2")
    if has_later_merge:
        cluster.run("sort", "out", "history", "out", "--replace")
    exit_code = EXIT_REFUSED if has_later_merge else 0
    cluster.run(*command, "--retry-failed", "--job-id", "night.2", expected_exit_code=exit_code)
    assert_same_records(cluster.get_bytes("out"), sort_records(FEED + BASE if has_later_merge else FEED))


@pytest.mark.parametrize("has_later_merge", [False, True])
@pytest.mark.parametrize("rerun_id, last_id", [("night.3", "night"), ("night", "night.3"), ("night.2", "night.3")])
def test_rerun_under_one_id_of_a_sort_keeps_its_other_id(start_cluster, rerun_id, last_id, has_later_merge):
    command = ["sort", "feed", "out", "--replace"]
    cluster = succeed_as_third_attempt(start_cluster, command, "night")
    cluster.run(*command, "--retry-failed", "--job-id", rerun_id)
    if has_later_merge:
        cluster.run("sort", "out", "history", "out", "--replace")
    for _ in range(8):
        run_unrelated_job(cluster)
    cluster.run("status", rerun_id, expected_exit_code=EXIT_NOT_FOUND)
    exit_code = EXIT_REFUSED if has_later_merge else 0
    cluster.run(*command, "--retry-failed", "--job-id", last_id, expected_exit_code=exit_code)
    assert_same_records(cluster.get_bytes("out"), sort_records(FEED + BASE if has_later_merge else FEED))


@pytest.mark.parametrize("job_ids", [("daily", "daily.20270109"), ("daily.20270109", "daily")])
def test_output_does_not_inherit_an_id_that_only_resembles_an_attempt(start_cluster, job_ids):
    cluster = start_cluster_with_short_history(start_cluster)
    cluster.put_bytes("history", BASE)
    for job_id in job_ids:
        cluster.put_bytes("feed", FEED, "--replace")
        cluster.run("sort", "feed", "out", "--replace", "--job-id", job_id)
    run_unrelated_job(cluster)
    cluster.run("sort", "history", "out", "history", "--replace", "--job-id", job_ids[0])
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


RETRIED_SORT = ["sort", "feed", "out", "--replace", "--retry-failed", "--job-id"]


def cancel_next_attempt(cluster, job_id):
    """Replaces `feed` by an upload that keeps the attempt queued. Returns the ID of the attempt."""
    upload = start_stream_put(cluster, "feed", f"upload-{job_id}", "--record-format", "binary", "--replace")
    attempt_id = cluster.run_json(*RETRIED_SORT, job_id, "--detach")["job_id"]
    cluster.run("cancel", attempt_id)
    upload.process.stdin.write(FEED)
    upload.wait()
    return attempt_id


def forget_jobs(cluster, job_count):
    for _ in range(job_count):
        run_unrelated_job(cluster)


def test_unrelated_retried_jobs_of_one_command_are_no_repetitions(start_cluster):
    """The output of `tuesday` lists the attempts of `monday` through its input."""
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=5)
    cluster.put_bytes("history", BASE)
    cancel_next_attempt(cluster, "monday")
    assert cluster.run_json(*RETRIED_SORT, "monday")["job_id"] == "monday.2"
    cancel_next_attempt(cluster, "tuesday")
    cluster.run("sort", "out", "history", "feed", "--replace")
    cluster.run(*RETRIED_SORT, "tuesday")
    forget_jobs(cluster, 5)
    cluster.put_bytes("feed", FEED, "--replace")
    cluster.run(*RETRIED_SORT, "monday", expected_exit_code=EXIT_REFUSED)
    assert_same_records(cluster.get_bytes("out"), sort_records(FEED + BASE))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no manifest lists an attempt after the last success")
def test_rerun_under_a_later_cancelled_attempt_keeps_the_requested_id(start_cluster):
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=5)
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", BASE)
    cluster.run(*RETRIED_SORT, "night")
    attempt_id = cancel_next_attempt(cluster, "night")
    forget_jobs(cluster, 5)
    cluster.run(*RETRIED_SORT, attempt_id)
    cluster.run("sort", "out", "history", "out", "--replace")
    forget_jobs(cluster, 5)
    cluster.run(*RETRIED_SORT, "night", expected_exit_code=EXIT_REFUSED)


def test_repeated_put_of_a_stream_checks_the_expected_count(cluster):
    arguments = ["put", "counted", "-", "--job-id", "counted", "--expect-records"]
    for _ in range(2):
        cluster.run(*arguments, 200, stdin_bytes=FEED)
    cluster.run(*arguments, 99, stdin_bytes=FEED, expected_exit_code=EXIT_INVALID_INPUT)


def test_job_id_of_the_maximum_size_can_be_retried(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    job_id = "j" * 200
    commands = {"data": ["put", "data", "-", "--record-format", "binary"], "out": ["sort", "data", "out"]}
    for name, command in commands.items():
        job_id = job_id[1:] + name[0]
        cluster.run(*command, "--job-id", job_id, stdin_bytes=BASE)
        cluster.run("rm", name)
        cluster.run(*command, "--job-id", job_id, "--retry-failed", stdin_bytes=BASE)
        cluster.run("wait", f"{job_id}.2")
    for options in ([], ["--retry-failed"]):
        assert cluster.run_json("sort", "data", "out", "--job-id", f"{job_id}.2", *options)["job_id"] == f"{job_id}.2"
    assert_same_records(cluster.get_bytes("out"), sort_records(BASE))
    cluster.run("sort", "data", "other", "--job-id", "j" * 201, expected_exit_code=EXIT_INVALID_INPUT)


@pytest.mark.parametrize("has_file", [True, False])
def test_repeated_put_does_not_upload_a_stream_that_it_has_compared(start_cluster, tmp_path, has_file):
    cluster = start_cluster_with_short_history(start_cluster)
    stream_records = make_records(30_000, seed=2)
    (tmp_path / "base").write_bytes(BASE)
    inputs = [tmp_path / "base", "-"] if has_file else ["-", "--allow-empty"]
    arguments = ["put", "raw", *inputs, "--replace", "--job-id", "load"]
    cluster.run(*arguments, stdin_bytes=stream_records)
    expected_records = cluster.get_bytes("raw")
    repetition = cluster.spawn(*arguments)
    # This exceeds the capacity of the pipe, so the comparison has begun when the job is forgotten.
    repetition.process.stdin.write(stream_records[:-100])
    run_unrelated_job(cluster)
    repetition.wait(stdin_bytes=stream_records[-100:], expected_exit_code=EXIT_FAILED)
    assert "--retry-failed" in repetition.stderr
    assert_same_records(cluster.get_bytes("raw"), expected_records)
    cluster.run(*arguments, "--retry-failed", stdin_bytes=stream_records)
    assert_same_records(cluster.get_bytes("raw"), expected_records)
