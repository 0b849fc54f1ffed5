"""Partitions, hung disks, corruption, a wrong sample, and the loss of a worker that helps or is helped by another."""

import shutil
from contextlib import ExitStack, closing

import numpy
import pytest
from harness.corruption import corrupt_runs, create_mapped_file
from harness.mounts import mount_bindfs, requires_fuse
from harness.network import COORDINATORS, Network
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records, split_records
from harness.small_disks import mount_tmpfs, resize_disk
from harness.sort_passes import count_passes, wait_for_passes
from harness.waiting import wait_until

# Large enough to spill.
RECORDS = make_records_with_ties(800_000)
JOB_ID = "nightly"
WORKER_COUNT = 4
DISK_COUNT = 2
FAULTY_INDEX = 1
PEER_INDEX = 2
LINK_TO_PEER = (FAULTY_INDEX, PEER_INDEX)
LINK_FROM_PEER = (PEER_INDEX, FAULTY_INDEX)
# Each worker needs about 2 s to read its input.
DISK_BANDWIDTH = "5MB/s"
WAIT_TIMEOUT_SECONDS = 90


def start_small_cluster(start_cluster):
    return start_cluster(nodes=WORKER_COUNT, disks=DISK_COUNT, memory="48MiB", failure_timeout="3s")


@pytest.fixture
def cluster(start_cluster):
    return start_small_cluster(start_cluster)


def restart_workers(cluster):
    for index in range(WORKER_COUNT):
        cluster.kill("worker", index)
    cluster.start()


@pytest.fixture
def network(cluster):
    with closing(Network(cluster)) as network:
        restart_workers(cluster)
        yield network


def load_input(cluster):
    cluster.put_bytes("input", RECORDS, "--replicas", 2)
    cluster.throttle_workers(DISK_BANDWIDTH)


def submit_sort(cluster, output_replica_count=1):
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--replicas", output_replica_count, "--detach")


def wait_for_phase(cluster, phase):
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == phase, f"phase={phase}")


def finish_sort(cluster, records=RECORDS):
    """Checks the output, and returns the job's counters."""
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.throttle_workers("1GB/s")
    assert_same_records(cluster.get_bytes("output"), sort_records(records))
    return status["counters"]


@pytest.mark.parametrize("links", [[LINK_TO_PEER], [LINK_FROM_PEER], [LINK_TO_PEER, LINK_FROM_PEER]], ids=str)
@pytest.mark.parametrize("phase", ["queued", "exchange", "merge"])
def test_lasting_partition_between_two_workers_evicts_one(cluster, network, phase, links):
    load_input(cluster)
    if phase != "queued":
        submit_sort(cluster, output_replica_count=2)
        wait_for_phase(cluster, phase)
    with network.block(*links):
        submit_sort(cluster, output_replica_count=2)
        counters = finish_sort(cluster)
    # In the merge, only replicas of the output cross the link, and they can go to other workers.
    assert counters.get("member_evicted") == 1 or (phase == "merge" and counters["replicas_copied"] > 0)
    assert "member_lost" not in counters
    assert cluster.list_datasets()["output"]["health"] == "healthy"


@pytest.mark.parametrize("link", [(FAULTY_INDEX, COORDINATORS), (COORDINATORS, FAULTY_INDEX)], ids=str)
@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_lasting_one_way_partition_from_the_coordinator_loses_the_worker(cluster, network, phase, link):
    load_input(cluster)
    submit_sort(cluster)
    wait_for_phase(cluster, phase)
    with network.block(link):
        assert finish_sort(cluster)["recovery_round"] >= 1


def test_corrupt_frame_is_never_sorted(cluster, network):
    load_input(cluster)
    submit_sort(cluster)

    def corrupt_unless_recovering(status):
        """The link also carries fetches from replicas, which are retried within the round."""
        is_recovering = "recovery_round" in status["counters"]
        if not is_recovering:
            network.corrupt(LINK_TO_PEER)
        return is_recovering

    cluster.wait_for_status(JOB_ID, corrupt_unless_recovering, "a corrupt frame of the exchange ends the round")
    assert finish_sort(cluster)["recovery_round"] >= 1


@pytest.mark.parametrize("phase", ["exchange", "merge"])
def test_disk_that_hangs_forever_is_given_up(cluster, phase):
    cluster.configure("worker", FAULTY_INDEX, io_timeout="3s")
    restart_workers(cluster)
    load_input(cluster)
    submit_sort(cluster, output_replica_count=2)
    wait_for_phase(cluster, phase)
    cluster.set_disk_fault(FAULTY_INDEX, 0, "hang")
    finish_sort(cluster)
    assert "io_timeout" in cluster.list_nodes()[f"worker-{FAULTY_INDEX}"]["disks"][0]["failure"]


def has_output_everywhere(status):
    """Returns whether each worker has merged a tenth of its range, so that its peers hold replicas of some of it."""
    return all(node["output_record_count"] > status["record_count"] / WORKER_COUNT / 10 for node in status["nodes"])


@pytest.mark.parametrize("has_replicas, counter", [(False, "full_disks_skipped"), (True, "replicas_copied")])
def test_full_disks_get_neither_redone_output_nor_lost_replicas(cluster, has_replicas, counter):
    load_input(cluster)
    submit_sort(cluster, output_replica_count=2)
    wait_for_phase(cluster, "exchange")
    if has_replicas:
        cluster.wait_for_status(JOB_ID, has_output_everywhere, "each worker has written output")
    for disk_index in range(DISK_COUNT):
        cluster.set_disk_fault(FAULTY_INDEX, disk_index, "no_space")
    assert finish_sort(cluster)[counter] >= 1
    assert cluster.list_datasets()["output"]["health"] == "healthy"


def test_corrupt_run_is_detected_and_its_range_redone(cluster):
    load_input(cluster)
    submit_sort(cluster)
    wait_until(lambda: corrupt_runs(cluster, FAULTY_INDEX), "the worker has written a run")
    assert finish_sort(cluster)["task_failed"] == 1
    assert "scratch file" in str(cluster.run_json("status", JOB_ID)["events"])


@pytest.mark.parametrize("lost_index", [FAULTY_INDEX, PEER_INDEX], ids=["owner", "source"])
def test_worker_is_lost_while_chunks_are_fetched(cluster, lost_index):
    load_input(cluster)
    cluster.throttle_workers("200kB/s", [FAULTY_INDEX])
    submit_sort(cluster)
    # The three fast workers own three quarters of the input.
    owner = wait_for_passes(cluster, JOB_ID, 0.78)["nodes"][FAULTY_INDEX]
    cluster.kill("worker", lost_index)
    # A lost owner never reports bytes_fetched. It has fetched if it has scanned much more than its disks have read.
    assert 100 * owner["scanned_record_count"] > 2 * sum(disk["bytes_read"] for disk in owner["disks"]) > 0
    cluster.throttle_workers(DISK_BANDWIDTH)
    counters = finish_sort(cluster)
    assert counters["member_lost"] == 1 and (lost_index == FAULTY_INDEX or counters["bytes_fetched"] > 0)


def check_loss_of_offload_target(cluster, output_replica_count):
    cluster.kill("worker", PEER_INDEX)
    cluster.throttle_workers(DISK_BANDWIDTH)
    counters = finish_sort(cluster)
    assert "member_evicted" not in counters
    # The target may have finished its own range, and is then not a lost member.
    recovery_event = "finished_ranges_lost" if output_replica_count == 1 else "replicas_copied"
    assert counters.get("member_lost", int(recovery_event in counters)) == 1


def try_start_sort_with_slow_merge(start_cluster, output_replica_count):
    """Slows a worker once the merge has begun. Returns None if a fifth of the records had been merged by then."""
    cluster = start_small_cluster(start_cluster)
    load_input(cluster)
    submit_sort(cluster, output_replica_count)
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] == "merge" or count_passes(status) > 1, "it merges")
    cluster.throttle_workers("500kB/s", [FAULTY_INDEX])
    if count_passes(cluster.run_json("status", JOB_ID)) < 1.2:
        return cluster
    cluster.destroy()
    return None


@pytest.mark.parametrize("output_replica_count", [1, 2])
def test_target_of_offloaded_output_is_lost(start_cluster, output_replica_count):
    cluster = wait_until(
        lambda: try_start_sort_with_slow_merge(start_cluster, output_replica_count), "the fault meets the merge", 300
    )
    cluster.wait_for_status(JOB_ID, lambda status: "output_offloaded" in status["counters"], "output is offloaded")
    # The other three workers reach 1.75 passes without the slow one.
    wait_for_passes(cluster, JOB_ID, min(count_passes(cluster.run_json("status", JOB_ID)) + 0.2, 1.7))
    check_loss_of_offload_target(cluster, output_replica_count)


@pytest.mark.parametrize("output_replica_count, slow_bandwidth", [(1, "250kB/s"), (2, "500kB/s")])
def test_target_of_offloaded_output_is_lost_after_its_own_merge(cluster, output_replica_count, slow_bandwidth):
    load_input(cluster)
    # The planner does not know of this, so the worker gets a whole range, and lags from the start of its merge.
    cluster.throttle_workers(slow_bandwidth, [FAULTY_INDEX])
    submit_sort(cluster, output_replica_count)

    def has_offloaded_stripes(status):
        return "output_offloaded" in status["counters"] and status["nodes"][FAULTY_INDEX]["output_record_count"] > 2e4

    cluster.wait_for_status(JOB_ID, has_offloaded_stripes, "output is offloaded", timeout_seconds=180)
    check_loss_of_offload_target(cluster, output_replica_count)


@pytest.fixture
def mount_small_disk():
    """A function that puts a file system of a given size at a directory. Request it before start_cluster."""
    with ExitStack() as teardown:
        yield lambda directory, size_bytes: teardown.enter_context(mount_tmpfs(directory, size_bytes))


@pytest.fixture
def map_file(mount_small_disk):
    """Like create_mapped_file, for a file that a FUSE mount shows at `path`. It gets no block checksums there."""

    def create(path, data):
        backing_directory = path.parent.with_name("backing")
        backing_directory.mkdir()
        mapping = teardown.enter_context(create_mapped_file(backing_directory / path.name, data))
        teardown.enter_context(mount_bindfs(backing_directory, path.parent))
        return mapping

    with ExitStack() as teardown:
        yield create


@requires_fuse
def test_range_that_outgrows_its_disk_after_a_wrong_sample_is_divided(mount_small_disk, map_file, cluster, tmp_path):
    """The sample sees only low keys. The files then get their keys back, so one worker receives nearly all records."""
    disk_bytes = 26_000_000
    for index in range(WORKER_COUNT):
        disks = [tmp_path / f"worker-{index}" / f"disk-{disk_index}" for disk_index in range(DISK_COUNT)]
        for disk in disks:
            mount_small_disk(disk, disk_bytes)
        mount_small_disk(tmp_path / f"import-{index}", len(RECORDS))
        cluster.configure("worker", index, disks=list(map(str, disks)), import_roots=[f"{tmp_path}/import-{index}"])
    restart_workers(cluster)
    records = make_records(len(RECORDS) // 100)
    sampled_records = split_records(records).copy()
    sampled_records[:, :3] = 0
    mappings = [
        map_file(tmp_path / f"import-{index}" / "volume" / "part", part.tobytes())
        for index, part in enumerate(numpy.split(split_records(records), WORKER_COUNT))
    ]
    cluster.run("import", "input", "--glob", "volume/part")
    for mapping, part in zip(mappings, numpy.split(sampled_records, WORKER_COUNT)):
        mapping[:] = part.tobytes()
    cluster.throttle_workers(DISK_BANDWIDTH)
    submit_sort(cluster)
    wait_for_phase(cluster, "exchange")
    for index, part in enumerate(numpy.split(split_records(records), WORKER_COUNT)):
        cluster.pause("worker", index)
        with mappings[index] as mapping:
            mapping[:] = part.tobytes()
        cluster.resume("worker", index)
    counters = finish_sort(cluster, records)
    assert counters["range_overflow"] == 1 and "task_failed" not in counters


@pytest.mark.parametrize("merged_fraction", [0, 0.6])
def test_merge_on_nearly_full_disks_survives_a_loss(mount_small_disk, start_cluster, tmp_path, merged_fraction):
    cluster = start_cluster(nodes=8, disks=1, memory="64MiB", failure_timeout="3s")
    disks = [tmp_path / f"disk-{index}" for index in range(8)]
    for index, disk in enumerate(disks):
        mount_small_disk(disk, 10**9)
        cluster.configure("worker", index, disks=[str(disk)], import_roots=[], export_roots=[])
        cluster.kill("worker", index)
    cluster.start()
    cluster.run("generate", "history", "--records", 4_000_000, "--parity")
    cluster.run("generate", "tonight", "--records", 40_000, "--parity", "--seed", 1)
    cluster.run("sort", "history", "history", "--replace")
    wait_until(lambda: all(len(list(disk.glob("data/*"))) == 2 for disk in disks), "the old generation is deleted")
    arguments = ["sort", "history", "tonight", "output", "--exchange", "deferred"]
    reserved_bytes = cluster.run_json(*arguments, "--dry-run")["reserved_bytes_per_node"]
    for disk in disks:
        resize_disk(disk, shutil.disk_usage(disk).used + int(1.05 * reserved_bytes))
    if merged_fraction == 0:
        cluster.pause("worker", 3)
    else:
        # The merge then takes 12 s.
        cluster.throttle_workers("10MB/s")
    cluster.run(*arguments, "--job-id", JOB_ID, "--detach")
    if merged_fraction > 0:
        # A sorted input is scanned while it is merged.
        wait_for_passes(cluster, JOB_ID, 2 * merged_fraction)
    cluster.kill("worker", 3)
    cluster.throttle_workers("1GB/s")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert status["recovery_round_count"] == int(merged_fraction > 0) and "task_failed" not in status["counters"]
    cluster.run("verify", "output", "--input", "history", "--input", "tonight")
    record_counts = [node["output_record_count"] for node in status["nodes"] if node["name"] != "worker-3"]
    assert max(record_counts) < 4 * min(record_counts)
