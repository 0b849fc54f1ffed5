"""The leader's memory with the manifests of many nights on 400 machines."""

import re
import subprocess
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator
from harness.backups import run_catalog_command
from harness.program import BINARY
from harness.waiting import wait_until

GENERATOR = Path(BINARY).with_name("catalog_year")
NIGHT_COUNT = 8
# A year then takes 8 GB.
MAX_BYTES_PER_NIGHT = 22_000_000


def read_leader_resident_bytes(cluster):
    status = Path(f"/proc/{cluster.get_process('coordinator', 0)['pid']}/status").read_text()
    return 1024 * int(re.search(r"VmRSS:\s*(\d+)", status)[1])


@pytest.mark.skipif(not GENERATOR.exists(), reason="the target catalog_year has not been built")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leader unpacks all manifests, and keeps them")
def test_old_nights_take_little_memory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    initial_bytes = read_leader_resident_bytes(cluster)
    cluster.kill("coordinator", 0)
    subprocess.run([GENERATOR, str(NIGHT_COUNT), cluster.directory / "credentials", tmp_path / "backup"], check=True)
    configure_coordinator(cluster, catalog_prefix="/nights/")
    run_catalog_command(cluster, "restore", tmp_path / "backup")
    cluster.start_process("coordinator", 0)
    wait_until(lambda: Api(cluster).get_role() == "leader", "the coordinator leads")
    assert len(cluster.list_datasets()) == NIGHT_COUNT
    assert read_leader_resident_bytes(cluster) - initial_bytes < NIGHT_COUNT * MAX_BYTES_PER_NIGHT
