"""A job is admitted on the space that is free after the writes of earlier jobs."""

import shutil

from harness.records import make_records
from harness.small_disks import resize_disk, use_small_disks
from harness.waiting import wait_until

WORKER_COUNT = 6


def test_job_behind_a_put_with_parity_is_refused_or_succeeds(start_cluster, tmp_path):
    """Each worker has 100 MB, of which the put takes at least 30 MB, and the job needs 80 MB."""
    upload = tmp_path / "upload"
    upload.write_bytes(make_records(100_000) * 18)
    # Workers send a periodic heartbeat once a minute.
    with use_small_disks(start_cluster(nodes=WORKER_COUNT, disks=1, memory="64MiB", failure_timeout="10m")) as cluster:
        cluster.stop()
        for index in range(WORKER_COUNT):
            [disk] = cluster.list_disks(index)
            resize_disk(disk, shutil.disk_usage(disk).used + 100_000_000)
        cluster.start()
        cluster.throttle_workers("100kB/s")
        put = cluster.spawn("put", "first", upload, "--parity", "--job-id", "load")
        wait_until(lambda: cluster.run_json("status", "load", expected_exit_code=None).get("phase") == "upload",
                   "the put has its reservation")
        cluster.run("generate", "second", "--records", 4_800_000, "--replicas", 1, "--job-id", "second",
                    "--priority", 9, "--detach")
        cluster.throttle_workers("1GB/s")
        put.wait()
        status = cluster.run_json("wait", "second", expected_exit_code=None)
        assert status["state"] == "succeeded" or "generate" not in status.get("phases", {})
