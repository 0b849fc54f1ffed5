"""A dataset that release 0.4.1 has written on two equal racks, one of which has doubled since.

With that release as PIPESORT_BINARY, this command writes the archive:
`PYTHONPATH=bench python3 tests/integration/operations/test_upgrade_racks.py`
"""

import tempfile
from pathlib import Path

from harness.archives import use_archived_cluster, write_cluster_archive
from harness.cluster import MEMORY_DIRECTORY, Cluster

ARCHIVE_PATH = Path(__file__).parents[1] / "data" / "unequal-racks-0.4.1.tar.xz"


def write_archive():
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-", dir=MEMORY_DIRECTORY))
    cluster.start(nodes=6, disks=1, memory="64MiB").stop()
    for index, rack in enumerate("aabbaa"):
        cluster.configure("worker", index, rack=rack)
    cluster.start()
    for index in (4, 5):
        cluster.run("nodes", "drain", f"worker-{index}")
    cluster.put_bytes("history", b"".join(b"%-99d\n" % (index % 100) for index in range(100_000)))
    for index in (4, 5):
        cluster.run("nodes", "undrain", f"worker-{index}")
    write_cluster_archive(cluster, ARCHIVE_PATH)


def test_first_replacement_after_the_upgrade_keeps_rack_protection(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        cluster.start()
        assert cluster.list_datasets()["history"]["survives_rack_loss"]
        cluster.run("sort", "history", "history", "--replace")
        assert cluster.list_datasets()["history"]["survives_rack_loss"]


if __name__ == "__main__":
    write_archive()
