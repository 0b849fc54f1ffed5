"""The resources of a sort of compressible records."""


def test_peak_rss_of_a_compressed_spilling_sort_stays_within_the_memory_setting(start_cluster):
    cluster = start_cluster(nodes=5, disks=4, memory="64MiB", disk_bandwidth="10MB/s", seek_time="0s")
    cluster.run("generate", "input", "--records", 6_000_000, "--distribution", "transactions", "--parity", "--compress")
    status = cluster.run_json("sort", "input", "output", "--exchange", "direct")
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 64 << 20
    cluster.run("verify", "output", "--input", "input")
