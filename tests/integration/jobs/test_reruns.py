"""A repeated --job-id reports success only while its result exists and its input is unchanged."""

import os
import shutil
import uuid

import pytest

from harness.api import Api
from harness.exports import list_export_directories, read_export, snapshot_files
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(3000)
CORRECTED_RECORDS = make_records(3000, seed=1)


class Job:
    """One command with a job ID."""

    def __init__(self, cluster, *arguments):
        self.cluster = cluster
        self.job_id = uuid.uuid4().hex
        self.arguments = [*arguments, "--job-id", self.job_id]
        self.writing_attempts = set()

    def run(self, *arguments, **wait_options):
        """Returns which of the job's results has answered, counting from 1."""
        status = self.cluster.run_json(*self.arguments, *arguments, **wait_options)
        assert status["job_id"] == self.job_id
        if not status["is_unchanged"]:
            self.writing_attempts.add(status["attempt"])
        return sum(attempt <= status["attempt"] for attempt in self.writing_attempts)

    def assert_current(self, result_number=1):
        assert self.run("--retry-failed") == result_number

    def assert_outdated(self, expected_text, **wait_options):
        """Also runs the job again."""
        message = self.cluster.run(*self.arguments, expected_exit_code=EXIT_REFUSED, **wait_options).stderr
        assert expected_text in message and "--retry-failed" in message
        assert self.run("--retry-failed", **wait_options) == 2


def start_job(cluster, *arguments):
    job = Job(cluster, *arguments)
    assert (job.run(), job.run()) == (1, 1)
    job.assert_current()
    return job


def overwrite_with_same_mtime(path, data):
    status = path.stat()
    path.write_bytes(data)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize("command", ["generate", "put", "import", "sort"])
def test_removed_output_is_created_again(cluster, command):
    path = cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.put_bytes("input", RECORDS)
    arguments = {
        "generate": ["output", "--records", 10],
        "put": ["output", path],
        "import": ["output", "--glob", "part"],
        "sort": ["input", "output"],
    }[command]
    job = start_job(cluster, command, *arguments)
    expected_records = cluster.get_bytes("output")
    cluster.run("rm", "output")
    job.assert_outdated("its output output has been removed")
    job.assert_current(2)
    assert cluster.get_bytes("output") == expected_records


def test_rerun_keeps_the_dataset_of_another_job(cluster):
    job = start_job(cluster, "generate", "output", "--records", 10)
    cluster.put_bytes("output", RECORDS, "--replace")
    assert "has been replaced" in cluster.run(*job.arguments, expected_exit_code=EXIT_REFUSED).stderr
    assert "already exists" in cluster.run(*job.arguments, "--retry-failed", expected_exit_code=EXIT_REFUSED).stderr
    assert cluster.get_bytes("output") == RECORDS


@pytest.mark.parametrize("mode_arguments", [[], ["--mirrored"], ["--replicas", 2]])
@pytest.mark.parametrize("change", ["rewrite", "add", "delete"])
def test_corrected_files_are_imported_again(cluster, mode_arguments, change):
    paths = [cluster.write_import_file(index, 0, f"part-{index}", RECORDS) for index in range(2)]
    job = start_job(cluster, "import", "input", "--glob", "part-*", *mode_arguments)
    if change == "rewrite":
        overwrite_with_same_mtime(paths[1], CORRECTED_RECORDS)
    elif change == "add":
        paths.append(cluster.write_import_file(2, 1, "part-2", CORRECTED_RECORDS))
    else:
        paths.pop().unlink()
    job.assert_outdated("outdated")
    job.assert_current(2)
    assert_same_records(cluster.get_bytes("input"), b"".join(path.read_bytes() for path in paths))


def test_repeated_import_may_change_only_its_expected_counts(cluster):
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    job = start_job(cluster, "import", "input", "--glob", "part-*")
    other_count = ["--retry-failed", "--expect-files", 2]
    cluster.run(*job.arguments, *other_count, expected_exit_code=EXIT_INVALID_INPUT)
    job.assert_current()
    cluster.write_import_file(0, 0, "part-1", RECORDS)
    other_size = ["--retry-failed", "--record-size", 50]
    assert "other arguments" in cluster.run(*job.arguments, *other_size, expected_exit_code=EXIT_REFUSED).stderr
    assert job.run(*other_count) == 2


@pytest.mark.parametrize("is_corrected", [False, True])
def test_sort_behind_a_repeated_import_runs_again_only_after_a_correction(start_cluster, is_corrected):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    path = cluster.write_import_file(0, 0, "part", RECORDS)
    jobs = [
        start_job(cluster, "import", "input", "--glob", "part", "--parity"),
        start_job(cluster, "sort", "input", "output"),
    ]
    output_id = cluster.list_datasets()["output"]["dataset_id"]
    if is_corrected:
        path.write_bytes(CORRECTED_RECORDS)
    cluster.pause("worker", 0)
    for job in jobs:
        assert cluster.run_json(*job.arguments, "--retry-failed", "--detach")["state"] != "succeeded"
    cluster.resume("worker", 0)
    status = cluster.run_json("wait", jobs[1].job_id)
    assert (status["is_unchanged"], status["record_count"]) == (not is_corrected, 3000)
    assert (cluster.list_datasets()["output"]["dataset_id"] != output_id) == is_corrected
    assert_same_records(cluster.get_bytes("output"), sort_records(path.read_bytes()))
    assert cluster.run_json(*jobs[1].arguments)["attempt"] == 2


def test_merge_behind_a_repeated_import_adds_its_records_once(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="120s")
    cluster.put_bytes("history", CORRECTED_RECORDS)
    path = cluster.write_import_file(0, 0, "part", RECORDS)
    jobs = [
        start_job(cluster, "import", "feed", "--glob", "part", "--parity"),
        start_job(cluster, "sort", "history", "feed", "history", "--replace"),
    ]
    for expected_exit_code in (0, EXIT_REFUSED):
        cluster.pause("worker", 0)
        for job in jobs:
            cluster.run(*job.arguments, "--retry-failed", "--detach")
        cluster.resume("worker", 0)
        cluster.run("wait", jobs[1].job_id, expected_exit_code=expected_exit_code)
        assert_same_records(cluster.get_bytes("history"), sort_records(CORRECTED_RECORDS + RECORDS))
        path.write_bytes(RECORDS[:100])


@pytest.mark.parametrize("source", ["file", "stream"])
@pytest.mark.parametrize("new_records", [CORRECTED_RECORDS, sort_records(RECORDS)], ids=["content", "order"])
def test_put_compares_the_records(cluster, tmp_path, source, new_records):
    path = tmp_path / "records"
    job = Job(cluster, "put", "input", path if source == "file" else "-")
    for _ in range(2):
        path.write_bytes(RECORDS)
        assert job.run(stdin_bytes=RECORDS) == 1
    path.write_bytes(new_records)
    job.assert_outdated("its input has changed", stdin_bytes=new_records)
    assert_same_records(cluster.get_bytes("input"), new_records)


@pytest.mark.core
def test_replaced_input_is_sorted_verified_and_exported_again(cluster):
    cluster.put_bytes("input", RECORDS)
    commands = [("sort", "input", "output"), ("verify", "output"), ("export", "output", "night")]
    jobs = [start_job(cluster, *command) for command in commands]
    cluster.put_bytes("input", CORRECTED_RECORDS, "--replace")
    for job in jobs:
        job.assert_outdated("its input")
    assert_same_records(read_export(list_export_directories(cluster)), sort_records(CORRECTED_RECORDS))

    expected_files = snapshot_files(list_export_directories(cluster))
    cluster.run("rm", "input")
    jobs[0].assert_current(2)
    cluster.run("rm", "output")
    jobs[2].assert_current(2)
    cluster.run(*jobs[1].arguments, "--retry-failed", expected_exit_code=EXIT_NOT_FOUND)
    assert snapshot_files(list_export_directories(cluster)) == expected_files


def test_sort_in_place_is_not_outdated_by_its_own_output(cluster):
    cluster.put_bytes("data", RECORDS)
    start_job(cluster, "sort", "data", "data", "--replace")


def test_sort_of_a_corrected_file_does_not_succeed_without_an_import(cluster):
    path = cluster.write_import_file(0, 0, "part", RECORDS)
    cluster.run("import", "input", "--glob", "part")
    job = start_job(cluster, "sort", "input", "output")
    overwrite_with_same_mtime(path, CORRECTED_RECORDS)
    assert str(path) in cluster.run(*job.arguments, expected_exit_code=EXIT_REFUSED).stderr


@pytest.mark.parametrize("damage", ["all_directories", "one_file", "truncation"])
def test_damaged_export_is_written_again(cluster, damage):
    cluster.put_bytes("data", RECORDS)
    job = start_job(cluster, "export", "data", "night")
    path = next(path for directory in list_export_directories(cluster) for path in directory.glob("part-*"))
    if damage == "all_directories":
        for directory in list_export_directories(cluster):
            shutil.rmtree(directory.resolve())
    elif damage == "one_file":
        path.unlink()
    else:
        os.truncate(path, 100)
    job.assert_outdated("exported records")
    assert_same_records(read_export(list_export_directories(cluster)), RECORDS)


def test_repeated_replacement_keeps_its_export(cluster):
    cluster.put_bytes("data", RECORDS)
    start_job(cluster, "export", "data", "night", "--replace")


def test_client_that_attaches_to_a_job_with_an_outdated_input_runs_it_again(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("input", RECORDS * 20)
    cluster.throttle(0, 0, "100kB/s")
    job = Job(cluster, "sort", "input", "output")
    job.run("--detach")
    # The put must not wait for the slow disk, or the sort would end first.
    cluster.run("nodes", "drain", "worker-0")
    cluster.put_bytes("input", CORRECTED_RECORDS[:100], "--replace", "--replicas", 1)
    cluster.run("nodes", "undrain", "worker-0")
    client = cluster.spawn(*job.arguments, "--retry-failed")
    assert job.job_id in client.process.stderr.readline().decode()
    assert cluster.run_json("status", job.job_id)["state"] == "running"
    cluster.throttle(0, 0, "1GB/s")
    client.wait()
    assert cluster.get_bytes("output") == CORRECTED_RECORDS[:100]


def test_import_is_not_confirmed_without_a_worker(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.write_import_file(1, 0, "part", RECORDS)
    job = start_job(cluster, "import", "input", "--glob", "part", "--replicas", 2, "--expect-files", 1)
    cluster.kill("worker", 1)
    assert "worker-1 is down" in cluster.run(*job.arguments, "--retry-failed", expected_exit_code=EXIT_FAILED).stderr
    cluster.run("nodes", "drain", "worker-1")
    job.assert_current()


def test_api_checks_a_repeated_request(cluster):
    path = cluster.write_import_file(0, 0, "part", RECORDS)
    request = {"job_id": uuid.uuid4().hex, "import": {"name": "input", "glob": "part"}}

    def submit_job(**fields):
        return Api(cluster).request("POST", "/v1/jobs?wait_seconds=60", {**request, **fields})

    assert [submit_job().parse_json()["state"] for _ in range(2)] == ["succeeded"] * 2
    path.write_bytes(CORRECTED_RECORDS)
    assert submit_job().parse_json()["error"]["code"] == EXIT_REFUSED
    status = submit_job(retry_failed=True).parse_json()
    assert (status["job_id"], status["attempt"], status["state"]) == (request["job_id"], 4, "succeeded")
    assert_same_records(cluster.get_bytes("input"), CORRECTED_RECORDS)
