"""The parity, typed keys, backups and exports that each release since 0.3.0 has written open whole.

With such a release as PIPESORT_BINARY, this command writes its archive:
`PYTHONPATH=bench:tests/integration python3 tests/integration/operations/test_parity_upgrade.py`
"""

import tempfile
from pathlib import Path

import pytest
from harness.archives import use_archived_cluster, write_cluster_archive
from harness.backups import restore_under_new_prefix, run_catalog_command
from harness.cluster import MEMORY_DIRECTORY, Cluster
from harness.exports import list_export_directories, read_export
from harness.mounts import mount_cluster, read_partitions, requires_fuse
from harness.program import run_pipesort
from harness.records import assert_same_records

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
RECORD_SIZE = 1000
AMOUNTS = [index * 7919 % 1000 - 500 for index in range(4000)]
RECORD_LIST = [b"%-10d%-989d\n" % (amount, index) for index, amount in enumerate(AMOUNTS)]
SORTED_RECORD_LIST = sorted(RECORD_LIST, key=lambda record: int(record[:10]))
CONTENTS = {"uploaded": b"".join(RECORD_LIST), "sorted": b"".join(SORTED_RECORD_LIST)}


def write_archive():
    release = run_pipesort("--version").stdout.decode().split()[1]
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-", dir=MEMORY_DIRECTORY))
    cluster.start(nodes=5, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.put_bytes("uploaded", CONTENTS["uploaded"], "--record-size", RECORD_SIZE, "--parity")
    cluster.run("sort", "uploaded", "sorted", "--key", "0:10:decimal", "--parity")
    cluster.run("export", "sorted", "night")
    run_catalog_command(cluster, "backup", cluster.directory / "backup")
    write_cluster_archive(cluster, DATA_DIRECTORY / f"parity-{release}.tar.xz")


@pytest.fixture(params=["0.3.0", "0.4.0", "0.5.0"])
def cluster(request, tmp_path):
    with use_archived_cluster(DATA_DIRECTORY / f"parity-{request.param}.tar.xz", tmp_path) as cluster:
        yield cluster.start()


def test_restored_backup_has_the_datasets_and_the_export(cluster):
    restore_under_new_prefix(cluster, cluster.directory / "backup")
    cluster.run("repair", "--scrub")
    assert {name: dataset["health"] for name, dataset in cluster.list_datasets().items()} == dict.fromkeys(
        CONTENTS, "healthy"
    )
    cluster.run("verify", "sorted", "--input", "uploaded")
    assert cluster.get_bytes("sorted", "--from", "0") == b"".join(SORTED_RECORD_LIST[2000:])
    assert_same_records(read_export(list_export_directories(cluster)), CONTENTS["sorted"], RECORD_SIZE)
    cluster.run("export", "uploaded", "night", "--replace")
    assert_same_records(read_export(list_export_directories(cluster)), CONTENTS["uploaded"], RECORD_SIZE)


@requires_fuse
def test_get_and_mount_rebuild_two_workers_from_the_stored_parity(cluster, tmp_path):
    cluster.kill_workers_and_wait(1, 3)
    with mount_cluster(cluster, tmp_path / "mount") as directory:
        for name, content in CONTENTS.items():
            assert_same_records(cluster.get_bytes(name), content, RECORD_SIZE)
            assert_same_records(read_partitions(directory / name), content, RECORD_SIZE)


if __name__ == "__main__":
    write_archive()
