"""The processes of a one-machine cluster, for benchmarks and integration tests."""

import json
import os
import select
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Document = dict[str, Any]
EXIT_TIMEOUT_SECONDS = 60
START_TICKS_FIELD_INDEX = 19


def read_process_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the third one, the state."""
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def read_start_ticks(pid: int) -> int:
    return int(read_process_fields(pid)[START_TICKS_FIELD_INDEX])


def has_same_start(process: Document) -> bool:
    """Returns False if the process of this entry of cluster.json is gone, even if another has its pid."""
    try:
        return bool(read_start_ticks(process["pid"]) == process["start_ticks"])
    except (FileNotFoundError, ProcessLookupError):
        return False


@contextmanager
def open_pidfd(process: Document) -> Iterator[int]:
    """Takes an entry of cluster.json. Raises ProcessLookupError if that process is gone."""
    error = ProcessLookupError(f"the {process['role']} with pid={process['pid']} has exited")
    if not has_same_start(process):
        raise error
    descriptor = os.pidfd_open(process["pid"])
    try:
        if not has_same_start(process):
            raise error
        yield descriptor
    finally:
        os.close(descriptor)


class ClusterDirectory:
    """The processes that DIRECTORY/cluster.json lists. `role` is "worker", "coordinator" or "etcd"."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.client_config = directory / "client.toml"

    def list_processes(self, role: str | None = None) -> list[Document]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        return [process for process in processes if role in (None, process["role"])]

    def get_process(self, role: str, index: int) -> Document:
        """Returns the entry of cluster.json, which has pid, name, address, config, log and disks."""
        return self.list_processes(role)[index]

    def send_signal(self, role: str, index: int, signal_number: int) -> None:
        with open_pidfd(self.get_process(role, index)) as descriptor:
            signal.pidfd_send_signal(descriptor, signal_number)

    def kill(self, role: str, index: int) -> None:
        """Sends SIGKILL, and waits for the exit."""
        with open_pidfd(self.get_process(role, index)) as descriptor:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            poller = select.poll()
            poller.register(descriptor)
            has_exited = poller.poll(EXIT_TIMEOUT_SECONDS * 1000)
        if not has_exited:
            raise TimeoutError(f"{role} index={index} has not exited within timeout_seconds={EXIT_TIMEOUT_SECONDS}")
