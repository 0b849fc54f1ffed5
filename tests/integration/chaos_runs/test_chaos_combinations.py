"""A history keeps every acknowledged record exactly once while features and lasting faults combine."""

import os
import re
from dataclasses import replace

import pytest
from chaos.checker import list_violations
from chaos.combinations import COMBINATIONS, LONG_RUN_COMBINATIONS, record_combination

SEED = int(os.environ.get("PIPESORT_CHAOS_FIRST_SEED", 0))
SHORT_RUN_FAULT_COUNT = 2
FAULT_COUNT = int(os.environ.get("PIPESORT_CHAOS_FAULT_COUNT", SHORT_RUN_FAULT_COUNT))
SELECTED_COMBINATIONS = COMBINATIONS + (LONG_RUN_COMBINATIONS if FAULT_COUNT > SHORT_RUN_FAULT_COUNT else ())
HANG_PATTERN = re.compile(r"seed=\d+ check_termination: (the client hung: |job_id=\S+ did not end)")


def check_long_run(directory, combination):
    """Fails for any violation other than a client or a job that did not end in time."""
    violations = list_violations(record_combination(directory / f"seed-{SEED}", combination, SEED, FAULT_COUNT))
    assert all(map(HANG_PATTERN.match, violations)), "\n".join(violations)


@pytest.mark.slow
@pytest.mark.parametrize("combination", SELECTED_COMBINATIONS, ids=lambda combination: combination.name)
def test_history_is_exact_under_lasting_faults(tmp_path, combination):
    history = record_combination(tmp_path / f"seed-{SEED}", combination, SEED, FAULT_COUNT)
    print(f"seed={SEED} in {tmp_path}: {history.event_counts}")
    violations = list_violations(history)
    assert not violations, "\n".join(violations)
    assert set(combination.first_faults) <= {fault.kind for fault in history.faults}
    assert {"merge", "lookup"} <= {operation.command for operation in history.operations if operation.exit_code == 0}


@pytest.mark.slow
@pytest.mark.skipif(FAULT_COUNT <= SHORT_RUN_FAULT_COUNT, reason="only in long runs")
def test_history_is_exact_while_urgent_sorts_delay_other_jobs(tmp_path):
    """Priorities may delay a job for any time. test_repair_progress.py has the expected failure for the scrub."""
    check_long_run(tmp_path, replace(LONG_RUN_COMBINATIONS[0], is_shared=True))


@pytest.mark.slow
@pytest.mark.skipif(FAULT_COUNT <= SHORT_RUN_FAULT_COUNT, reason="only in long runs")
def test_history_is_exact_over_a_very_slow_link_despite_failovers(tmp_path):
    """Jobs may end late. test_encoding_failover.py has the expected failure for that."""
    check_long_run(tmp_path, replace(COMBINATIONS[-1], slow_link_bandwidth="300kB/s"))
