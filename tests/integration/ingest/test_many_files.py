"""A worker stays within its memory limit whatever the number of its files, or refuses the job."""

import os
import re
import subprocess
import sys

import pytest
from harness.program import BINARY, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records

FILE_COUNT = 20_000
FILE_SIZE = 200
# The other files are sparse, which makes them much faster to read and to delete.
CONTENTS = [make_records(2, seed=index) if index % 100 == 99 else bytes(FILE_SIZE) for index in range(FILE_COUNT)]
PRINT_PEAK_RSS_KIB = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def import_files(cluster):
    for index, content in enumerate(CONTENTS):
        path = cluster.write_import_file(0, 0, f"night/part-{index}", content if any(content) else b"")
        os.truncate(path, FILE_SIZE)
    cluster.run("import", "input", "--glob", "night")


def test_list_of_files_takes_its_memory_from_the_buffers(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, memory="80MiB")
    # Makes all pages of the buffers resident.
    cluster.run("generate", "large", "--records", 1_000_000)
    cluster.run("sort", "large", "large", "--replace")
    import_files(cluster)
    cluster.run("sort", "input", "output")
    assert cluster.run_json("verify", "input")["checksum"] == cluster.run_json("verify", "output")["checksum"]
    cluster.run("sort", "large", "large", "--replace")
    assert cluster.get_peak_rss_bytes("worker", 0) <= 80 << 20
    assert_same_records(cluster.get_bytes("output"), sort_records(b"".join(CONTENTS)))


def test_get_does_not_copy_the_list_of_files_for_each_file(start_cluster, tmp_path):
    """That takes quadratic time. It shows in the memory too, because 64 files are read at once."""
    cluster = start_cluster(nodes=1, disks=1, memory="80MiB")
    import_files(cluster)
    command = [BINARY, "get", "input", tmp_path / "output", "--cluster", cluster.client_config]
    # A direct child would inherit the peak of this process.
    result = subprocess.run([sys.executable, "-c", PRINT_PEAK_RSS_KIB, *command], check=True, capture_output=True)
    assert int(result.stdout) < 150 << 10
    assert_same_records((tmp_path / "output").read_bytes(), b"".join(CONTENTS))


def test_worker_with_too_little_memory_refuses_the_import_and_the_sort(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, memory="80MiB")
    import_files(cluster)
    cluster.configure("worker", 0, memory="48MiB")
    cluster.restart("worker", 0)
    for arguments in [("import", "again", "--glob", "night"), ("sort", "input", "output")]:
        stderr = cluster.run(*arguments, expected_exit_code=EXIT_REFUSED).stderr
        assert "worker-0" in stderr and "too many files for memory=50331648" in stderr
    assert cluster.get_peak_rss_bytes("worker", 0) <= 48 << 20


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="an export needs more memory for each file than an import")
def test_imported_files_can_be_exported_with_the_same_memory(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, memory="66MiB")
    import_files(cluster)
    export = cluster.run("export", "input", "night", expected_exit_code=None)
    if "too many files" in export.stderr:
        raise MemoryError(export.stderr)
    assert export.exit_code == 0


def test_sort_ends_with_the_memory_that_its_refusal_names(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, memory="80MiB")
    import_files(cluster)
    cluster.configure("worker", 0, memory="48MiB")
    cluster.restart("worker", 0)
    stderr = cluster.run("sort", "input", "output", expected_exit_code=EXIT_REFUSED).stderr
    cluster.configure("worker", 0, memory=int(re.search(r"at least (\d+) bytes", stderr)[1]))
    cluster.restart("worker", 0)
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(b"".join(CONTENTS)))
