"""A dataset with parity stays readable after two lost or corrupt failure domains, and `repair` protects it again."""

import random
import shutil
import struct
import zlib
from pathlib import Path

import numpy
import pytest
from harness.api import Api
from harness.checksums import compute_block_checksum
from harness.corruption import corrupt_file
from harness.program import EXIT_FAILED, EXIT_UNAVAILABLE
from harness.records import assert_same_records, make_records, sort_records, split_records
from harness.waiting import wait_until

CELL_SIZE = 16384
PARITY_CELL_SIZE = CELL_SIZE + 64
RECORDS = make_records(120_000)
SORTED_RECORDS = sort_records(RECORDS)
DESCENDING_KEY = "0:10:desc"


def start_with_dataset(start_cluster, domains, disks=2):
    """Worker I is in failure domain domains[I]. The dataset "data" has SORTED_RECORDS."""
    cluster = start_cluster(nodes=len(domains), disks=disks, memory="64MiB", failure_timeout="4s")
    if len(set(domains)) < len(domains):
        for index, domain in enumerate(domains):
            cluster.configure("worker", index, failure_domain=f"rack-{domain}")
            cluster.kill("worker", index)
        cluster.start()
    cluster.put_bytes("input", RECORDS, "--replicas", 1)
    cluster.run("sort", "input", "data", "--parity")
    cluster.run("rm", "input")
    assert get_condition(cluster) == ("healthy", 2)
    return cluster


def get_condition(cluster):
    dataset = cluster.list_datasets()["data"]
    return dataset["health"], dataset["tolerated_loss_count"]


def list_stored_files(cluster, pattern="*"):
    dataset_id = cluster.list_datasets()["data"]["dataset_id"]
    return sorted(cluster.directory.glob(f"worker-{pattern}/disk-*/data/{dataset_id}/*.dat"))


def list_manifest_paths(cluster):
    layout = cluster.run_json("manifest", "data")
    files = [file for partition in layout["partitions"] for file in partition["files"]] + layout["parity_files"]
    return sorted(Path(location["path"]) for file in files for location in file["locations"])


def damage_domains(cluster, domains, faults):
    """`faults` has "destroyed" or "corrupt" by domain."""
    for index, domain in enumerate(domains):
        if faults.get(domain) == "corrupt":
            for path in list_stored_files(cluster, index):
                corrupt_file(path)
    destroyed_indexes = [index for index, domain in enumerate(domains) if faults.get(domain) == "destroyed"]
    cluster.kill_workers_and_wait(*destroyed_indexes)


def assert_every_read_is_exact(cluster, generator):
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)
    records = split_records(SORTED_RECORDS)
    for _ in range(3):
        first, end = sorted(generator.sample(range(len(records)), 2))
        keys = ["--from-key", records[first, :10].tobytes().hex(), "--to-key", records[end, :10].tobytes().hex()]
        assert_same_records(cluster.get_bytes("data", *keys), records[first:end].tobytes())

    # A worker reports the corrupt files that these reads found with its next heartbeat.
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the dataset is degraded")
    status = cluster.run_json("sort", "data", "descending", "--key", DESCENDING_KEY, "--replicas", 1)
    assert status["counters"]["input_rebuilt"] > 0
    assert_same_records(cluster.get_bytes("descending"), sort_records(SORTED_RECORDS, key=[DESCENDING_KEY]))
    cluster.run("rm", "descending")

    cluster.run("verify", "data")
    cluster.run("export", "data", "night")
    paths = sorted(cluster.directory.glob("worker-*/disk-*/export/night/part-*"), key=lambda path: path.name)
    assert_same_records(b"".join(path.read_bytes() for path in paths), SORTED_RECORDS)


@pytest.mark.parametrize(
    "seed, node_count, domain_count, fault_kinds",
    [
        pytest.param(1, 5, 5, ("destroyed", "corrupt"), marks=pytest.mark.core),
        (2, 6, 6, ("corrupt", "corrupt")),
        (3, 12, 7, ("destroyed", "destroyed")),
        (4, 18, 18, ("destroyed", "destroyed")),
        (5, 40, 20, ("destroyed", "corrupt")),
    ],
)
def test_two_faulty_domains_lose_nothing_and_repair_restores_full_protection(
    start_cluster, seed, node_count, domain_count, fault_kinds
):
    generator = random.Random(seed)
    domains = [*range(domain_count), *generator.choices(range(domain_count), k=node_count - domain_count)]
    cluster = start_with_dataset(start_cluster, domains, disks=1 if node_count > 16 else 2)
    damaged_indexes = generator.sample(range(domain_count), 5)

    damage_domains(cluster, domains, dict(zip(damaged_indexes, fault_kinds)))
    assert_every_read_is_exact(cluster, generator)
    assert get_condition(cluster)[0] == "degraded"
    cluster.run("repair", "--scrub")
    assert get_condition(cluster) == ("healthy", 2)

    damage_domains(cluster, domains, dict.fromkeys(damaged_indexes[2:4], "destroyed"))
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)

    damage_domains(cluster, domains, {damaged_indexes[4]: "corrupt"})
    read = cluster.run("get", "data", "-", expected_exit_code=None)
    assert read.exit_code in (0, EXIT_FAILED, EXIT_UNAVAILABLE) and SORTED_RECORDS.startswith(read.stdout)
    assert (read.exit_code == 0) == (read.stdout == SORTED_RECORDS)


def test_sort_is_exact_if_it_is_the_first_to_read_two_corrupt_domains(start_cluster):
    domains = range(6)
    cluster = start_with_dataset(start_cluster, domains)
    damage_domains(cluster, domains, {0: "corrupt", 4: "corrupt"})
    assert get_condition(cluster) == ("healthy", 2)
    status = cluster.run_json("sort", "data", "descending", "--key", DESCENDING_KEY, "--replicas", 1)
    assert status["counters"]["bad_replica"] > 0
    assert_same_records(cluster.get_bytes("descending"), sort_records(SORTED_RECORDS, key=[DESCENDING_KEY]))
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the dataset is degraded")


def test_third_loss_makes_the_dataset_unavailable_until_a_worker_returns(start_cluster):
    cluster = start_with_dataset(start_cluster, range(5))
    for index, condition in enumerate([("degraded", 1), ("degraded", 0), ("unavailable", 0)]):
        cluster.kill_workers_and_wait(index)
        assert get_condition(cluster) == condition
        assert Api(cluster).get_metrics()['pipesort_dataset_tolerated_losses{dataset="data"}'] == condition[1]
    assert cluster.run("get", "data", "-", expected_exit_code=EXIT_UNAVAILABLE).stdout == b""
    assert "parity cannot rebuild" in cluster.run("verify", "data", expected_exit_code=EXIT_FAILED).stderr
    assert "no usable replica" in cluster.run("repair", expected_exit_code=EXIT_FAILED).stderr
    cluster.start_process("worker", 1)
    wait_until(lambda: get_condition(cluster)[0] == "degraded", "the worker has returned")
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)


def test_replaced_machine_gets_the_rebuilt_files_and_no_other_file_stays(start_cluster):
    cluster = start_with_dataset(start_cluster, range(6))
    file_names = {path.name for path in list_stored_files(cluster, 2)}
    cluster.kill("worker", 2)
    for disk in cluster.list_disks(2):
        shutil.rmtree(disk / "data")
    cluster.start()
    assert get_condition(cluster) == ("degraded", 1)
    cluster.run("repair")
    assert get_condition(cluster) == ("healthy", 2)
    partition = cluster.run_json("manifest", "data")["partitions"][2]
    locations = [location for file in partition["files"] for location in file["locations"]]
    assert {location["worker"] for location in locations} == {"worker-2"}
    assert {Path(location["path"]).name for location in locations} <= file_names
    partitions = Api(cluster).get_stored_manifest("data")["partitions"]
    index_ids = sorted(index["file"]["id"] for partition in partitions for index in partition["key_indexes"])

    def has_only_listed_files():
        paths, listed_paths = set(list_stored_files(cluster)), set(list_manifest_paths(cluster))
        return listed_paths <= paths and sorted(path.stem for path in paths - listed_paths) == index_ids

    wait_until(has_only_listed_files, "replaced parity and key indexes are deleted")

    paths = list_stored_files(cluster)
    cluster.run("rm", "data")
    wait_until(lambda: not any(path.exists() for path in paths), "data and parity are deleted")


def test_drained_worker_can_be_removed_without_a_loss_of_protection(start_cluster):
    cluster = start_with_dataset(start_cluster, range(6))
    cluster.run("nodes", "drain", "worker-3")
    assert cluster.list_nodes()["worker-3"]["state"] == "draining"
    cluster.run("repair")
    assert b'"worker-3"' not in cluster.run("manifest", "data").stdout
    wait_until(lambda: cluster.list_nodes()["worker-3"]["state"] == "drained", "its exports have been listed")
    wait_until(lambda: not list_stored_files(cluster, 3), "the drained worker's files are deleted")
    cluster.kill_workers_and_wait(3)
    assert get_condition(cluster) == ("healthy", 2)
    cluster.kill_workers_and_wait(0, 4)
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)


def test_sort_rebuilds_the_input_of_a_member_that_it_loses(start_cluster):
    cluster = start_with_dataset(start_cluster, range(6))
    cluster.throttle_workers("300kB/s")
    cluster.run("sort", "data", "descending", "--key", DESCENDING_KEY, "--job-id", "job", "--detach")
    cluster.wait_for_status("job", lambda status: status["phase"] == "exchange", "the exchange has started")
    cluster.kill("worker", 1)
    cluster.throttle_workers("1GB/s")
    assert cluster.run_json("wait", "job")["counters"]["input_rebuilt"] > 0
    assert_same_records(cluster.get_bytes("descending"), sort_records(SORTED_RECORDS, key=[DESCENDING_KEY]))


def falsify_byte(path, offset):
    """Changes a byte of the first block, and the block's checksum with it."""
    old_block = path.read_bytes()[:CELL_SIZE]
    new_block = old_block[:offset] + bytes([old_block[offset] ^ 1]) + old_block[offset + 1:]
    with open(path, "r+b") as file:
        file.write(new_block)
    old_crc, new_crc = (struct.pack("<I", compute_block_checksum(block)) for block in (old_block, new_block))
    checksum_path = path.with_suffix(".crc")
    checksum_path.write_bytes(checksum_path.read_bytes().replace(old_crc, new_crc, 1))


@pytest.mark.core
def test_wrong_parity_byte_reaches_no_reader_and_a_scrub_replaces_it(start_cluster):
    cluster = start_with_dataset(start_cluster, range(5))
    paths = {path.stem: path for path in list_stored_files(cluster)}
    groups = Api(cluster).get_stored_manifest("data")["parity_groups"]
    for group in groups:
        falsify_byte(paths[group["files"][0]["id"]], 7)

    cluster.kill("worker", 0)
    read = cluster.run("get", "data", "-", expected_exit_code=None)
    assert read.exit_code == 0 and "parity_mismatch" in read.stderr
    assert_same_records(read.stdout, SORTED_RECORDS)
    cluster.start()

    assert "wrong_parity_found" not in cluster.run_json("repair")["counters"]
    assert cluster.run_json("repair", "--scrub")["counters"]["wrong_parity_found"] == len(groups)
    assert "wrong_parity_found" not in cluster.run_json("repair", "--scrub")["counters"]
    cluster.kill_workers_and_wait(0, 1)
    assert_same_records(cluster.get_bytes("data"), SORTED_RECORDS)


def multiply_by_two(values):
    return (values << 1) ^ (values >> 7) * numpy.uint8(0x1D)


def test_parity_files_have_the_documented_format(start_cluster):
    cluster = start_with_dataset(start_cluster, range(5))
    contents = {path.stem: path.read_bytes() for path in list_stored_files(cluster)}
    manifest = Api(cluster).get_stored_manifest("data")
    assert manifest["header"]["format_version"] == 3
    unit_size = manifest["header"]["parity_unit_record_count"] * manifest["header"]["record_size"]
    cells_per_row = -(-unit_size // CELL_SIZE)
    encoded_size = 0
    for group in manifest["parity_groups"]:
        for row in range(len(group["columns"][0]["file_numbers"])):
            units = [
                contents[column["file_ids"][number - 1]][column["unit_indexes"][row] * unit_size:][:unit_size]
                if (number := column["file_numbers"][row]) else b""
                for column in group["columns"]
            ]
            encoded_size += sum(map(len, units))
            for start in range(0, max(map(len, units)), CELL_SIZE):
                cells = [unit[start:start + CELL_SIZE] for unit in units]
                p = q = numpy.zeros(CELL_SIZE, numpy.uint8)
                for cell in reversed(cells):
                    values = numpy.frombuffer(cell.ljust(CELL_SIZE, b"\0"), numpy.uint8)
                    p, q = p ^ values, multiply_by_two(q) ^ values
                crcs = b"".join(struct.pack("<I", zlib.crc32(cell)) for cell in cells).ljust(64, b"\0")
                offset = (row * cells_per_row + start // CELL_SIZE) * PARITY_CELL_SIZE
                for file, parity in zip(group["files"], (p, q), strict=True):
                    assert contents[file["id"]][offset:offset + PARITY_CELL_SIZE] == parity.tobytes() + crcs
    assert encoded_size >= len(RECORDS)


@pytest.mark.parametrize(
    "record_size, record_count, route",
    [(13, 3_000_000, "deferred"), (70_001, 700, "grouped"), (1 << 20, 40, "direct"), (100, 3, "direct")],
)
def test_generated_records_of_any_size_are_rebuilt_while_two_workers_are_paused(
    start_cluster, record_size, record_count, route
):
    cluster = start_cluster(nodes=6, disks=2, memory="96MiB", failure_timeout="4s")
    cluster.run("generate", "data", "--records", record_count, "--record-size", record_size, "--parity")
    records = cluster.get_bytes("data")
    for index in (0, 1):
        cluster.pause("worker", index)
    wait_until(lambda: get_condition(cluster) == ("degraded", 0), "the paused workers are down")
    assert_same_records(cluster.get_bytes("data"), records, record_size)
    cluster.run("sort", "data", "sorted", "--exchange", route, "--replicas", 1)
    assert_same_records(cluster.get_bytes("sorted"), sort_records(records, record_size), record_size)
    cluster.run("repair", "--scrub")
    cluster.kill_workers_and_wait(2, 3)
    assert_same_records(cluster.get_bytes("data"), records, record_size)
