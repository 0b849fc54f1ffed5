"""Faults that random timing rarely hits. Each gets a sort of its own, and lasts until its events have occurred."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random
from typing import Callable

from chaos.history import Fault, get_time
from harness.records import make_key_arguments
from harness.sort_passes import SECOND_PASS, count_passes
from harness.waiting import wait_until


@dataclass(frozen=True)
class DirectedFault:
    input_name: str
    exchange_route: str
    # Takes the FaultInjector and the worker's index, and returns a context manager.
    inject: Callable
    events: frozenset
    # The fault begins once the job has exceeded this count_passes(), or by default before its submission.
    pass_count: float | None = None
    # Delays the job until the fault has begun.
    disk_bandwidth: str | None = None


def crash_worker(injector, index):
    return injector.crash_process("worker", index)


def pause_worker(injector, index):
    return injector.pause_process("worker", index, Random(0))


def cut_all_peer_links(injector, index):
    """No member can then complete the first pass."""
    peers = [peer for peer in range(injector.network.node_count) if peer != index]
    return injector.network.block(*[link for peer in peers for link in ((index, peer), (peer, index))])


@contextmanager
def fill_disks(injector, index):
    disk_indexes = range(len(injector.cluster.list_disks(index)))
    for disk_index in disk_indexes:
        injector.cluster.set_disk_fault(index, disk_index, "no_space")
    yield
    for disk_index in disk_indexes:
        injector.cluster.set_disk_fault(index, disk_index, "none")


def make_fault(input_name, exchange_route, inject, *events, **options):
    return DirectedFault(input_name, exchange_route, inject, frozenset(events), **options)


IN_FIRST_PASS = {"pass_count": 0.5, "disk_bandwidth": "2MB/s"}
IN_SECOND_PASS = {"pass_count": SECOND_PASS, "disk_bandwidth": "2MB/s"}
DIRECTED_FAULTS = {
    "lost_sampler": make_fault("put-small", "direct", pause_worker, "round_restarted"),
    "isolated_member": make_fault("put-small", "two-hop", cut_all_peer_links, "member_evicted", "round_truncated"),
    "early_lost_input": make_fault("put-single", "direct", cut_all_peer_links, "round_truncated"),
    "full_receiver": make_fault("put-large", "direct", fill_disks, "task_failed", pass_count=0, disk_bandwidth="4MB/s"),
    "lost_holder": make_fault("put-large", "grouped", crash_worker, "buckets_lost", **IN_FIRST_PASS),
    # These need requests that are much smaller than the input.
    "late_lost_sender": make_fault("put-large", "deferred", crash_worker, "round_truncated", **IN_SECOND_PASS),
    "late_lost_parity": make_fault("put-parity", "deferred", crash_worker, "input_rebuilt", **IN_SECOND_PASS),
    "late_lost_input": make_fault("import-single", "deferred", crash_worker, "round_truncated", **IN_SECOND_PASS),
}


def sort_with_directed_fault(workload, injector, kind, source, name):
    """Sorts `source` into `name`."""
    cluster, fault = workload.cluster, DIRECTED_FAULTS[kind]
    key = workload.profile.keys[0]
    options, fields = workload.make_job(source, name, name[-1], key)
    arguments = [source.name, name, *make_key_arguments(key), *options, "--exchange", fault.exchange_route]

    def wait_for_job(predicate, description):
        def is_reached():
            is_submitted = any(job["job_id"] == fields["job_id"] for job in cluster.run_json("jobs")["jobs"])
            return is_submitted and predicate(cluster.run_json("status", fields["job_id"]))

        wait_until(is_reached, f"{kind}: {description}")

    wait_until(lambda: all(node["state"] == "up" for node in cluster.list_nodes().values()), "all workers are up")
    with ThreadPoolExecutor(1) as executor:
        sort = None
        if fault.pass_count is not None:
            cluster.throttle_workers(fault.disk_bandwidth)
            sort = executor.submit(workload.run_command, "sort", *arguments, **fields)
            wait_for_job(lambda job: count_passes(job) > fault.pass_count, f"pass_count > {fault.pass_count}")
        start = get_time()
        with fault.inject(injector, injector.faulty_index):
            sort = sort or executor.submit(workload.run_command, "sort", *arguments, **fields)
            wait_for_job(lambda job: fault.events <= set(job["counters"]), f"events {set(fault.events)}")
        cluster.throttle_workers(injector.disk_bandwidth)
        workload.history.faults.append(Fault(kind, f"worker-{injector.faulty_index}", start, get_time(), False))
        sort.result()
    workload.read_dataset(name)
