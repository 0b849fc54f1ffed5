"""Random schemas, records and filters give the rows that SQLite gives."""

import pytest
from harness.program import run_pipesort
from harness.sql import Table


@pytest.mark.parametrize("seed", [pytest.param(0, marks=pytest.mark.core), *range(1, 20)])
def test_sort_file_agrees_with_sqlite(tmp_path, seed):
    table = Table(seed, tmp_path)
    (tmp_path / "input").write_bytes(b"".join(table.records))
    command = ["sort-file", tmp_path / "input", "-", "--schema", table.schema, "--record-format", "binary"]
    command += table.list_key_options()
    table.check_queries(lambda options, code: run_pipesort(*command, *options, expected_exit_code=code), tmp_path)


@pytest.mark.parametrize("seed", range(20, 24))
def test_get_agrees_with_sqlite(cluster, tmp_path, seed):
    table = Table(seed, tmp_path)
    cluster.put_bytes("input", b"".join(table.records), "--schema", table.schema, "--record-format", "binary")
    cluster.run("sort", "input", "sorted", *table.list_key_options())
    command = ["get", "sorted", "-"]

    def run_get(options, exit_code):
        return cluster.run(*command, *options, expected_exit_code=exit_code)

    table.check_queries(run_get, tmp_path, is_sort=False)


@pytest.mark.parametrize("seed", [pytest.param(30, marks=pytest.mark.core), *range(31, 40)])
def test_sort_and_verify_agree_with_sqlite(cluster, tmp_path, seed):
    table = Table(seed, tmp_path)
    generator = table.generator
    put_options = ["--schema", table.schema, "--record-format", "binary"]
    cluster.put_bytes("first", b"".join(table.records[:1000]), *put_options, *["--compress"] * (seed % 2))
    cluster.put_bytes("second", b"".join(table.records[1000:]), *put_options)
    if seed % 3 == 0:
        cluster.run("sort", "first", "first", "--replace", *table.list_key_options())

    def run_sort(options, exit_code):
        options = [*options, "--exchange", generator.choice(["auto", "direct", "deferred", "grouped"])]
        options += [generator.choice(["--compress", "--no-compress"]), "--replace", "--allow-empty"]
        command = ["sort", "first", "second", "output", *table.list_key_options(), *options]
        invocation = cluster.run(*command, expected_exit_code=exit_code)
        if exit_code != 0:
            return invocation
        cluster.run("verify", "output", "--input", "first", "--input", "second")
        return cluster.run("get", "output", "-")

    table.check_queries(run_sort, tmp_path)
