"""A worker with a dead disk, a rewritten replica or no threads left serves what it can, and fails no protected job."""

import resource
from pathlib import Path

import pytest

from harness.api_proxy import run_api_proxy
from harness.disk_images import use_disk_images
from harness.program import run_pipesort
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(200_000)
SORTED_RECORDS = sort_records(RECORDS)


def test_worker_starts_with_an_import_root_on_a_dead_file_system(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("input", RECORDS)
    root = cluster.directory / "disk-volume" / "incoming"
    root.mkdir(parents=True)
    cluster.configure("worker", 0, import_roots=[str(root)])
    with use_disk_images(cluster, [root.parent], file_system_type="xfs") as (image,):
        image.shut_down()
        cluster.restart("worker", 0)
        assert_same_records(cluster.get_bytes("input"), RECORDS)


def test_replica_is_read_with_the_checksums_that_a_repair_has_written(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="3s")
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "sorted")
    directory = cluster.list_disks(0)[0] / "data" / cluster.list_datasets()["sorted"]["dataset_id"]
    # Key indexes are smaller.
    paths = [path for path in directory.glob("*.crc") if path.with_suffix(".dat").stat().st_size > 1_000_000]
    assert paths
    for path in paths:
        checksums = bytearray(path.read_bytes())
        checksums[-1] ^= 1
        path.write_bytes(checksums)
    # The worker caches the checksums, but this lookup does not use that of the last block.
    assert cluster.get_bytes("sorted", "--hex", "--equals", SORTED_RECORDS[:10].hex()) == SORTED_RECORDS[:100]
    cluster.run("repair", "--scrub")
    cluster.kill_workers_and_wait(1)
    assert_same_records(cluster.get_bytes("sorted"), SORTED_RECORDS)
    assert not list(directory.glob("*.bad"))
    assert cluster.list_datasets()["sorted"]["health"] == "degraded"


@pytest.mark.parametrize("command", ["sort", "put", "generate"])
def test_job_survives_a_worker_that_cannot_create_threads(start_cluster, command):
    cluster = start_cluster(nodes=6, disks=2, threads=1, failure_timeout="3s")
    cluster.put_bytes("input", RECORDS)
    # pthread_create() then fails as it does at a limit on the number of tasks.
    pid = cluster.get_process("worker", 1)["pid"]
    mapped_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
    resource.prlimit(pid, resource.RLIMIT_AS, (mapped_bytes, mapped_bytes))
    if command == "sort":
        cluster.run("sort", "input", "output")
        assert_same_records(cluster.get_bytes("output"), SORTED_RECORDS)
    elif command == "put":
        cluster.put_bytes("output", RECORDS)
        assert_same_records(cluster.get_bytes("output"), RECORDS)
    else:
        cluster.run("generate", "output", "--records", 200_000)
        assert len(cluster.get_bytes("output")) == len(RECORDS)


@pytest.mark.parametrize("options", [[], ["--parity"]], ids=["replicas", "parity"])
def test_put_survives_a_worker_that_cannot_create_threads_after_the_upload(start_cluster, monkeypatch, options):
    # With a cached stack, pthread_create() needs no address space.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.pthread.stack_cache_size=0")
    cluster = start_cluster(nodes=6, disks=2, threads=1, failure_timeout="3s")
    pid = cluster.get_process("worker", 1)["pid"]

    def limit_worker_before_commit(method, path, forward_request):
        if path.split("?")[0].endswith("/commit"):
            resource.prlimit(pid, resource.RLIMIT_AS, (0, 0))
        return forward_request()

    input_path = cluster.directory / "input.dat"
    input_path.write_bytes(RECORDS)
    with run_api_proxy(cluster, limit_worker_before_commit) as client_config:
        run_pipesort("put", "output", input_path, *options, client_config=client_config)
    assert_same_records(cluster.get_bytes("output"), RECORDS)
