"""One chaos run: a cluster, concurrent clients and faults, and the final observations."""

import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import datetime
from random import Random

from chaos.directed import DIRECTED_FAULTS, sort_with_directed_fault
from chaos.faults import FaultInjector
from chaos.history import History, get_time
from chaos.merges import MergeClients
from chaos.reruns import RerunClients
from chaos.workload import INPUTS, OUTPUT_NAMES, Workload, compute_digest
from harness.cluster import Cluster, use_memory_directory
from harness.exports import add_shared_export_root
from harness.network import Network
from harness.waiting import wait_until

WORKER_COUNT = 5
# The merge of the small input then takes seconds.
SLOW_DISK_BANDWIDTH = "300kB/s"
SORT_CLIENT_COUNT = 3
READER_COUNT = 2
MERGE_CLIENT_COUNT = 3
CLEANUP_TIMEOUT_SECONDS = 90
STALL_SECONDS = 10
COORDINATOR_OPTIONS = {
    "election_timeout": "2s",
    "input_wait_timeout": "3s",
    "repair_delay": "3s",
    "read_lease_ttl": "20s",
    "max_finished_job_count": 10_000,
}


def start_cluster(cluster, profile):
    """The processes need a restart, after which they have the settings of `profile`."""
    options = {"disks": 2, "disk_bandwidth": profile.disk_bandwidth, "failure_timeout": "2s", **profile.options}
    cluster.start(nodes=len(profile.memory_mebibytes), coordinators=2, etcd_members=3, **options)
    for index in range(2):
        cluster.configure("coordinator", index, **COORDINATOR_OPTIONS)
    for index, memory_mebibytes in enumerate(profile.memory_mebibytes):
        cluster.configure("worker", index, io_timeout=profile.io_timeout, memory=f"{memory_mebibytes}MiB")
    add_shared_export_root(cluster)


@contextmanager
def provide_cluster(directory, profile, history):
    """Yields a started Cluster and its Network. Finally saves the logs and `history` in `directory`."""
    with ExitStack() as teardown:
        cluster = Cluster(teardown.enter_context(use_memory_directory(directory)))
        teardown.callback(cluster.destroy)
        start_cluster(cluster, profile)
        network = teardown.enter_context(closing(Network(cluster))) if profile.has_proxies else None
        for process in cluster.list_processes("coordinator") + cluster.list_processes("worker"):
            cluster.kill(process["role"], process["index"])
        cluster.start()
        teardown.callback(history.save, cluster.directory / "history.json")
        yield cluster, network


def sort_with_lost_range(workload, injector):
    """Random faults rarely fall between the end of a range and the commit, so this one is injected there."""
    cluster = workload.cluster
    peer_indexes = [index for index in range(WORKER_COUNT) if index != injector.faulty_index]
    cluster.throttle_workers(SLOW_DISK_BANDWIDTH, peer_indexes)
    old_files = set(cluster.list_managed_files())
    with ThreadPoolExecutor(1) as executor:
        sort = executor.submit(workload.sort_small_input)
        injector.lose_finished_range(old_files)
        cluster.throttle_workers(injector.disk_bandwidth, peer_indexes)
        sort.result()


def repeat_actions(actors, seeds, stop, is_finished):
    """Each actor is an action that takes a Random, and its longest pause in seconds. Each gets a thread."""

    def repeat_action(action, random, max_gap_seconds):
        while not stop.wait(random.uniform(0, max_gap_seconds)):
            action(random)
            if is_finished():
                stop.set()

    with ThreadPoolExecutor(len(actors)) as executor:
        futures = [executor.submit(repeat_action, action, Random(seeds.random()), gap) for action, gap in actors]
        for future in futures:
            future.add_done_callback(lambda _: stop.set())
    for future in futures:
        future.result()


def run_actors(workload, reruns, merges, injector, job_count):
    """Runs clients and faults until `job_count` sorts have ended and each kind of worker fault has occurred."""
    history = workload.history
    required_faults = {*injector.worker_faults, *(["coordinator_crash"] if workload.profile.is_shared else [])}

    def is_finished():
        has_all_faults = required_faults <= {fault.kind for fault in history.faults}
        return (workload.sort_count >= job_count and has_all_faults) or workload.has_hung

    def make_fault_action(inject_faults):
        def generate_faults(random):
            while True:
                yield from inject_faults(random)

        faults = generate_faults(Random(seeds.random()))
        # A fault could end a hang by restarting the process that hangs, so none is injected while no sort ends.
        return lambda _: get_time() - workload.last_sort_time < STALL_SECONDS and next(faults)

    seeds = Random(history.seed)
    fault_thread_count = 1 if history.has_one_faulty_worker else 2
    actors = [(workload.sort_input, 0.1)] * SORT_CLIENT_COUNT + [(workload.read_output, 1.5)] * READER_COUNT
    actors.append((workload.change_dataset, 5))
    for _ in range(fault_thread_count):
        actors.append((make_fault_action(injector.inject_worker_faults), 2 * fault_thread_count))
        actors.append((make_fault_action(injector.inject_control_faults), 10 * fault_thread_count))
    actors += [(workload.stream_output, 3), (reruns.export_output, 3), (reruns.rerun_feed, 2)]
    actors += [(merges.merge_feed, 2)] * MERGE_CLIENT_COUNT if merges else []
    repeat_actions(actors, seeds, injector.stop, is_finished)


def compute_file_digests(cluster):
    return {str(path): compute_digest(path.read_bytes()) for path in cluster.directory.glob("*/disk-*/import/*/*")}


def list_leftover_files(cluster):
    open_files = [
        target
        for index in range(len(cluster.list_processes("worker")))
        for target in cluster.list_descriptors("worker", index).values()
        if target.endswith("(deleted)")
    ]
    return [str(path) for path in cluster.list_managed_files()] + open_files


def observe_events(cluster, history):
    logs = cluster.directory.glob("coordinator-*/*.log")
    events = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
    history.event_counts = dict(Counter(event["event"] for event in events))
    clock_offset = get_time() - time.time()
    history.departures = [
        (datetime.fromisoformat(event["time"]).timestamp() + clock_offset, event["message"].split()[1])
        for event in events
        if event["event"] in ("member_evicted", "member_lost")
    ]


def get_attempt_key(job):
    """All attempts of a job have its ID, so the later ones get a suffix."""
    return job["job_id"] if job["attempt"] == 1 else f"{job['job_id']}.{job['attempt']}"


def observe_final_jobs(workload):
    """Waits for the jobs after the faults. The checker reports what a timeout leaves behind, here and below."""
    cluster, history = workload.cluster, workload.history
    for process in cluster.list_processes():
        if not cluster.is_running(process["role"], process["index"]):
            history.crashed_processes.append(process["name"])
    cluster.start()
    history.healed_time = get_time()

    def have_jobs_ended():
        jobs = [job for job in cluster.run_json("jobs")["jobs"] if job["kind"] != "repair"]
        keys = ("state", "counters", "reserve_bytes")
        history.final_jobs = {get_attempt_key(job): {key: job[key] for key in keys} for job in jobs}
        return all(job["state"] not in ("queued", "running") for job in jobs)

    with suppress(AssertionError):
        wait_until(have_jobs_ended, "all jobs have ended", CLEANUP_TIMEOUT_SECONDS)


def observe_cleanup(workload):
    """Reads and removes the inputs and outputs of `workload`, after which no file may be left."""
    cluster, history = workload.cluster, workload.history
    for name in [source.name for source in workload.inputs] + list(workload.output_names):
        workload.read_dataset(name)
        workload.remove_dataset(name)
    with suppress(AssertionError):
        wait_until(lambda: not list_leftover_files(cluster), "all files are deleted", CLEANUP_TIMEOUT_SECONDS)
    history.leftover_files += list_leftover_files(cluster)
    history.final_file_digests = compute_file_digests(cluster)
    observe_events(cluster, history)


def observe_final_state(workload, reruns, merges):
    observe_final_jobs(workload)
    with suppress(AssertionError):
        wait_until(lambda: not reruns.list_export_errors(), "all exports are cleaned up", CLEANUP_TIMEOUT_SECONDS)
    reruns.observe_final_exports()
    if merges:
        merges.observe_merged_feeds()
    observe_cleanup(workload)


def record_history(directory, profile, seed, job_count, directed_faults):
    """Returns the History of one run, and saves it in `directory`. An even `seed` has one faulty worker."""
    history = History(seed, has_one_faulty_worker=seed % 2 == 0)
    with ExitStack() as teardown:
        cluster, network = teardown.enter_context(provide_cluster(directory, profile, history))
        workload = Workload(cluster, profile, history)
        history.initial_file_digests = compute_file_digests(cluster)
        for source in INPUTS:
            teardown.callback(workload.get_upload_path(source).unlink, missing_ok=True)
            assert workload.load_input(source).exit_code == 0
        faulty_index = seed % WORKER_COUNT
        injector = FaultInjector(cluster, network, history, faulty_index, threading.Event(), profile.disk_bandwidth)
        if not profile.is_shared:
            sort_with_lost_range(workload, injector)
        for kind in directed_faults:
            source = next(source for source in INPUTS if source.name == DIRECTED_FAULTS[kind].input_name)
            sort_with_directed_fault(workload, injector, kind, source, OUTPUT_NAMES[0])
        workload.last_sort_time = get_time()
        reruns = RerunClients(workload)
        merges = MergeClients(workload) if profile.merges else None
        run_actors(workload, reruns, merges, injector, job_count)
        observe_final_state(workload, reruns, merges)
    return history
