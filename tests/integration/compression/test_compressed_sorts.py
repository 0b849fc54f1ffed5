"""The resources of a sort of compressible records."""


def test_peak_rss_of_a_compressed_spilling_sort_stays_within_the_memory_setting(start_cluster):
    cluster = start_cluster(nodes=5, disks=4, memory="64MiB", disk_bandwidth="10MB/s", seek_time="0s")
    cluster.run("generate", "input", "--records", 6_000_000, "--distribution", "transactions", "--parity", "--compress")
    status = cluster.run_json("sort", "input", "output", "--exchange", "direct")
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 64 << 20
    cluster.run("verify", "output", "--input", "input")


def test_buckets_are_compressed_within_the_memory_setting_and_survive_a_lost_worker(start_cluster):
    cluster = start_cluster(nodes=5, disks=2, memory="64MiB", disk_bandwidth="10MB/s", seek_time="0s")
    cluster.run("generate", "input", "--records", 4_000_000, "--distribution", "transactions", "--parity", "--compress")
    # At this rate compression pays even on a busy machine.
    cluster.throttle_workers("2MB/s")
    cluster.run("calibrate")
    cluster.run("sort", "input", "output", "--exchange", "grouped", "--job-id", "grouped", "--detach")
    status = cluster.wait_for_status("grouped", lambda status: status["phase"] == "merge", "the merge round")
    assert 0 < sum(node["spilled_bytes"] for node in status["nodes"]) < 0.6 * 400e6
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 64 << 20
    cluster.kill("worker", 1)
    cluster.throttle_workers("1GB/s")
    assert cluster.run_json("wait", "grouped", timeout_seconds=120)["recovery_round_count"] > 0
    cluster.run("verify", "output", "--input", "input")
