"""A coordinator survives the time in which only some of its credential files have been replaced."""

import shutil
from pathlib import Path

from harness.api import Api, configure_coordinator, wait_for_leader
from harness.program import run_pipesort
from harness.waiting import wait_until


def test_standby_survives_an_election_while_its_key_does_not_match_its_certificate(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    leader_index = wait_for_leader(cluster)
    standby_index = 1 - leader_index
    directory = shutil.copytree(cluster.directory / "credentials", tmp_path / "standby")
    configure_coordinator(cluster, standby_index, credentials_directory=str(directory))
    cluster.restart("coordinator", standby_index)
    standby = Api(cluster, standby_index)
    wait_until(lambda: standby.get_role() and standby.request("GET", "/v1/nodes").status == 200, "it forwards requests")
    run_pipesort("credentials", "create", "--directory", tmp_path / "other")
    shutil.copy(tmp_path / "other" / "key.pem", directory)
    cluster.kill("coordinator", leader_index)
    log_path = Path(cluster.get_process("coordinator", standby_index)["log"])
    wait_until(lambda: "cannot load certificate" in log_path.read_text(), "the standby has won an election")
    shutil.copy(cluster.directory / "credentials" / "key.pem", directory)
    wait_until(lambda: standby.get_role() == "leader", "the standby leads", 30)
    cluster.run("generate", "data", "--records", 1000)
