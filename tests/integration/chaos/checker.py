"""Tests a History against the guarantees in docs/guarantees.md. Each check yields one message per violation."""

import itertools
import math
from collections import defaultdict

from chaos.history import HANG_TIMEOUT_SECONDS
from chaos.linearizability import ABSENT, ANY, PRESENT, Transition, find_impossible_transition
from chaos.merges import MERGED, REFERENCE
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_NOT_FOUND, EXIT_REFUSED, EXIT_UNAVAILABLE

WRITE_COMMANDS = ("sort", "put", "import")
TERMINAL_STATES = ("succeeded", "failed", "cancelled")
JOB_EXIT_CODES = (0, EXIT_FAILED, EXIT_REFUSED, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, EXIT_CANCELLED)
CLIENT_KILL_EXIT_CODE = -9
# check_termination reports None.
UNKNOWN_OUTCOME_EXIT_CODES = (EXIT_UNAVAILABLE, CLIENT_KILL_EXIT_CODE, None)


def select_operations(history, *commands):
    return [operation for operation in history.operations if operation.command in commands]


def group_attempts(history):
    """Returns the commands that submitted each job, in order, by job ID."""
    attempts = defaultdict(list)
    for operation in select_operations(history, *WRITE_COMMANDS):
        attempts[operation.job_id].append(operation)
    return attempts


def get_final_state(history, job_id):
    return history.final_jobs.get(job_id, {}).get("state")


def list_published_jobs(history):
    """Returns the first attempt of each job that succeeded, and the time by which a client knew that."""
    return [
        (attempts[0], min((attempt.end for attempt in attempts if attempt.exit_code == 0), default=math.inf))
        for job_id, attempts in group_attempts(history).items()
        if get_final_state(history, job_id) == "succeeded"
    ]


def check_reported_tallies(history):
    for operation in select_operations(history, "sort", "put"):
        for key in ("record_count", "checksum") if operation.exit_code == 0 else ():
            if operation.response[key] != operation.request[key]:
                yield f"{key} differs from the input's: {operation}"


def is_outdated_repetition(history, operation):
    """Returns whether a repeated command was refused because another command had replaced its job's input."""
    if operation.exit_code != EXIT_REFUSED or "has succeeded, but is outdated: its input" not in operation.error:
        return False
    first_attempt = group_attempts(history)[operation.job_id][0]
    return first_attempt is not operation and any(
        job.name == operation.request["input"] and job.start < operation.end and end > first_attempt.start
        for job, end in list_published_jobs(history)
    )


def check_job_outcomes(history):
    """A job has one outcome, which every client and the catalog report."""
    for operation in select_operations(history, *WRITE_COMMANDS, "cancel"):
        state, final_state = operation.response.get("state"), get_final_state(history, operation.job_id)
        # That status is of the attempt that has checked the job's result.
        if is_outdated_repetition(history, operation):
            state = "succeeded"
        if state in TERMINAL_STATES and state != final_state:
            yield f"final_state={final_state} contradicts {operation}"
        if operation.command != "cancel" and operation.exit_code == 0 and state != "succeeded":
            yield f"exit_code=0 without success: {operation}"
    for job_id, attempts in group_attempts(history).items():
        is_denied = all(attempt.exit_code not in (0, *UNKNOWN_OUTCOME_EXIT_CODES) for attempt in attempts)
        if is_denied and get_final_state(history, job_id) == "succeeded":
            yield f"the job succeeded although its client reported an error: {attempts[-1]}"


def list_transitions(history):
    """Returns the transitions of each dataset name."""
    transitions = defaultdict(list)
    for job, end in list_published_jobs(history):
        required_state = ANY if job.request["replace"] else ABSENT
        transitions[job.name].append(Transition(job.start, end, required_state, job.request["digest"]))
    for operation in select_operations(history, *WRITE_COMMANDS):
        # A repeated job too succeeds only while its output exists.
        if operation.exit_code == 0:
            transitions[operation.name].append(Transition(operation.start, operation.end, operation.request["digest"]))
    for operation in select_operations(history, "export"):
        if operation.exit_code == 0 and "digest" not in operation.request:
            read = Transition(operation.start, operation.end, operation.response["digest"], outlives_removal=True)
            transitions[operation.name].append(read)
    for operation in select_operations(history, "get", "rm"):
        start, end = operation.start, operation.end
        if operation.exit_code == EXIT_NOT_FOUND:
            transitions[operation.name].append(Transition(start, end, ABSENT))
        elif operation.exit_code == 0 and operation.command == "get":
            transitions[operation.name].append(Transition(start, end, operation.response["digest"]))
        elif operation.exit_code == 0:
            transitions[operation.name].append(Transition(start, end, PRESENT, ABSENT))
        elif operation.command == "rm":
            transitions[operation.name].append(Transition(start, math.inf, PRESENT, ABSENT, is_optional=True))
    return transitions


def check_atomic_publication(history):
    """Each read returns exactly the expected bytes of the job that last succeeded for that name, or no dataset."""
    for name, transitions in list_transitions(history).items():
        if transition := find_impossible_transition(transitions):
            yield f"no order of the operations on name={name} explains {transition}"
    for operation in select_operations(history, "get"):
        if operation.exit_code != 0 and "digest" in operation.response:
            yield f"a failed read left a file: {operation}"


def check_reruns(history):
    """After the feed was corrected or a result removed, a step that succeeds has the result of the present feed."""
    for operation in select_operations(history, "feed", "export"):
        expected_digest, digest = operation.request.get("digest"), operation.response.get("digest")
        if operation.exit_code == 0 and expected_digest and digest and digest != expected_digest:
            yield f"exit_code=0 with a stale or missing result: {operation}"


def check_merges(history):
    """Each acknowledged feed is in the merged dataset exactly once. Any other is there once, or not at all."""
    merges = select_operations(history, "merge")
    acknowledged_names = {MERGED, *(operation.name for operation in merges if operation.exit_code == 0)}
    for name, counts in history.merged_record_counts.items():
        if counts != [1] and (counts != [0] or name in acknowledged_names):
            yield f"the records of feed {name} have counts={counts} in the merged dataset"
    for name in acknowledged_names | set(history.merge_order) if merges else ():
        if (job_count := history.merge_order.count(name)) != 1 or name not in history.merged_record_counts:
            yield f"feed {name} was merged by job_count={job_count}, or its records were not counted"


def check_lookups(history):
    """Each read of the merged dataset has the exact records of a generation that was current while it ran."""
    submission_times, acknowledgement_times = defaultdict(lambda: math.inf), defaultdict(lambda: math.inf)
    for merge in select_operations(history, "merge"):
        submission_times[merge.name] = min(submission_times[merge.name], merge.start)
        if merge.exit_code == 0:
            acknowledgement_times[merge.name] = min(acknowledgement_times[merge.name], merge.end)
    submission_times[MERGED] = acknowledgement_times[MERGED] = -math.inf
    # By generation: the time from which some client knew that it had been published.
    known_times = [acknowledgement_times[name] for name in history.merge_order]
    for lookup in sorted(select_operations(history, "lookup"), key=lambda operation: operation.start):
        if lookup.exit_code != 0:
            continue
        min_generation = max(generation for generation, time in enumerate(known_times) if time < lookup.start)
        digest = lookup.response["digest"]
        matches = [generation for generation, expected in enumerate(lookup.request["digests"]) if expected == digest]
        generation = next((generation for generation in matches if generation >= min_generation), None)
        if generation is None or submission_times[history.merge_order[generation]] > lookup.end:
            yield f"the result is that of generations={matches}, with min_generation={min_generation}: {lookup}"
        else:
            known_times[generation] = min(known_times[generation], lookup.end)


def check_partitions(history):
    """No group spans partitions. With a reference, each group has the same partition index in all generations."""
    manifests = [operation for operation in select_operations(history, "manifest") if operation.exit_code == 0]
    references = [operation.response["groups"] for operation in manifests if operation.name == REFERENCE]
    for operation in manifests:
        layouts = [operation.response["groups"], *references]
        partitions = [groups for bounds in zip(*layouts) if (groups := sum(bounds, []))]
        has_overlap = any(max(first) >= min(second) for first, second in itertools.pairwise(partitions))
        if has_overlap or len(set(map(len, layouts))) > 1:
            yield f"a group lies in two partitions, with references={references}: {operation}"


def lacks_result_of_writer(history, operation):
    """Whether the job was refused because it had waited for a writer of its input that did not succeed."""
    return any(
        f"input {operation.name} lacks the result of the earlier job {job_id}," in operation.error
        and attempts[0].name == operation.name
        and get_final_state(history, job_id) in ("failed", "cancelled")
        for job_id, attempts in group_attempts(history).items()
    )


def check_exports(history):
    """A confirmed export is complete, and stays as it is until another attempt is admitted."""
    confirmed_digests = {}
    for operation in sorted(select_operations(history, "export", "read_export"), key=lambda operation: operation.start):
        digest = operation.response.get("digest")
        if operation.command == "read_export":
            if confirmed_digests.get(operation.name, digest) != digest:
                yield f"a confirmed export has changed: {operation}"
        elif operation.exit_code == 0:
            confirmed_digests[operation.name] = digest
            if digest == ABSENT:
                yield f"exit_code=0 without a complete export: {operation}"
        elif operation.exit_code not in (EXIT_REFUSED, EXIT_NOT_FOUND):
            confirmed_digests.pop(operation.name, None)
        if operation.exit_code == EXIT_REFUSED and not lacks_result_of_writer(history, operation):
            yield f"a retry was refused: {operation}"
    yield from history.export_errors


def may_lack_replicas(history, read):
    """Whether the read's dataset may have had a single replica and no parity."""
    return any(
        job.request["protection"] == "1" or "dataset_degraded" in history.final_jobs[job.job_id]["counters"]
        for job, _ in list_published_jobs(history)
        if job.name == read.name
    )


def check_durability(history):
    """Only one worker loses replicas, so all protected data is readable once the faults have ended."""
    has_lost_replicas = any(fault.destroys_replicas for fault in history.faults)
    for read in select_operations(history, "get"):
        is_unreadable = read.start > history.healed_time and read.exit_code not in (0, EXIT_NOT_FOUND)
        if is_unreadable and not (has_lost_replicas and may_lack_replicas(history, read)):
            yield f"published data is lost: {read}"


def check_availability(history):
    """With one faulty worker, nothing fails whose input is protected. A put has parity only after its upload."""
    if not history.has_one_faulty_worker:
        return
    for operation in select_operations(history, "sort", "put", "get", "export"):
        if operation.exit_code not in (EXIT_FAILED, EXIT_UNAVAILABLE):
            continue
        if operation.command in ("get", "export"):
            is_protected = not may_lack_replicas(history, operation)
        elif operation.command == "sort":
            is_protected = operation.request["input_protection"] != "1"
        else:
            is_protected = operation.request["protection"] == "2"
        if is_protected:
            yield f"one faulty worker caused a failure: {operation}"


def check_tolerated_faults(history):
    """Faults that parity tolerates fail no merge, sort or read, and repair then restores all protection."""
    if not history.has_tolerable_faults:
        return
    double_faults = [fault for fault in history.faults if fault.kind in ("two_faults", "two_losses")]
    load_times = {operation.name: operation.start for operation in select_operations(history, "load")}
    for operation in select_operations(history, "merge", "lookup", "sort", "get"):
        may_lack_feed = (
            "--replicas" in operation.request.get("method", "")
            and f"of dataset {operation.name} have no usable replica" in operation.error
            and any(fault.start < operation.end and load_times[operation.name] < fault.end for fault in double_faults)
        )
        if operation.exit_code in (EXIT_FAILED, EXIT_UNAVAILABLE) and not may_lack_feed:
            yield f"a tolerable fault caused a failure: {operation}"
    for error in history.repair_errors:
        yield f"repair failed without a fault: {error}"


def check_evictions(history):
    """Only a worker that a fault involves is evicted from a round, or lost."""
    for time, name in history.departures if history.has_tolerable_faults else ():
        if not any(name in fault.target.split() and fault.start <= time <= fault.end for fault in history.faults):
            yield f"the healthy worker {name} had to leave a round at time={time}"


def check_refusals(history):
    """A sort that was admitted does not run out of space."""
    for operation in select_operations(history, "sort", "merge"):
        if operation.response.get("has_started") and "not enough disk space" in operation.error:
            yield f"the sort was refused after it had started: {operation}"


def check_termination(history):
    for operation in history.operations:
        active_seconds = operation.end - operation.start - operation.response.get("queued_seconds", 0)
        # `nodes retire` does not report for how long its repair was queued, so only the client timeout limits it.
        if operation.exit_code is None or (active_seconds > HANG_TIMEOUT_SECONDS and operation.command != "retire"):
            yield f"the client hung: {operation}"
        elif operation.exit_code not in (*JOB_EXIT_CODES, CLIENT_KILL_EXIT_CODE):
            yield f"unexpected exit_code: {operation}"
    for job_id in group_attempts(history):
        if get_final_state(history, job_id) not in (*TERMINAL_STATES, None):
            yield f"job_id={job_id} did not end"
    for name in history.crashed_processes:
        yield f"process {name} exited by itself"


def check_imported_files(history):
    for path, digest in history.initial_file_digests.items():
        if history.final_file_digests.get(path) != digest:
            yield f"input file {path} was modified or deleted"


def check_cleanup(history):
    for path in history.leftover_files:
        yield f"file {path} was not deleted"


CHECKS = (
    check_reported_tallies,
    check_job_outcomes,
    check_atomic_publication,
    check_reruns,
    check_merges,
    check_lookups,
    check_partitions,
    check_exports,
    check_durability,
    check_availability,
    check_tolerated_faults,
    check_evictions,
    check_refusals,
    check_termination,
    check_imported_files,
    check_cleanup,
)


def list_violations(history):
    return [f"seed={history.seed} {check.__name__}: {message}" for check in CHECKS for message in check(history)]
