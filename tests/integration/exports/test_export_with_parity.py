"""An export rebuilds from parity what it cannot read from another worker."""

from harness.corruption import corrupt_file
from harness.exports import list_export_directories, read_export
from harness.records import assert_same_records, make_records, sort_records


def test_corrupt_file_of_a_worker_that_cannot_write_is_rebuilt(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, memory="48MiB")
    records = make_records(200_000)
    cluster.put_bytes("input", records)
    cluster.run("sort", "input", "output", "--parity")
    dataset_id = cluster.run_json("manifest", "output")["dataset_id"]
    (disk,) = cluster.list_disks(4)
    assert any([corrupt_file(path) for path in disk.glob(f"data/{dataset_id}/*.dat")])
    (disk / "export").rmdir()
    (disk / "export").touch()
    cluster.run("export", "output", "night")
    assert_same_records(read_export(list_export_directories(cluster, node_pattern="[0-3]")), sort_records(records))
