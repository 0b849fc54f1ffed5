"""A limit that is too low for the cluster's size is refused with the value that is needed."""

import re
import resource
from pathlib import Path

import pytest
from harness.program import EXIT_REFUSED, run_pipesort
from harness.records import assert_same_records, make_records, sort_records


def test_sort_names_the_descriptor_count_that_its_members_need(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.put_bytes("input", make_records(1000), "--replicas", 1)
    resource.prlimit(cluster.get_process("worker", 0)["pid"], resource.RLIMIT_NOFILE, (260, 260))
    stderr = cluster.run("sort", "input", "output", expected_exit_code=EXIT_REFUSED).stderr
    assert "worker-0" in stderr
    assert "the limit on open files is 260, but 262 are needed" in stderr


def test_sort_succeeds_with_the_memory_that_its_refusal_names(start_cluster):
    record_size = 1 << 20
    data = make_records(20, record_size=record_size)
    small_cluster = start_cluster(nodes=8, disks=1, memory="48MiB")
    small_cluster.put_bytes("input", data, "--record-size", record_size)
    stderr = small_cluster.run("sort", "input", "output", expected_exit_code=EXIT_REFUSED).stderr
    required_bytes = re.search(r"at least (\d+) bytes are needed", stderr)[1]

    cluster = start_cluster(nodes=8, disks=1, memory=required_bytes)
    cluster.put_bytes("input", data, "--record-size", record_size)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(data, record_size=record_size), record_size)


def test_peak_rss_of_a_spilling_sort_stays_within_the_memory_setting(start_cluster):
    cluster = start_cluster(nodes=3, disks=2, memory="64MiB", tls=True)
    cluster.run("generate", "input", "--records", 3_000_000, "--replicas", 2)
    status = cluster.run_json("sort", "input", "output", "--replicas", 2)
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 64 << 20


def test_memory_that_is_too_little_for_the_disks_is_refused(start_cluster):
    cluster = start_cluster(nodes=1, disks=16, memory="54MiB")
    cluster.kill("worker", 0)
    cluster.configure("worker", 0, memory="53MiB")
    result = run_pipesort("worker", "--config", cluster.get_process("worker", 0)["config"], expected_exit_code=2)
    assert "must be at least 54MiB for disk_count=16" in result.stderr


def test_threads_of_a_worker_share_two_malloc_arenas(start_cluster):
    cluster = start_cluster(nodes=1, disks=4, memory="64MiB")
    cluster.run("generate", "input", "--records", 10_000)
    cluster.run("sort", "input", "output")
    maps = Path(f"/proc/{cluster.get_process('worker', 0)['pid']}/maps").read_text()
    # Each arena but the main one is an aligned range of 64 MiB, whose unused end is inaccessible.
    ranges = re.findall(r"(?m)^(\w+)-\w+ rw-p .*\n\w+-(\w+) ---p", maps)
    assert sum(int(start, 16) % 2**26 == 0 and int(end, 16) - int(start, 16) == 2**26 for start, end in ranges) <= 1


@pytest.mark.parametrize("memory_mib, disk_count", [(48, 4), (54, 16), (64, 4), (96, 32)])
def test_peak_rss_allows_for_the_number_of_disks(start_cluster, memory_mib, disk_count):
    cluster = start_cluster(nodes=5, disks=disk_count, memory=f"{memory_mib}MiB", tls=True)
    cluster.run("generate", "input", "--records", 62_500 * memory_mib)
    status = cluster.run_json("sort", "input", "output")
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= memory_mib << 20


def test_peak_rss_of_the_smallest_worker_allows_for_readers_beside_sorts(start_cluster):
    cluster = start_cluster(nodes=7, racks=2, disks=4, memory="48MiB", threads=4, tls=True)
    cluster.run("generate", "history", "--records", 1_000_000)
    cluster.run("generate", "small", "--records", 50_000)
    for protection in 3 * [["--parity"], ["--replicas", 2]]:
        commands = [["sort", "history", "output", "--replace", *protection], ["get", "history", "/dev/null"],
                    ["verify", "small"], ["sort", "small", "small", "--replace"]]
        for client in [cluster.spawn(*command) for command in commands]:
            client.wait()
    status = cluster.run_json("sort", "history", "output", "--replace")
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 48 << 20


def test_peak_rss_excludes_the_process_that_started_the_worker(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, memory="64MiB", failure_timeout="2s")
    parent_memory = b"x" * (256 << 20)
    cluster.kill_workers_and_wait(0)
    cluster.start_process("worker", 0)
    cluster.start()
    [node] = cluster.run_json("generate", "input", "--records", 1000)["nodes"]
    assert 1 << 20 < node["peak_rss_bytes"] < len(parent_memory)
