"""Merge groups follow the racks."""

from harness.waiting import wait_until


def test_merge_round_passes_no_uplink(start_cluster):
    cluster = start_cluster(nodes=9, racks=2, uplink_bandwidth="20MB/s", disks=1, memory="64MiB")
    input_bytes = 90_000_000
    cluster.run("generate", "input", "--records", input_bytes // 100, "--replicas", 1)

    def sum_uplink_bytes():
        return sum(node["usage"]["uplink_bytes_sent"] for node in cluster.list_nodes().values())

    initial_bytes = sum_uplink_bytes()
    cluster.run("sort", "input", "output", "--replicas", 1, "--exchange", "grouped")
    cluster.run("verify", "output", "--input", "input")
    # Half of the records belong to another rack, and each has an ordinal.
    wait_until(lambda: sum_uplink_bytes() - initial_bytes > 0.45 * input_bytes, "the workers report their traffic")
    assert sum_uplink_bytes() - initial_bytes < 0.65 * input_bytes
