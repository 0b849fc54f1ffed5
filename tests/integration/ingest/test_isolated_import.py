"""An import with parity while one worker is cut off from its peers."""

from contextlib import closing

import pytest
from harness.network import Network
from harness.records import assert_same_records, make_records


@pytest.mark.slow
def test_shared_import_avoids_an_isolated_worker(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, memory="64MiB", failure_timeout="2s")
    root = cluster.directory / "shared"
    root.mkdir()
    for index in range(6):
        (root / f"{index}.dat").write_bytes(make_records(50_000, seed=index))
        cluster.configure("worker", index, import_roots=[str(root)])
    cluster.stop()
    with closing(Network(cluster)) as network:
        cluster.start()
        with network.block(*[link for index in range(1, 6) for link in ((index, 0), (0, index))]):
            cluster.run("import", "input", "--glob", f"{root}/*.dat", "--shared", "--parity")
        cluster.kill_workers_and_wait(0, 1)
        assert_same_records(cluster.get_bytes("input"), b"".join(path.read_bytes() for path in sorted(root.iterdir())))
