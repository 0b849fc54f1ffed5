"""What `plan` and `status` say about compression."""

import pytest
from harness.program import run_pipesort

FIRM = "--profile ledger --nodes 400 --size 100TB --input-parity --racks 8 --uplink-bandwidth 20.8GB/s".split()


def predict(*options):
    return run_pipesort("plan", *FIRM, *options, "--json").parse_json()


def test_plan_counts_the_cores_for_compressed_datasets():
    plain, compressed = predict(), predict("--compress", "--compression-ratio", 2.6)
    assert compressed["seconds"] < plain["seconds"] / 2.1
    assert plain["needed_core_count"] < compressed["needed_core_count"] <= 8
    assert "spare_bytes_per_node" not in plain


def test_plan_gives_up_merge_groups_and_then_the_sort_as_the_disks_shrink():
    large, medium, small = (predict("--disk-capacity", size) for size in ("1TB", "200GB", "100GB"))
    assert large["exchange_route"] == "grouped" and large["spare_bytes_per_node"] > 2e12
    assert medium["exchange_route"] == "deferred" and medium["spare_bytes_per_node"] > 0
    assert "no space" in medium["exchange_reason"]
    assert small["spare_bytes_per_node"] == pytest.approx(medium["spare_bytes_per_node"] - 400e9, abs=10)
    assert b"would be refused" in run_pipesort("plan", *FIRM, "--disk-capacity", "100GB").stdout


def test_status_of_a_plain_sort_estimates_the_size_that_compression_gives(cluster):
    cluster.run("generate", "input", "--records", 400_000, "--distribution", "transactions")
    gain = cluster.run_json("sort", "input", "plain", "--job-id", "plain-sort")["compression_gain"]
    assert b"with --compress" in cluster.run("status", "plain-sort").stdout
    assert "compression_gain" not in cluster.run_json("sort", "input", "compressed", "--compress")
    stored_fraction = cluster.list_datasets()["compressed"]["stored_bytes"] / 40e6
    assert gain["size_fraction"] == pytest.approx(stored_fraction, rel=0.1)
    assert gain["time_fraction"] > 0


def test_status_promises_no_gain_for_incompressible_records(cluster):
    cluster.run("generate", "input", "--records", 100_000)
    assert cluster.run_json("sort", "input", "output")["compression_gain"] == {"size_fraction": 1, "time_fraction": 1}
