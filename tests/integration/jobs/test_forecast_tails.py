"""The forecast covers the end of a sort."""

import pytest


@pytest.mark.slow
def test_forecast_counts_the_encoding_that_follows_a_loss(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, disk_bandwidth="1MB/s", failure_timeout="3s")
    cluster.throttle_workers("1GB/s")
    cluster.run("generate", "input", "--records", 500_000, "--replicas", 2)
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "input", "output", "--parity", "--job-id", "sort", "--detach")
    # After a second fault in a small cluster, no round encodes the kept output beside its merge.
    cluster.wait_for_status("sort", lambda status: status["phase"] == "exchange", "it has ranges")
    cluster.restart("worker", 0)
    cluster.wait_for_status(
        "sort", lambda status: status["phase"] in ("recovery_merge", "recovery_sync"), "it has all records"
    )
    cluster.kill("worker", 1)
    cluster.wait_for_status("sort", lambda status: status["phase"] == "encode", "it encodes the kept output again")
    # Each survivor has to read about 8 MB, which now takes 40 s instead of the predicted 12.
    cluster.throttle_workers("200kB/s", node_indexes=[0, 2, 3, 4, 5])
    status = cluster.wait_for_status("sort", lambda status: status["remaining_seconds"] > 18, "the encoding is counted")
    assert status["phase"] == "encode"
