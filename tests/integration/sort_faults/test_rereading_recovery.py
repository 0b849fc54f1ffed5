"""A sort that reads its input again gives the fault-free output, wherever a loss ends its round."""

from contextlib import ExitStack, closing

import pytest
from harness.corruption import corrupt_file, create_mapped_file
from harness.mounts import mount_bindfs, requires_fuse
from harness.network import Network
from harness.program import EXIT_FAILED
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records
from harness.sort_passes import SECOND_PASS, wait_for_passes

RECORDS = make_records_with_ties(640_000)
JOB_ID = "nightly"
WORKER_COUNT = 4
FAULTY_INDEX = 1
# Each worker needs 4 s to read its input, and about as long for its second reads and the first 40% of its output.
SLOW_BANDWIDTH = "2MB/s"
WAIT_TIMEOUT_SECONDS = 90


def start_small_cluster(start_cluster, **options):
    return start_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", failure_timeout="3s", **options)


@pytest.fixture
def cluster(start_cluster):
    return start_small_cluster(start_cluster)


def start_sort(cluster, pass_count, input_replica_count=2, protection="--replicas=1"):
    cluster.throttle_workers("1GB/s")
    cluster.put_bytes("input", RECORDS, "--replicas", input_replica_count)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "deferred", protection, "--detach")
    wait_for_passes(cluster, JOB_ID, pass_count)


def wait_for_event(cluster, kind):
    cluster.wait_for_status(JOB_ID, lambda status: kind in status["counters"], f"event {kind}")


def restart_leader(cluster):
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)


def finish_sort(cluster, recovery_round_count=1):
    """Checks the output, and returns the job's counters."""
    cluster.throttle_workers("20MB/s")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    assert status["recovery_round_count"] == recovery_round_count
    return status["counters"]


def assert_output_is_protected(cluster, protection):
    """Parity that covers the output of a lost range survives one more loss, until repair restores the second."""
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] >= (0 if protection == "--replicas=1" else 1)
    assert cluster.list_datasets()["output"]["health"] == "healthy" or protection == "--parity"


def count_partitions(cluster):
    return len(cluster.run("manifest", "output").parse_json()["partitions"])


def test_loss_early_in_the_first_pass_restarts_the_round(start_cluster):
    cluster = start_small_cluster(start_cluster, disk_bandwidth=SLOW_BANDWIDTH)
    start_sort(cluster, pass_count=0)
    cluster.kill("worker", FAULTY_INDEX)
    wait_for_event(cluster, "member_lost")
    assert finish_sort(cluster)["round_truncated"] == 1
    assert count_partitions(cluster) == WORKER_COUNT - 1


@pytest.mark.parametrize(
    "fault, protection",
    [
        pytest.param("kill", "--replicas=1", marks=pytest.mark.core),
        ("pause", "--replicas=2"),
        ("kill", "--parity"),
    ],
)
def test_loss_in_the_second_pass_costs_only_the_lost_range(cluster, fault, protection):
    start_sort(cluster, SECOND_PASS, protection=protection)
    getattr(cluster, fault)("worker", FAULTY_INDEX)
    wait_for_event(cluster, "round_truncated")
    counters = finish_sort(cluster)
    assert counters["bytes_reread"] > 0 and "finished_ranges_lost" not in counters
    assert "task_failed" not in counters
    # Each survivor has its own partition and a piece of the lost range. Those of worker 0 adjoin, and form one.
    assert count_partitions(cluster) == 2 * (WORKER_COUNT - 1) - 1
    assert_output_is_protected(cluster, protection)


def test_partition_in_the_second_pass_evicts_one_worker(cluster):
    with closing(Network(cluster)) as network:
        for index in range(WORKER_COUNT):
            cluster.kill("worker", index)
        cluster.start()
        start_sort(cluster, SECOND_PASS)
        with network.block((FAULTY_INDEX, 2), (2, FAULTY_INDEX)):
            counters = finish_sort(cluster)
    assert counters["member_evicted"] == 1
    assert counters["round_truncated"] == 1


def test_replica_that_is_corrupted_after_its_first_read_is_not_used(cluster):
    start_sort(cluster, SECOND_PASS)
    # Keeps the second reads from ending before the files are corrupt.
    cluster.throttle_workers("200kB/s")
    files = [file for partition in cluster.run_json("manifest", "input")["partitions"] for file in partition["files"]]
    for location in (location for file in files for location in file["locations"]):
        if location["worker"] == f"worker-{FAULTY_INDEX}":
            assert corrupt_file(location["path"])
    cluster.throttle_workers(SLOW_BANDWIDTH)
    counters = finish_sort(cluster, recovery_round_count=0)
    assert counters["bad_replica"] == 1 and counters["bytes_fetched"] > 0


@requires_fuse
def test_imported_file_that_changes_with_the_same_timestamps_after_its_first_read_fails_the_job(cluster):
    old_part, new_part = (make_records(len(RECORDS) // 100 // WORKER_COUNT, seed=seed) for seed in range(2))
    with ExitStack() as stack:
        mappings = []
        for disk in (disk for index in range(WORKER_COUNT) for disk in cluster.list_disks(index)):
            (disk / "backing").mkdir()
            mappings.append(stack.enter_context(create_mapped_file(disk / "backing" / "part", old_part)))
            # FUSE hides the tmpfs, so the file gets no block checksums, which would show the change first.
            stack.enter_context(mount_bindfs(disk / "backing", disk / "import" / "volume"))
        cluster.run("import", "input", "--glob", "volume/part")
        cluster.throttle_workers(SLOW_BANDWIDTH)
        cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--exchange", "deferred", "--detach")
        cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "merge", "the first pass has ended")
        for mapping in mappings:
            mapping[:] = new_part
        cluster.throttle_workers("1GB/s")
        stderr = cluster.run("wait", JOB_ID, expected_exit_code=EXIT_FAILED).stderr
    assert "differ between their first and second read" in stderr and "output" not in cluster.list_datasets()


@pytest.mark.parametrize(
    "protection", [pytest.param("--replicas=1", marks=pytest.mark.core), "--replicas=2", "--parity"]
)
def test_restart_of_the_only_holder_keeps_what_is_merged(cluster, protection):
    start_sort(cluster, SECOND_PASS, input_replica_count=1, protection=protection)
    cluster.restart("worker", FAULTY_INDEX)
    counters = finish_sort(cluster)
    assert counters["round_truncated"] == 1
    assert count_partitions(cluster) > WORKER_COUNT
    assert_output_is_protected(cluster, protection)


def test_truncated_ranges_outlast_the_wait_for_the_holder_and_a_failover(cluster):
    start_sort(cluster, SECOND_PASS, input_replica_count=1)
    cluster.kill("worker", FAULTY_INDEX)
    wait_for_event(cluster, "input_wait")
    restart_leader(cluster)
    cluster.start()
    assert finish_sort(cluster)["round_truncated"] == 1
    assert count_partitions(cluster) > WORKER_COUNT


def test_failover_in_the_second_pass_redoes_nothing_and_keeps_offload(cluster):
    start_sort(cluster, SECOND_PASS, input_replica_count=1)
    cluster.throttle_workers("300kB/s", [FAULTY_INDEX])
    restart_leader(cluster)
    wait_for_event(cluster, "output_offloaded")
    assert finish_sort(cluster, recovery_round_count=0)["round_resumed"] == 1
    events = cluster.run_json("status", JOB_ID)["events"]
    offload_messages = [event["message"] for event in events if event["kind"] == "output_offloaded"]
    assert all(f"worker-{FAULTY_INDEX} " in message for message in offload_messages)
