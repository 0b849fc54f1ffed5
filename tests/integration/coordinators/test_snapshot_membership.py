"""After an etcd snapshot is restored, an import does not omit a newer worker that is down."""

import shutil

import pytest
from harness.api import Api
from harness.backups import copy_etcd_directory
from harness.records import make_records
from harness.waiting import wait_until


@pytest.mark.parametrize("has_later_job", [False, True])
def test_import_needs_newer_worker(start_cluster, tmp_path, has_later_job):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    cluster.kill_workers_and_wait(1)
    cluster.run("nodes", "remove", "worker-1")
    cluster.put_bytes("earlier", make_records(10))
    copy_etcd_directory(cluster, tmp_path / "etcd")
    cluster.start()
    for index in range(2):
        cluster.write_import_file(index, 0, f"part-{index}", make_records(1000))
    if has_later_job:
        cluster.run("verify", "earlier")
    cluster.kill_workers_and_wait(1)
    wait_until(lambda: "worker-1" in (cluster.list_disks(0)[0] / "leader.json").read_text(), "the names are stored")
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0" / "data")
    shutil.move(tmp_path / "etcd", cluster.directory / "etcd-0" / "data")
    for role in ("etcd", "coordinator", "worker"):
        cluster.start_process(role, 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    wait_until(lambda: cluster.list_nodes()["worker-0"]["state"] == "up", "worker-0 is up")
    invocation = cluster.run("import", "raw", "--glob", "part-*", expected_exit_code=None)
    assert invocation.exit_code == 1 and "worker-1" in invocation.stderr, invocation.stdout
