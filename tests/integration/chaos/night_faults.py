"""The faults of a night. Each is a context manager that starts the script under the fault, and ends the fault on exit.

A fault names every error that it may cause. With none, the script must succeed.
"""

import gzip
import os
import shutil
import signal
import time
from contextlib import contextmanager

from harness.api import Api, wait_for_leader
from harness.exports import delete_export_directory
from harness.nightly_script import SCRIPT_TIMEOUT_SECONDS
from harness.program import EXIT_CANCELLED, EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.waiting import wait_until

# On both sides of the failure and election timeouts.
DURATIONS_SECONDS = (0.2, 1.5, 3)


def get_part_path(night):
    return night.get_part_path(night.worker_index, night.disk_index)


def get_disk(night):
    return night.cluster.list_disks(night.worker_index)[night.disk_index]


def expect_missing_input(night):
    """The input has one copy, so the import and the sort need every worker."""
    night.expect_error(EXIT_FAILED, rf"job (import|sort)-.*worker-{night.worker_index}\b")


def post_to_leader(night, path, document=None):
    """Returns the HTTP status. Repeats the request after a 503, as docs/api.md says."""

    def post():
        status = Api(night.cluster, wait_for_leader(night.cluster)).request("POST", path, document).status
        return status != 503 and status

    return wait_until(post, f"a leader answers POST {path}")


def wait_until_imported(night):
    wait_until(lambda: f"raw-{night.name}" in night.cluster.list_datasets(), "the input is imported")


def wait_until_sorted(night):
    for _ in range(2):
        night.process.stdout.readline()


@contextmanager
def pause_worker(night):
    expect_missing_input(night)
    night.start_script()
    night.wait_for_random_time()
    night.cluster.pause("worker", night.worker_index)
    time.sleep(night.random.choice(DURATIONS_SECONDS))
    night.cluster.resume("worker", night.worker_index)
    yield


@contextmanager
def pause_worker_until_after_export(night):
    night.start_script()
    night.wait_for_random_time("export")
    night.cluster.pause("worker", night.worker_index)
    yield
    night.cluster.resume("worker", night.worker_index)


@contextmanager
def lose_worker_in_export(night):
    night.start_script()
    night.wait_for_random_time("export")
    night.cluster.kill("worker", night.worker_index)
    yield
    night.cluster.start()


@contextmanager
def lose_worker(night):
    expect_missing_input(night)
    night.start_script()
    night.wait_for_random_time()
    night.cluster.kill("worker", night.worker_index)
    yield
    night.cluster.start()


@contextmanager
def depose_leader(night):
    leader_index = wait_for_leader(night.cluster)
    night.start_script()
    night.wait_for_random_time()
    night.cluster.pause("coordinator", leader_index)
    wait_until(lambda: Api(night.cluster, 1 - leader_index).get_role() == "leader", "the standby leads")
    night.cluster.resume("coordinator", leader_index)
    yield


@contextmanager
def cancel_job(night):
    night.expect_error(EXIT_CANCELLED, "was cancelled")
    step = night.random.choice(["sort", "export"])
    night.start_script()
    night.wait_for_random_time(step)
    night.cluster.run("cancel", f"{step}-{night.name}", expected_exit_code=None)
    yield


def start_and_kill_script(night):
    night.expect_error(-signal.SIGKILL, "")
    night.start_script()
    night.wait_for_random_time()
    night.kill_script()


@contextmanager
def kill_script(night):
    start_and_kill_script(night)
    yield


@contextmanager
def mistype_commands(night):
    night.start_script()
    wait_until_sorted(night)
    name, run = f"sorted-{night.name}", night.cluster.run
    # An export that is submitted while the put runs waits for its result, and so is refused. The rerun must succeed.
    pattern = rf"input {name} lacks the result of the earlier job put-\S+, which has ended with state=failed"
    night.expect_error(EXIT_REFUSED, pattern)
    run("put", name, "-", "--replace", expected_exit_code=EXIT_INVALID_INPUT)
    run("expire", "--prefix", "", "--older-than", "1ms", expected_exit_code=EXIT_INVALID_INPUT)
    if night.script.is_in_place:
        run("get", name, get_part_path(night), expected_exit_code=EXIT_REFUSED)
    yield


@contextmanager
def correct_input_after_success(night):
    night.run_script()
    night.write_part(get_part_path(night))
    night.start_script()
    yield


@contextmanager
def correct_input_and_restart_script(night):
    start_and_kill_script(night)
    night.finish_script()
    night.write_part(get_part_path(night))
    # The script attaches to a sort that is reading the old file.
    night.expect_error(EXIT_FAILED, f"job sort-.*{get_part_path(night)}")
    night.start_script()
    yield


@contextmanager
def rewrite_input_with_same_mtime(night):
    path = get_part_path(night)
    status = path.stat()
    night.expect_error(EXIT_FAILED, str(path))
    night.start_script()
    wait_until_imported(night)
    night.write_part(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    yield


@contextmanager
def remove_results(night):
    night.run_script()
    for name in night.random.sample(["raw", "sorted", "export"], night.random.randint(1, 3)):
        if name != "export":
            night.cluster.run("rm", f"{name}-{night.name}")
            continue
        directories = night.list_export_directories()
        for directory in night.random.sample(directories, night.random.randint(1, len(directories))):
            delete_export_directory(directory)
    night.start_script()
    yield


@contextmanager
def replace_part(night, name, data, pattern):
    """The script must refuse the file `name` with `data` that stands in for a part."""
    path = get_part_path(night)
    path.unlink()
    path.with_name(name).write_bytes(data)
    night.expect_error(EXIT_INVALID_INPUT, pattern)
    night.start_script()
    night.acceptable_exports.clear()
    yield
    path.with_name(name).unlink()
    night.write_part(path)


def deliver_unfinished_file(night):
    name, pattern = night.random.choice([("_part-0", "expected_file_count"), ("part-0._COPYING_", "_COPYING_")])
    return replace_part(night, name, night.parts[get_part_path(night)][:100_000], pattern)


def deliver_empty_file(night):
    return replace_part(night, "part-0", b"", str(get_part_path(night)))


def deliver_compressed_file(night):
    data = gzip.compress(night.parts[get_part_path(night)])
    return replace_part(night, "part-0", data + bytes(-len(data) % 100), f"{get_part_path(night)}.*gzip")


@contextmanager
def drain_worker_that_has_input(night):
    name = f"worker-{night.worker_index}"
    night.cluster.run("nodes", "drain", name)
    night.cluster.kill_workers_and_wait(night.worker_index)
    night.expect_error(EXIT_INVALID_INPUT, "expected_file_count")
    night.start_script()
    yield
    night.cluster.run("nodes", "undrain", name)
    night.cluster.start()


@contextmanager
def fill_disk(night):
    night.start_script()
    night.wait_for_random_time()
    night.cluster.set_disk_fault(night.worker_index, night.disk_index, "no_space")
    yield
    night.cluster.set_disk_fault(night.worker_index, night.disk_index, "none")


@contextmanager
def fail_disk(night):
    expect_missing_input(night)
    night.start_script()
    night.wait_for_random_time()
    night.cluster.set_disk_fault(night.worker_index, night.disk_index, "io_error")
    yield
    night.cluster.set_disk_fault(night.worker_index, night.disk_index, "none")
    night.cluster.restart("worker", night.worker_index)


@contextmanager
def unmount_disk_after_sort(night):
    disk = get_disk(night)
    night.start_script()
    night.wait_for_random_time("export")
    moved_disk = disk.rename(disk.with_name("unmounted"))
    disk.mkdir()
    # The disk may have gone only after the export, whose files are then on it.
    night.process.wait(SCRIPT_TIMEOUT_SECONDS)
    assert list(disk.iterdir()) == []
    moved_disk.rename(disk)
    yield


@contextmanager
def interrupt_import_root(night):
    root = get_disk(night) / "import"
    night.expect_error(EXIT_INVALID_INPUT, f"{root}|expected_file_count")
    expect_missing_input(night)
    night.start_script()
    night.wait_for_random_time(night.random.choice(["import", "sort"]))
    moved_root = root.rename(root.with_name("unreachable"))
    time.sleep(night.random.choice(DURATIONS_SECONDS))
    moved_root.rename(root)
    yield


@contextmanager
def restore_input_from_backup(night):
    path = get_part_path(night)
    night.expect_error(EXIT_FAILED, str(path))
    night.start_script()
    wait_until_imported(night)
    shutil.copy2(path, path.with_name(".restored"))
    path.with_name(".restored").rename(path)
    yield


@contextmanager
def crash_worker_repeatedly(night):
    expect_missing_input(night)
    night.start_script()
    night.wait_for_random_time()
    for _ in range(4):
        night.cluster.restart("worker", night.worker_index)
        time.sleep(night.random.uniform(0, 0.5))
    yield


@contextmanager
def restart_leader(night):
    leader_index = wait_for_leader(night.cluster)
    night.start_script()
    night.wait_for_random_time()
    night.cluster.restart("coordinator", leader_index)
    yield


@contextmanager
def send_absurd_requests(night):
    night.start_script()
    night.wait_for_random_time()
    for request in [
        {"put": {"name": "absurd", "record_size": 2**20, "expected_bytes": 2**64 - 1}},
        {"generate": {"name": "absurd", "record_size": 2**20, "record_count": 2**64 - 1}},
    ]:
        assert post_to_leader(night, "/v1/jobs", request) == 400
    yield


@contextmanager
def flood_job_history(night):
    """The night's job IDs must outlast jobs that are large, but far fewer than the history holds."""
    night.run_script()
    request = {"put": {"name": "flood", "record_size": 100, "source_paths": ["p" * 4000] * 50}}
    for job_id in (f"flood-{night.name}-{index}" for index in range(50)):
        assert post_to_leader(night, "/v1/jobs", {"job_id": job_id, **request}) == 200
        assert post_to_leader(night, f"/v1/jobs/{job_id}/cancel") == 200
    assert night.cluster.run_json("status", f"import-{night.name}")["state"] == "succeeded"
    night.start_script()
    yield


NIGHT_FAULTS = {
    "lost results": [
        pause_worker,
        pause_worker_until_after_export,
        lose_worker_in_export,
        lose_worker,
        depose_leader,
        cancel_job,
        kill_script,
        mistype_commands,
    ],
    "wrong results": [
        correct_input_after_success,
        correct_input_and_restart_script,
        rewrite_input_with_same_mtime,
        remove_results,
        deliver_unfinished_file,
        deliver_empty_file,
        deliver_compressed_file,
        drain_worker_that_has_input,
    ],
    "bad parts": [
        fill_disk,
        fail_disk,
        unmount_disk_after_sort,
        interrupt_import_root,
        restore_input_from_backup,
        crash_worker_repeatedly,
        restart_leader,
    ],
    "limits": [send_absurd_requests, flood_job_history],
}
