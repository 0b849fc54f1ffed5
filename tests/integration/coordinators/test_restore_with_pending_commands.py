"""A worker registers with a restored catalog while a frozen disk holds up the deletions of the previous one."""

import pytest
from harness.api import configure_coordinator
from harness.backups import run_catalog_command
from harness.disk_images import use_disk_images
from harness.records import make_records
from harness.stored_files import get_condition
from harness.waiting import wait_until

RECORDS = make_records(1000)


@pytest.mark.parametrize("is_thawed", [True, False])
def test_dataset_that_is_deleted_after_the_registration_becomes_unavailable(start_cluster, tmp_path, is_thawed):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("worker", 0, io_timeout="10m")
    with use_disk_images(cluster, cluster.list_disks(0)) as (image,):
        for name in ("first", "second", "kept"):
            cluster.put_bytes(name, RECORDS)
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        image.freeze()
        # The disk's thread blocks in the first removal, so the second dataset stays in the inventory.
        for name in ("first", "second"):
            cluster.run("rm", name)
        # The worker gets this listing task after both commands.
        assert "absent" in cluster.run("import", "raw", "--glob", "absent", expected_exit_code=None).stderr
        cluster.kill("coordinator", 0)
        configure_coordinator(cluster, catalog_prefix="/restored/")
        run_catalog_command(cluster, "restore", tmp_path / "backup")
        # `cluster start` would write to the frozen disk.
        cluster.start_process("coordinator", 0)
        wait_until(lambda: cluster.list_nodes()["worker-0"].get("process_id"), "the worker has registered")
        if not is_thawed:
            wait_until(lambda: get_condition(cluster, "second")[0] == "unavailable", "the pending deletion counts")
        image.thaw()
        wait_until(lambda: get_condition(cluster, "second")[0] == "unavailable", "the leader knows of the deletion")
        wait_until(lambda: get_condition(cluster, "kept")[0] == "healthy", "the other dataset is healthy")
        assert cluster.get_bytes("kept") == RECORDS
