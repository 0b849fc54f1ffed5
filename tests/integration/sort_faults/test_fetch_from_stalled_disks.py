"""A sort whose input has one replica on a hung disk, and the other on a stalled disk that works."""

from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(100_000)


def test_sort_reads_a_stalled_disk_instead_of_waiting_for_a_hung_one(start_cluster):
    """The slow disk hangs until it is stalled, and then needs about 1 s for its input."""
    cluster = start_cluster(nodes=4, disks=2, memory="64MiB", disk_bandwidth="1GB/s", seek_time="0s")
    cluster.stop()
    for index in range(4):
        cluster.configure("worker", index, io_timeout="1h")
    cluster.start()
    cluster.put_bytes("input", RECORDS, "--replicas", 2)
    locations = cluster.run_json("manifest", "input")["partitions"][0]["files"][0]["locations"]
    hung_disk, slow_disk = disks = [
        (node_index, disk_index)
        for location in locations for node_index in range(4)
        for disk_index, disk in enumerate(cluster.list_disks(node_index)) if location["path"].startswith(f"{disk}/")
    ]

    def are_disks_stalled():
        nodes = cluster.list_nodes()
        return all(nodes[f"worker-{node}"]["disks"][disk].get("is_stalled") for node, disk in disks)

    try:
        cluster.throttle(*slow_disk, "2MB/s")
        for disk in disks:
            cluster.set_disk_fault(*disk, "hang")
        cluster.run("sort", "input", "output", "--replicas", 2, "--job-id", "sort", "--detach")
        wait_until(are_disks_stalled, "both disks are stalled", timeout_seconds=30)
        cluster.set_disk_fault(*slow_disk, "none")
        end_seconds = cluster.run_json("status", "sort")["elapsed_seconds"] + 30
        status = cluster.wait_for_status(
            "sort", lambda status: status["state"] != "running" or status["elapsed_seconds"] > end_seconds, "30 s pass"
        )
    finally:
        for disk in disks:
            cluster.set_disk_fault(*disk, "none")
    cluster.run("wait", "sort")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
    assert status["state"] == "succeeded", f"the sort has waited in phase={status['phase']}"
