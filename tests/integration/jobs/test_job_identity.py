"""A job is identified by its client and its ID, however that is spelled. Its attempts share that ID."""

import pytest

from harness.api_proxy import run_api_proxy
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.exports import list_export_directories, read_export
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED, run_pipesort
from harness.puts import start_stream_put
from harness.records import assert_same_records, make_records, sort_records

BASE, FEED = make_records(500), make_records(200, seed=1)
MERGE = ["sort", "history", "feed", "history", "--replace"]


def start_cluster_with_short_history(start_cluster, max_finished_job_count=1, node_count=2):
    cluster = start_cluster(nodes=node_count, disks=1)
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
        status = cluster.run_json("generate", name, "--records", 1, "--job-id", job_id, "--retry-failed")
        return status["job_id"], status["attempt"]

    assert [run_generate("month", "ledger"), run_generate("day-2", "ledger.2")] == [("ledger", 1), ("ledger.2", 1)]
    cluster.run("rm", "month")
    for _ in range(2):
        assert [run_generate("month", "ledger"), run_generate("day-2", "ledger.2")] == [("ledger", 2), ("ledger.2", 1)]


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


@pytest.mark.parametrize("options", [[], ["--retry-failed"]], ids=["plain", "retry"])
def test_job_id_of_another_client_does_not_refuse_the_nightly_job(start_cluster, options):
    cluster = start_cluster(nodes=2, disks=1)
    other_team = NamedClient(cluster, "writer", "fraud", "--write-prefix", "fraud-")
    scheduler = NamedClient(cluster, "writer", "scheduler")
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", FEED)
    options = ["--job-id", "night", "--json", *options]
    other_team.run("sort", "feed", "fraud-night", *options)
    for client in (scheduler, scheduler, cluster):
        status = client.run(*MERGE, *options).parse_json()
        assert (status["owner"], status["job_id"], status["attempt"]) == ("scheduler", "night", 1)
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))
    assert other_team.run("sort", "feed", "fraud-night", *options).parse_json()["owner"] == "fraud"


def test_commands_find_the_job_of_their_own_client(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("feed", FEED)
    first, second = (NamedClient(cluster, "writer", name) for name in ("first", "second"))
    start_blocking_job(cluster)
    for client, output in ((first, "first"), (second, "second")):
        client.run("sort", "feed", output, "--job-id", "night", "--detach")
    assert "second~night" in cluster.run("cancel", "night", expected_exit_code=EXIT_INVALID_INPUT).stderr
    second.run("cancel", "first~night", expected_exit_code=EXIT_REFUSED)
    second.run("cancel", "night")
    end_blocking_job(cluster)
    first.run("wait", "night")
    cluster.run("wait", "second~night", expected_exit_code=EXIT_CANCELLED)


def test_client_gets_the_outcome_of_its_own_attempt(cluster):
    command = ["sort", "raw", "sorted", "--job-id", "overtaken", "--retry-failed"]
    upload = start_stream_put(cluster, "raw", "slow-upload", "--record-format", "binary")

    def retry_before_the_first_poll(method, path, forward_request):
        if method == "GET" and path.startswith("/v1/jobs/"):
            cluster.run("cancel", "overtaken")
            cluster.run(*command, "--detach")
        return forward_request()

    with run_api_proxy(cluster, retry_before_the_first_poll) as client_config:
        run_pipesort(*command, client_config=client_config, expected_exit_code=EXIT_CANCELLED)
    upload.wait(stdin_bytes=FEED)
    assert cluster.run_json("wait", "overtaken")["attempt"] == 2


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


def test_retry_after_cancelled_attempts_merges_once(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", FEED)
    start_blocking_job(cluster)
    for _ in range(2):
        cluster.run("cancel", cluster.run_json(*MERGE, "--retry-failed", "--job-id", "merge", "--detach")["job_id"])
    end_blocking_job(cluster)
    for options in (["--retry-failed"], ["--retry-failed"], []):
        assert cluster.run_json(*MERGE, "--job-id", "merge", *options)["attempt"] == 3
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


def test_forgotten_merge_is_refused_for_every_client(start_cluster):
    cluster = start_cluster_with_short_history(start_cluster)
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", FEED)
    client = start_stream_put(cluster, "unused", "merge")
    cluster.run("cancel", "merge")
    client.wait(None)
    command = [*MERGE, "--job-id", "merge", "--retry-failed"]
    assert cluster.run_json(*command)["attempt"] == 2
    run_unrelated_job(cluster)
    for client in (cluster, NamedClient(cluster, "writer", "operator")):
        assert "already contains" in client.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(BASE + FEED))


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
    """Replaces `feed` by an upload that keeps the attempt queued."""
    upload = start_stream_put(cluster, "feed", f"upload-{job_id}", "--record-format", "binary", "--replace")
    cluster.run(*RETRIED_SORT, job_id, "--detach")
    cluster.run("cancel", job_id)
    upload.process.stdin.write(FEED)
    upload.wait()


def forget_jobs(cluster, job_count):
    for _ in range(job_count):
        run_unrelated_job(cluster)


def test_unrelated_retried_jobs_of_one_command_are_no_repetitions(start_cluster):
    """The output of `tuesday` lists `monday` through its input."""
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=5)
    cluster.put_bytes("history", BASE)
    cancel_next_attempt(cluster, "monday")
    assert cluster.run_json(*RETRIED_SORT, "monday")["attempt"] == 2
    cancel_next_attempt(cluster, "tuesday")
    cluster.run("sort", "out", "history", "feed", "--replace")
    cluster.run(*RETRIED_SORT, "tuesday")
    forget_jobs(cluster, 5)
    cluster.put_bytes("feed", FEED, "--replace")
    cluster.run(*RETRIED_SORT, "monday", expected_exit_code=EXIT_REFUSED)
    assert_same_records(cluster.get_bytes("out"), sort_records(FEED + BASE))


@pytest.mark.parametrize("has_later_merge", [False, True])
def test_forgotten_sort_with_a_cancelled_attempt_replaces_only_its_own_result(start_cluster, has_later_merge):
    cluster = start_cluster_with_short_history(start_cluster, max_finished_job_count=5)
    cluster.put_bytes("history", BASE)
    cluster.put_bytes("feed", BASE)
    cluster.run(*RETRIED_SORT, "night")
    cancel_next_attempt(cluster, "night")
    forget_jobs(cluster, 5)
    cluster.run(*RETRIED_SORT, "night")
    if has_later_merge:
        cluster.run("sort", "out", "history", "out", "--replace")
    forget_jobs(cluster, 5)
    cluster.run(*RETRIED_SORT, "night", expected_exit_code=EXIT_REFUSED if has_later_merge else 0)
    assert_same_records(cluster.get_bytes("out"), sort_records(FEED + BASE if has_later_merge else FEED))


@pytest.mark.parametrize("options", [[], ["--parity"]], ids=["in-place", "copied"])
def test_forgotten_import_keeps_its_dataset_until_its_files_change(start_cluster, options):
    cluster = start_cluster_with_short_history(start_cluster, node_count=3)
    path = cluster.write_import_file(0, 0, "part", BASE)
    command = ["import", "raw", "--glob", "part", "--job-id", "night", "--retry-failed", *options]
    cluster.run(*command)
    run_unrelated_job(cluster)
    assert cluster.run_json(*command)["is_unchanged"]
    run_unrelated_job(cluster)
    path.write_bytes(FEED)
    cluster.run(*command)
    assert_same_records(cluster.get_bytes("raw"), FEED)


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
        assert cluster.run_json("wait", job_id)["attempt"] == 2
    for options in ([], ["--retry-failed"]):
        assert cluster.run_json("sort", "data", "out", "--job-id", job_id, *options)["attempt"] == 2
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
