"""An etcd member that is down during a restore cannot bring back the old catalog."""

import shutil

from harness.backups import run_catalog_command
from harness.program import EXIT_REFUSED, EXIT_UNAVAILABLE
from harness.waiting import wait_until


def test_restore_needs_every_member_of_an_empty_etcd_cluster(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, etcd_members=3)
    cluster.run("generate", "data", "--records", 10)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    cluster.stop()

    def start_empty_member(index):
        shutil.rmtree(cluster.directory / f"etcd-{index}" / "data")
        cluster.start_process("etcd", index)

    def try_restore():
        result = run_catalog_command(cluster, "restore", tmp_path / "backup", expected_exit_code=None)
        return result if result.exit_code != EXIT_UNAVAILABLE else None

    start_empty_member(0)
    start_empty_member(1)
    result = wait_until(try_restore, "etcd has a quorum")
    assert result.exit_code == EXIT_REFUSED and "has never started" in result.stderr
    start_empty_member(2)
    wait_until(lambda: (result := try_restore()) and result.exit_code == 0, "the third member has started")
    cluster.start()
    assert "data" in cluster.list_datasets()
