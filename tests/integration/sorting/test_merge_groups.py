"""A sort with merge groups gives the same output as any other."""

import pytest
from harness.attempts import MissedTriggerError
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

WORKER_COUNT = 4


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    """Two groups, whose holders have memory for about 15 MB of records each."""
    return start_module_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", racks=2)


def sort_with_groups(cluster, *arguments):
    status = cluster.run_json("sort", *arguments, "--exchange", "grouped")
    assert status["counters"]["merge_groups"] == 1 and status["recovery_round_count"] == 0
    return status


def list_partitions(cluster, name):
    return cluster.run("manifest", name).parse_json()["partitions"]


@pytest.mark.core
@pytest.mark.parametrize("protection", ["--parity", "--replicas=2"])
def test_spilled_buckets_give_the_stable_order(cluster, protection):
    records = make_records_with_ties(1_000_000)
    cluster.put_bytes("input", records)
    status = sort_with_groups(cluster, "input", "output", protection)
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    assert len(list_partitions(cluster, "output")) == WORKER_COUNT
    assert not any(cluster.list_scratch_files(index) for index in range(WORKER_COUNT))
    # Shares follow the measured rates, which vary on a shared disk.
    if any(node["spilled_bytes"] == 0 and node["output_record_count"] < 200_000 for node in status["nodes"]):
        raise MissedTriggerError("the share of a worker fits in its memory")
    assert all(node["spilled_bytes"] > 0 for node in status["nodes"])


@pytest.mark.parametrize("record_count", [1, 7, 5000])
def test_small_input(cluster, record_count):
    records = make_records(record_count)
    cluster.put_bytes("input", records)
    sort_with_groups(cluster, "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(records))


def test_empty_input(cluster):
    cluster.run("generate", "input", "--records", 0)
    assert cluster.run_json("sort", "input", "output", "--exchange", "grouped")["record_count"] == 0


@pytest.mark.parametrize(
    "distribution, record_size, record_count, key",
    [
        ("sorted", 100, 900_000, "0:10"),
        ("all-equal", 100, 900_000, "0:10"),
        ("heavy-keys", 16, 3_000_000, "0:10"),
        ("uniform", 65536, 1500, "0:2000"),
    ],
)
def test_key_distributions_and_record_sizes(cluster, distribution, record_size, record_count, key):
    shape = ["--records", record_count, "--record-size", record_size, "--distribution", distribution]
    cluster.run("generate", "input", *shape)
    sort_with_groups(cluster, "input", "output", "--key", key)
    cluster.run("sort", "input", "expected", "--key", key, "--exchange", "direct")
    assert cluster.get_bytes("output") == cluster.get_bytes("expected")


@pytest.mark.parametrize("options", [["--unique", "first"], ["--unique", "last"], ["--group-prefix", 1]])
def test_options_of_a_merge_into_a_history(cluster, options):
    key = ["--key", "0:2", "--key", "2:8"]
    cluster.put_bytes("old", make_records_with_ties(300_000))
    cluster.run("generate", "new", "--records", 200_000, "--distribution", "heavy-keys")
    cluster.run("sort", "old", "history", *key)
    sort_with_groups(cluster, "history", "new", "output", *key, *options)
    cluster.run("sort", "history", "new", "expected", *key, *options, "--exchange", "direct")
    assert cluster.get_bytes("output") == cluster.get_bytes("expected")
    cluster.run("verify", "output", "--input", "history", "--input", "new")


def test_partitions_follow_another_dataset(cluster):
    for name, seed in (("left", 1), ("right", 2)):
        cluster.run("generate", name, "--records", 200_000, "--seed", seed)
    cluster.run("sort", "left", "reference", "--group-prefix", 1, "--replicas", 1)
    sort_with_groups(cluster, "right", "output", "--partition-like", "reference", "--replicas", 1)

    def list_workers(name):
        return [partition["files"][0]["locations"][0]["worker"] for partition in list_partitions(cluster, name)]

    assert list_workers("output") == list_workers("reference")
    cluster.run("verify", "output", "--input", "right")


def test_records_too_large_for_the_buckets_are_refused_before_any_work(start_cluster):
    cluster = start_cluster(nodes=2, memory="56MiB")
    cluster.run("generate", "input", "--records", 20, "--record-size", 1 << 20)
    result = cluster.run("sort", "input", "output", "--exchange", "grouped", expected_exit_code=EXIT_REFUSED)
    assert "too small" in result.stderr
    assert "output" not in cluster.list_datasets()


def test_plan_compares_both_exchanges_with_and_without_a_loss(cluster):
    cluster.run("generate", "input", "--records", 200_000, "--replicas", 2)
    prediction = cluster.run_json("sort", "input", "output", "--dry-run")
    direct, grouped = prediction["exchange_options"]
    assert prediction["exchange_route"] == direct["exchange_route"] != grouped["exchange_route"] == "grouped"
    assert all(option["seconds_with_loss"] > option["seconds"] for option in (direct, grouped))
    assert prediction["exchange_reason"] in cluster.run("sort", "input", "output", "--dry-run").stdout.decode()


@pytest.mark.parametrize("command", [["sort", "input", "output", "--dry-run"], ["plan", "input"]])
def test_dry_run_and_plan_name_the_requested_route(cluster, command):
    cluster.put_bytes("input", make_records(1000))
    assert cluster.run_json(*command)["exchange_route"] == "direct"
    for exchange in ("grouped", "two-hop"):
        assert cluster.run_json(*command, "--exchange", exchange)["exchange_route"] == "grouped"
    cluster.run(*command, "--exchange", "three-hop", expected_exit_code=EXIT_INVALID_INPUT)


@pytest.mark.parametrize("distribution", ["reversed", pytest.param("heavy-keys", marks=pytest.mark.core)])
def test_slow_receiver_of_data_larger_than_memory_does_not_deadlock(start_cluster, distribution):
    cluster = start_cluster(nodes=6, disks=1, memory="48MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 2_000_000, "--distribution", distribution, "--replicas", 1)
    expected_records = sort_records(cluster.get_bytes("input"))
    cluster.throttle_workers("20MB/s", [1])
    counters = cluster.run_json("sort", "input", "output", "--exchange", "grouped", "--replicas", 1)["counters"]
    assert counters["merge_groups"] == 1
    assert not {"member_lost", "member_evicted", "buckets_lost"} & set(counters)
    assert_same_records(cluster.get_bytes("output"), expected_records)


def test_two_hop_request_is_direct_if_groups_do_not_fit(start_cluster):
    cluster = start_cluster(nodes=5, disks=2, memory="48MiB")
    cluster.run("generate", "input", "--records", 100_000, "--parity")
    arguments = ["sort", "input", "output", "--parity", "--exchange"]
    assert "too small for merge groups" in cluster.run(*arguments, "grouped", expected_exit_code=EXIT_REFUSED).stderr
    assert "merge_groups" not in cluster.run_json(*arguments, "two-hop")["counters"]
    cluster.run("verify", "output", "--input", "input")
