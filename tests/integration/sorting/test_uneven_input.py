"""The plan and the status know where the input lies."""

from harness.records import assert_same_records, make_records, sort_records

DISK_BYTES_PER_SECOND = 40e6


def test_fullest_disk_is_predicted_and_named(start_cluster):
    cluster = start_cluster(nodes=2, disks=3, memory="128MiB", disk_bandwidth="40MB/s", seek_time="1ms")
    large_file, small_file = make_records(900_000, seed=1), make_records(100_000, seed=2)
    cluster.write_import_file(0, 1, "part-0", large_file)
    cluster.write_import_file(1, 0, "part-1", small_file)
    cluster.run("import", "input", "--glob", "part-*")

    prediction = cluster.run_json("sort", "input", "output", "--dry-run")
    assert prediction["bottleneck"].startswith("worker-0 disk 1: holds 90% of the input")
    assert prediction["seconds"] > 0.9 * len(large_file) / DISK_BYTES_PER_SECOND
    status = cluster.run_json("sort", "input", "output")
    assert prediction["bottleneck"] in [event["message"] for event in status["events"]]
    assert_same_records(cluster.get_bytes("output"), sort_records(large_file + small_file))
