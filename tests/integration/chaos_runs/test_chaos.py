"""The guarantees hold for concurrent clients under random faults. docs/guarantees.md describes the variables."""

import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import pytest
from chaos.checker import list_violations
from chaos.profiles import PROFILES
from chaos.runner import record_history

FIRST_SEED = int(os.environ.get("PIPESORT_CHAOS_FIRST_SEED", 0))
CLUSTER_COUNT = int(os.environ.get("PIPESORT_CHAOS_CLUSTER_COUNT", 2))
JOB_COUNT = int(os.environ.get("PIPESORT_CHAOS_JOB_COUNT", 24))
PARALLEL_CLUSTER_COUNT = max(1, len(os.sched_getaffinity(0)) // 2)

LONG_RUN_JOB_COUNT = 200
SHORT_RUN_FAULTS = ("isolated_member",)
LONG_RUN_FAULTS = (*SHORT_RUN_FAULTS, "early_lost_input", "full_receiver", "lost_sampler")
SHORT_RUN_EVENTS = {"finished_ranges_lost", "parity_encoded", "recovery_round"}
SHARED_RUN_EVENTS = {"coordinator_failover", "job_preempted", "recovery_round"}
LONG_RUN_EVENTS = SHORT_RUN_EVENTS | {
    "bad_replica",
    "coordinator_failover",
    "disk_failed",
    "input_wait",
    "job_cancelled",
    "member_evicted",
    "member_lost",
    "repair_triggered",
    "replicas_copied",
    "replicas_missing",
    "replicas_restored",
    "round_restarted",
    "round_resumed",
    "round_truncated",
    "task_failed",
    "worker_lost",
    "worker_restarted",
}


def print_counts(title, counts):
    print(f"{title}: " + ", ".join(f"{name}={count}" for name, count in sorted(counts.items())))


@pytest.mark.slow
@pytest.mark.parametrize("profile", PROFILES, ids=lambda profile: profile.name)
def test_guarantees_hold_under_random_faults(tmp_path, profile):
    seeds = range(FIRST_SEED, FIRST_SEED + CLUSTER_COUNT)
    directories = [tmp_path / f"seed-{seed}" for seed in seeds]
    job_counts = [-(-JOB_COUNT // CLUSTER_COUNT)] * CLUSTER_COUNT
    is_long_run = JOB_COUNT >= LONG_RUN_JOB_COUNT
    directed_faults = sorted({*profile.directed_faults, *(LONG_RUN_FAULTS if is_long_run else SHORT_RUN_FAULTS)})
    record = partial(record_history, directed_faults=[] if profile.is_shared else directed_faults)
    with ProcessPoolExecutor(min(CLUSTER_COUNT, PARALLEL_CLUSTER_COUNT)) as executor:
        histories = list(executor.map(record, directories, [profile] * CLUSTER_COUNT, seeds, job_counts))

    operations = [operation for history in histories for operation in history.operations]
    event_counts = sum((Counter(history.event_counts) for history in histories), Counter())
    spilled_sort_count = sum(operation.response.get("has_spilled", False) for operation in operations)
    jobs = [job for history in histories for job in history.final_jobs.values()]
    rereading_sort_count = sum(job["counters"].get("bytes_reread", 0) > 0 for job in jobs)
    print(f"{seeds} in {tmp_path}: {spilled_sort_count=}, {rereading_sort_count=}")
    print_counts("exit codes", Counter(f"{operation.command}:{operation.exit_code}" for operation in operations))
    print_counts("faults", Counter(fault.kind for history in histories for fault in history.faults))
    print_counts("events", event_counts)

    violations = [violation for history in histories for violation in list_violations(history)]
    assert not violations, "\n".join(violations)
    assert {"export", "feed"} <= {operation.command for operation in operations if operation.exit_code == 0}
    assert any(job["reserve_bytes"] for job in jobs) or not profile.is_shared
    assert spilled_sort_count > 0 or not profile.must_spill
    assert rereading_sort_count > 0 or not profile.must_reread
    expected_events = LONG_RUN_EVENTS if is_long_run else SHORT_RUN_EVENTS
    assert (SHARED_RUN_EVENTS if profile.is_shared else expected_events) <= set(event_counts)
