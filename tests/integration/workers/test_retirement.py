"""A worker that is retired by the runbook takes no records along, and no export loses any."""

import os
import re
import subprocess

import pytest
from harness.api import Api
from harness.exports import add_shared_export_root, get_shared_export_root, list_export_directories, read_latest_export
from harness.program import BINARY, COMMAND_TIMEOUT_SECONDS, EXIT_REFUSED, REPOSITORY
from harness.records import make_records, sort_records
from harness.waiting import wait_until

RECORDS = make_records(30_000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, failure_timeout="2s")
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "sorted")
    return cluster


def list_record_files(cluster):
    return list(cluster.directory.glob("worker-1/disk-*/**/*.dat"))


def run_runbook(cluster):
    """Returns the exit code of the commands in docs/operations.md, for worker-1."""
    guide = (REPOSITORY / "docs" / "operations.md").read_text()
    commands = re.search(r"### Retire a worker.*?```sh\n(.*?)```", guide, re.DOTALL).group(1)
    commands = re.sub(r"ssh .*", f"kill {cluster.get_process('worker', 1)['pid']}", commands)
    script = 'pipesort() { "$BINARY" "$@"; }\n' + commands.replace("node17", "worker-1").replace("sleep 5", "sleep 0.2")
    environment = {**os.environ, "BINARY": BINARY, "PIPESORT_CLUSTER": cluster.client_config}
    return subprocess.run(["sh", "-c", script], env=environment, timeout=COMMAND_TIMEOUT_SECONDS).returncode


def test_runbook_stops_until_the_exports_have_left_the_worker(cluster):
    for directory in ("night", "old/night"):
        cluster.run("export", "sorted", directory)
    assert run_runbook(cluster) == EXIT_REFUSED
    assert "[night, old/night]" in cluster.run("nodes", "retire", "worker-1", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("export", "sorted", "night", "--replace")
    cluster.run("unexport", "old/night")
    assert run_runbook(cluster) == 0
    assert cluster.list_nodes().keys() == {"worker-0", "worker-2"}
    assert list_record_files(cluster) == []
    assert read_latest_export(list_export_directories(cluster, node_pattern="[02]")) == sort_records(RECORDS)


def test_worker_with_an_export_is_neither_drained_nor_removed(cluster):
    cluster.run("export", "sorted", "night")
    cluster.run("nodes", "drain", "worker-1")
    cluster.run("repair")
    assert cluster.list_nodes()["worker-1"]["state"] == "draining"
    wait_until(lambda: cluster.list_nodes()["worker-1"]["remaining_exports"] == ["night"], "the export is listed")
    cluster.kill_workers_and_wait(1)
    assert "[night]" in cluster.run("nodes", "remove", "worker-1", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("nodes", "remove", "worker-1", "--force")


def test_draining_worker_gets_no_new_export(cluster):
    cluster.run("sort", "input", "single", "--replicas", 1)
    cluster.run("nodes", "drain", "worker-1")
    cluster.run("export", "single", "night")
    assert read_latest_export(list_export_directories(cluster, node_pattern="[02]")) == sort_records(RECORDS)


def test_export_on_shared_storage_does_not_keep_a_worker(cluster):
    add_shared_export_root(cluster)
    cluster.stop()
    cluster.start()
    cluster.run("export", "sorted", get_shared_export_root(cluster) / "night")
    assert run_runbook(cluster) == 0
    assert read_latest_export([get_shared_export_root(cluster) / "night"]) == sort_records(RECORDS)


def test_worker_is_not_drained_while_a_reader_keeps_its_files(cluster):
    lease_id = Api(cluster).call("POST", "/v1/datasets/sorted/leases")["lease_id"]
    cluster.run("nodes", "drain", "worker-1")
    cluster.run("repair")
    assert list_record_files(cluster) and cluster.list_nodes()["worker-1"]["state"] == "draining"
    retirement = cluster.spawn("nodes", "retire", "worker-1")
    assert any(b"files of [sorted]" in line for line in retirement.process.stderr)
    cluster.restart("coordinator", 0)
    assert retirement.process.poll() is None
    Api(cluster).call("DELETE", f"/v1/leases/{lease_id}")
    retirement.wait()
    assert list_record_files(cluster) == []
