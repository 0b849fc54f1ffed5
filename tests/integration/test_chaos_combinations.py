"""A history keeps every acknowledged record exactly once while features and lasting faults combine."""

import os
from dataclasses import replace

import pytest
from chaos.checker import list_violations
from chaos.combinations import COMBINATIONS, LONG_RUN_COMBINATIONS, record_combination

SEED = int(os.environ.get("PIPESORT_CHAOS_FIRST_SEED", 0))
SHORT_RUN_FAULT_COUNT = 2
FAULT_COUNT = int(os.environ.get("PIPESORT_CHAOS_FAULT_COUNT", SHORT_RUN_FAULT_COUNT))
SELECTED_COMBINATIONS = COMBINATIONS + (LONG_RUN_COMBINATIONS if FAULT_COUNT > SHORT_RUN_FAULT_COUNT else ())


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
@pytest.mark.xfail(strict=False, reason="without a memory reserve, a series of urgent sorts starves the other jobs")
def test_large_sorts_with_priorities_starve_no_job(tmp_path):
    combination = replace(LONG_RUN_COMBINATIONS[0], is_shared=True)
    assert not list_violations(record_combination(tmp_path / f"seed-{SEED}", combination, SEED, FAULT_COUNT))


@pytest.mark.slow
@pytest.mark.skipif(FAULT_COUNT <= SHORT_RUN_FAULT_COUNT, reason="only in long runs")
@pytest.mark.xfail(strict=False, reason="each failover restarts the step of a repair, and other jobs wait behind it")
def test_repair_over_a_very_slow_link_ends_despite_failovers(tmp_path):
    combination = replace(COMBINATIONS[-1], slow_link_bandwidth="300kB/s")
    assert not list_violations(record_combination(tmp_path / f"seed-{SEED}", combination, SEED, FAULT_COUNT))
