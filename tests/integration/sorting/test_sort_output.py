"""The output is byte-identical to an independent stable sort, whatever the keys, layout and cluster."""

import random
import re

import pytest

from harness.program import run_pipesort
from harness.records import (
    assert_same_records,
    compute_checksum,
    make_key_arguments,
    make_records_with_ties,
    sort_records,
)

SMALL_MEMORY = "64MiB"
SMALL_MEMORY_BYTES = 64 << 20


def list_distributions():
    help_text = run_pipesort("generate", "--help").stdout.decode()
    return re.search(r"One of (.*) \(default", help_text).group(1).split(", ")


def assert_sorts_correctly(cluster, input_data, record_size=100, key=("0:10",), exchange="auto"):
    status = cluster.run_json("sort", "input", "output", "--replace", "--exchange", exchange, *make_key_arguments(key))
    assert ("merge_groups" in status["counters"]) == (exchange != "auto")
    assert_same_records(cluster.get_bytes("output"), sort_records(input_data, record_size, key), record_size)
    assert status["record_count"] == len(input_data) // record_size
    assert status["checksum"] == compute_checksum(input_data, record_size)
    assert status["recovery_round_count"] == 0
    cluster.run("verify", "output", "--input", "input")
    return status


def test_help_lists_the_documented_distributions():
    documented = "uniform gensort gensort-ascii gensort-skewed heavy-keys zipf all-equal sorted reversed payments"
    assert set(documented.split()) <= set(list_distributions())


@pytest.mark.parametrize(
    "node_count, exchange", [(1, "auto"), (3, "auto"), (8, "auto"), (1, "grouped"), (7, "two-hop")]
)
def test_every_distribution(start_cluster, node_count, exchange):
    cluster = start_cluster(nodes=node_count, disks=2, memory=SMALL_MEMORY)
    for seed, distribution in enumerate(list_distributions()):
        print(f"distribution={distribution} seed={seed}")
        cluster.run(
            "generate", "input", "--records", 200_003, "--distribution", distribution, "--seed", seed, "--replace"
        )
        assert_sorts_correctly(cluster, cluster.get_bytes("input"), exchange=exchange)


@pytest.mark.parametrize(
    "node_count, distribution, data_to_memory_ratio",
    [
        (1, "uniform", 6),
        (1, "payments", 6),
        pytest.param(2, "zipf", 1.5, marks=pytest.mark.core),
        (3, "heavy-keys", 3),
        (3, "all-equal", 3),
        (3, "reversed", 3),
        (8, "gensort-skewed", 1.5),
    ],
)
def test_data_larger_than_memory(start_cluster, node_count, distribution, data_to_memory_ratio):
    cluster = start_cluster(nodes=node_count, memory=SMALL_MEMORY)
    record_count = int(node_count * data_to_memory_ratio * SMALL_MEMORY_BYTES / 100)
    cluster.run("generate", "input", "--records", record_count, "--distribution", distribution, "--replicas", 1)
    status = assert_sorts_correctly(cluster, cluster.get_bytes("input"))
    assert len(status["nodes"]) == node_count
    for node in status["nodes"]:
        assert node["run_count"] >= 2
        assert node["spilled_bytes"] > 0
        assert node["output_record_count"] <= 1.1 * record_count / node_count


def draw_key(generator, record_size):
    key = []
    for _ in range(generator.choice([1, 1, 2, 3])):
        length = min(record_size, generator.choice([1, 2, 8, 10, 11, 16, 17, 40, 300, record_size]))
        key.append(f"{generator.randint(0, record_size - length)}:{length}{generator.choice(['', '', ':desc'])}")
    return key


def import_with_random_layout(cluster, generator, data, record_size, node_count, disk_count):
    """Cuts `data` into files of random sizes, some empty, and spreads them unevenly in input order."""
    record_count = len(data) // record_size
    file_count = generator.choice([1, 2, 7, 40])
    bounds = [0, *sorted(generator.randint(0, record_count) for _ in range(file_count - 1)), record_count]
    disks = sorted((generator.randrange(node_count), generator.randrange(disk_count)) for _ in range(file_count))
    for index, (node_index, disk_index) in enumerate(disks):
        contents = data[bounds[index] * record_size:bounds[index + 1] * record_size]
        cluster.write_import_file(node_index, disk_index, f"part-{index}", contents)
    options = ["--record-size", record_size, "--expect-files", file_count, "--allow-empty"]
    cluster.run("import", "input", "--glob", "part-*", *options)


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=[pytest.mark.core] * (seed < 3)) for seed in range(24)])
def test_random_formats_layouts_and_memory_limits(start_cluster, seed):
    generator = random.Random(seed)
    record_size = generator.choice([1, 2, 7, 16, 33, 100, 101, 1000, 4096, 4097, 65536, 300_001, 1 << 20])
    key = draw_key(generator, record_size)
    record_count = min(generator.choice([2_000_000, 30_000_000, 120_000_000]) // record_size, 3_000_000)
    node_count, disk_count = generator.choice([1, 2, 3, 5]), generator.choice([1, 2, 4])
    memory = generator.choice([SMALL_MEMORY, "100MB", "256MiB"]) if record_size < 65536 else "256MiB"
    print(f"{record_size=} {key=} {record_count=} {node_count=} {disk_count=} {memory=}")
    cluster = start_cluster(nodes=node_count, disks=disk_count, memory=memory, threads=generator.choice([1, 3]))
    key_count = min(generator.choice([1, 5, 1000, 100_000]), record_count)
    data = make_records_with_ties(record_count, record_size, seed, key, key_count)
    if generator.random() < 0.7:
        import_with_random_layout(cluster, generator, data, record_size, node_count, disk_count)
    else:
        cluster.put_bytes("input", data, "--record-size", record_size)
    assert_sorts_correctly(cluster, data, record_size, key)


def test_sorted_dataset_is_a_valid_input(cluster):
    data = make_records_with_ties(50_000, key=("0:10", "20:4"))
    cluster.put_bytes("unsorted", data)
    cluster.run("sort", "unsorted", "input")
    assert_sorts_correctly(cluster, sort_records(data), key=("20:4:desc",))


@pytest.mark.core
def test_sort_over_tls(start_cluster):
    cluster = start_cluster(nodes=3, tls=True)
    data = make_records_with_ties(100_000)
    cluster.put_bytes("input", data)
    assert_sorts_correctly(cluster, data)


def test_hundred_nodes(start_cluster):
    cluster = start_cluster(nodes=100, disks=1)
    cluster.run("generate", "input", "--records", 2_000_000, "--distribution", "heavy-keys", "--replicas", 1)
    status = assert_sorts_correctly(cluster, cluster.get_bytes("input"))
    assert len(status["nodes"]) == 100
    assert max(node["peak_rss_bytes"] for node in status["nodes"]) <= 256 << 20
