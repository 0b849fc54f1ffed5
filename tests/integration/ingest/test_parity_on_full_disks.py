"""A load that is admitted on nearly full disks gets all of its parity, although one disk is slow."""

import pytest
from harness.records import make_records
from harness.small_disks import set_free_space, use_small_disks

WORKER_COUNT = 6
RECORDS_PER_WORKER = 600_000
# Each row has four data units and two parity units.
STORED_BYTES_PER_WORKER = RECORDS_PER_WORKER * 100 * 6 / 4


@pytest.mark.parametrize("command", ["import", "generate"])
def test_slow_sender_does_not_make_the_parity_exceed_its_reservation(start_cluster, command):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=1, memory="64MiB", disk_bandwidth="20MB/s")
    with use_small_disks(cluster):
        if command == "import":
            records = make_records(RECORDS_PER_WORKER)
            for worker_index in range(WORKER_COUNT):
                cluster.write_import_file(worker_index, 0, "part", records)
        set_free_space(cluster, 1.15 * STORED_BYTES_PER_WORKER)
        cluster.throttle_workers("6MB/s", [2])
        source = ["--glob", "part"] if command == "import" else ["--records", WORKER_COUNT * RECORDS_PER_WORKER]
        cluster.run(command, "input", *source, "--parity")
        [dataset] = cluster.run_json("ls")["datasets"]
        assert dataset["tolerated_loss_count"] == 2
