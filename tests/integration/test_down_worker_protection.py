"""The protection of datasets while one worker is down."""

import time
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster
from harness.program import EXIT_FAILED
from harness.records import make_records

ARCHIVE_PATH = Path(__file__).parent / "data" / "damaged-cluster-0.4.1.tar.xz"
DELETION_WAIT_SECONDS = 5


@pytest.fixture
def damaged_cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        cluster.start()
        cluster.configure("coordinator", 0, repair_delay="1h", failure_timeout="3s")
        cluster.restart("coordinator", 0)
        yield cluster


def repair_during_outage(cluster):
    """Rebuilds the files of worker 0 from wrong parity, and restarts it. Returns the paths of its originals."""
    partitions = cluster.run_json("manifest", "sorted")["partitions"]
    paths = [Path(file["locations"][0]["path"]) for partition in partitions for file in partition["files"]]
    cluster.kill_workers_and_wait(0)
    cluster.run("repair", expected_exit_code=EXIT_FAILED)
    cluster.start()
    cluster.run("repair", "--scrub", expected_exit_code=None)
    return [path for path in paths if "worker-0" in path.parts]


def test_rebuild_from_wrong_parity_keeps_the_originals(damaged_cluster):
    paths = repair_during_outage(damaged_cluster)
    time.sleep(DELETION_WAIT_SECONDS)
    assert paths and all(path.exists() for path in paths)


@pytest.mark.xfail(strict=True, reason="no repair lists the originals again")
def test_originals_replace_the_files_from_wrong_parity(damaged_cluster):
    repair_during_outage(damaged_cluster)
    damaged_cluster.run("verify", "sorted")


@pytest.mark.xfail(strict=False, reason="only the live workers count for the rack protection of a replacement")
def test_replacement_keeps_rack_protection(start_cluster):
    cluster = start_cluster(nodes=17, racks=8, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("history", make_records(100_000))
    cluster.kill_workers_and_wait(5)
    cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace", expected_exit_code=None)
    assert cluster.list_datasets()["history"]["survives_rack_loss"]
