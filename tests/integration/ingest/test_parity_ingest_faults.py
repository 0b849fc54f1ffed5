"""put and generate with parity, on disks with little space and with a worker that is cut off from its peers."""

import os
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from harness.api import Api
from harness.network import Network
from harness.program import EXIT_REFUSED
from harness.puts import start_parity_put, start_stream_put
from harness.records import assert_same_records, make_records
from harness.small_disks import resize_disk, set_free_space, use_small_disks
from harness.waiting import wait_until

RECORDS = make_records(100_000)


@contextmanager
def use_resized_disks(cluster, disks, size_bytes):
    with use_small_disks(cluster):
        cluster.stop()
        for disk in disks:
            resize_disk(disk, size_bytes)
        yield cluster.start()


def use_100_mb_disks(cluster):
    return use_resized_disks(cluster, [cluster.list_disks(index)[0] for index in range(5)], 100_000_000)


def sum_available_bytes(cluster):
    return sum(node["disks"][0]["available_bytes"] for node in cluster.list_nodes().values())


def start_duplicated_stream(cluster):
    """Returns the open put of six times RECORDS, once it has second replicas."""
    stream = start_stream_put(cluster, "stream", "stream", "--parity")
    stream.process.stdin.write(RECORDS * 6)
    wait_until(lambda: sum_available_bytes(cluster) < 390_000_000, "the second replicas have taken the space")
    return stream


def test_concurrent_puts_whose_records_and_parity_fit_succeed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, disks=1)
    (tmp_path / "records").write_bytes(RECORDS * 10)
    with use_resized_disks(cluster, [cluster.list_disks(index)[0] for index in range(5)], 200_000_000):
        clients = [cluster.spawn("put", f"input-{index}", tmp_path / "records", "--parity") for index in range(4)]
        for index, client in enumerate(clients):
            client.wait()
            assert cluster.list_datasets()[f"input-{index}"]["tolerated_loss_count"] == 2


def test_concurrent_streams_whose_records_and_parity_fit_succeed(start_cluster):
    cluster = start_cluster(nodes=5, disks=1)
    with use_resized_disks(cluster, [cluster.list_disks(index)[0] for index in range(5)], 200_000_000):
        clients = [start_stream_put(cluster, f"input-{index}", f"put-{index}", "--parity") for index in range(4)]
        for client in clients * 12:
            client.process.stdin.write(RECORDS)
        for index, client in enumerate(clients):
            client.wait()
            assert cluster.list_datasets()[f"input-{index}"]["tolerated_loss_count"] == 2


def test_put_survives_the_loss_of_a_target_although_one_disk_is_nearly_full(start_cluster):
    cluster = start_cluster(nodes=5, disks=2, failure_timeout="3s")
    with use_resized_disks(cluster, cluster.list_disks(4)[1:], 30_000_000):
        client = start_stream_put(cluster, "input", "put", "--parity")
        client.process.stdin.write(RECORDS * 15)
        wait_until(lambda: list(cluster.directory.glob("worker-0/disk-*/data/*/*.dat")), "worker 0 has a file")
        cluster.kill("worker", 0)
        client.wait(stdin_bytes=RECORDS)
        assert_same_records(cluster.get_bytes("input"), RECORDS * 16)


def test_second_replicas_of_an_open_stream_leave_space_for_a_later_put(start_cluster):
    cluster = start_cluster(nodes=5, disks=1)
    with use_100_mb_disks(cluster):
        stream = start_stream_put(cluster, "stream", "stream", "--parity")
        stream.process.stdin.write(RECORDS * 7)
        try:
            cluster.run("put", "later", "-", "--replicas", 1, stdin_bytes=RECORDS * 38)
        finally:
            cluster.run("cancel", "stream", expected_exit_code=None)
            stream.wait(expected_exit_code=None)


@pytest.mark.parametrize("command", ["put", "generate", "import"])
def test_put_succeeds_after_a_later_job_has_taken_the_space_of_its_second_replicas(start_cluster, tmp_path, command):
    cluster = start_cluster(nodes=5, disks=1)
    (tmp_path / "root").mkdir()
    path = tmp_path / "root" / "later"
    with path.open("wb") as file:
        file.truncate(390_000_000)
    cluster.configure("worker", 0, import_roots=[str(path.parent)])
    options = {
        "put": [path, "--replicas", 1],
        "generate": ["--records", 3_900_000, "--replicas", 1],
        "import": ["--glob", "later", "--parity", "--trailer-bytes", 150_000_000],
    }
    with use_100_mb_disks(cluster):
        stream = start_duplicated_stream(cluster)
        cluster.run(command, "later", *options[command])
        cluster.run("rm", "later")
        wait_until(lambda: sum_available_bytes(cluster) > 400_000_000, "the parity has space")
        stream.wait(stdin_bytes=RECORDS)
        assert "second_replicas_released" in cluster.run_json("status", "stream")["counters"]
        cluster.kill_workers_and_wait(0, 1)
        assert_same_records(cluster.get_bytes("stream"), RECORDS * 7)


@pytest.mark.parametrize("record_count, expected_state", [(2_450_000, "succeeded"), (3_000_000, "failed")])
def test_put_encodes_before_an_earlier_job_that_waits_for_its_second_replicas(
    start_cluster, tmp_path, record_count, expected_state
):
    """The put leaves 240 MB before its encoding, and 266 MB after it. Only the blocker uses worker 8."""
    cluster = start_cluster(nodes=9, disks=1, memory="64MiB", disk_bandwidth="500MB/s")
    (tmp_path / "records").write_bytes(RECORDS * 4)
    with use_resized_disks(cluster, [cluster.list_disks(index)[0] for index in range(8)], 40_000_000):
        resize_disk(cluster.list_disks(8)[0], 3_000_000)
        wait_until(lambda: sum_available_bytes(cluster) < 330_000_000, "worker 8 has reported its size")
        cluster.throttle_workers("5kB/s", [8])
        for name, count in (("blocker", 150_000), ("earlier", record_count)):
            cluster.run("generate", name, "--records", count, "--replicas", 1, "--job-id", name, "--detach")
        put = start_parity_put(cluster, "input", tmp_path / "records", "put")
        wait_until(lambda: sum_available_bytes(cluster) < 230_000_000, "the workers have reported all files")
        cluster.run("cancel", "blocker")
        cluster.throttle_workers("500MB/s", [8])
        cluster.run("wait", "earlier", expected_exit_code=None)
        put.wait()
        assert cluster.run_json("status", "earlier")["state"] == expected_state
        log = Path(cluster.get_process("coordinator", 0)["log"]).read_text()
        assert log.index('"job_succeeded","job_id":"put"') < log.index(f'"job_{expected_state}","job_id":"earlier"')
        assert_same_records(cluster.get_bytes("input"), RECORDS * 4)


def test_stream_of_one_record_leaves_the_second_replicas(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s", disk_bandwidth="500MB/s")
    (tmp_path / "records").write_bytes(RECORDS * 7)
    with use_100_mb_disks(cluster):
        cluster.throttle(4, 0, "500kB/s")
        client = cluster.spawn("put", "input", tmp_path / "records", "--parity", "--job-id", "upload")
        wait_until(lambda: sum_available_bytes(cluster) < 410_000_000, "most files are written")
        cluster.run("put", "small", "-", stdin_bytes=make_records(1))
        cluster.throttle(4, 0, "500MB/s")
        client.wait()
        assert "second_replicas_released" not in cluster.run_json("status", "upload").get("counters", {})


def test_job_that_does_not_fit_without_the_second_replicas_leaves_them(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s")
    with use_100_mb_disks(cluster):
        cluster.run("generate", "old", "--records", 1_000_000)
        client = start_stream_put(cluster, "input", "upload", "--parity")
        client.process.stdin.write(RECORDS * 2)
        wait_until(lambda: sum_available_bytes(cluster) < 275_000_000, "most files are written")
        cluster.run("generate", "oversized", "--records", 2_250_000, expected_exit_code=EXIT_REFUSED)
        cluster.kill_workers_and_wait(1)
        client.wait()
        assert "second_replicas_released" not in cluster.run_json("status", "upload").get("counters", {})
        assert_same_records(cluster.get_bytes("input"), RECORDS * 2)


def test_job_that_also_needs_the_space_of_a_reservation_gets_the_second_replicas(start_cluster):
    cluster = start_cluster(nodes=5, disks=1)
    with use_100_mb_disks(cluster):
        stream = start_duplicated_stream(cluster)
        request = {"job_id": "other", "put": {"name": "other", "expected_bytes": 100_000_000, "replica_count": 1}}
        Api(cluster).call("POST", "/v1/jobs", request)
        cluster.wait_for_status("other", lambda status: status["state"] == "running", "it has its reservation")
        cluster.run("generate", "later", "--records", 3_900_000, "--replicas", 1, "--job-id", "later", "--detach")
        cluster.wait_for_status("stream", lambda status: status.get("counters"), "the second replicas are released")
        cluster.run("cancel", "other")
        cluster.run("wait", "later")
        cluster.run("cancel", "stream")
        stream.wait(expected_exit_code=None)


def test_job_that_waits_for_a_reservation_leaves_the_second_replicas(start_cluster):
    """The job lacks about 140 MB until "other" ends, and nothing afterwards. The second replicas have 20 MB."""
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s")
    with use_100_mb_disks(cluster):
        stream = start_stream_put(cluster, "stream", "stream", "--parity")
        stream.process.stdin.write(RECORDS * 2)
        wait_until(lambda: sum_available_bytes(cluster) < 475_000_000, "most files are written")
        request = {"job_id": "other", "put": {"name": "other", "expected_bytes": 300_000_000, "replica_count": 1}}
        Api(cluster).call("POST", "/v1/jobs", request)
        cluster.wait_for_status("other", lambda status: status["state"] == "running", "it has its reservation")
        cluster.run("generate", "later", "--records", 3_000_000, "--replicas", 1, "--job-id", "later", "--detach")
        cluster.wait_for_status("later", lambda status: "space_wait" in status.get("counters", {}), "it waits")
        cluster.run("cancel", "other")
        cluster.run("wait", "later")
        cluster.run("rm", "later")
        wait_until(lambda: sum_available_bytes(cluster) > 400_000_000, "the space is free")
        assert "second_replicas_released" not in cluster.run_json("status", "stream").get("counters", {})
        cluster.kill_workers_and_wait(1)
        stream.wait()
        assert_same_records(cluster.get_bytes("stream"), RECORDS * 2)


@pytest.mark.parametrize("fault", [
    "corrupt", "truncate", "delete",
    pytest.param("corrupt_slow_disk", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="the release reads the first replicas for at most 10 s")),
])
def test_release_keeps_the_intact_replica(start_cluster, fault):
    cluster = start_cluster(nodes=5, disks=1, disk_bandwidth="500MB/s")
    with use_100_mb_disks(cluster):
        stream = start_duplicated_stream(cluster)
        for path in list(cluster.directory.glob("worker-1/disk-0/data/*/*.dat")):
            with path.open("r+b") as file:
                file.seek(-100, os.SEEK_END)
                file.truncate() if fault == "truncate" else file.write(b"x" * 10)
            if fault == "delete":
                path.unlink()
        intact_paths = list(cluster.directory.glob("worker-[0234]/disk-0/data/*/*.dat"))
        if fault == "corrupt_slow_disk":
            cluster.throttle(1, 0, "20kB/s")
        cluster.run("generate", "later", "--records", 3_900_000, "--replicas", 1, "--job-id", "later", "--detach")
        wait_until(lambda: not all(path.exists() for path in intact_paths), "a second replica is deleted")
        cluster.throttle(1, 0, "500MB/s")
        cluster.run("cancel", "later", expected_exit_code=None)
        cluster.run("rm", "later", expected_exit_code=None)
        wait_until(lambda: sum_available_bytes(cluster) > 380_000_000, "the parity has space")
        stream.wait()
        assert "second_replicas_released" in cluster.run_json("status", "stream")["counters"]
        assert_same_records(cluster.get_bytes("stream"), RECORDS * 6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the allocations of a put do not survive a failover")
def test_new_leader_releases_second_replicas(start_cluster):
    cluster = start_cluster(nodes=5, disks=1)
    with use_100_mb_disks(cluster):
        stream = start_duplicated_stream(cluster)
        cluster.restart("coordinator", 0)
        try:
            cluster.run("generate", "later", "--records", 3_900_000, "--replicas", 1)
        finally:
            cluster.run("cancel", "stream", expected_exit_code=None)
            stream.wait(expected_exit_code=None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="second replicas get only a sixth of the free space")
def test_put_on_small_disks_survives_the_loss_of_finished_files(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, failure_timeout="3s")
    with use_100_mb_disks(cluster):
        client = start_stream_put(cluster, "input", "put", "--parity")
        client.process.stdin.write(RECORDS * 14)
        wait_until(lambda: len({path.name for path in cluster.directory.glob("worker-*/disk-0/data/*/*.dat")}) >= 32,
                   "most files are finished")
        cluster.kill_workers_and_wait(0)
        client.wait()


@pytest.mark.parametrize("command", ["put", "generate"])
def test_parity_is_encoded_without_a_worker_that_is_cut_off_from_its_peers(start_cluster, command):
    cluster = start_cluster(nodes=6, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.run("generate", "expected", "--records", 300_000)
    expected_records = cluster.get_bytes("expected")
    with closing(Network(cluster)) as network:
        for index in range(6):
            cluster.kill("worker", index)
        cluster.start()
        with network.block(*[link for index in range(1, 6) for link in ((index, 0), (0, index))]):
            if command == "put":
                cluster.put_bytes("input", expected_records, "--parity")
            else:
                cluster.run("generate", "input", "--records", 300_000, "--parity")
            assert cluster.list_datasets()["input"]["tolerated_loss_count"] == 2
        cluster.kill_workers_and_wait(0, 1)
        assert_same_records(cluster.get_bytes("input"), expected_records)


def test_generate_waits_for_the_reserved_space_of_its_parity(start_cluster):
    """Each worker has 100 MB, of which a put reserves 70 MB. The records take 20 MB, and their parity twice as much."""
    with use_small_disks(start_cluster(nodes=3, disks=1, memory="64MiB")) as cluster:
        set_free_space(cluster, 100e6)
        request = {"job_id": "other", "put": {"name": "other", "expected_bytes": 210_000_000, "replica_count": 1}}
        Api(cluster).call("POST", "/v1/jobs", request)
        cluster.wait_for_status("other", lambda status: status["state"] == "running", "it has its reservation")
        cluster.run("generate", "data", "--records", 600_000, "--parity", "--job-id", "load", "--detach")
        wait_until(lambda: (status := cluster.run_json("status", "load", expected_exit_code=None))["state"] == "failed"
                   or (status["state"] == "queued" and status.get("counters")), "the job waits or has failed")
        cluster.run("cancel", "other")
        cluster.run("wait", "load")
        assert cluster.list_datasets()["data"]["tolerated_loss_count"] == 2
