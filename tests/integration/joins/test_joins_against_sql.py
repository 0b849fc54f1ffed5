"""Joins of random schemas, keys, skews and options give the rows that SQLite gives."""

import pytest
from harness.sql_join import JOIN_TYPES, JoinedTable


@pytest.mark.parametrize("seed", [pytest.param(1, marks=pytest.mark.core), *range(2, 15)])
def test_join_and_verify_agree_with_sqlite(cluster, tmp_path, seed):
    table = JoinedTable(seed)
    table.put_sides(cluster, tmp_path)
    for join_type in JOIN_TYPES:
        options, sql, columns = table.draw_query(join_type)
        print(options)
        options += table.generator.choice([["--parity"], ["--replicas", 1], []])
        status = cluster.run_json("join", "left", "right", "output", *options, "--replace", "--allow-empty")
        table.assert_rows(cluster.get_bytes("output", "--format", "csv"), sql, columns)
        assert status["record_count"] + status["dropped_record_count"] == len(table.list_indexes(JOIN_TYPES[join_type]))
        for side, code, records in zip(("left", "right"), "LR", table.side_records):
            unmatched_count = len(table.list_indexes(f"matched = '{code}'"))
            assert status[side] == {"record_count": len(records), "unmatched_count": unmatched_count}
        cluster.run("verify", "output", "--input", "left", "--input", "right")


@pytest.mark.parametrize("seed", [21, 24])
def test_filters_of_a_joined_dataset_agree_with_sqlite(cluster, tmp_path, seed):
    table = JoinedTable(seed)
    table.put_sides(cluster, tmp_path)
    cluster.run("join", "left", "right", "output", "--type", "full")
    for _ in range(10):
        options, sql, columns = table.draw_query("full")
        table.assert_rows(cluster.get_bytes("output", "--format", "csv", *options[3:]), sql, columns)
