"""Faults that move from worker to worker, and last until a merge has ended in spite of them."""

from contextlib import ExitStack, contextmanager, suppress
from functools import partial

from chaos.faults import DURATIONS_SECONDS, FaultInjector
from chaos.history import Fault, get_time
from harness.waiting import wait_until

MAX_SECOND_FAULT_DELAY_SECONDS = 5
PAIRED_KINDS = ("crash", "pause", "disk_error", "disk_hang", "disk_full", "slow_disk", "slow_link", "corrupt_replicas")
REPAIR_ATTEMPT_COUNT = 5
POLL_INTERVAL_SECONDS = 0.3


class LastingFaultInjector(FaultInjector):
    """Any worker may lose its files, because protection is restored after each fault."""

    def __init__(self, workload, merges, network, stop):
        super().__init__(workload.cluster, network, workload.history, None, stop, workload.profile.disk_bandwidth)
        self.workload = workload
        self.merges = merges
        self.options = workload.profile.options
        self.involved_indexes = set()
        self.description = ""
        self.worker_faults.update(
            slow_disk=self.slow_one_disk,
            slow_link=self.slow_link,
            two_faults=self.combine_two_faults,
            two_losses=partial(self.combine_two_faults, kinds=("empty_disks", "crash")),
            retirement=self.retire_worker,
        )
        if "racks" in self.options:
            self.worker_faults["rack_loss"] = self.lose_rack

    def inject_lasting_fault(self, kind, merge_count, random):
        """The fault lasts until `merge_count` merges have ended, or for a few seconds at most if that is zero."""
        index = random.randrange(self.node_count)
        self.involved_indexes, self.description = {index}, ""
        start = get_time()
        with self.worker_faults[kind](index, random):
            self.wait_for_merges(merge_count)
            self.stop.wait(0 if merge_count else random.choice(DURATIONS_SECONDS))
        self.restore_protection(["--scrub"] if kind in ("corrupt_replicas", "two_faults") else [])
        target = " ".join(f"worker-{involved_index}" for involved_index in sorted(self.involved_indexes))
        self.history.faults.append(Fault(kind, target, start, get_time(), description=self.description))

    def wait_for_merges(self, merge_count):
        target_count = self.merges.ended_merge_count + merge_count
        wait_until(
            lambda: self.merges.ended_merge_count >= target_count or self.stop.is_set(),
            f"{merge_count=} merges have ended",
            2 * self.workload.profile.client_timeout_seconds,
        )

    def restore_protection(self, repair_options):
        """Jobs that have met the fault may publish less protection, so the repair follows them."""

        def list_running_jobs():
            jobs = self.cluster.run_json("jobs", "--state", "running", "--state", "queued")["jobs"]
            return {job["job_id"] for job in jobs if job["state"] == "running" or "job_preempted" in job["counters"]}

        def are_workers_up():
            return all(node["state"] == "up" for node in self.cluster.list_nodes().values())

        def have_jobs_ended():
            return self.stop.wait(POLL_INTERVAL_SECONDS) or not job_ids & list_running_jobs()

        for index in range(self.node_count):
            if not self.cluster.is_running("worker", index):
                self.history.crashed_processes.append(f"worker-{index}")
                self.cluster.start_process("worker", index)
        wait_until(are_workers_up, "all workers are up")
        job_ids = list_running_jobs()
        # The checker reports a job that hangs.
        with suppress(AssertionError):
            wait_until(have_jobs_ended, f"{job_ids} have ended", self.workload.profile.client_timeout_seconds)
        for _ in range(REPAIR_ATTEMPT_COUNT):
            repair = self.workload.run_command("repair", *repair_options)
            if repair.exit_code == 0 or self.stop.wait(1):
                return
        self.history.repair_errors.append(repair.error)

    def choose_peer(self, index, random):
        peer_index = super().choose_peer(index, random)
        self.involved_indexes.add(peer_index)
        return peer_index

    @contextmanager
    def slow_one_disk(self, index, random):
        disk_index = random.randrange(len(self.cluster.list_disks(index)))
        self.cluster.throttle(index, disk_index, self.workload.profile.slow_disk_bandwidth)
        yield
        self.cluster.throttle(index, disk_index, self.disk_bandwidth)

    @contextmanager
    def slow_link(self, index, random):
        self.cluster.throttle_link(index, self.workload.profile.slow_link_bandwidth)
        yield
        self.cluster.throttle_link(index, self.options["link_bandwidth"])

    @contextmanager
    def combine_two_faults(self, index, random, kinds=None):
        """The fault of a second worker begins during the detection of the first, or during the recovery from it."""
        first_kind, second_kind = kinds or random.choices(PAIRED_KINDS, k=2)
        with self.worker_faults[first_kind](index, random):
            self.stop.wait(random.uniform(0, MAX_SECOND_FAULT_DELAY_SECONDS))
            peer_index = self.choose_peer(index, random)
            self.description = f"{first_kind} of worker-{index}, then {second_kind} of worker-{peer_index}"
            with self.worker_faults[second_kind](peer_index, random):
                yield

    @contextmanager
    def retire_worker(self, index, random):
        name = f"worker-{index}"
        if self.workload.run_command("nodes", "retire", name, label="retire", name=name).exit_code == 0:
            # The empty marker of a dataset stays until that dataset is removed.
            paths = [path for path in self.cluster.list_managed_files() if path.name != "published"]
            self.history.leftover_files += [str(path) for path in paths if name in path.parts]
        yield
        self.cluster.run("nodes", "undrain", name)

    @contextmanager
    def lose_rack(self, index, random):
        rack_count = self.options["racks"]
        self.involved_indexes = set(range(index % rack_count, self.node_count, rack_count))
        with ExitStack() as faults:
            for member_index in self.involved_indexes:
                faults.enter_context(self.empty_disks(member_index, random))
            yield
