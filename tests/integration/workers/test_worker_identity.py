"""The leader knows every worker, and which process has its name, also after a failover or a restore."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.api import Api
from harness.program import BINARY, EXIT_FAILED
from harness.records import make_records
from harness.waiting import wait_until

RECORDS = make_records(1000)


@pytest.mark.parametrize("shared_property", ["address", "disk"])
def test_replaced_machine_does_not_displace_its_replacement(start_cluster, shared_property):
    cluster = start_cluster(nodes=1, disks=1, failure_timeout="60s")
    worker = cluster.get_process("worker", 0)
    cluster.kill("worker", 0)
    old_directory = shutil.copytree(Path(worker["config"]).parent, cluster.directory / "old-machine")
    address_lines = 'listen_address = "127.0.0.1:0"'
    if shared_property == "address":
        address_lines += f'\nadvertised_address = "{worker["address"]}"'
        shutil.rmtree(cluster.list_disks(0)[0])
    cluster.start()
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    config_path = old_directory / "worker.toml"
    config_path.write_text(re.sub(r"(?m)^listen_address = .*$", address_lines, config_path.read_text()))
    coordinator_log = Path(cluster.get_process("coordinator", 0)["log"])

    def wait_for_answer(log_size):
        pattern = re.compile("connection_rejected|worker_registered|worker_restarted")
        return wait_until(lambda: pattern.search(coordinator_log.read_text(), log_size), "the old machine registers")[0]

    log_size = len(coordinator_log.read_text())
    with (old_directory / "worker.log").open("w") as log:
        process = subprocess.Popen([BINARY, "worker", "--config", config_path], stderr=log)
    try:
        assert wait_for_answer(log_size) == "connection_rejected"
        # The first job makes the replacement send a heartbeat, and the second commits the worker's record.
        for name in ("first", "second"):
            cluster.run("import", name, "--glob", "part-*", "--expect-records", 1000)

        # The old machine is the first to find the next leader.
        cluster.pause("worker", 0)
        cluster.kill("coordinator", 0)
        log_size = len(coordinator_log.read_text())
        cluster.start_process("coordinator", 0)
        answer = wait_for_answer(log_size)
        cluster.resume("worker", 0)
        assert answer == "connection_rejected"
        assert cluster.get_bytes("first") == RECORDS
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("has_same_address", [False, True])
def test_import_needs_a_confirmation_after_another_machine_has_taken_a_name(start_cluster, has_same_address):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    disk = cluster.list_disks(1)[0]
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    arguments = ["import", "raw", "--glob", "part-*", "--replace"]

    def remove_disk(name):
        cluster.kill_workers_and_wait(1)
        return shutil.move(disk.resolve(), cluster.directory / name)

    def start_worker():
        (disk / "import").mkdir(parents=True, exist_ok=True)
        cluster.start_process("worker", 1)
        wait_until(lambda: cluster.list_nodes()["worker-1"]["state"] == "up", "worker-1 is up")

    # Empty disks at the same address need no confirmation.
    old_disk = remove_disk("old-disk")
    start_worker()
    cluster.write_import_file(1, 0, "part-1", RECORDS)
    assert int(cluster.run_json(*arguments)["record_count"]) == 2000

    remove_disk("disk-with-input")
    if has_same_address:
        shutil.move(old_disk, disk.resolve())
    else:
        address = cluster.get_process("worker", 1)["address"]
        cluster.configure("worker", 1, listen_address="127.0.0.2:" + address.rpartition(":")[2])
    start_worker()
    assert "nodes undrain worker-1" in cluster.run(*arguments, expected_exit_code=EXIT_FAILED).stderr
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    wait_until(lambda: all(node["state"] == "up" for node in cluster.list_nodes().values()), "the workers are up")
    assert "nodes undrain worker-1" in cluster.run(*arguments, expected_exit_code=EXIT_FAILED).stderr
    cluster.run(*arguments, "--expect-files", 1)
    cluster.run("nodes", "undrain", "worker-1")
    cluster.run(*arguments)


def test_new_leader_knows_a_worker_that_has_just_been_listed(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    api = Api(cluster)

    def restart_coordinator():
        cluster.kill("coordinator", 0)
        cluster.kill("worker", 0)
        cluster.start_process("coordinator", 0)
        wait_until(lambda: api.get_role() == "leader", "the coordinator leads")

    cluster.configure("coordinator", 0, catalog_prefix="/empty/")
    restart_coordinator()
    (cluster.list_disks(0)[0] / "leader.json").unlink()
    cluster.start_process("worker", 0)
    wait_until(lambda: api.call("GET", "/v1/nodes")["nodes"], "the worker is listed")
    restart_coordinator()
    assert cluster.list_nodes().keys() == {"worker-0"}
