"""The catalog, disks and local cluster files that release 0.2.0 wrote open whole.

With that release as PIPESORT_BINARY, this command writes the archive:
`PYTHONPATH=bench python3 tests/integration/operations/test_upgrade.py`
"""

import tempfile
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster, write_cluster_archive
from harness.cluster import Cluster
from harness.program import EXIT_REFUSED
from harness.records import assert_same_records, compute_checksum, sort_records

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "cluster-0.2.0.tar.xz"
RECORD_SIZE = 1000
RECORDS = b"".join(b"%010d%-989d\n" % (index * 7919 % 1000, index) for index in range(8000))
SORTED_RECORDS = sort_records(RECORDS, RECORD_SIZE)
CONTENTS = {"uploaded": RECORDS, "sorted": SORTED_RECORDS, "imported": RECORDS[:100 * RECORD_SIZE]}


def write_archive():
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-")).start(nodes=3, disks=2, memory="64MiB")
    cluster.put_bytes("uploaded", RECORDS, "--record-size", RECORD_SIZE)
    cluster.run("sort", "uploaded", "sorted", "--job-id", "nightly")
    cluster.write_import_file(0, 0, "part", CONTENTS["imported"])
    cluster.run("import", "imported", "--glob", "part", "--record-size", RECORD_SIZE, "--replicas", 3)
    cluster.run("export", "imported", "night")
    cluster.run("generate", "removed", "--records", 10)
    cluster.run("rm", "removed")
    cluster.run("calibrate")
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.fixture
def cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        yield cluster.start()


def assert_datasets_are_whole(cluster):
    for name, content in CONTENTS.items():
        assert_same_records(cluster.get_bytes(name), content, RECORD_SIZE)
        assert cluster.run_json("verify", name)["checksum"] == compute_checksum(content, RECORD_SIZE)


@pytest.mark.core
def test_datasets_jobs_and_exports_of_the_previous_release_stay_usable(cluster):
    datasets = cluster.list_datasets()
    assert datasets.keys() == CONTENTS.keys()
    for name in ("uploaded", "sorted"):
        assert (datasets[name]["health"], datasets[name]["tolerated_loss_count"]) == ("healthy", 1)
    assert len(cluster.run_json("manifest", "sorted")["partitions"][0]["stripe_file_indexes"]) > 1
    assert_datasets_are_whole(cluster)
    key_range = ["--from-key", b"0000000100".hex(), "--to-key", b"0000000700".hex()]
    assert cluster.get_bytes("sorted", *key_range) == SORTED_RECORDS[800 * RECORD_SIZE:5600 * RECORD_SIZE]
    assert cluster.run_json("status", "nightly")["checksum"] == compute_checksum(RECORDS, RECORD_SIZE)
    cluster.run("export", "sorted", "night", expected_exit_code=EXIT_REFUSED)

    cluster.run("sort", "sorted", "protected", "--parity")
    # The imported file has moved with the archive, so its replica is lost.
    assert cluster.run_json("repair", "--scrub")["counters"]["replicas_restored"] == 1
    cluster.stop()
    cluster.start()
    assert {dataset["health"] for dataset in cluster.list_datasets().values()} == {"healthy"}
    cluster.kill("worker", 1)
    for name, content in {**CONTENTS, "protected": SORTED_RECORDS}.items():
        assert_same_records(cluster.get_bytes(name), content, RECORD_SIZE)


if __name__ == "__main__":
    write_archive()
