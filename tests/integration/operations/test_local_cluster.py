"""cluster start, stop and throttle."""

import shutil
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, run_pipesort
from harness.records import make_records


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes() != b""
    except (FileNotFoundError, ProcessLookupError):
        return False


def list_pids(cluster):
    return {process["name"]: process["pid"] for process in cluster.list_processes()}


def try_start(cluster, *arguments, expected_exit_code):
    return run_pipesort(
        "cluster", "start", "--directory", cluster.directory, *arguments, expected_exit_code=expected_exit_code
    )


def test_process_table_lists_every_process(start_cluster):
    cluster = start_cluster(nodes=2, coordinators=2, etcd_members=3)
    assert [(process["role"], process["index"], len(process["disks"])) for process in cluster.list_processes()] == [
        *[("etcd", index, 0) for index in range(3)],
        *[("coordinator", index, 0) for index in range(2)],
        *[("worker", index, 4) for index in range(2)],
    ]
    assert all(is_alive(pid) for pid in list_pids(cluster).values())
    assert all(process["address"].startswith("127.") for process in cluster.list_processes())
    assert all((disk / "import").is_dir() for disk in cluster.list_disks(1))
    assert stat.S_IMODE((cluster.directory / "credentials").stat().st_mode) == 0o700
    cluster.pause("worker", 0)
    cluster.stop()
    assert not any(is_alive(pid) for pid in list_pids(cluster).values())


@pytest.mark.core
def test_reopening_keeps_datasets_and_settings(start_cluster):
    cluster = start_cluster(nodes=2, memory="100MB")
    data = make_records(1000)
    cluster.put_bytes("kept", data)
    cluster.stop()
    cluster.start()
    assert cluster.get_bytes("kept") == data
    assert [node["hardware"]["memory_bytes"] for node in cluster.list_nodes().values()] == 2 * [100_000_000]


def test_only_dead_processes_are_restarted(start_cluster):
    cluster = start_cluster(nodes=3)
    old_pids = list_pids(cluster)
    cluster.kill("worker", 1)
    cluster.start(nodes=4)
    new_pids = list_pids(cluster)
    assert [name for name, pid in new_pids.items() if pid != old_pids.get(name)] == ["worker-1", "worker-3"]
    assert cluster.list_nodes()["worker-1"]["process_id"] == new_pids["worker-1"]


def test_incompatible_settings_are_refused(start_cluster):
    cluster = start_cluster(nodes=2)
    pids = list_pids(cluster)
    for arguments in (["--nodes", 1], ["--disks", 2], ["--etcd-members", 3], ["--memory", "1GB"]):
        try_start(cluster, *arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert list_pids(cluster) == pids


def test_clusters_start_in_parallel(start_cluster):
    with ThreadPoolExecutor() as executor:
        clusters = list(executor.map(lambda _: start_cluster(nodes=2, disks=1), range(4)))
    for cluster in clusters:
        registered_pids = {name: node["process_id"] for name, node in cluster.list_nodes().items()}
        assert len(registered_pids) == 2 and registered_pids.items() <= list_pids(cluster).items()


def test_failed_start_leaves_no_process(start_cluster):
    cluster = start_cluster(nodes=2)
    cluster.stop()
    host, port = cluster.get_process("worker", 1)["address"].split(":")
    with socket.create_server((host, int(port))):
        message = try_start(cluster, expected_exit_code=EXIT_FAILED).stderr
    assert "worker-1" in message and port in message
    assert not any(is_alive(pid) for pid in list_pids(cluster).values())


def test_stopping_a_copy_spares_the_original(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    for name in ("cluster.toml", "cluster.json"):
        shutil.copy(cluster.directory / name, tmp_path)
    Cluster(tmp_path).stop()
    assert all(is_alive(pid) for pid in list_pids(cluster).values())


@pytest.mark.parametrize("arguments", [[], ["--nodes", 0], ["--nodes", 1, "--memory", "1MiB"]])
def test_invalid_start_creates_nothing(tmp_path, arguments):
    try_start(Cluster(tmp_path / "cluster"), *arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert list(tmp_path.iterdir()) == []


def test_stop_needs_a_cluster_directory(tmp_path):
    run_pipesort("cluster", "stop", "--directory", tmp_path, expected_exit_code=EXIT_INVALID_INPUT)


def test_throttle_slows_a_running_disk(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.throttle(0, 0, "2MB/s")
    status = cluster.run_json("generate", "input", "--records", 40_000)
    assert status["elapsed_seconds"] >= 1.9
    arguments = ["--directory", cluster.directory, "--node", 0, "--disk", 1, "--disk-bandwidth", "1MB/s"]
    run_pipesort("cluster", "throttle", *arguments, expected_exit_code=EXIT_INVALID_INPUT)
