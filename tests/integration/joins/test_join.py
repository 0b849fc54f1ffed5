"""The output, the options and the refusals of `join`."""

import json
import struct

import pytest
from harness.api import Api
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.clients import NamedClient
from harness.joins import JOINED_SIZE, MerchantPayments
from harness.parquet import needs_parquet, read_parquet
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records
from harness.schemas import Column, parse_csv, write_schema
from harness.small_disks import set_free_space, use_small_disks

JOIN = ["join", "payments", "merchants", "output"]
VERIFY = ["verify", "output", "--input", "payments", "--input", "merchants"]


@pytest.fixture(scope="module")
def payments(tmp_path_factory):
    return MerchantPayments(tmp_path_factory.mktemp("payments"), 40_000, merchant_count=3000)


def put_sorted(cluster, name, records, *key, schema=None):
    options = ["--schema", schema] if schema else ["--record-size", len(records[0])]
    cluster.put_bytes(name, b"".join(records), *options, "--record-format", "binary")
    cluster.run("sort", name, name, "--replace", *(word for field in key for word in ("--key", field)))


def get_rows(cluster, name, *options):
    return parse_csv(cluster.get_bytes(name, "--format", "csv", *options))


def get_lines(cluster, name):
    return cluster.get_bytes(name, "--format", "csv").decode().splitlines()


@pytest.mark.core
def test_output_is_protected_sorted_and_indexed(cluster, payments):
    payments.put_sorted(cluster)
    invocation = cluster.run(*JOIN)
    expected = payments.select_pairs()
    assert_same_records(cluster.get_bytes("output"), expected, JOINED_SIZE)
    assert f"{len(expected) // JOINED_SIZE} records, 43050 read, 0 dropped, unmatched: " in invocation.stdout.decode()
    dataset = cluster.list_datasets()["output"]
    assert (dataset["tolerated_loss_count"], [field["name"] for field in dataset["key"]]) == (1, ["merchant"])
    partitions = Api(cluster).call("GET", "/v1/datasets/output/manifest")["partitions"]
    assert any(partition["key_indexes"] for partition in partitions)
    # One merchant has 30% of the payments.
    assert len({partition["files"][0]["replicas"][0]["worker"] for partition in partitions}) == 3
    for merchant in (b"M0000002", b"M0001500", b"M0002999"):
        records = [expected[offset:offset + JOINED_SIZE] for offset in range(0, len(expected), JOINED_SIZE)]
        found = cluster.get_bytes("output", "--equals", merchant.decode())
        assert found == b"".join(record for record in records if record.startswith(merchant))
    assert ",".join(get_rows(cluster, "output")[0]) == "merchant,card,amount,day,memo,right_amount,name,matched"
    cluster.run(*VERIFY)


def test_datasets_without_a_schema_have_the_key_both_records_and_matched(cluster):
    put_sorted(cluster, "left", [b"a1x", b"b2y", b"c2z"], "1:1")
    put_sorted(cluster, "right", [b"3Q", b"2P"], "0:1")
    cluster.run("join", "left", "right", "output", "--type", "full")
    assert cluster.get_bytes("output") == b"a1x  Lb2y2PBc2z2PB 3 3QR"
    expected = ["key,left,right,matched", "31,613178,,L", "32,623279,3250,B", "32,63327a,3250,B", "33,,3351,R"]
    assert get_lines(cluster, "output") == expected
    cluster.run("join", "left", "right", "selection", "--where", "2:1 = 'z'", "--fields", "1:1,4:1")
    assert cluster.get_bytes("selection") == b"2P"


def test_outputs_can_be_joined_again_and_keep_their_absent_fields(cluster, tmp_path):
    schema = write_schema(tmp_path / "schema.toml", [Column("id", 0, 1, "uint-be"), Column("value", 1, 1, "int-be")])
    for name, keys in {"first": [1, 2], "second": [2, 3], "third": [3, 4]}.items():
        put_sorted(cluster, name, [bytes([key, 0]) for key in keys], "id", schema=schema)
    cluster.run("join", "first", "second", "pair", "--type", "full")
    cluster.run("join", "pair", "third", "output", "--type", "full")
    expected = ["id,value,right_value,left_matched,right_value_2,matched"]
    expected += ["1,0,,L,,L", "2,0,0,B,,L", "3,,0,R,0,B", "4,,,,0,R"]
    assert get_lines(cluster, "output") == expected
    schema.write_bytes(cluster.run("schema", "output").stdout)
    cluster.put_bytes("copy", cluster.get_bytes("output"), "--schema", schema, "--record-format", "binary")
    assert get_lines(cluster, "copy") == expected
    cluster.run("sort", "output", "totals", "--key", "matched", "--sum", "value", "--count")
    assert get_rows(cluster, "totals")[1:] == [["B", "0", "1"], ["L", "0", "2"], ["R", "0", "1"]]


def test_absent_binary_number_is_never_the_key_zero(cluster, tmp_path):
    schema = write_schema(tmp_path / "schema.toml", [Column("id", 0, 1), Column("value", 1, 1, "int-be")])
    put_sorted(cluster, "left", [b"a\0", b"b\0", b"c\0"], "id", schema=schema)
    put_sorted(cluster, "right", [b"a\0", b"c\xff"], "id", schema=schema)
    cluster.run("join", "left", "right", "pair", "--type", "left")
    (tmp_path / "keys").write_text("0\n")
    for options in [
        ["--key", "right_value"],
        ["--key", "3:1:int-be"],
        ["--key", "right_value", "--count"],
        ["--key", "right_value", "--key", "matched"],
        ["--key", "right_value", "--omit-keys-from", tmp_path / "keys"],
    ]:
        error = cluster.run("sort", "pair", "refused", *options, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert "has no value in the key field right_value, and would sort as 0; put --key matched before it" in error
    cluster.run("sort", "pair", "totals", "--key", "matched", "--key", "right_value", "--count")
    assert get_lines(cluster, "totals")[1:] == ["B,-1,1", "B,0,1", "L,,1"]
    cluster.run("sort", "pair", "valid", "--key", "right_value", "--where", "right_value IS VALID")
    cluster.run("sort", "valid", "again")
    cluster.run("verify", "again", "--input", "valid")
    assert get_lines(cluster, "again")[1:] == ["c,0,-1,B", "a,0,0,B"]
    cluster.run("sort", "left", "by-value", "--key", "value")
    assert cluster.run_json("join", "again", "by-value", "output")["record_count"] == 3


def test_right_key_cannot_mark_absent_left_fields_as_present(cluster, tmp_path):
    schema = write_schema(tmp_path / "schema.toml", [Column("id", 0, 1), Column("value", 1, 1, "int-be")])
    for name, record in {"first": b"B\0", "second": b"L\0"}.items():
        put_sorted(cluster, name, [record], "id", schema=schema)
    cluster.run("join", "second", "first", "pair", "--type", "left")
    cluster.run("sort", "pair", "pair", "--replace", "--key", "matched")
    invocation = cluster.run("join", "pair", "first", "output", "--type", "full", expected_exit_code=EXIT_INVALID_INPUT)
    assert "make it the right input" in invocation.stderr
    cluster.run("join", "first", "pair", "output", "--type", "full")
    assert get_lines(cluster, "output")[1:] == ["B,0,,,,,L", "L,,L,0,,L,R"]


@needs_parquet
def test_absent_fields_are_null_in_parquet(cluster, tmp_path):
    types = {"int-le": bytes(4), "float-be": bytes(8), "text": b"  ", "bytes": b"  ", "packed": b"\x0c"}
    columns = [Column("id", 0, 1)]
    for name, value in types.items():
        columns.append(Column(name.replace("-", "_"), columns[-1].offset + columns[-1].length, len(value), name))
    schema = write_schema(tmp_path / "schema.toml", columns)
    for name, keys in {"left": [b"a", b"b"], "right": [b"b", b"c"]}.items():
        put_sorted(cluster, name, [key + b"".join(types.values()) for key in keys], "id", schema=schema)
    cluster.run("join", "left", "right", "output", "--type", "full")
    cluster.run("get", "output", tmp_path / "output.parquet")
    values, nulls = (0, 0.0, "", b"  ", 0), (None,) * 5
    expected = [("a", *values, *nulls, "L"), ("b", *values, *values, "B"), ("c", *nulls, *values, "R")]
    assert read_parquet(tmp_path / "output.parquet")["rows"] == expected


def test_sides_may_have_different_encodings_and_key_names(cluster, tmp_path):
    for name, encoding in {"left": "cp037", "right": "utf-8"}.items():
        columns = [Column(f"{name}_id", 0, 2, "packed", encoding=encoding), Column("city", 2, 6, encoding=encoding)]
        city = "Köln".encode(encoding).ljust(6, " ".encode(encoding))
        schema = write_schema(tmp_path / "schema.toml", columns)
        put_sorted(cluster, name, [b"\x00\x1c" + city], f"{name}_id", schema=schema)
    condition = "city = 'Köln' AND right_city LIKE 'Kö%' AND matched = 'B'"
    cluster.run("join", "left", "right", "output", "--where", condition)
    assert get_lines(cluster, "output") == ["left_id,city,right_id,right_city,matched", "1,Köln,1,Köln,B"]
    cluster.run("verify", "output", "--input", "left", "--input", "right")
    cluster.run("sort", "output", "cities", "--key", "right_city")
    assert len(get_rows(cluster, "cities", "--equals", "Köln")) == 2
    comparison = ["join", "left", "right", "other", "--where", "city = right_city"]
    assert "another encoding" in cluster.run(*comparison, expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_key_prefix_joins_by_the_leading_fields(cluster, payments):
    payments.put_sorted(cluster)
    cluster.run("sort", "payments", "payments", "--replace", "--key", "merchant", "--key", "day")
    assert "--key-prefix 1" in cluster.run(*JOIN, expected_exit_code=EXIT_INVALID_INPUT).stderr
    cluster.run(*JOIN, "--key-prefix", 1)
    assert_same_records(cluster.get_bytes("output"), payments.select_pairs(), JOINED_SIZE)
    cluster.run(*VERIFY)


def test_invalid_requests_are_refused(cluster, payments):
    payments.put_sorted(cluster)
    payments.put(cluster, "unsorted")
    for name, key in {"long": "card", "descending": "merchant:desc", "typed": "amount"}.items():
        cluster.run("sort", "unsorted", name, "--key", key)
    for right, options, message in [
        ("unsorted", [], "dataset unsorted is not sorted"),
        ("long", [], "differs in its length"),
        ("descending", [], "differs in its direction"),
        ("typed", [], "differs in its type"),
        ("merchants", ["--key-prefix", 2], "too large"),
        ("merchants", ["--type", "outer"], "expected inner"),
        ("merchants", ["--where", "nmae = 'x'"], "nmae"),
        ("merchants", ["--fields", "name"], "--fields lacks the key merchant"),
        ("merchants", ["--replicas", 9], "exceeds failure_domain_count"),
        ("merchants", ["--where", "0:8:packed > 0"], "of dataset payments"),
    ]:
        command = ["join", "payments", right, "output", *options]
        assert message in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    request = {"left": "payments", "right": "merchants", "output": "output", "filter": {"counts_records": True}}
    assert Api(cluster).request("POST", "/v1/jobs", {"join": request}).status == 400
    cluster.run("join", "payments", "merchants", "typed", expected_exit_code=EXIT_REFUSED)
    empty = ["join", "payments", "merchants", "payments", "--replace", "--where", "day > 100"]
    assert "--allow-empty" in cluster.run(*empty, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "output" not in cluster.list_datasets()


def test_verify_notices_other_inputs(cluster, payments):
    payments.put_sorted(cluster)
    cluster.run(*JOIN, "--type", "left", "--fields", "merchant,card,name")
    assert "--input RIGHT" in cluster.run(*VERIFY[:4], expected_exit_code=EXIT_INVALID_INPUT).stderr
    cluster.run("verify", "output", "--input", "merchants", "--input", "merchants", expected_exit_code=EXIT_FAILED)
    # Two merchants swap their names.
    records = cluster.get_bytes("merchants").replace(b"Shop 3 ", b"Shop ? ").replace(b"Shop 4 ", b"Shop 3 ")
    options = ["--replace", "--schema", payments.merchant_schema, "--record-format", "binary"]
    cluster.put_bytes("merchants", records.replace(b"Shop ? ", b"Shop 4 "), *options)
    cluster.run("sort", "merchants", "merchants", "--replace", "--key", "merchant")
    stderr = cluster.run(*VERIFY, expected_exit_code=EXIT_FAILED).stderr
    assert "the join of payments and merchants has checksum" in stderr


def test_repeated_job_id_attaches_and_notices_changes(cluster, payments):
    payments.put_sorted(cluster)
    command = [*JOIN, "--job-id", "repeated", "--where"]
    first, second = (cluster.run_json(*command, "day < 5") for _ in range(2))
    assert (first["kind"], first["checksum"], first["left"]) == ("join", second["checksum"], second["left"])
    assert "other arguments" in cluster.run(*command, "day < 6", expected_exit_code=EXIT_REFUSED).stderr
    cluster.run("sort", "merchants", "merchants", "--replace", "--where", "amount > 10")
    assert "outdated" in cluster.run(*command, "day < 5", expected_exit_code=EXIT_REFUSED).stderr
    assert cluster.run_json(*command, "day < 5", "--retry-failed")["record_count"] < first["record_count"]
    assert "payments, merchants -> output" in cluster.run("jobs", "--kind", "join").stdout.decode()


def test_token_needs_both_inputs_and_the_output(cluster, payments):
    payments.put_sorted(cluster)
    limits = ["--read-prefix", "pay", "--write-prefix", "out"]
    client = NamedClient(cluster, "writer", "joiner", *limits)
    for names in ("payments merchants output", "merchants payments output", "payments payments other"):
        assert "token" in client.run("join", *names.split(), expected_exit_code=EXIT_REFUSED).stderr
    client.run("join", "payments", "payments", "output", "--type", "left-only")


def test_join_waits_for_the_sort_of_its_input_and_hides_its_literals(start_cluster, payments):
    cluster = start_idle_cluster(start_cluster)
    payments.put_sorted(cluster)
    cluster.run("sort", "payments", "payments", "--replace", "--key", "card")
    start_blocking_job(cluster)
    cluster.run("sort", "payments", "payments", "--replace", "--key", "merchant", "--detach")
    card = next(row[1] for row in payments.rows if row[0] == b"M0001500")
    options = ["--where", f"card = '{card.decode()}'", "--job-id", "secret", "--detach", "--json"]
    outputs = [cluster.run(*JOIN, *options).stdout]
    end_blocking_job(cluster)
    assert cluster.run_json("wait", "secret")["record_count"] == 1
    cluster.run(*VERIFY)
    api = Api(cluster)
    paths = ("/v1/jobs", "/v1/jobs/secret", "/metrics", "/v1/datasets/output/manifest")
    outputs += [api.request("GET", path).text.encode() for path in paths]
    outputs.append(json.dumps(api.call("POST", "/v1/datasets/output/leases")).encode())
    outputs += [path.read_bytes() for path in [*cluster.list_logs(), *cluster.directory.glob("etcd*/**/*.wal")]]
    assert not any(card in output for output in outputs)


def test_groups_may_exceed_the_memory_of_the_smallest_workers(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, memory="48MiB")
    put_sorted(cluster, "left", [b"k" + bytes([index]) for index in range(12)], "0:1")
    put_sorted(cluster, "right", [struct.pack(">cI995x", b"k", index) for index in range(60_000)], "0:1")
    cluster.run("join", "left", "right", "output", "--where", "3:4:uint-be >= 59990", "--fields", "0:7")
    assert cluster.get_bytes("output") == b"".join(
        struct.pack(">cBcI", b"k", left, b"k", right) for left in range(12) for right in range(59_990, 60_000)
    )
    cluster.run("verify", "output", "--input", "left", "--input", "right")


def test_keys_that_the_sample_misses_are_read_again(cluster):
    # The sample takes every 1250th record.
    keys = [index if not 100 <= index < 400 else 100 for index in range(20_000)]
    put_sorted(cluster, "input", [struct.pack(">II", key, index) for index, key in enumerate(keys)], "0:4")
    status = cluster.run_json("join", "input", "input", "output", "--parity")
    assert (status["record_count"], status["counters"]["estimate_exceeded"]) == (19_700 + 300**2, 1)
    cluster.run("verify", "output", "--input", "input", "--input", "input")


def test_unsampled_key_with_too_many_pairs_is_refused_without_producing_them(start_cluster):
    # The sample takes every 125,000th record, so it misses this key with 12 billion pairs.
    keys = [index if not 5000 <= index < 115_000 else 5000 for index in range(2_000_000)]
    with use_small_disks(cluster := start_cluster(nodes=2, disks=1)):
        put_sorted(cluster, "input", [struct.pack(">I", key) for key in keys], "0:4")
        set_free_space(cluster, 20e9)
        stderr = cluster.run("join", "input", "input", "output", expected_exit_code=EXIT_REFUSED).stderr
        assert "more than fit on all disks" in stderr


def test_output_that_cannot_fit_is_refused_and_a_small_one_is_not(start_cluster, payments):
    with use_small_disks(cluster := start_cluster(nodes=2, disks=1)):
        payments.put_sorted(cluster)
        set_free_space(cluster, 30e6)
        # The frequent merchant alone has 144 million pairs.
        square = ["join", "payments", "payments", "output"]
        assert "space" in cluster.run(*square, expected_exit_code=EXIT_REFUSED).stderr
        cluster.run(*square, "--where", "amount <> right_amount", expected_exit_code=EXIT_REFUSED)
        assert "output" not in cluster.list_datasets()
        cluster.run("sort", "payments", "payments", "--replace", "--where", "merchant <> 'M0001500' OR day < 8")
        status = cluster.run_json(*square, "--where", "card = right_card")
        assert status["record_count"] == status["left"]["record_count"]
        assert not any("No space left" in log.read_text() for log in cluster.list_logs())
