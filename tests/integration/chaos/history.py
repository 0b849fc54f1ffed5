"""The record of one chaos run. It is all that the checker sees."""

import json
import time
from dataclasses import asdict, dataclass, field

# A client that runs for longer, not counting the time for which its job is queued, has hung.
HANG_TIMEOUT_SECONDS = 120


@dataclass
class Operation:
    """One client command. Times are seconds on a monotonic clock."""

    command: str
    start: float
    end: float
    # Negative if the client was killed, and None if it hung.
    exit_code: int | None
    # The dataset that the command writes, reads or removes.
    name: str = ""
    job_id: str = ""
    # For a job: replace, protection, input, input_protection, and the expected digest, checksum and record_count.
    # For `lookup`: the expected digest in each generation of the merged dataset.
    request: dict = field(default_factory=dict)
    # For a job: state, checksum, record_count, has_started, has_spilled and queued_seconds.
    # For `get`: the digest of the output file, if one exists.
    # For `export`, `feed`, `lookup` and `read_export`: that of the result.
    # For `manifest`: the first and last group of each partition, or nothing for an empty one.
    response: dict = field(default_factory=dict)
    error: str = ""


@dataclass
class Fault:
    kind: str
    # The names of the processes, separated by spaces.
    target: str
    start: float
    end: float
    destroys_replicas: bool = False
    description: str = ""


@dataclass
class History:
    seed: int
    # Whether all faults of workers, disks and links involve the same worker.
    has_one_faulty_worker: bool
    # Whether each fault is one that parity tolerates, and lasts until protection has been restored.
    has_tolerable_faults: bool = False
    operations: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    # Operations that start after this time meet no fault.
    healed_time: float = 0
    # The state and counters of each job in the catalog at the end, by job ID.
    final_jobs: dict = field(default_factory=dict)
    # The digests of the imported files by path.
    initial_file_digests: dict = field(default_factory=dict)
    final_file_digests: dict = field(default_factory=dict)
    # What remained on the workers' disks after all datasets were removed, or after a retirement.
    leftover_files: list = field(default_factory=list)
    # What is wrong with the exports that have a marker at the end.
    export_errors: list = field(default_factory=list)
    # By feed: how often its records are in the merged dataset at the end, as distinct counts.
    merged_record_counts: dict = field(default_factory=dict)
    # The feeds whose merges have succeeded, in the order of their submission.
    merge_order: list = field(default_factory=list)
    # The errors of repairs that kept failing after a fault had ended.
    repair_errors: list = field(default_factory=list)
    # The time and the worker's name of each eviction or loss of a member of a round.
    departures: list = field(default_factory=list)
    crashed_processes: list = field(default_factory=list)
    # The number of events in the coordinators' logs, by kind.
    event_counts: dict = field(default_factory=dict)

    def save(self, path):
        path.write_text(json.dumps(asdict(self), indent=1))


def get_time():
    return round(time.monotonic(), 6)
