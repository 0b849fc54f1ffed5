"""Sorts with many threads whose records fit in memory. They use buckets instead of runs, and huge pages on tmpfs."""

import tempfile
from pathlib import Path

import pytest

from harness.cluster import MEMORY_DIRECTORY
from harness.program import run_pipesort
from harness.records import assert_same_records, compute_checksum, make_records_with_ties, sort_records


@pytest.mark.parametrize("node_count", [1, 2])
def test_workers_sort_keys_that_suit_buckets_and_others(start_cluster, node_count):
    cluster = start_cluster(nodes=node_count, disks=1, memory="640MiB", threads=8)
    for seed, distribution in enumerate(["uniform", "gensort-ascii", "sorted", "heavy-keys"]):
        cluster.run(
            "generate", "input", "--records", 1_000_003, "--distribution", distribution, "--seed", seed, "--replace"
        )
        status = cluster.run_json("sort", "input", "output", "--replace", "--replicas", 1)
        assert status["recovery_round_count"] == 0, distribution
        assert_same_records(cluster.get_bytes("output"), sort_records(cluster.get_bytes("input"), 100, ["0:10"]), 100)


@pytest.mark.parametrize("memory, spills", [("1GiB", False), ("210MiB", True)])
def test_sort_file_writes_a_large_output_to_tmpfs(memory, spills):
    data = make_records_with_ties(2_000_003, 100, key=["0:10"], key_count=500_000)
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as directory:
        input_path, output_path = Path(directory, "input"), Path(directory, "output")
        input_path.write_bytes(data)
        options = ["--memory", memory, "--threads", 8, "--json"]
        result = run_pipesort("sort-file", input_path, output_path, *options).parse_json()
        assert_same_records(output_path.read_bytes(), sort_records(data, 100, ["0:10"]), 100)
    assert result["checksum"] == compute_checksum(data, 100)
    assert (result["spilled_bytes"] + result["reread_bytes"] > 0) == spills


@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_lost_worker_costs_one_round_while_the_others_have_buckets(start_cluster, phase):
    cluster = start_cluster(nodes=3, disks=1, memory="256MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 900_000, "--replicas", 2)
    expected = sort_records(cluster.get_bytes("input"))
    cluster.throttle_workers("10MB/s")
    cluster.run("sort", "input", "output", "--job-id", "nightly", "--replicas", 1, "--detach")
    # Output that fits in the write buffers is written in the phase "sync".
    phases = ("merge", "sync") if phase == "merge" else (phase,)
    cluster.wait_for_status("nightly", lambda status: status["phase"] in phases, f"phase={phase}")
    cluster.kill("worker", 1)
    status = cluster.run_json("wait", "nightly", timeout_seconds=90)
    cluster.throttle_workers("1GB/s")
    assert status["recovery_round_count"] == 1
    assert_same_records(cluster.get_bytes("output"), expected)
