"""A dataset into which each night is merged keeps every acknowledged record exactly once."""

import pytest

from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED, run_pipesort
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

HISTORY, *FEEDS = (make_records(2000, seed=seed) for seed in range(5))


def create_history(cluster):
    cluster.put_bytes("history", HISTORY)
    for index, feed in enumerate(FEEDS):
        cluster.put_bytes(f"feed-{index}", feed)


def make_merge_arguments(index):
    return ["sort", "history", f"feed-{index}", "history", "--replace", "--job-id", f"merge-{index}"]


@pytest.fixture
def busy_cluster(start_cluster):
    """Has the history and the feeds. Sorts and exports are queued until end_blocking_job() is called."""
    cluster = start_idle_cluster(start_cluster)
    create_history(cluster)
    start_blocking_job(cluster)
    return cluster


def test_concurrent_merges_keep_every_feed(busy_cluster):
    for index in range(len(FEEDS)):
        busy_cluster.run(*make_merge_arguments(index), "--priority", index, "--detach")
    busy_cluster.run("cancel", "merge-1")
    busy_cluster.restart("coordinator", 0)
    end_blocking_job(busy_cluster)
    for index in (0, 2, 3):
        busy_cluster.run("wait", f"merge-{index}")
    assert_same_records(busy_cluster.get_bytes("history"), sort_records(HISTORY + FEEDS[0] + FEEDS[2] + FEEDS[3]))


def test_queued_merge_does_not_overwrite_an_acknowledged_put(busy_cluster):
    busy_cluster.run(*make_merge_arguments(0), "--detach")
    busy_cluster.put_bytes("history", FEEDS[1], "--replace")
    end_blocking_job(busy_cluster)
    assert "would be lost" in busy_cluster.run("wait", "merge-0", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(busy_cluster.get_bytes("history"), FEEDS[1])
    busy_cluster.run(*make_merge_arguments(0), "--retry-failed")
    assert_same_records(busy_cluster.get_bytes("history"), sort_records(FEEDS[1] + FEEDS[0]))


def test_queued_merge_does_not_restore_a_removed_history(busy_cluster):
    busy_cluster.run(*make_merge_arguments(0), "--detach")
    busy_cluster.run("rm", "history")
    end_blocking_job(busy_cluster)
    busy_cluster.run("wait", "merge-0", expected_exit_code=EXIT_REFUSED)
    assert "history" not in busy_cluster.list_datasets()


def test_export_between_two_merges_has_only_the_first(busy_cluster):
    busy_cluster.run(*make_merge_arguments(0), "--detach")
    busy_cluster.run("export", "history", "handover", "--job-id", "export", "--priority", 1, "--detach")
    busy_cluster.run(*make_merge_arguments(1), "--priority", 2, "--detach")
    end_blocking_job(busy_cluster)
    busy_cluster.run("wait", "export")
    paths = sorted(busy_cluster.directory.glob("worker-*/disk-*/export/handover/part-*"), key=lambda path: path.name)
    assert_same_records(b"".join(path.read_bytes() for path in paths), sort_records(HISTORY + FEEDS[0]))


def test_merge_takes_the_key_and_the_groups_of_the_history(cluster):
    records, tonight = make_records_with_ties(5000, seed=1), make_records_with_ties(500, seed=2)
    cluster.put_bytes("raw", records)
    cluster.put_bytes("tonight", tonight)
    cluster.run("sort", "raw", "history", "--key", "20:1", "--key", "30:16", "--group-prefix", 1)
    cluster.run("sort", "history", "tonight", "history", "--replace", "--unique", "last")
    assert_same_records(cluster.get_bytes("history"), sort_records(records + tonight, key=("20:1", "30:16")))
    assert cluster.run_json("manifest", "history")["group_prefix"] == 1
    for arguments, group_prefix in [(["--key", "20:1"], 1), (["--key", "30:16"], 0), (["--group-prefix", 0], 0)]:
        cluster.run("sort", "history", "copy", "--replace", *arguments)
        assert cluster.run_json("manifest", "copy")["group_prefix"] == group_prefix


def test_merge_refuses_inputs_that_disagree(cluster):
    cluster.put_bytes("raw", HISTORY)
    for group_prefix in (1, 2):
        cluster.run("sort", "raw", f"by-{group_prefix}", "--key", "0:1", "--key", "9:8", "--group-prefix", group_prefix)
    cluster.run("sort", "raw", "other", "--key", "50:8")
    for second, cause in [("other", "key=50:8"), ("by-2", "group_prefix=2")]:
        assert cause in cluster.run("sort", "by-1", second, "merged", expected_exit_code=EXIT_INVALID_INPUT).stderr
    cluster.run("sort", "by-1", "other", "merged", "--key", "50:8")
    assert_same_records(cluster.get_bytes("merged"), sort_records(2 * HISTORY, key=("50:8",)))


def test_history_refuses_a_job_that_the_coordinator_has_forgotten(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.configure("coordinator", 0, max_finished_job_count=1)
    cluster.restart("coordinator", 0)
    create_history(cluster)
    first_night = ["sort", "feed-0", "history", "--replace", "--job-id", "first-night"]
    for arguments in (first_night, make_merge_arguments(1), make_merge_arguments(2), ["verify", "history"]):
        cluster.run(*arguments)
    cluster.run("status", "merge-2", expected_exit_code=EXIT_NOT_FOUND)
    for arguments in (make_merge_arguments(2), [*make_merge_arguments(1), "--retry-failed"], first_night):
        assert "already contains" in cluster.run(*arguments, expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(b"".join(FEEDS[:3])))


def test_expire_keeps_the_latest_dates_after_a_backfill(cluster):
    for day in (8, 9, 10, 11, 1, 2, 3, 4):
        cluster.run("generate", f"sorted-2027-01-{day}", "--records", 1)
    result = cluster.run_json("expire", "--prefix", "sorted-", "--older-than", "1ms", "--keep", 3)
    assert result["removed"] == ["sorted-2027-01-1", "sorted-2027-01-8"]
    assert len(cluster.list_datasets()) == 6


def test_sort_file_replaces_a_file_only_on_request(tmp_path):
    paths = [tmp_path / "day1.dat", tmp_path / "day2.dat"]
    for path, feed in zip(paths, FEEDS):
        path.write_bytes(feed)
    run_pipesort("sort-file", *paths, expected_exit_code=EXIT_REFUSED)
    assert paths[1].read_bytes() == FEEDS[1]
    run_pipesort("sort-file", *paths, "--replace")
    assert paths[1].read_bytes() == sort_records(FEEDS[0])
