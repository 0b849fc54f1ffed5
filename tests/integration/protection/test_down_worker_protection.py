"""The repair of a dataset with unverified parity of release 0.4.1 while one worker is down."""

import zlib
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.stored_files import get_condition, set_repair_delay
from harness.waiting import wait_until

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "damaged-cluster-0.4.1.tar.xz"
# Its files are on worker 0.
WRONG_PARITY_PARTITION_INDEX = 1


@pytest.fixture
def damaged_cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        yield cluster


def start_without_worker(cluster, node_index):
    """The worker's files are absent until it is down, so that no automatic repair can encode them again."""
    paths = list(cluster.directory.glob(f"worker-{node_index}/disk-*/data/*/*.dat"))
    for path in paths:
        path.rename(path.with_suffix(".absent"))
    cluster.start()
    cluster.configure("coordinator", 0, repair_delay="1h", failure_timeout="3s")
    cluster.restart("coordinator", 0)
    cluster.kill_workers_and_wait(node_index)
    for path in paths:
        path.with_suffix(".absent").rename(path)


def read_files_with_wrong_parity(cluster):
    files = cluster.run_json("manifest", "sorted")["partitions"][WRONG_PARITY_PARTITION_INDEX]["files"]
    paths = [Path(location["path"]) for file in files for location in file["locations"]]
    return {path: zlib.crc32(path.read_bytes()) for path in paths}


def test_rebuild_from_wrong_parity_keeps_the_originals(damaged_cluster):
    cluster = damaged_cluster
    start_without_worker(cluster, 0)
    originals = read_files_with_wrong_parity(cluster)
    cluster.run("repair", expected_exit_code=EXIT_FAILED)
    for path in originals:
        assert list(cluster.directory.glob(f"worker-*/disk-*/data/*/{path.name}")) == [path]
    cluster.start()
    cluster.run("repair", "--scrub")
    assert originals and read_files_with_wrong_parity(cluster) == originals
    assert get_condition(cluster, "sorted") == ("healthy", 2)
    cluster.run("verify", "sorted")
    cluster.kill_workers_and_wait(0, 1)
    cluster.run("verify", "sorted")


def test_dataset_with_wrong_parity_is_unavailable_only_during_the_outage(damaged_cluster):
    cluster = damaged_cluster
    start_without_worker(cluster, 0)
    assert "parity of an earlier release" in cluster.run("repair", expected_exit_code=EXIT_FAILED).stderr
    assert get_condition(cluster, "sorted")[0] == "unavailable"
    cluster.run("nodes", "remove", "worker-0", expected_exit_code=EXIT_REFUSED)
    cluster.start()
    assert get_condition(cluster, "sorted")[0] != "unavailable"
    cluster.run("verify", "sorted")


def test_unverified_parity_that_is_right_replaces_a_dead_worker(damaged_cluster):
    start_without_worker(damaged_cluster, 5)
    damaged_cluster.run("repair")
    assert get_condition(damaged_cluster, "sorted") == ("healthy", 2)
    damaged_cluster.run("verify", "sorted")


def cancel_repair_after_its_rebuild(cluster):
    start_without_worker(cluster, 5)
    cluster.run("repair", "--job-id", "repair", "--detach")
    cluster.wait_for_status("repair", lambda status: "replicas_restored" in status["counters"], "it has rebuilt files")
    cluster.run("cancel", "repair", expected_exit_code=None)


@pytest.mark.xfail(strict=True, reason="files from unverified parity are unreadable until a repair has checked them")
def test_cancelled_repair_leaves_the_dataset_available(damaged_cluster):
    cancel_repair_after_its_rebuild(damaged_cluster)
    assert get_condition(damaged_cluster, "sorted")[0] != "unavailable"


def test_automatic_repair_checks_the_files_of_a_cancelled_repair(damaged_cluster):
    cancel_repair_after_its_rebuild(damaged_cluster)
    set_repair_delay(damaged_cluster, "1s")
    wait_until(lambda: get_condition(damaged_cluster, "sorted") == ("healthy", 2), "the dataset is repaired", 120)
    damaged_cluster.run("verify", "sorted")
