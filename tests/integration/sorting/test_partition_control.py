"""sort --group-prefix and --partition-like."""

import numpy
import pytest
from harness.exports import list_export_directories
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_key_arguments, make_records, sort_records, split_records

KEY = ("0:1", "1:9")
GROUPED = [*make_key_arguments(KEY), "--group-prefix", 1]


def make_groups(record_count, groups, seed=0):
    """Returns random records whose first byte is drawn from `groups`."""
    records = split_records(make_records(record_count, seed=seed)).copy()
    records[:, 0] = numpy.random.default_rng(seed).choice(groups, record_count)
    return records.tobytes()


def list_partitions(cluster, name, record_size=100, offset=0):
    """Returns the set of groups, and the set of workers with a first replica, of each partition."""
    return [
        (
            set(cluster.get_bytes(name, "--partition", index)[offset::record_size]),
            {file["locations"][0]["worker"] for file in partition["files"]},
        )
        for index, partition in enumerate(cluster.run("manifest", name).parse_json()["partitions"])
    ]


def assert_groups_are_whole(partitions):
    assert sum(len(groups) for groups, _ in partitions) == len(set().union(*(groups for groups, _ in partitions)))


def test_group_prefix_keeps_a_frequent_group_on_one_worker(cluster):
    data = make_groups(30_000, [100] * 200 + list(range(200)))
    cluster.put_bytes("input", data)
    cluster.run("sort", "input", "divided", *make_key_arguments(KEY))
    assert sum(100 in groups for groups, _ in list_partitions(cluster, "divided")) > 1
    cluster.run("sort", "input", "grouped", *GROUPED)
    partitions = list_partitions(cluster, "grouped")
    assert_groups_are_whole(partitions)
    assert [groups == {100} for groups, _ in partitions] == [False, True, False]
    assert_same_records(cluster.get_bytes("grouped"), sort_records(data))
    assert cluster.run("manifest", "grouped").parse_json()["group_prefix"] == 1

    command = ["sort", "input", "output", *GROUPED, "--partition-like", "divided"]
    assert "sort it with --group-prefix 1" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_equal_values_of_a_typed_field_are_one_group(cluster):
    spellings = [b"+01.0", b"  1.0", b"    1", b"  2.0", b"+0002", b"   -3", b"-03.0"]
    cluster.put_bytes("input", b"".join(spellings[index % 7] + b"%05d" % index for index in range(7000)),
                      "--record-size", 10)
    key = ["--key", "0:5:decimal:desc", "--key", "5:5"]
    cluster.run("sort", "input", "grouped", *key, "--group-prefix", 1)
    cluster.run("sort", "input", "like", *key, "--partition-like", "grouped")
    for name in ("grouped", "like"):
        partitions = cluster.run("manifest", name).parse_json()["partitions"]
        assert [partition["record_count"] for partition in partitions] == [2000, 3000, 2000]


def test_partition_like_aligns_another_record_layout_and_keeps_empty_partitions(cluster):
    cluster.put_bytes("cards", make_groups(30_000, [10, 20, 30]))
    cluster.run("sort", "cards", "reference", *GROUPED)
    reference_workers = [workers for _, workers in list_partitions(cluster, "reference")]
    data = b"".join(bytes([index % 251, 0, [5, 19, 30, 255][index % 4], 0]) for index in range(4000))
    cluster.put_bytes("payments", data, "--record-size", 4, "--record-format", "binary")
    cluster.run("sort", "payments", "joined", "--key", "2:1", "--partition-like", "reference")
    assert list_partitions(cluster, "joined", record_size=4, offset=2) == [
        ({5, 19}, reference_workers[0]),
        (set(), set()),
        ({30, 255}, reference_workers[2]),
    ]

    expected = sort_records(data, 4, ["2:1"])
    assert cluster.get_bytes("joined") == expected
    assert cluster.get_bytes("joined", "--from-key", "13", "--to-key", "ff") == expected[4000:12_000]
    cluster.run("verify", "joined", "--input", "payments")
    cluster.run("repair", "--scrub")
    cluster.run("export", "joined", "joined")
    paths = [path for directory in list_export_directories(cluster, "joined") for path in directory.glob("part-*")]
    assert b"".join(path.read_bytes() for path in sorted(paths, key=lambda path: path.name)) == expected

    # The bounds are those of the first dataset, and not the first keys of the second.
    cluster.put_bytes("all", make_groups(3000, [19, 20, 29, 30]))
    cluster.run("sort", "all", "all", *make_key_arguments(KEY), "--partition-like", "joined", "--replace", "--parity")
    assert list_partitions(cluster, "all") == list(zip([{19}, {20, 29}, {30}], reference_workers))
    cluster.put_bytes("empty", b"")
    cluster.run("sort", "empty", "nothing", *GROUPED, "--partition-like", "reference")
    assert list_partitions(cluster, "nothing") == [(set(), set())] * 3
    cluster.run("verify", "nothing")


def test_unsuitable_requests_are_rejected(cluster):
    cluster.put_bytes("input", make_records(100))
    cluster.run("sort", "input", "reference")
    for options, message in [
        (["--group-prefix", 2], "group_prefix=2 exceeds key_field_count=1"),
        (["--partition-like", "input"], "unsorted or empty"),
        (["--partition-like", "reference", "--key", "0:10:desc"], "has key field 0:10, but this sort has 0:10:desc"),
    ]:
        assert message in cluster.run("sort", "input", "output", *options, expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.core
def test_groups_and_bounds_hold_when_a_worker_is_lost(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB", failure_timeout="3s")
    data = make_groups(60_000, range(12))
    cluster.write_import_file(0, 0, "input", data)
    cluster.run("import", "input", "--glob", "input")

    def sort_and_lose_a_worker(name, *options):
        # The worker would need over a minute to write its output, so its range is lost.
        cluster.throttle(1, 0, "20kB/s")
        cluster.run("sort", "input", name, *GROUPED, *options, "--replicas", 1, "--job-id", name, "--detach")
        cluster.wait_for_status(name, lambda status: status["phase"] in ("merge", "sync"), "the merge has started")
        cluster.kill("worker", 1)
        status = cluster.run_json("wait", name)
        cluster.throttle(1, 0, "1GB/s")
        cluster.start()
        assert status["recovery_round_count"] == 1
        assert_same_records(cluster.get_bytes(name), sort_records(data))
        return status["counters"], list_partitions(cluster, name)

    cluster.run("sort", "input", "reference", *GROUPED)
    counters, partitions = sort_and_lose_a_worker("like", "--partition-like", "reference")
    assert [groups for groups, _ in partitions] == [groups for groups, _ in list_partitions(cluster, "reference")]
    assert "partitions_moved" in counters

    _, recovered_partitions = sort_and_lose_a_worker("recovered")
    assert_groups_are_whole(recovered_partitions)
    assert len(recovered_partitions) == 4
    status = cluster.run_json("sort", "input", "output", *GROUPED, "--partition-like", "recovered")
    assert list_partitions(cluster, "output") == recovered_partitions
    assert status["recovery_round_count"] == 0


def test_group_that_exceeds_the_memory_is_stored_on_all_workers(start_cluster):
    cluster = start_cluster(nodes=4, disks=2, memory="64MiB", disk_bandwidth="8MB/s")
    data = make_groups(600_000, [100] * 98 + [1, 200])
    cluster.put_bytes("input", data, "--replicas", 1)
    status = cluster.run_json("sort", "input", "output", *GROUPED, "--replicas", 1)
    assert status["counters"]["large_partition"] == 1 and status["recovery_round_count"] == 0
    assert "merge_groups" in status["counters"]
    # One worker's disks have to write nearly all of the output.
    assert status["prediction"]["seconds"] > len(data) / 16e6
    assert_groups_are_whole(list_partitions(cluster, "output"))
    assert_same_records(cluster.get_bytes("output"), sort_records(data))
