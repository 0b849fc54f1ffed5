"""put and import --parity read Parquet files and objects."""

import pytest
from harness.exports import list_export_directories, list_exported_files
from harness.feeds import format_payments, make_payments, write_payment_schema
from harness.object_store import ROOT, Bucket, RequestGate, make_s3_options
from harness.parquet import needs_parquet, read_parquet, run_writer_program, select_payments, write_duckdb_file
from harness.program import EXIT_INVALID_INPUT
from harness.schemas import parse_csv
from s3_mock import MockStore

pytestmark = needs_parquet

LARGE_ROW_COUNT = 900_000
SMALL_ROW_COUNTS = [1000, 0, 5]
ROWS = make_payments(LARGE_ROW_COUNT + sum(SMALL_ROW_COUNTS))


@pytest.fixture(scope="module")
def store():
    with MockStore() as mock:
        yield mock


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster, store, tmp_path_factory):
    return start_module_cluster(nodes=4, disks=2, **make_s3_options(store.endpoint, tmp_path_factory.mktemp("s3")))


@pytest.fixture(scope="module")
def feed(tmp_path_factory):
    """The contents of a file with many row groups, and of small ones, by name. Together they have ROWS."""
    directory = tmp_path_factory.mktemp("feed")
    first_id = 0
    for index, row_count in enumerate([LARGE_ROW_COUNT, *SMALL_ROW_COUNTS]):
        write_duckdb_file(directory / f"{index}.parquet", select_payments(row_count, first_id), "ROW_GROUP_SIZE 50000")
        first_id += row_count
    return {path.name: path.read_bytes() for path in sorted(directory.iterdir())}


def get_rows(cluster, name="input"):
    return parse_csv(cluster.get_bytes(name, "--format", "csv", "--fields", "id,shop,amount"))[1:]


def list_writing_workers(cluster):
    partitions = cluster.run_json("manifest", "input")["partitions"]
    return {file["locations"][0]["worker"] for partition in partitions for file in partition["files"]}


@pytest.mark.parametrize("is_in_store", [False, True])
def test_large_file_is_divided_by_row_groups(start_cluster, store, feed, tmp_path, is_in_store):
    """The disks are emulated, because an import avoids those that other load on the host has made very slow."""
    cluster = start_cluster(nodes=4, disks=2, disk_bandwidth="50MB/s", **make_s3_options(store.endpoint, tmp_path))
    last_rows = make_payments(3, len(ROWS))
    for name, data in {**feed, "9.csv": format_payments(last_rows)}.items():
        if is_in_store:
            Bucket(store.endpoint).put(f"divided/{name}", data)
        else:
            cluster.write_import_file(1, 0, f"divided/{name}", data)
    pattern = f"{ROOT}/divided" if is_in_store else "divided"
    schema = write_payment_schema(tmp_path)
    status = cluster.run_json("import", "input", "--parity", "--glob", pattern, "--schema", schema)
    assert not {"estimate_exceeded", "task_retried"} & status["counters"].keys()
    assert len(list_writing_workers(cluster)) == 4
    assert get_rows(cluster) == ROWS + last_rows


def test_error_in_a_later_row_group_has_its_row(cluster, tmp_path):
    query = select_payments(LARGE_ROW_COUNT).replace("i AS id", "CASE WHEN i != 876543 THEN i END AS id")
    path = write_duckdb_file(tmp_path / "a.parquet", query)
    cluster.write_import_file(0, 1, "invalid/a.parquet", path.read_bytes())
    schema = ["--schema", write_payment_schema(tmp_path)]
    for command in [["put", "input", path], ["import", "input", "--parity", "--glob", "invalid"]]:
        error = cluster.run(*command, *schema, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert 'a.parquet: row 876544, column 5 ("id") is null' in error
        assert "lists or maps" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    cluster.write_import_file(0, 1, "invalid/a.parquet", path.read_bytes()[:-1])
    assert "truncated" in cluster.run(*command, *schema, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.list_datasets() == {}


def test_put_and_import_derive_the_same_schema(cluster, tmp_path):
    (tmp_path / "feed").mkdir()
    for index, first_id in enumerate([0, 1, 4]):
        query = f"SELECT * EXCLUDE tags FROM ({select_payments(2 * index + 1, first_id)})"
        path = write_duckdb_file(tmp_path / "feed" / f"{index}.parquet", query)
        cluster.write_import_file(index, 0, f"derived/{path.name}", path.read_bytes())
    cluster.run("put", "uploaded", tmp_path / "feed")
    arguments = ["import", "input", "--parity", "--glob", "derived", "--job-id", "derived"]
    assert cluster.run_json(*arguments)["record_size"] == 5 + len("Shop, North") + 32 + 8
    assert cluster.run_json(*arguments)["is_unchanged"]
    assert cluster.run_json("schema", "input") == cluster.run_json("schema", "uploaded")
    assert get_rows(cluster) == get_rows(cluster, "uploaded") == ROWS[:9]


@pytest.mark.parametrize("row_count", [0, 20_000])
def test_export_gives_the_same_dataset_again(cluster, tmp_path, row_count):
    (tmp_path / "input.csv").write_bytes(format_payments(ROWS[:row_count]))
    cluster.run("put", "input", tmp_path / "input.csv", "--schema", write_payment_schema(tmp_path), "--allow-empty")
    name = f"export-{row_count}"
    for directory in [name, f"{ROOT}/{name}"]:
        cluster.run("export", "input", directory, "--format", "parquet")
    cluster.run("import", "copy", "--parity", "--glob", f"{ROOT}/{name}", "--allow-empty")
    assert cluster.run_json("schema", "copy") == cluster.run_json("schema", "input")
    assert cluster.get_bytes("copy") == cluster.get_bytes("input")
    content = read_parquet(*list_exported_files(list_export_directories(cluster, name)))
    assert (content["names"], len(content["rows"])) == (["id", "shop", "amount"], row_count)


def test_nulls_of_a_join_survive_a_round_trip(cluster, tmp_path):
    for name, query in [("left", "SELECT i AS id FROM range(2) n(i)"), ("right", "SELECT 1::BIGINT AS id, 7 AS count")]:
        cluster.run("put", f"raw-{name}", write_duckdb_file(tmp_path / f"{name}.parquet", query))
        cluster.run("sort", f"raw-{name}", name, "--key", "id")
    cluster.run("join", "left", "right", "joined", "--type", "left")
    cluster.run("get", "joined", tmp_path / "joined.parquet", "--fields", "id,count")
    cluster.run("put", "copy", tmp_path / "joined.parquet")
    assert parse_csv(cluster.get_bytes("copy", "--format", "csv")) == [["id", "count"], ["0", ""], ["1", "7"]]
    cluster.run("sort", "joined", "projected", "--key", "id", "--fields", "id,count")
    (tmp_path / "schema.toml").write_bytes(cluster.run("schema", "projected").stdout)
    arguments = ["put", "other", tmp_path / "joined.parquet", "--schema", tmp_path / "schema.toml"]
    assert "matched_offset" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_derived_schema_with_hex_and_nullable_fields_reads_its_own_csv(cluster, tmp_path):
    query = r"FROM (VALUES (1, 'a\x00'::BLOB, 'nan'::FLOAT), (2, NULL, NULL), (3, 'b'::BLOB, 0)) AS rows(id, data, x)"
    cluster.run("put", "typed", write_duckdb_file(tmp_path / "typed.parquet", query))
    (tmp_path / "schema.toml").write_bytes(cluster.run("schema", "typed").stdout)
    cluster.run("get", "typed", tmp_path / "typed.csv")
    assert (tmp_path / "typed.csv").read_text() == "id,data,x\n1,6100,nan\n2,,\n3,62,0\n"
    cluster.run("put", "reloaded", tmp_path / "typed.csv", "--schema", tmp_path / "schema.toml")
    assert cluster.get_bytes("reloaded") == cluster.get_bytes("typed")
    refusal = cluster.run("sort", "typed", "by-x", "--key", "x", expected_exit_code=EXIT_INVALID_INPUT)
    assert "put --key x_present before it" in refusal.stderr
    cluster.run("sort", "typed", "by-x", "--key", "x_present", "--key", "x")
    assert [row[0] for row in parse_csv(cluster.get_bytes("by-x", "--format", "csv"))] == ["id", "2", "3", "1"]


def test_import_survives_a_lost_worker(start_cluster, feed, tmp_path):
    with MockStore() as store:
        cluster = start_cluster(nodes=5, failure_timeout="2s", **make_s3_options(store.endpoint, tmp_path))
        Bucket(store.endpoint).put("feed/0.parquet", feed["0.parquet"])
        # The sample reads the footer first.
        gate = RequestGate(store, lambda request: store.history.count(("get", "feed/0.parquet")) > 4)
        schema = write_payment_schema(tmp_path)
        job = cluster.spawn("import", "input", "--parity", "--glob", f"{ROOT}/feed", "--schema", schema)
        gate.wait_for_request()
        cluster.kill_workers_and_wait(0)
        gate.open()
        job.wait()
    assert get_rows(cluster) == ROWS[:LARGE_ROW_COUNT]


def test_page_that_grows_within_a_row_group_gets_more_memory(start_cluster, tmp_path):
    """Each stream starts with less than the last page of its file needs, after it has returned the earlier rows."""
    path = tmp_path / "a.parquet"
    run_writer_program(
        f"""
        query = "SELECT * REPLACE (CASE WHEN id >= 200000 THEN rpad(shop, 100, ' ') ELSE shop END AS shop) FROM ({{}})"
        table = sql(query.format({select_payments(450_000)!r})).to_arrow_table()
        pq.write_table(table, paths[0], use_dictionary=False, data_page_size=1 << 30, max_rows_per_page=200000)
        """,
        path,
    )
    cluster = start_cluster(nodes=3, disks=3, memory="256MiB")
    for index in range(9):
        cluster.write_import_file(index // 3, index % 3, f"feed/{index}.parquet", path.read_bytes())
    schema = write_payment_schema(tmp_path)
    checksum = cluster.run_json("import", "input", "--parity", "--glob", "feed", "--schema", schema)["checksum"]
    (tmp_path / "expected.csv").write_bytes(format_payments(ROWS[:450_000]))
    expected_checksum = cluster.run_json("put", "expected", tmp_path / "expected.csv", "--schema", schema)["checksum"]
    assert int(checksum, 16) == 9 * int(expected_checksum, 16)


def test_small_jobs_get_the_memory_of_the_helper(start_cluster, feed, tmp_path):
    """A worker of this size runs small jobs in a part of its reserve."""
    cluster = start_cluster(nodes=3, memory="2GiB")
    cluster.write_import_file(0, 0, "a.parquet", feed["1.parquet"])
    cluster.run("import", "input", "--parity", "--glob", "a.parquet", "--schema", write_payment_schema(tmp_path))
    cluster.run("export", "input", "night", "--format", "parquet")
    assert len(read_parquet(*list_exported_files(list_export_directories(cluster)))["rows"]) == SMALL_ROW_COUNTS[0]
