"""Reads exports as docs/exports.md tells a consumer to."""

import json
import os
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

from harness.program import BINARY
from harness.records import compute_checksum, make_records
from harness.waiting import wait_until

# Permissions do not stop root, unless it lacks these capabilities.
PERMISSION_CHECK_PREFIX = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []


def get_shared_export_root(cluster):
    return cluster.directory / "worker-0" / "disk-shared" / "export"


def add_shared_export_root(cluster):
    """Gives all workers one more root, from their next start."""
    get_shared_export_root(cluster).mkdir(parents=True)
    for index in range(len(cluster.list_processes("worker"))):
        roots = [*(disk / "export" for disk in cluster.list_disks(index)), get_shared_export_root(cluster)]
        cluster.configure("worker", index, export_roots=[str(root) for root in roots])


def list_export_directories(cluster, name="night", node_pattern="*"):
    return sorted(cluster.directory.glob(f"worker-{node_pattern}/disk-*/export/{name}"))


def read_markers(directories):
    """Returns the _SUCCESS marker of each directory that has one."""
    markers = {}
    for directory in directories:
        with suppress(FileNotFoundError):
            markers[directory] = json.loads((directory / "_SUCCESS").read_text())
    return markers


def read_latest_export(directories):
    """Returns the records under the markers of the highest attempt, or None unless they are a complete export."""
    markers = read_markers(directories)
    if not markers:
        return None
    latest = max(markers.values(), key=lambda marker: marker.get("attempt", 0))
    paths = [
        directory / name
        for directory, marker in markers.items()
        if marker.get("attempt") == latest.get("attempt")
        for name in marker["file_names"]
    ]
    if len(paths) != latest["file_count"] or not all(path.exists() for path in paths):
        return None
    data = b"".join(path.read_bytes() for path in sorted(paths, key=lambda path: path.name))
    return data if compute_checksum(data, latest["record_size"]) == latest["checksum"] else None


def find_export_error(directories):
    """Returns None if the directories hold the markers and files of one export, and nothing else."""
    markers = read_markers(directories)
    for directory in directories:
        names = sorted(path.name for path in directory.glob("*"))
        if directory not in markers or names != ["_SUCCESS", *markers[directory]["file_names"]]:
            return f"{directory} holds {names}, and its marker is {markers.get(directory)}"
    summaries = {json.dumps({**marker, "file_names": None, "identity": None}) for marker in markers.values()}
    return None if len(summaries) == 1 else f"the markers differ: {summaries}"


def read_export(directories):
    """Returns the records of directories that hold one complete export and nothing else."""
    assert find_export_error(directories) is None
    data = read_latest_export(directories)
    assert data is not None
    return data


def list_containers(cluster, node_pattern="*"):
    """Returns the hidden directories of all generations that lie directly in the export roots of the disks."""
    return list_export_directories(cluster, ".export-*", node_pattern)


def wait_for_cleanups(roots):
    """Waits until each generation directly below `roots` has a link, and nothing is kept for a rollback."""

    def is_clean(root):
        linked_paths = {root / os.readlink(path) for path in root.iterdir() if path.is_symlink()}
        containers = set(root.glob(".export-*"))
        return containers <= {path.parent for path in linked_paths} and not any(
            name.startswith(".") for container in containers for name in os.listdir(container)
        )

    def are_all_clean():
        with suppress(FileNotFoundError):
            return all(is_clean(root) for root in roots)

    wait_until(are_all_clean, "the garbage collector has finished")


def delete_export_directory(directory):
    """Deletes the link and its generation, as a user might by hand."""
    shutil.rmtree(directory.resolve().parent, ignore_errors=True)
    directory.unlink()


def snapshot_files(directories):
    """Returns a value that changes if any file in the directories is added, removed, replaced or written."""
    paths = [path for directory in directories for path in directory.rglob("*")]
    return {path: (path.stat().st_ino, path.stat().st_ctime_ns) for path in paths}


def list_exported_files(directories):
    return sorted(path for directory in directories for path in directory.glob("part-*"))


def restart_with_roots(cluster, list_roots):
    """Restarts the cluster with `list_roots(node_index)` as both the export and the import roots of each worker."""
    cluster.stop()
    for index in range(len(cluster.list_processes("worker"))):
        for root in list_roots(index):
            root.mkdir(parents=True, exist_ok=True)
        roots = [str(root) for root in list_roots(index)]
        cluster.configure("worker", index, export_roots=roots, import_roots=roots)
    cluster.start()


def restart_with_permission_checks(cluster):
    cluster.stop()
    subprocess.run([*PERMISSION_CHECK_PREFIX, BINARY, "cluster", "start", "--directory", cluster.directory], check=True)


def make_exports_importable(cluster):
    restart_with_roots(cluster, lambda index: [disk / "export" for disk in cluster.list_disks(index)])


def wait_for_tasks(cluster, node_index, job_id, earlier_task_count=0):
    """Waits until the worker has started more than `earlier_task_count` tasks of the job, and runs none."""
    wait_until(lambda: count_started_tasks(cluster, node_index, job_id) > earlier_task_count, "the task starts")
    # One listing misses a thread that is created while the listing is read.
    wait_until(lambda: not any(may_run_task(cluster, node_index) for _ in range(2)), "the task has ended")


def may_run_task(cluster, node_index):
    """A task is logged before its thread exists and has its name. Until then, that thread or its creator runs."""
    for path in Path(f"/proc/{cluster.get_process('worker', node_index)['pid']}/task").glob("*/status"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if re.search(r"(?m)^(Name:\ttask$|State:\tR)", path.read_text()):
                return True
    return False


def count_started_tasks(cluster, node_index, job_id):
    lines = Path(cluster.get_process("worker", node_index)["log"]).read_text().splitlines()
    # The log names a later attempt OWNER~ID~N.
    pattern = re.compile(rf'"job_id":"([^"]*~)?{re.escape(job_id)}(~\d+)?"')
    return sum(bool(pattern.search(line)) for line in lines)


def submit_blocked_export(cluster, job_id, *arguments):
    """Submits an export, and returns once workers 0 and 1 have ended the step write. Worker 2 is throttled."""
    cluster.throttle_workers("10kB/s", [2])
    task_counts = [count_started_tasks(cluster, index, job_id) for index in range(2)]
    assert cluster.run_json(*arguments, "--detach")["job_id"] == job_id
    for index, task_count in enumerate(task_counts):
        wait_for_tasks(cluster, index, job_id, task_count + 2)


def export_one_file(cluster, directory):
    """Exports the new dataset `small`, and returns the index of the worker that has the file."""
    cluster.put_bytes("small", make_records(1))
    cluster.run("export", "small", directory)
    [path] = list_exported_files(list_export_directories(cluster, directory))
    return int(path.relative_to(cluster.directory).parts[0].removeprefix("worker-"))
