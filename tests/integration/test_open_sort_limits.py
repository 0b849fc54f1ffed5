"""The protection and the placement of output."""

from harness.records import make_records

RECORDS = make_records(100_000)


def test_default_merge_keeps_the_rack_protection_of_replicas_on_four_racks(start_cluster):
    cluster = start_cluster(nodes=12, racks=4, disks=1, memory="64MiB")
    cluster.put_bytes("history", RECORDS)
    cluster.run("sort", "history", "history", "--replace")
    assert cluster.list_datasets()["history"]["survives_rack_loss"]


def test_repair_keeps_a_grouped_partition_on_one_worker(start_cluster):
    cluster = start_cluster(nodes=5, disks=4, memory="64MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 1_000_000)
    cluster.run("sort", "input", "output", "--group-prefix", 1)
    cluster.kill_workers_and_wait(1, 2)
    cluster.run("rm", "input")
    cluster.run("repair")
    for partition in cluster.run_json("manifest", "output")["partitions"]:
        assert len({file["locations"][0]["worker"] for file in partition["files"]}) == 1
