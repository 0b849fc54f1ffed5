"""Chaos runs that combine the features of a growing history: concurrent merges, lookups, and urgent sorts."""

import itertools
import shutil
import threading
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random

from chaos.history import History
from chaos.lasting_faults import LastingFaultInjector
from chaos.merges import MERGED, MergeClients
from chaos.profiles import MergeSettings, Profile
from chaos.runner import MERGE_CLIENT_COUNT, observe_cleanup, observe_final_jobs, provide_cluster, repeat_actions
from chaos.workload import PARITY, Input, Workload
from harness.small_disks import INITIAL_DISK_BYTES, resize_disk, sum_file_sizes, use_small_disks

SORT_OUTPUT = "output-ap"
LOAD_METHODS = ("import --parity", "put --parity", "put --replicas 2")
# The next large read is corrupted whenever it comes, so that fault could overlap a later one.
EXCLUDED_FAULTS = {"corrupt_frames"}
EXTRA_PAIR_COUNT = 7
PROXY_FAULTS = {"peer_partition", "control_partition", "isolation"}


@dataclass(frozen=True)
class Combination(Profile):
    # The kinds of the first faults. A long run continues with all kinds, in random order.
    first_faults: tuple = ()
    sort_input_bytes: int = 2_000_000
    max_control_fault_gap_seconds: float = 15
    slow_disk_bandwidth: str = "200kB/s"
    slow_link_bandwidth: str = "300kB/s"
    # This many workers are down while the initial data is written.
    empty_worker_count: int = 0


def make_combination(name, memory_mebibytes, disk_bandwidth, options, merge_options, **fields):
    merges = MergeSettings(**{"feed_record_count": 4000, "load_methods": LOAD_METHODS, **merge_options})
    options = {"threads": 2, "link_bandwidth": "100MB/s", **options}
    # A disk that hangs is given up as stalled before `io_timeout`.
    defaults = {"exchange_routes": ("auto", "grouped", "two-hop"), "is_shared": True, "io_timeout": "8s"}
    return Combination(name, memory_mebibytes, disk_bandwidth, options, merges=merges, **(defaults | fields))


COMBINATIONS = (
    make_combination(
        "unique_groups",
        (64,) * 7,
        "3MB/s",
        {},
        {"initial_record_count": 350_000, "unique": "last", "has_groups": True},
        first_faults=("two_losses", "slow_disk"),
        empty_worker_count=1,
    ),
    # The workers have a memory reserve, so loads, small sorts and repair run beside the merges.
    make_combination(
        "aligned_partitions",
        (3072,) * 6,
        "4MB/s",
        {},
        {"initial_record_count": 200_000, "has_groups": True, "has_reference": True},
        first_faults=("disk_hang", "slow_link"),
    ),
    make_combination(
        "racks",
        (64,) * 24,
        "2MB/s",
        {"racks": 8, "disks": 1, "threads": 1},
        {"initial_record_count": 200_000, "unique": "first"},
        first_faults=("rack_loss", "disk_error"),
        has_proxies=False,
        empty_worker_count=1,
    ),
    make_combination(
        "full_disks",
        (64,) * 8,
        "15MB/s",
        {},
        {"initial_record_count": 1_600_000},
        first_faults=("crash", "disk_error"),
        free_space_factor=1.15,
        # See test_jobs_over_a_very_slow_link_end_despite_failovers.
        slow_link_bandwidth="3MB/s",
    ),
)
LONG_RUN_COMBINATIONS = (
    # The sorts exceed memory, so they reread or spill.
    make_combination(
        "large_sorts",
        (64,) * 7,
        "8MB/s",
        {},
        {"initial_record_count": 10_000},
        sort_input_bytes=250_000_000,
        # With priorities, they would starve the merges.
        is_shared=False,
        keys=(("0:10",), ("5:5", "50:1:desc")),
        exchange_routes=("auto", "deferred", "deferred", "direct", "grouped", "two-hop"),
        slow_link_bandwidth="1MB/s",
    ),
)


def load_initial_data(workload):
    """Returns the MergeClients."""
    cluster = workload.cluster
    for index in range(workload.profile.empty_worker_count):
        cluster.kill_workers_and_wait(index)
    assert workload.load_input(workload.inputs[0]).exit_code == 0
    merges = MergeClients(workload)
    cluster.start()
    return merges


def limit_free_space(workload):
    """Sizes each disk for its part of the current generation and one merge. It shrinks only at the first call."""
    cluster, factor = workload.cluster, workload.profile.free_space_factor
    if not factor:
        return
    manifest = cluster.run_json("manifest", MERGED)
    directory_name = Path(manifest["partitions"][0]["files"][0]["locations"][0]["path"]).parent.name
    reserved_bytes = cluster.run_json("plan", MERGED)["reserved_bytes_per_node"] / len(cluster.list_disks(0))
    for disk in cluster.directory.glob("worker-*/disk-*"):
        size_bytes = sum_file_sizes(disk / "data" / directory_name) + int(factor * reserved_bytes)
        if not size_bytes < shutil.disk_usage(disk).total < INITIAL_DISK_BYTES:
            resize_disk(disk, size_bytes)


def run_actors(workload, merges, injector, fault_count):
    seeds = Random(workload.history.seed)
    all_kinds = sorted(injector.worker_faults.keys() - EXCLUDED_FAULTS - (set() if injector.network else PROXY_FAULTS))
    all_kinds += ["two_faults"] * EXTRA_PAIR_COUNT
    later_kinds = itertools.cycle(seeds.sample(all_kinds, len(all_kinds)))
    # The kind of each fault, and the number of merges for which it lasts.
    faults = [(kind, 1) for kind in workload.profile.first_faults]
    faults += [(next(later_kinds), seeds.randrange(3)) for _ in range(fault_count - len(faults))]
    control_faults = itertools.chain.from_iterable(
        map(injector.inject_control_faults, itertools.repeat(Random(seeds.random())))
    )

    def inject_next_fault(random):
        injector.inject_lasting_fault(*faults[0], random)
        limit_free_space(workload)
        del faults[0]

    actors = [(inject_next_fault, 3)]
    actors += [(lambda _: next(control_faults), workload.profile.max_control_fault_gap_seconds)]
    actors += [(merges.merge_feed, 1)] * MERGE_CLIENT_COUNT + [(merges.look_up_keys, 1)] * 2
    actors += [(workload.sort_input, 6), (workload.read_output, 4)]
    repeat_actions(actors, seeds, injector.stop, lambda: not faults or workload.has_hung)


def record_combination(directory, combination, seed, fault_count):
    """Returns the History of a run with `fault_count` faults of workers, and saves it in `directory`."""
    history = History(seed, has_one_faulty_worker=False, has_tolerable_faults=True)
    with ExitStack() as teardown:
        cluster, network = teardown.enter_context(provide_cluster(directory, combination, history))
        if combination.free_space_factor:
            teardown.enter_context(use_small_disks(cluster))
        sort_input = Input("put-parity", "put", combination.sort_input_bytes, PARITY)
        workload = Workload(cluster, combination, history, [sort_input], [SORT_OUTPUT])
        merges = load_initial_data(workload)
        limit_free_space(workload)
        injector = LastingFaultInjector(workload, merges, network, threading.Event())
        run_actors(workload, merges, injector, fault_count)
        observe_final_jobs(workload)
        merges.observe_merged_feeds()
        observe_cleanup(workload)
    return history
