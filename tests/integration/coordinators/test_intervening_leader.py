"""A term of another catalog or release does not cost the current catalog its workers or its tokens."""

import json
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator
from harness.backups import run_catalog_command
from harness.records import make_records
from harness.waiting import wait_until

RECORDS = make_records(10_000)


def restart_under_prefix(cluster, prefix, backup_path=None):
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix=prefix)
    if backup_path:
        run_catalog_command(cluster, "restore", backup_path)
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")


def read_catalog_id(cluster, index):
    return json.loads((cluster.list_disks(index)[0] / "leader.json").read_text())["catalog_id"]


@pytest.mark.parametrize("is_restored", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a catalog that began empty has no time of a restore"))])
def test_new_worker_returns_from_an_earlier_restored_catalog(start_cluster, tmp_path, is_restored):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    wait_until((cluster.list_disks(1)[0] / "leader.json").exists, "the leader is stored")
    original_id = read_catalog_id(cluster, 1)
    cluster.kill_workers_and_wait(1)
    cluster.run("nodes", "remove", "worker-1")
    cluster.put_bytes("data", RECORDS)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    restart_under_prefix(cluster, "/first/", tmp_path / "backup")
    restart_under_prefix(cluster, "/second/", tmp_path / "backup" if is_restored else None)
    cluster.start()
    cluster.put_bytes("later", RECORDS, "--replicas", 1)
    wait_until(lambda: read_catalog_id(cluster, 1) != original_id, "worker-1 has joined the current catalog")
    current_id = read_catalog_id(cluster, 1)
    cluster.kill_workers_and_wait(1)
    restart_under_prefix(cluster, "/first/")
    cluster.start_process("worker", 1)
    wait_until(lambda: read_catalog_id(cluster, 1) != current_id, "worker-1 has joined the earlier catalog")
    restart_under_prefix(cluster, "/second/")
    log_path = cluster.directory / "worker-1" / "worker.log"

    def is_refused():
        return "has left catalog_prefix=/second/" in log_path.read_text()

    wait_until(lambda: is_refused() or read_catalog_id(cluster, 1) == current_id, "the leader has answered worker-1")
    assert not is_refused()
    cluster.start()
    assert cluster.get_bytes("later") == RECORDS


@pytest.mark.parametrize("second_backup", ["second", pytest.param("first", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the clocks order two restores of backups of one catalog"))])
def test_old_prefix_is_refused_after_a_restore_with_a_slower_clock(start_cluster, tmp_path, monkeypatch, second_backup):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    for name, backup, offset in (("first", "first", "+1h"), ("second", second_backup, "+0h")):
        run_catalog_command(cluster, "backup", tmp_path / name)
        cluster.kill("coordinator", 0)
        configure_coordinator(cluster, catalog_prefix=f"/{name}/")
        with monkeypatch.context() as context:
            context.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
            context.setenv("FAKETIME", offset)
            context.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            run_catalog_command(cluster, "restore", tmp_path / backup)
        cluster.start()
        cluster.run("verify", "data")
    restart_under_prefix(cluster, "/first/")
    log_path = cluster.directory / "worker-0" / "worker.log"

    def is_up():
        return cluster.list_nodes()["worker-0"]["state"] == "up"

    wait_until(lambda: is_up() or "has left catalog_prefix=/first/" in log_path.read_text(), "the leader has answered")
    assert not is_up()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leader that etcd has not recorded reveals a snapshot")
def test_upgrade_after_a_rollback_keeps_the_catalog_id(start_cluster):
    """The edit stands for a term of release 0.4.1, which the worker stores and the catalog's header omits."""
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("data", RECORDS)
    cluster.stop()
    path = cluster.list_disks(0)[0] / "leader.json"
    leader = json.loads(path.read_text())
    revision = int(leader["leader_revision"]) + 1
    path.write_text(json.dumps({"format_version": 1, "catalog_id": leader["catalog_id"], "leader_revision": revision}))
    cluster.start()
    assert cluster.get_bytes("data") == RECORDS
    assert read_catalog_id(cluster, 0) == leader["catalog_id"]
