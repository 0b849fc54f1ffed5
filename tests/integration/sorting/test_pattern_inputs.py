"""A pattern among the inputs of `sort` and `verify` stands for the datasets that match at the submission."""

from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records_with_ties, sort_records

NIGHT_SIZE = 100_000
RECORDS = make_records_with_ties(3000)


def put_night(cluster, name, index):
    cluster.put_bytes(name, RECORDS[index * NIGHT_SIZE:(index + 1) * NIGHT_SIZE])


def test_inputs_are_in_the_natural_order_of_their_names(cluster):
    for index, name in enumerate(["first", "night-9", "night-10"]):
        put_night(cluster, name, index)
    cluster.run("sort", "first", "night-*", "all", "--dry-run")
    status = cluster.run_json("sort", "first", "night-*", "all")
    assert status["request"]["sort"]["inputs"] == ["first", "night-9", "night-10"]
    assert_same_records(cluster.get_bytes("all"), sort_records(RECORDS))
    cluster.run("verify", "all", "--input", "first", "--input", "night-*")


def test_unclear_inputs_are_refused(cluster):
    put_night(cluster, "night-1", 0)
    assert "no dataset matches day-*" in cluster.run("sort", "day-*", "all", expected_exit_code=EXIT_NOT_FOUND).stderr
    for arguments, message in [
        (["night-*", "night-all"], "the output night-all matches the input night-*"),
        (["night-1", "night-*", "all"], "night-1 is listed twice"),
    ]:
        assert message in cluster.run("sort", *arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_further_match_makes_a_job_outdated(cluster):
    put_night(cluster, "night-1", 0)
    put_night(cluster, "night-2", 1)
    command = ["sort", "night-*", "all", "--job-id", "pattern"]
    cluster.run(*command)
    assert cluster.run_json(*command, "--retry-failed")["job_id"] == "pattern"
    put_night(cluster, "night-3", 2)
    assert "dataset night-3 now matches" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    cluster.run(*command, "--retry-failed")
    assert_same_records(cluster.get_bytes("all"), sort_records(RECORDS))


def test_further_match_does_not_repeat_a_merge_into_an_input(cluster):
    put_night(cluster, "history", 0)
    put_night(cluster, "night-1", 1)
    command = ["sort", "history", "night-*", "history", "--replace", "--job-id", "merge", "--retry-failed"]
    cluster.run(*command)
    put_night(cluster, "night-2", 2)
    assert "twice" in cluster.run(*command, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS[:2 * NIGHT_SIZE]))


def test_pattern_includes_the_output_of_an_earlier_job(start_cluster):
    cluster = start_idle_cluster(start_cluster)
    put_night(cluster, "night-1", 0)
    put_night(cluster, "raw", 1)
    start_blocking_job(cluster)
    cluster.run("sort", "raw", "night-2", "--detach")
    cluster.run("sort", "night-*", "all", "--job-id", "all", "--detach")
    end_blocking_job(cluster)
    cluster.run("wait", "all")
    assert_same_records(cluster.get_bytes("all"), sort_records(RECORDS[:2 * NIGHT_SIZE]))
