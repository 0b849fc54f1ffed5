"""The attempts that release 0.5.0 has named ID.2 stay usable, and none of its merges runs again.

With that release as PIPESORT_BINARY, `PYTHONPATH=bench:tests/integration python3 THIS_FILE` writes the archive.
"""

import tempfile
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster, write_cluster_archive
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.cluster import Cluster
from harness.program import EXIT_CANCELLED, EXIT_REFUSED
from harness.puts import start_stream_put
from harness.records import assert_same_records, sort_records

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "attempts-0.5.0.tar.xz"
CONTENTS = {name: b"".join(b"%010d%-90s" % (index * 7 % 10, name.encode()) for index in range(10))
            for name in ("history", "monday", "tuesday")}
MERGED_RECORDS = sort_records(b"".join(CONTENTS.values()))
REMEMBERED_JOB_COUNT = 5


def make_merge_command(night, job_id):
    return ["sort", "history", night, "history", "--replace", "--key", "0:10", "--job-id", job_id, "--retry-failed"]


def merge_as_second_attempt(cluster, night):
    # The upload keeps the first attempt in the queue.
    upload = start_stream_put(cluster, night, f"put-{night}", "--record-format", "binary")
    cluster.run(*make_merge_command(night, night), "--detach")
    cluster.run("cancel", night)
    upload.wait(stdin_bytes=CONTENTS[night])
    assert cluster.run_json(*make_merge_command(night, night))["job_id"] == f"{night}.2"


def write_archive():
    """The catalog and its backup remember the attempts of `tuesday`, but not those of `monday`."""
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-")).start(nodes=2, disks=1, memory="64MiB")
    cluster.configure("coordinator", 0, max_finished_job_count=REMEMBERED_JOB_COUNT)
    cluster.restart("coordinator", 0)
    cluster.put_bytes("history", CONTENTS["history"], "--record-format", "binary")
    merge_as_second_attempt(cluster, "monday")
    for _ in range(REMEMBERED_JOB_COUNT):
        cluster.run("verify", "history")
    merge_as_second_attempt(cluster, "tuesday")
    run_catalog_command(cluster, "backup", cluster.directory / "backup")
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.mark.parametrize("is_restored", [False, True], ids=["catalog", "backup"])
def test_no_merge_of_the_previous_release_runs_again(tmp_path, is_restored):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        cluster.start()
        if is_restored:
            restore_under_new_prefix(cluster, tmp_path / "backup")
        cluster.run("wait", "administrator~tuesday~1", expected_exit_code=EXIT_CANCELLED)
        for job_id in ("tuesday", "tuesday.2"):
            for command in (["wait", job_id], make_merge_command("tuesday", job_id)):
                status = cluster.run_json(*command)
                assert (status["job_id"], status["attempt"]) == ("tuesday", 2)

        cluster.run("sort", "history", "history", "--replace")
        for _ in range(REMEMBERED_JOB_COUNT):
            cluster.run("verify", "history")
        for night in ("monday", "tuesday"):
            for job_id in (night, f"{night}.2"):
                repetition = cluster.run(*make_merge_command(night, job_id), expected_exit_code=EXIT_REFUSED)
                assert "already contains" in repetition.stderr
        assert_same_records(cluster.get_bytes("history"), MERGED_RECORDS)


def test_repeated_import_does_not_replace_a_merge_that_it_has_waited_for(cluster):
    cluster.write_import_file(0, 0, "history.dat", CONTENTS["history"])
    command = ["import", "history", "--glob", "history.dat", "--record-format", "binary", "--replace", "--job-id", "in"]
    cluster.run(*command)
    upload = start_stream_put(cluster, "monday", "put-monday", "--record-format", "binary")
    cluster.run(*make_merge_command("monday", "monday"), "--detach")
    cluster.run(*command, "--detach")
    upload.wait(stdin_bytes=CONTENTS["monday"])
    assert "outdated" in cluster.run("wait", "in", expected_exit_code=EXIT_REFUSED).stderr
    assert_same_records(cluster.get_bytes("history"), sort_records(CONTENTS["history"] + CONTENTS["monday"]))


if __name__ == "__main__":
    write_archive()
