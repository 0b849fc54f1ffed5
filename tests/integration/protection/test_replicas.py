"""Replicas, `repair`, draining, and dataset jobs that lose a worker."""

from collections import Counter

import pytest

from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT
from harness.records import assert_same_records, compute_checksum, make_records
from harness.stored_files import list_data_files
from harness.waiting import wait_until

RECORD_COUNT = 200_000


def get_health(cluster, name):
    return cluster.list_datasets()[name]["health"]


def spawn_job_with_progress(cluster, *arguments):
    cluster.run(*arguments, "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["progress"] > 0, "it makes progress")


@pytest.mark.core
def test_generate_spreads_identical_replicas_evenly_over_distinct_workers(cluster):
    wait_until(lambda: not list_data_files(cluster), "the files of earlier tests are deleted")
    status = cluster.run_json("generate", "data", "--records", 240_000)
    assert status["checksum"] == compute_checksum(cluster.get_bytes("data"))
    disk_bytes = Counter()
    replicas = {}
    for path in list_data_files(cluster):
        disk_bytes[path.parents[2]] += path.stat().st_size
        replicas.setdefault(path.name, {})[path.parents[3]] = path.read_bytes()
    assert list(disk_bytes.values()) == [8_000_000] * 6
    assert all(len(copies) == 2 and len(set(copies.values())) == 1 for copies in replicas.values())


@pytest.mark.parametrize("arguments", [["--replicas", 4], ["--record-size", "2MiB"], ["--distribution", "unknown"]])
def test_generate_rejects_invalid_arguments(cluster, arguments):
    cluster.run("generate", "data", "--records", 10, *arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert cluster.list_datasets() == {}


def test_repair_restores_replicas_of_a_lost_worker(start_cluster):
    cluster = start_cluster(nodes=4, disks=2, failure_timeout="2s")
    data = make_records(RECORD_COUNT)
    cluster.put_bytes("uploaded", data)
    cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "imported", "--glob", "part", "--replicas", 2)
    cluster.run("sort", "uploaded", "sorted")

    cluster.kill_workers_and_wait(0)
    assert {dataset["health"] for dataset in cluster.list_datasets().values()} == {"degraded"}
    cluster.run("repair")
    assert {dataset["health"] for dataset in cluster.list_datasets().values()} == {"healthy"}

    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("uploaded"), data)
    cluster.run("verify", "sorted", "--input", "imported")


@pytest.mark.core
@pytest.mark.parametrize("damage", ["deleted", "corrupt"])
def test_repair_rewrites_damaged_replicas(start_cluster, damage):
    cluster = start_cluster(nodes=2, disks=2, failure_timeout="2s")
    data = make_records(RECORD_COUNT)
    cluster.put_bytes("data", data)
    for path in list_data_files(cluster, "0"):
        if damage == "deleted":
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[::-1])
    cluster.run("repair", *(["--scrub"] if damage == "corrupt" else []))
    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("data"), data)


def test_verify_fails_over_from_a_corrupt_replica_and_reports_it(start_cluster):
    cluster = start_cluster(nodes=2, disks=2)
    cluster.run("generate", "data", "--records", RECORD_COUNT)
    for path in list_data_files(cluster, "0"):
        path.write_bytes(path.read_bytes()[::-1])
    assert cluster.run_json("verify", "data")["counters"]["read_failed_over"] > 0
    assert get_health(cluster, "data") == "degraded"


def test_repair_moves_replicas_off_a_failed_disk(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    cluster.run("generate", "data", "--records", RECORD_COUNT)
    cluster.set_disk_fault(0, 1, "io_error")
    cluster.run("repair", "--scrub")
    assert get_health(cluster, "data") == "healthy"
    cluster.kill_workers_and_wait(1)
    cluster.run("verify", "data")


def test_repair_reports_an_unavailable_dataset_and_keeps_it_for_the_returning_worker(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.run("generate", "data", "--records", 1000, "--replicas", 1)
    cluster.kill_workers_and_wait(1)
    assert get_health(cluster, "data") == "unavailable"
    for command in (["repair"], ["verify", "data"]):
        assert "worker-1" in cluster.run(*command, expected_exit_code=EXIT_FAILED).stderr
    cluster.start()
    cluster.run("verify", "data")


def test_drained_worker_can_be_removed(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    data = make_records(RECORD_COUNT)
    cluster.put_bytes("uploaded", data, "--replicas", 1)
    cluster.write_import_file(2, 0, "part", data)
    cluster.run("import", "imported", "--glob", "part")
    cluster.run("nodes", "drain", "worker-2")
    cluster.run("repair")
    for name in ("uploaded", "imported"):
        assert b'"worker-2"' not in cluster.run("manifest", name).stdout
    wait_until(lambda: cluster.list_nodes()["worker-2"]["state"] == "drained", "its exports have been listed")
    cluster.kill("worker", 2)
    for name in ("uploaded", "imported"):
        assert_same_records(cluster.get_bytes(name), data)


@pytest.mark.parametrize("replica_count", [1, 2])
def test_generate_survives_a_lost_worker(start_cluster, replica_count):
    cluster = start_cluster(nodes=3, disks=1, disk_bandwidth="10MB/s", failure_timeout="2s")
    arguments = ["--records", 900_000 // replica_count, "--seed", 5]
    spawn_job_with_progress(cluster, "generate", "data", *arguments, "--replicas", replica_count)
    cluster.kill("worker", 1)
    checksum = cluster.run_json("wait", "job")["checksum"]
    assert get_health(cluster, "data") == "healthy"
    assert cluster.run_json("verify", "data")["checksum"] == checksum


def test_verify_survives_a_lost_worker(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    checksum = cluster.run_json("generate", "data", "--records", 600_000)["checksum"]
    cluster.throttle(1, 0, "1MB/s")
    spawn_job_with_progress(cluster, "verify", "data")
    cluster.kill("worker", 1)
    status = cluster.run_json("wait", "job")
    assert (status["checksum"], status["counters"]["task_retried"]) == (checksum, 1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_import_survives_the_loss_of_a_copy_target(start_cluster, fault):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    data = make_records(RECORD_COUNT)
    cluster.write_import_file(0, 0, "part", data)
    cluster.throttle(1, 0, "200kB/s")
    spawn_job_with_progress(cluster, "import", "data", "--glob", "part", "--replicas", 2)
    getattr(cluster, fault)("worker", 1)
    cluster.run("wait", "job")
    assert get_health(cluster, "data") == "healthy"
    cluster.kill_workers_and_wait(0)
    assert_same_records(cluster.get_bytes("data"), data)


def test_import_that_loses_its_only_source_creates_nothing(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    path = cluster.write_import_file(0, 0, "part", make_records(RECORD_COUNT))
    cluster.throttle(0, 0, "2MB/s")
    spawn_job_with_progress(cluster, "import", "data", "--glob", "part", "--replicas", 2)
    cluster.pause("worker", 0)
    assert str(path) in cluster.run("wait", "job", expected_exit_code=EXIT_FAILED).stderr
    assert cluster.list_datasets() == {}
    wait_until(lambda: not cluster.list_managed_files(), "the partial copies are deleted")


def test_generate_survives_a_coordinator_restart(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, disk_bandwidth="10MB/s")
    spawn_job_with_progress(cluster, "generate", "data", "--records", 300_000)
    cluster.restart("coordinator", 0)
    assert cluster.run_json("wait", "job")["checksum"] == cluster.run_json("verify", "data")["checksum"]
    wait_until(
        lambda: len({path.parent.name for path in list_data_files(cluster)}) == 1, "the first attempt is deleted"
    )


@pytest.mark.parametrize("record_size, record_count", [(1, 9_000_001), (4099, 9001), (1 << 20, 61)])
def test_all_jobs_handle_extreme_record_sizes_in_little_memory(start_cluster, record_size, record_count):
    cluster = start_cluster(nodes=3, disks=8, memory="64MiB", failure_timeout="2s")
    cluster.run("generate", "data", "--records", record_count, "--record-size", record_size)
    cluster.kill_workers_and_wait(0)
    cluster.run("repair", "--scrub")
    cluster.run("verify", "data")
    cluster.run("export", "data", "out")
    paths = sorted(cluster.directory.glob("worker-*/disk-*/export/out/part-*"), key=lambda path: path.name)
    assert_same_records(b"".join(path.read_bytes() for path in paths), cluster.get_bytes("data"), record_size)
