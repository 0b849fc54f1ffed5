"""Lookups through the key index, and `get --keys-from`."""

from collections import defaultdict
from pathlib import Path
from random import Random

import pytest
from harness.clients import NamedClient
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records
from harness.waiting import wait_until

WORKER_COUNT = 6
KEY_PREFIX = b"47Q"


def make_records_by_key(record_count):
    """Most keys have a few records, and three have a twentieth of all each."""
    generator = Random(1)
    records_by_key = defaultdict(bytearray)
    for index in range(record_count):
        number = generator.choice([7, 40_000, 99_999]) if index % 20 < 3 else generator.randrange(100_000)
        key = KEY_PREFIX + b"%07d" % number
        records_by_key[key] += key + b"%89d\n" % index
    return dict(records_by_key)


RECORDS_BY_KEY = make_records_by_key(300_000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, failure_timeout="2s")
    cluster.put_bytes("input", b"".join(RECORDS_BY_KEY.values()))
    cluster.run("sort", "input", "output")
    cluster.run("rm", "input")
    return cluster


def check_lookups(client, seed, key_count=300):
    """The keys are unordered, and some are repeated, absent or heavy."""
    generator = Random(seed)
    keys = [KEY_PREFIX + b"%07d" % generator.randrange(101_000) for _ in range(key_count)]
    keys += [*keys[:5], KEY_PREFIX + b"0040000", min(RECORDS_BY_KEY), max(RECORDS_BY_KEY)]
    invocation = client.run("get", "output", "-", "--keys-from", "-", stdin_bytes=b"\n".join(keys))
    assert_same_records(invocation.stdout, b"".join(RECORDS_BY_KEY.get(key, b"") for key in sorted(set(keys))))
    assert KEY_PREFIX.decode() not in invocation.stderr


def is_index_file(path):
    """The second key of an index follows the first directly."""
    return path.read_bytes()[10:13] == KEY_PREFIX


def list_index_files(cluster):
    """Returns the dataset's files that hold neither records nor parity."""
    layout = cluster.run_json("manifest", "output")
    files = layout["parity_files"] + [file for partition in layout["partitions"] for file in partition["files"]]
    paths = [Path(location["path"]) for file in files for location in file["locations"]]
    stored_paths = cluster.directory.glob(f"worker-*/disk-*/data/{paths[0].parent.name}/*.dat")
    return [path for path in stored_paths if path not in paths and is_index_file(path)]


def count_read_bytes(cluster):
    """Returns the bytes that all disks have read, once two heartbeats of each live worker have passed."""

    def list_usages():
        return [node["usage"] for node in cluster.list_nodes().values() if node["state"] == "up"]

    for _ in range(2):
        earlier = list_usages()
        wait_until(lambda: all(old != new for old, new in zip(earlier, list_usages())), "all workers have reported")
    return sum(disk["bytes_read"] for usage in list_usages() for disk in usage["disks"])


def assert_lookups_use_indexes(cluster, client):
    """A lookup reads about two blocks of 16 KiB, and a binary search a dozen."""
    keys = sorted(RECORDS_BY_KEY)[100::3000]
    earlier_bytes = count_read_bytes(cluster)
    for key in keys:
        assert client.run("get", "output", "-", "--equals", key.decode()).stdout == RECORDS_BY_KEY[key]
    assert count_read_bytes(cluster) - earlier_bytes < len(keys) * 3 * 16384


@pytest.mark.core
def test_named_reader_finds_keys_through_the_index(cluster):
    reader = NamedClient(cluster, "reader", "analyst")
    check_lookups(reader, seed=1, key_count=3000)
    assert_lookups_use_indexes(cluster, reader)
    paths = list_index_files(cluster)
    assert len(paths) == WORKER_COUNT and all(path.stat().st_mode & 0o077 == 0 for path in paths)
    assert not any(KEY_PREFIX in path.read_bytes() for path in cluster.list_logs())
    cluster.run("rm", "output")
    wait_until(lambda: cluster.list_managed_files() == [], "the indexes are deleted with the dataset")


def test_lookups_survive_lost_workers_and_repair_restores_the_index(cluster):
    cluster.kill("worker", 1)
    check_lookups(cluster, seed=2)
    cluster.wait_until_down(1)
    check_lookups(cluster, seed=3)
    assert cluster.run_json("repair")["counters"]["key_indexes_restored"] == 1
    assert_lookups_use_indexes(cluster, cluster)
    for index in (0, 4):
        cluster.kill("worker", index)
    check_lookups(cluster, seed=4)


def test_corrupt_index_gives_no_wrong_answer_and_is_repaired(cluster):
    for path in list_index_files(cluster):
        with path.open("r+b") as file:
            file.write((KEY_PREFIX + b"0099999") * 100)
    check_lookups(cluster, seed=5)
    count_read_bytes(cluster)
    cluster.run("repair")
    assert_lookups_use_indexes(cluster, cluster)


def test_index_that_is_lost_before_the_commit_costs_no_range_and_is_repaired(cluster):
    cluster.put_bytes("input", b"".join(RECORDS_BY_KEY.values()))
    old_paths = set(cluster.list_managed_files())
    # The other workers need about 5 s for their output, and so delay the commit.
    cluster.throttle_workers("500kB/s", range(1, WORKER_COUNT))
    cluster.run("sort", "input", "output", "--replace", "--replicas", 1, "--job-id", "sort", "--detach")

    def list_new_index_files():
        paths = set(cluster.directory.glob("worker-0/disk-*/data/*/*.dat")) - old_paths
        return [path for path in paths if is_index_file(path)]

    for path in wait_until(list_new_index_files, "worker-0 has written its index"):
        path.unlink()
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", "sort")["counters"]
    assert counters["task_retried"] == 1 and "finished_ranges_lost" not in counters
    check_lookups(cluster, seed=7)
    cluster.run("repair")
    assert_lookups_use_indexes(cluster, cluster)


def test_drained_worker_gives_up_its_index(cluster):
    (path,) = [path for path in list_index_files(cluster) if "worker-2" in path.parts]
    cluster.run("nodes", "drain", "worker-2")
    cluster.run("repair")
    wait_until(lambda: not path.exists(), "the drained worker has deleted its index")
    assert_lookups_use_indexes(cluster, cluster)


def test_sort_that_loses_a_worker_in_the_merge_indexes_its_continued_partitions(cluster):
    cluster.put_bytes("input", b"".join(RECORDS_BY_KEY.values()))
    cluster.throttle_workers("2MB/s")
    cluster.run("calibrate")
    cluster.run("sort", "input", "output", "--replace", "--job-id", "sort", "--detach")

    def is_merging(status):
        return status["nodes"] and all(node["output_record_count"] > 10_000 for node in status["nodes"])

    cluster.wait_for_status("sort", is_merging, "all workers have written output")
    cluster.kill_workers_and_wait(3)
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "sort")
    cluster.run("repair")
    check_lookups(cluster, seed=6, key_count=3000)
    assert_lookups_use_indexes(cluster, cluster)


def test_lines_hold_typed_fields_or_hex_and_errors_name_the_line(module_cluster, tmp_path):
    records = [b"%-4s%4d\n" % (name, amount) for name in (b"a b", b"ab", b"c") for amount in (20, 3, -7)]
    module_cluster.put_bytes("input", b"".join(reversed(records)), "--record-size", 9)
    module_cluster.run("sort", "input", "output", "--key", "0:4", "--key", "4:4:decimal:desc")

    def get_keys(text, *options, name="output", **wait_options):
        (tmp_path / "keys").write_bytes(text)
        return module_cluster.run("get", name, "-", "--keys-from", tmp_path / "keys", *options, **wait_options)

    text = b"\xef\xbb\xbfc\t-7.0\r\n\r\na b\r\na b\t3\r\nc\t-7\r\nzz\r\n"
    assert get_keys(text).stdout == b"".join(records[:3] + records[8:])
    assert get_keys(b"61622020\t20202033", "--hex").stdout == records[4]
    assert get_keys(b"").stdout == b""
    for text, options, name, message in [
        (b"ab\nsecret\n", [], "output", "line 2: a value of size=6 does not fit"),
        (b"ab\tsecret\n", [], "output", "line 1: the value for key 4:4:decimal:desc is not a number"),
        (b"ab\n", ["--equals", "c"], "output", "--keys-from excludes --equals"),
        (b"ab\n", [], "input", "is not sorted"),
    ]:
        error = get_keys(text, *options, name=name, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert message in error and "secret" not in error
