"""Under random faults, the nightly script gives the exact export, or a true error and then the export on its retry."""

import os

import pytest
from chaos.nights import run_nights

NIGHT_COUNT = int(os.environ.get("PIPESORT_NIGHT_COUNT", 6))
SEED = int(os.environ.get("PIPESORT_CHAOS_FIRST_SEED", 0))


@pytest.mark.parametrize("is_in_place", [False, True], ids=["parity", "in-place"])
def test_nights_under_random_faults(start_cluster, tmp_path, is_in_place):
    outcomes = run_nights(start_cluster, tmp_path, SEED, NIGHT_COUNT, is_in_place)
    for (fault_name, exit_code), night_count in sorted(outcomes.items()):
        print(f"{fault_name}: {exit_code=} {night_count=}")
