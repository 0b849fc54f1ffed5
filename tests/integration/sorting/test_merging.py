"""An input that is sorted by the job's key is read once, while the merges run."""

import pytest
from harness.records import assert_same_records, make_key_arguments, make_records, make_records_with_ties, sort_records

# The planner's choice would depend on measured rates.
MERGING = ["--exchange", "deferred"]
RECORDS = make_records_with_ties(400_000, key_count=3000)
HISTORY, TONIGHT = RECORDS[:36_000_000], RECORDS[36_000_000:]


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(nodes=2, disks=2, memory="64MiB")


def put_sorted(cluster, name, data, *options):
    cluster.put_bytes(name, data)
    cluster.run("sort", name, name, "--replace", *options)


def test_history_of_several_times_the_memory_is_neither_spilled_nor_reread(cluster):
    history = make_records(1_200_000)
    put_sorted(cluster, "history", history, "--replicas", 1)
    cluster.put_bytes("tonight", TONIGHT)
    status = cluster.run_json("sort", "history", "tonight", "history", "--replace", "--replicas", 1, *MERGING)
    assert_same_records(cluster.get_bytes("history"), sort_records(history + TONIGHT))
    assert "sorted_input_merged" in status["counters"]
    assert status["counters"].get("bytes_reread", 0) <= len(TONIGHT)
    assert sum(node["spilled_bytes"] for node in status["nodes"]) < len(history) / 4


@pytest.mark.core
@pytest.mark.parametrize("unique", [None, "first", "last"])
def test_equal_keys_of_sorted_and_unsorted_inputs_keep_argument_order(cluster, unique):
    data = make_records_with_ties(60_000, key_count=5)
    first, second, third = data[:2_500_000], data[2_500_000:3_500_000], data[3_500_000:]
    put_sorted(cluster, "first", first)
    cluster.put_bytes("second", second)
    # Its second field decides the order of records that the job's key does not tell apart.
    longer_key = ["0:10", "10:4:desc"]
    put_sorted(cluster, "third", third, *make_key_arguments(longer_key))
    options = ["--unique", unique] if unique else []
    status = cluster.run_json("sort", "first", "second", "third", "output", "--key", "0:10", *options, *MERGING)
    assert any(event["message"].startswith("83% of the records") for event in status["events"])
    expected = sort_records(first + second + sort_records(third, key=longer_key))
    if unique:
        records = [expected[offset:offset + 100] for offset in range(0, len(expected), 100)]
        kept_records = {record[:10]: record for record in (records[::-1] if unique == "first" else records)}
        expected = b"".join(sorted(kept_records.values()))
    assert_same_records(cluster.get_bytes("output"), expected)


def test_input_with_another_key_is_sorted_again(cluster):
    data = make_records(20_000)
    put_sorted(cluster, "input", data, "--key", "0:4")
    for key in (["0:4:desc"], ["0:4", "4:6"], ["1:4"]):
        status = cluster.run_json("sort", "input", "output", "--replace", *make_key_arguments(key), *MERGING)
        assert "sorted_input_merged" not in status["counters"]
        assert_same_records(cluster.get_bytes("output"), sort_records(sort_records(data, key=["0:4"]), key=key))


def test_new_keys_may_all_lie_above_the_history(cluster):
    data = sort_records(make_records(100_000))
    put_sorted(cluster, "history", data[:6_000_000])
    cluster.put_bytes("tonight", data[8_000_000:] + data[6_000_000:8_000_000])
    for options in ([], ["--partition-like", "history"]):
        status = cluster.run_json("sort", "history", "tonight", "output", "--replace", *options, *MERGING)
        assert "sorted_input_merged" in status["counters"]
        assert_same_records(cluster.get_bytes("output"), data)


@pytest.mark.parametrize("protection", ["--replicas=1", "--replicas=2", "--parity"])
def test_worker_is_lost_while_the_history_is_read(start_cluster, protection):
    cluster = start_cluster(nodes=3, disks=2, memory="64MiB", failure_timeout="3s")
    put_sorted(cluster, "history", HISTORY, protection)
    cluster.put_bytes("tonight", TONIGHT, "--replicas", 3)
    # This worker paces all merges, and needs over 20 s for its part.
    cluster.throttle_workers("500kB/s", [1])
    cluster.run("sort", "history", "tonight", "output", "--replicas", 1, "--job-id", "merge", "--detach", *MERGING)
    cluster.wait_for_status("merge", lambda status: status["phase"] == "merge", "the merges have started")
    cluster.kill("worker", 1)
    cluster.throttle_workers("1GB/s", [1])
    cluster.wait_for_status("merge", lambda status: "member_lost" in status["counters"], "the loss is known")
    if protection == "--replicas=1":
        cluster.start()
    status = cluster.run_json("wait", "merge")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    assert "sorted_input_merged" in status["counters"] and status["recovery_round_count"] >= 1


def test_large_records_are_sampled_and_probed_by_their_keys_alone(cluster):
    record_size, key = 100_000, ["70000:4:desc", "70010:6"]
    data = make_records(400, record_size=record_size)
    history, tonight = data[:200 * record_size], data[200 * record_size:]
    cluster.put_bytes("history", history, "--record-size", record_size)
    cluster.put_bytes("tonight", tonight, "--record-size", record_size)
    cluster.run("sort", "history", "history", "--replace", *make_key_arguments(key))
    status = cluster.run_json("sort", "history", "tonight", "output", *make_key_arguments(key), *MERGING)
    assert "sorted_input_merged" in status["counters"]
    assert cluster.get_bytes("output") == sort_records(data, record_size=record_size, key=key)
    assert min(node["output_record_count"] for node in status["nodes"]) > 100


def test_sort_of_a_history_keeps_its_partitions_on_their_workers(cluster):
    def list_partitions(name):
        return [
            (partition["record_count"], {file["locations"][0]["worker"] for file in partition["files"]})
            for partition in cluster.run("manifest", name).parse_json()["partitions"]
        ]

    # A bound then lies between two records with the same key.
    data = make_records_with_ties(100_000, key_count=7)
    put_sorted(cluster, "history", data, "--replicas", 1)
    cluster.run("sort", "history", "output", "--replicas", 1, *MERGING)
    assert list_partitions("output") == list_partitions("history")
    assert_same_records(cluster.get_bytes("output"), sort_records(data))
