"""A small sort has few members, most of which may be in the rack of its input. Its output still survives a rack."""

import pytest
from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(10_000)


@pytest.mark.parametrize("worker_count, rack_count, protection", [(8, 2, "--replicas=2"), (24, 8, "--parity")])
def test_history_survives_a_rack_directly_after_a_small_merge(start_cluster, worker_count, rack_count, protection):
    cluster = start_cluster(nodes=worker_count, racks=rack_count, disks=1, memory="2GB", failure_timeout="3s")
    rack_indexes = range(0, worker_count, rack_count)
    cluster.put_bytes("first", RECORDS)
    cluster.run("sort", "first", "history", protection)
    for index in rack_indexes:
        cluster.write_import_file(index, 0, "part", RECORDS)
    cluster.run("import", "feed", "--glob", "part")
    # A background repair would then need seconds.
    cluster.throttle_workers("500kB/s")
    cluster.run("sort", "history", "feed", "history", "--replace", protection)
    cluster.kill_workers_and_wait(*rack_indexes)
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS * (1 + len(rack_indexes))))


def test_merge_succeeds_although_a_dead_worker_prevents_parity_across_racks(start_cluster):
    cluster = start_cluster(nodes=17, racks=8, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("history", RECORDS * 10)
    cluster.kill_workers_and_wait(5)
    cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace")
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS * 10))
