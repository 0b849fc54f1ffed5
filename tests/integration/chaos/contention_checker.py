"""Tests the operations of ContendingClients. `jobs` are the final states by job ID, in order of submission."""

import math
from collections import defaultdict
from dataclasses import dataclass

from chaos.linearizability import ABSENT, ANY, PRESENT, Transition, find_impossible_transition
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, EXIT_REFUSED, EXIT_UNAVAILABLE


@dataclass(frozen=True)
class Publication(Transition):
    """The state of a name is ABSENT, or the submission indexes of its put and of the merges since."""

    job_index: int = 0

    def is_enabled(self, state):
        return super().is_enabled(state) and (state == ABSENT or state[-1] < self.job_index)

    def get_next_state(self, state):
        return (*state, self.job_index) if self.required_state == PRESENT else (self.job_index,)


def group_writers(operations):
    writers = defaultdict(list)
    for operation in operations:
        if "label" in operation.request:
            writers[operation.job_id].append(operation)
    return writers


def check_exit_codes(operations, jobs):
    """A successful job has the record of one of its clients. That one does not fail, and no other exits with 0."""
    read_labels = {label for operation in operations for label in operation.response.get("labels", [])}
    for job_id, writers in group_writers(operations).items():
        proven = [writer for writer in writers if writer.exit_code == 0 or writer.request["label"] in read_labels]
        is_possible = any(writer.exit_code <= 0 or writer.exit_code == EXIT_UNAVAILABLE for writer in proven or writers)
        if (len(proven) > 1 or not is_possible) if jobs.get(job_id) == "succeeded" else proven:
            yield f"state={jobs.get(job_id)} contradicts the exit codes or the reads of {writers}"
    for operation in operations:
        if operation.exit_code == EXIT_INVALID_INPUT:
            yield f"a valid command was reported as invalid: {operation}"


def list_transitions(operations, jobs):
    """Returns the transitions of each dataset name."""
    job_indexes = {job_id: index for index, job_id in enumerate(jobs)}
    end_times = defaultdict(lambda: math.inf)
    for operation in operations:
        if operation.exit_code == (EXIT_REFUSED if operation.command == "cancel" else 0):
            end_times[operation.job_id] = min(end_times[operation.job_id], operation.end)
    transitions, indexes_by_label = defaultdict(list), {}
    for job_id, writers in group_writers(operations).items():
        indexes_by_label |= {writer.request["label"]: job_indexes.get(job_id, -1) for writer in writers}
        if jobs.get(job_id) == "succeeded":
            interval = min(writer.start for writer in writers), end_times[job_id]
            required_state = ANY if writers[0].command == "put" else PRESENT
            transitions[writers[0].name].append(Publication(*interval, required_state, job_index=job_indexes[job_id]))
    for operation in operations:
        if operation.command not in ("get", "rm"):
            continue
        start, end = operation.start, operation.end
        if operation.exit_code == EXIT_NOT_FOUND:
            transitions[operation.name].append(Transition(start, end, ABSENT))
        elif operation.exit_code == 0 and operation.command == "get":
            state = tuple(sorted(indexes_by_label[label] for label in operation.response["labels"]))
            transitions[operation.name].append(Transition(start, end, state))
        elif operation.exit_code == 0:
            transitions[operation.name].append(Transition(start, end, PRESENT, ABSENT))
        elif operation.command == "rm":
            transitions[operation.name].append(Transition(start, math.inf, PRESENT, ABSENT, is_optional=True))
    return transitions


def check_submission_order(operations, jobs):
    """The operations on a name take effect one at a time, and no job replaces the result of a later one."""
    for name, transitions in list_transitions(operations, jobs).items():
        if transition := find_impossible_transition(transitions):
            yield f"no order of the operations on name={name} explains {transition}"


def list_contention_violations(operations, jobs):
    return [*check_exit_codes(operations, jobs), *check_submission_order(operations, jobs)]
