"""Input files that change, vanish or come back after they were listed."""

import os
import subprocess

import pytest

from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records
from harness.waiting import wait_until


def rewrite_with_same_mtime(path, data):
    status = path.stat()
    # Timestamps may advance only once per timer tick.
    while path.stat().st_ctime_ns == status.st_ctime_ns:
        with path.open("r+b") as file:
            file.write(data)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def get_health(cluster):
    return cluster.list_datasets()["input"]["health"]


@pytest.mark.core
@pytest.mark.parametrize("change", ["rewritten", "removed"])
def test_ls_and_jobs_report_a_changed_only_copy(cluster, change):
    path = cluster.write_import_file(0, 0, "part", make_records(1000))
    cluster.run("import", "input", "--glob", "part")
    assert get_health(cluster) == "healthy"
    if change == "rewritten":
        rewrite_with_same_mtime(path, make_records(1000, seed=1))
    else:
        path.unlink()
    assert get_health(cluster) == "unavailable"
    for arguments in (["verify", "input"], ["get", "input", "-"]):
        assert str(path) in cluster.run(*arguments, expected_exit_code=EXIT_FAILED).stderr


def test_dataset_is_usable_again_when_its_directory_returns(cluster):
    data = make_records(3000)
    for index in range(3000):
        directory = cluster.write_import_file(0, 0, f"day/part-{index}", data[100 * index:100 * (index + 1)]).parent
    cluster.run("import", "input", "--glob", "day")
    directory.rename(directory.with_name("away"))
    assert get_health(cluster) == "unavailable"
    directory.with_name("away").rename(directory)
    cluster.run("verify", "input")
    assert get_health(cluster) == "healthy"


@pytest.mark.parametrize("replica_count", [1, 2])
def test_file_rewritten_during_a_sort_never_gives_a_mix(start_cluster, replica_count):
    cluster = start_cluster(nodes=2, disks=1, memory="64MiB")
    data = make_records_with_ties(300_000)
    path = cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "input", "--glob", "part", "--replicas", replica_count)
    cluster.throttle_workers("1MB/s")
    client = cluster.spawn("sort", "input", "output", "--job-id", "sort")
    wait_until(lambda: cluster.run_json("jobs")["jobs"][0]["phase"] == "exchange", "the sort reads its input")
    rewrite_with_same_mtime(path, make_records(300_000, seed=1))
    cluster.throttle_workers("1GB/s")
    if replica_count == 1:
        stderr = client.wait(expected_exit_code=EXIT_FAILED).stderr
        assert f"{path} has changed" in stderr and "output" not in cluster.list_datasets()
    else:
        client.wait()
        assert_same_records(cluster.get_bytes("output"), sort_records(data))


def test_restored_disk_fails_over_to_the_other_replica(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    parts = [make_records_with_ties(30_000, seed=index) for index in range(3)]
    for index, part in enumerate(parts):
        cluster.write_import_file(index, 0, "part", part)
    cluster.run("import", "input", "--glob", "part", "--replicas", 2)
    disk = cluster.list_disks(1)[0]
    cluster.kill("worker", 1)
    backup = disk.rename(disk.with_name("backup"))
    subprocess.run(["cp", "-a", backup, disk], check=True)
    cluster.start()

    assert_same_records(cluster.get_bytes("input"), b"".join(parts))
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(b"".join(parts)))
    cluster.run("repair")
    assert get_health(cluster) == "healthy"
    assert str(disk / "import") not in cluster.run("manifest", "input").stdout.decode()


def test_ls_reports_a_lost_original_as_degraded(cluster):
    path = cluster.write_import_file(0, 0, "part", make_records(1000))
    cluster.run("import", "input", "--glob", "part", "--replicas", 2)
    path.unlink()
    assert get_health(cluster) == "degraded"


def test_put_fails_if_a_file_is_rewritten_after_the_listing(cluster, tmp_path):
    path = tmp_path / "part"
    path.write_bytes(make_records(1000))
    client = cluster.spawn("put", "input", "-", path, "--job-id", "rewritten")
    wait_until(lambda: any(job["job_id"] == "rewritten" for job in cluster.run_json("jobs")["jobs"]), "the put runs")
    rewrite_with_same_mtime(path, make_records(1000, seed=1))
    assert "has changed" in client.wait(expected_exit_code=EXIT_FAILED, stdin_bytes=make_records(1)).stderr
    assert cluster.list_datasets() == {}
