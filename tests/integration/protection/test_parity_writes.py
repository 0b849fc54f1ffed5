"""Output with parity is protected when it is published, whatever happens while it is written."""

import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest
from harness.network import Network
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

RECORDS = make_records_with_ties(600_000)
JOB_ID = "nightly"
WORKER_COUNT = 6
FAULTY_INDEX = 1
# Each worker needs about 3 s to read its input, and 5 s for its output and parity.
SLOW_BANDWIDTH = "1500kB/s"
FAST_BANDWIDTH = "1GB/s"
WAIT_TIMEOUT_SECONDS = 120
ENCODING_EVENTS = {"encoding_overlapped", "parity_encoded"}


def start_small_cluster(start_cluster, nodes=WORKER_COUNT):
    return start_cluster(nodes=nodes, disks=2, memory="64MiB", failure_timeout="3s")


@pytest.fixture
def cluster(start_cluster):
    return start_small_cluster(start_cluster)


def get_tolerance(cluster, name="output"):
    return cluster.list_datasets()[name]["tolerated_loss_count"]


def read_without_workers(cluster, indexes, name="output"):
    """Reads the dataset while these workers are down."""
    for index in indexes:
        cluster.kill("worker", index)
    return cluster.get_bytes(name)


def start_sort_until_merge(cluster, options=("--parity",)):
    """Returns when part of the output has been sent to the parity accumulators."""
    cluster.put_bytes("input", RECORDS, "--replicas", 3)
    cluster.throttle_workers(SLOW_BANDWIDTH)
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach", *options)
    cluster.wait_for_status(
        JOB_ID, lambda status: all(node["output_record_count"] for node in status["nodes"]) and status["nodes"],
        "all workers merge",
    )


def finish_sort(cluster):
    cluster.throttle_workers(FAST_BANDWIDTH)
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    assert "dataset_degraded" not in counters
    return counters


def assert_output_survives(cluster, indexes):
    assert get_tolerance(cluster) >= len(indexes)
    assert_same_records(read_without_workers(cluster, indexes), sort_records(RECORDS))


def test_default_sort_on_sixteen_nodes_encodes_during_the_merge_in_a_sixth_more_space(start_cluster):
    cluster = start_cluster(nodes=16, disks=1, memory="96MiB")
    cluster.run("generate", "input", "--records", 3_200_000, "--replicas", 1)
    status = cluster.run_json("sort", "input", "output")
    assert "parity_encoded" not in status["counters"]
    cluster.run("rm", "input")
    wait_until(
        lambda: len({path.parent.name for path in cluster.list_managed_files()}) == 1, "the input is deleted"
    )
    assert 1 + 2 / 14 < sum(path.stat().st_size for path in cluster.list_managed_files()) / 320e6 < 1.17
    assert all(
        len({location["worker"] for file in partition["files"] for location in file["locations"]}) == 1
        for partition in cluster.run_json("manifest", "output")["partitions"]
    )
    assert get_tolerance(cluster) == 2


@pytest.mark.parametrize("record_size, record_count", [(1, 700_001), (1001, 20_000), (1 << 20, 23), (100, 1)])
def test_each_command_protects_any_record_size(start_cluster, record_size, record_count):
    cluster = start_cluster(nodes=5, disks=2, memory="80MiB")
    records = make_records(record_count, record_size)
    cluster.put_bytes("uploaded", records, "--record-size", record_size, "--parity")
    cluster.run("generate", "generated", "--records", record_count, "--record-size", record_size, "--parity")
    cluster.run("sort", "uploaded", "sorted", "--key", "0:1", "--parity")
    expected = {
        "uploaded": records,
        "generated": cluster.get_bytes("generated"),
        "sorted": sort_records(records, record_size, ("0:1",)),
    }
    assert [get_tolerance(cluster, name) for name in expected] == [2, 2, 2]
    cluster.kill("worker", 0)
    cluster.kill("worker", 3)
    for name, expected_records in expected.items():
        assert_same_records(cluster.get_bytes(name), expected_records, record_size)


def test_default_follows_the_failure_domains_and_the_input(start_cluster):
    cluster = start_small_cluster(start_cluster, nodes=5)

    def sort_and_get_protection(input_replica_count, *options):
        cluster.run("generate", "input", "--records", 1000, "--replicas", input_replica_count, "--replace")
        cluster.run("sort", "input", "output", "--replace", *options)
        dataset = cluster.list_datasets()["output"]
        return dataset["replica_count"], dataset["parity_count"]

    assert sort_and_get_protection(1) == sort_and_get_protection(3) == (1, 2)
    assert sort_and_get_protection(4) == (4, 0)
    assert sort_and_get_protection(1, "--replicas", 1) == (1, 0)
    assert cluster.run_json("plan", "input") == cluster.run_json("plan", "input", "--parity")
    cluster.configure("worker", 0, failure_domain=cluster.list_nodes()["worker-1"]["failure_domain"])
    cluster.restart("worker", 0)
    assert sort_and_get_protection(1) == (2, 0)


def test_parity_needs_three_domains_and_excludes_replicas(start_cluster):
    cluster = start_small_cluster(start_cluster, nodes=2)
    cluster.run("generate", "input", "--records", 10)
    for command in (["sort", "input", "output"], ["generate", "output", "--records", 10]):
        result = cluster.run(*command, "--parity", expected_exit_code=EXIT_INVALID_INPUT)
        assert "at least 3 failure domains" in result.stderr
        result = cluster.run(*command, "--parity", "--replicas", 2, expected_exit_code=EXIT_INVALID_INPUT)
        assert "replica_count=2" in result.stderr


def test_output_survives_two_racks_of_unequal_size(start_cluster):
    racks = ["a", "a", "a", "b", "b", "c", "d", "e"]
    cluster = start_small_cluster(start_cluster, nodes=len(racks))
    for index, rack in enumerate(racks):
        cluster.configure("worker", index, failure_domain=rack)
        cluster.kill("worker", index)
    cluster.start()
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "output", "--parity")
    assert get_tolerance(cluster) == 2
    assert_same_records(read_without_workers(cluster, range(5)), sort_records(RECORDS))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_rows_of_a_member_lost_in_the_merge_are_encoded_again(cluster, fault):
    start_sort_until_merge(cluster)
    getattr(cluster, fault)("worker", FAULTY_INDEX)
    counters = finish_sort(cluster)
    assert counters["recovery_round"] == 1 and counters["encoding_overlapped"] == 1
    if fault == "pause":
        cluster.kill("worker", FAULTY_INDEX)
    assert_output_survives(cluster, [4])


def test_two_members_are_lost_in_the_merge(cluster):
    start_sort_until_merge(cluster)
    cluster.kill("worker", 1)
    cluster.kill("worker", 2)
    # If the losses end a round each, the encoding is left for the commit.
    assert ENCODING_EVENTS & set(finish_sort(cluster))
    assert_output_survives(cluster, [4])


@pytest.mark.parametrize("fault", ["io_error", "no_space"])
def test_disks_of_a_holder_fail_in_the_merge(cluster, fault):
    start_sort_until_merge(cluster)
    for disk_index in range(2):
        cluster.set_disk_fault(FAULTY_INDEX, disk_index, fault)
    cluster.throttle_workers(FAST_BANDWIDTH, [index for index in range(WORKER_COUNT) if index != FAULTY_INDEX])
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    # If the worker abandons only its ranges, all groups can keep one parity file, and nothing is encoded again.
    assert {*ENCODING_EVENTS, "ranges_abandoned"} & set(counters)
    assert "dataset_degraded" not in counters
    assert_output_survives(cluster, [4])


@pytest.mark.parametrize("fault", ["io_error", "write_error", "hang"])
def test_files_on_a_disk_that_fails_or_hangs_in_the_merge_are_rebuilt_without_a_round(cluster, fault):
    start_sort_until_merge(cluster)
    cluster.set_disk_fault(FAULTY_INDEX, 0, fault)
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert status["recovery_round_count"] == 0 and status["counters"]["output_rebuilt"] == 1
    files = cluster.run_json("manifest", "output")["partitions"][FAULTY_INDEX]["files"]
    assert cluster.list_disks(FAULTY_INDEX)[0] not in {Path(file["locations"][0]["path"]).parents[2] for file in files}
    cluster.throttle_workers(FAST_BANDWIDTH)
    wait_until(lambda: get_tolerance(cluster) == 2, "the lost parity files are replaced")
    assert_output_survives(cluster, [FAULTY_INDEX, 4])


def test_files_are_kept_if_many_disks_hang_together(cluster):
    start_sort_until_merge(cluster)
    hung_worker_indexes = range(4)
    for index in hung_worker_indexes:
        cluster.set_disk_fault(index, 0, "hang")
    # A single disk would count as stalled after 5 s.
    time.sleep(9)
    for index in hung_worker_indexes:
        cluster.set_disk_fault(index, 0, "none")
    assert not {"recovery_round", "output_rebuilt"} & set(finish_sort(cluster))
    assert_output_survives(cluster, [0, 4])


def test_replicas_on_a_disk_that_hangs_in_the_merge_are_copied_before_its_timeout(cluster):
    start_sort_until_merge(cluster, ["--replicas", 2])
    cluster.set_disk_fault(FAULTY_INDEX, 0, "hang")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert status["recovery_round_count"] == 0 and status["counters"]["replicas_copied"] == 1
    assert cluster.list_nodes()[f"worker-{FAULTY_INDEX}"]["disks"][0]["is_stalled"]
    cluster.throttle_workers(FAST_BANDWIDTH)
    assert_output_survives(cluster, [FAULTY_INDEX])


def test_output_that_replaces_a_dataset_has_full_protection_at_its_commit(cluster):
    cluster.run("generate", "output", "--records", 1000, "--parity")
    start_sort_until_merge(cluster, ["--parity", "--replace"])
    cluster.restart("worker", FAULTY_INDEX)
    counters = finish_sort(cluster)
    assert "encoding_overlapped" in counters and "parity_reduced" not in counters
    assert_output_survives(cluster, [0, 4])


def test_failover_in_the_merge_keeps_the_parity(cluster):
    start_sort_until_merge(cluster)
    cluster.restart("coordinator", 0)
    counters = finish_sort(cluster)
    assert counters["round_resumed"] == 1 and not ENCODING_EVENTS & set(counters)
    assert_output_survives(cluster, [0, 4])


def test_offloaded_output_is_protected_without_encoding_it_again(cluster):
    start_sort_until_merge(cluster)
    # Below an eighth of the rate of the others, the worker would leave the round.
    cluster.throttle_workers("250kB/s", [FAULTY_INDEX])
    cluster.wait_for_status(JOB_ID, lambda status: "output_offloaded" in status["counters"], "output is offloaded")
    cluster.throttle_workers(SLOW_BANDWIDTH, [FAULTY_INDEX])
    assert not ENCODING_EVENTS & set(finish_sort(cluster))
    holder_lists = [
        {file["locations"][0]["worker"] for file in partition["files"]}
        for partition in cluster.run_json("manifest", "output")["partitions"]
    ]
    assert max(map(len, holder_lists)) > 1
    assert_output_survives(cluster, [FAULTY_INDEX, 4])


def test_last_two_domains_mirror_each_other(start_cluster):
    cluster = start_small_cluster(start_cluster, nodes=3)
    start_sort_until_merge(cluster)
    cluster.kill("worker", FAULTY_INDEX)
    finish_sort(cluster)
    assert_output_survives(cluster, [0])


def test_last_domain_publishes_a_degraded_output(start_cluster):
    cluster = start_small_cluster(start_cluster, nodes=3)
    start_sort_until_merge(cluster)
    cluster.kill("worker", 1)
    cluster.kill("worker", 2)
    cluster.throttle_workers(FAST_BANDWIDTH)
    assert cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]["dataset_degraded"] == 1
    assert get_tolerance(cluster) == 0
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_units_go_around_a_broken_link(cluster):
    with closing(Network(cluster)) as network:
        for index in range(WORKER_COUNT):
            cluster.kill("worker", index)
        cluster.start()
        with network.block((1, 2), (2, 1)):
            status = cluster.run_json("generate", "output", "--records", 600_000, "--parity")
        assert "dataset_degraded" not in status["counters"]
        expected = cluster.get_bytes("output")
        assert get_tolerance(cluster) >= 1
        assert_same_records(read_without_workers(cluster, [1]), expected)


def test_no_parity_file_outlives_its_dataset(cluster):
    start_sort_until_merge(cluster)
    cluster.kill("worker", FAULTY_INDEX)
    shutil.rmtree(cluster.list_disks(FAULTY_INDEX)[0] / "data")
    cluster.start()
    finish_sort(cluster)
    for name in cluster.list_datasets():
        cluster.run("rm", name)
    wait_until(lambda: not cluster.list_managed_files(), "all files are deleted")


@pytest.mark.parametrize("peer_index", range(1, 5))
def test_replacement_gets_full_protection_despite_a_broken_link_between_parity_holders(start_cluster, peer_index):
    """With five workers, every attempt of the encoding needs both ends of the link in its ring."""
    cluster = start_small_cluster(start_cluster, nodes=5)
    cluster.put_bytes("output", RECORDS[-3_000_000:], "--parity")
    with closing(Network(cluster)) as network:
        for index in range(5):
            cluster.kill("worker", index)
        cluster.start()
        with network.block((0, peer_index), (peer_index, 0)):
            status = cluster.put_bytes("output", RECORDS, "--parity", "--replace")
            assert "task_retried" not in status["counters"] and get_tolerance(cluster) == 2
        cluster.kill_workers_and_wait(1, 2)
        assert_same_records(cluster.get_bytes("output"), RECORDS)


def test_output_is_protected_although_the_disks_of_a_member_become_very_slow(cluster):
    start_sort_until_merge(cluster)
    cluster.throttle_workers("100kB/s", [FAULTY_INDEX])
    # The choice depends on how much of the member's range is left.
    reactions = {"member_slow", "output_offloaded"}
    cluster.wait_for_status(JOB_ID, lambda status: reactions & set(status["counters"]), "the sort reacts")
    cluster.throttle_workers(SLOW_BANDWIDTH, [FAULTY_INDEX])
    counters = finish_sort(cluster)
    assert "member_slow" in counters or not ENCODING_EVENTS & set(counters)
    assert_output_survives(cluster, [FAULTY_INDEX, 4])
