"""Small jobs, imports and repair run beside a large sort."""

import pytest

from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

# The smallest size with a memory reserve. The tests touch little of it.
MEMORY = "1600MB"
FAST_BANDWIDTH = "500MB/s"
LARGE = make_records(800_000)
SMALL = make_records_with_ties(10_000)


def start_shared_cluster(start_cluster, **options):
    cluster = start_cluster(**{"nodes": 7, "disks": 2, "memory": MEMORY, "disk_bandwidth": "1MB/s", **options})
    cluster.write_import_file(0, 0, "large.dat", LARGE)
    cluster.run("import", "large", "--glob", "large.dat")
    return cluster


def start_nightly_sort(cluster):
    """Reading its one file would take more than a minute."""
    cluster.run("sort", "large", "nightly", "--job-id", "nightly", "--detach")
    cluster.wait_for_status("nightly", lambda status: status["phase"] == "exchange", "it exchanges records")


def finish_nightly_sort(cluster):
    assert cluster.run_json("status", "nightly")["state"] == "running"
    cluster.throttle_workers(FAST_BANDWIDTH)
    status = cluster.run_json("wait", "nightly")
    assert status["recovery_round_count"] == 0 and "job_preempted" not in status["counters"]
    assert_same_records(cluster.get_bytes("nightly"), sort_records(LARGE))


def count_sockets(cluster):
    targets = [target for index in range(7) for target in cluster.list_descriptors("worker", index).values()]
    return sum(target.startswith("socket:") for target in targets)


@pytest.mark.core
def test_small_jobs_run_beside_a_large_sort(start_cluster):
    cluster = start_shared_cluster(start_cluster)
    cluster.write_import_file(0, 0, "feed.dat", SMALL[:100_000])
    start_nightly_sort(cluster)
    cluster.put_bytes("small", SMALL[100_000:], "--parity")
    cluster.run("import", "feed", "--glob", "feed.dat", "--replicas", 2)
    cluster.run("sort", "feed", "small", "sorted", "--dry-run")
    status = cluster.run_json("sort", "feed", "small", "sorted", "--priority", 11, "--deadline", "1ms")
    assert status["reserve_bytes"] > 0
    cluster.run("verify", "sorted", "--input", "feed", "--input", "small")
    cluster.run("export", "sorted", "handover")
    finish_nightly_sort(cluster)
    assert_same_records(cluster.get_bytes("sorted"), sort_records(SMALL))


def test_generate_of_short_records_fits_the_memory_reserve(start_cluster):
    """The same record count with the default record size exceeds the size limit of a small job."""
    cluster = start_cluster(nodes=1, disks=1, memory=MEMORY)
    short = cluster.run_json("generate", "short", "--records", 600_000, "--record-size", 10)
    default = cluster.run_json("generate", "default", "--records", 600_000)
    assert short["reserve_bytes"] > 0 and default["reserve_bytes"] == 0


def test_automatic_repair_is_listed_with_the_lowest_priority(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    cluster.configure("coordinator", 0, repair_delay="1s")
    cluster.restart("coordinator", 0)
    wait_until(lambda: [node["state"] for node in cluster.run_json("nodes")["nodes"]] == ["up"] * 3, "all are up")
    cluster.run("generate", "input", "--records", 10_000, "--replicas", 2, "--priority", 7)
    cluster.kill("worker", 1)
    wait_until(lambda: b"auto-repair-" in cluster.run("jobs").stdout, "a repair is submitted")
    rows = [line.split() for line in cluster.run("jobs").stdout.decode().splitlines()[1:]]
    assert {(row[1], row[3]) for row in rows} == {("repair", "lowest"), ("generate", "7")}


def test_import_needs_no_memory_reserve(start_cluster):
    cluster = start_shared_cluster(start_cluster, nodes=3, memory="64MiB")
    cluster.write_import_file(0, 0, "feed.dat", SMALL)
    start_nightly_sort(cluster)
    cluster.run("import", "feed", "--glob", "feed.dat")
    cluster.run("sort", "feed", "sorted", "--job-id", "small", "--priority", 11, "--deadline", "7d", "--detach")
    assert cluster.run_json("status", "small")["state"] == "queued"
    finish_nightly_sort(cluster)
    cluster.run("wait", "small")


def test_repair_runs_beside_a_large_sort(start_cluster):
    cluster = start_shared_cluster(start_cluster, failure_timeout="3s")
    cluster.put_bytes("small", SMALL, "--parity")
    partitions = cluster.run_json("manifest", "small")["partitions"]
    holder = max(partition["files"][0]["locations"][0]["worker"] for partition in partitions)
    cluster.kill("worker", int(holder.removeprefix("worker-")))
    wait_until(lambda: cluster.list_datasets()["small"]["health"] == "degraded", "the loss is detected")
    start_nightly_sort(cluster)
    cluster.run("repair", "--job-id", "repair", "--detach")
    wait_until(lambda: cluster.list_datasets()["small"]["health"] == "healthy", "the small dataset is repaired")
    finish_nightly_sort(cluster)
    assert cluster.run_json("wait", "repair")["reserve_bytes"] > 0
    assert_same_records(cluster.get_bytes("small"), SMALL)


def test_small_sorts_use_few_workers_and_leave_no_connections(start_cluster):
    cluster = start_cluster(nodes=7, disks=2, memory="3200MB")
    cluster.put_bytes("small", SMALL)
    socket_count = count_sockets(cluster)
    status = cluster.run_json("sort", "small", "sorted")
    assert len(status["nodes"]) == 5 and cluster.list_datasets()["sorted"]["tolerated_loss_count"] == 2
    wait_until(lambda: count_sockets(cluster) <= socket_count, "the connections of the sort are closed")
    clients = [cluster.spawn("sort", "small", f"sorted-{index}", "--key", f"{index}:10") for index in range(12)]
    for index, client in enumerate(clients):
        client.wait()
        assert_same_records(cluster.get_bytes(f"sorted-{index}"), sort_records(SMALL, key=[f"{index}:10"]))


def test_jobs_are_filtered_and_listed_latest_first(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    for name in ("a", "b"):
        cluster.run("generate", name, "--records", 100, "--job-id", f"generate-{name}")
    cluster.run("sort", "a", "c", "--job-id", "sort-a")
    cluster.run("verify", "b", "--key", "0:10", "--job-id", "verify-b", expected_exit_code=None)
    submitter = cluster.run_json("status", "sort-a")["submitted_by"]
    for options, job_ids in [
        (["--submitted-by", submitter], ["verify-b", "sort-a", "generate-b", "generate-a"]),
        (["--submitted-by", "nobody"], []),
        (["--state", "failed", "--state", "running"], ["verify-b"]),
        (["--dataset", "a"], ["sort-a", "generate-a"]),
        (["--kind", "generate", "--limit", 1], ["generate-b"]),
    ]:
        assert [job["job_id"] for job in cluster.run_json("jobs", *options)["jobs"]] == job_ids
        assert [line.split()[0] for line in cluster.run("jobs", *options).stdout.decode().splitlines()[1:]] == job_ids
    assert "cancelled" in cluster.run("jobs", "--state", "done", expected_exit_code=EXIT_INVALID_INPUT).stderr
