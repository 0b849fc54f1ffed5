"""`sort-file` at the limits of its arguments, its memory and its disk."""

import os
import random
import re
from pathlib import Path

import pytest
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED, Invocation, run_pipesort
from harness.records import make_records
from harness.small_disks import mount_tmpfs


@pytest.mark.parametrize("option", ["--record-size", "--header-bytes", "--trailer-bytes"])
def test_fraction_of_a_byte_is_refused(option):
    options = {"stdin_bytes": make_records(10), "expected_exit_code": EXIT_INVALID_INPUT}
    assert "not a whole number of bytes" in run_pipesort("sort-file", "-", "-", option, "99.5", **options).stderr


def test_stream_whose_runs_do_not_fit_is_refused(tmp_path):
    directory = tmp_path / "disk"
    with mount_tmpfs(directory, 5_000_000):
        options = {"stdin_bytes": random.Random(0).randbytes(40_000_000), "expected_exit_code": EXIT_REFUSED}
        assert "do not fit" in run_pipesort("sort-file", "-", directory / "output", "--memory=32MiB", **options).stderr
        assert os.listdir(directory) == []


def test_long_keys_stay_within_the_memory(tmp_path):
    record_size, record_count, memory_kib = 1 << 20, 200, 128 << 10
    with open(tmp_path / "input", "wb") as file:
        for seed in range(record_count):
            file.write(random.Random(seed).randbytes(record_size))
    options = [f"--record-size={record_size}", f"--key=0:{record_size}", f"--memory={memory_kib}KiB"]
    sort = Invocation(["sort-file", tmp_path / "input", "/dev/null", "--temp-directory", tmp_path, *options])
    # The peak in wait4() includes the memory of this process from before the exec.
    peak_kib = 0
    while match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{sort.process.pid}/status").read_text()):
        peak_kib = int(match[1])
    sort.wait()
    (tmp_path / "input").unlink()
    assert memory_kib / 2 < peak_kib <= memory_kib
