"""A generation that has lost its name is checked and repaired as long as a reader or a job holds it."""

from harness.records import assert_same_records, make_records, sort_records

RECORDS = make_records(60_000)


def test_sort_notices_the_return_of_the_root_of_its_removed_input(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, memory="64MiB")
    root = cluster.write_import_file(1, 0, "part", RECORDS).parent
    cluster.run("import", "input", "--glob", "part")
    cluster.throttle_workers("10kB/s")
    cluster.run("generate", "earlier", "--records", 1_000_000, "--job-id", "earlier", "--detach")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    cluster.run("rm", "input")
    root.rename(root.with_name("absent"))
    cluster.run("cancel", "earlier")
    cluster.throttle_workers("1GB/s")
    cluster.wait_for_status("sort", lambda status: "input_wait" in status["counters"], "it waits for its input")
    root.with_name("absent").rename(root)
    cluster.run("wait", "sort")
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))
