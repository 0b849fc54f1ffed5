"""The cluster's sort with --where, --omit-keys-from, --fields, --sum and --count."""

import base64
import json
import struct

import pytest
from harness.api import Api
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.payments import PAYMENT, Payments
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import assert_same_records
from harness.schemas import parse_csv
from harness.small_disks import set_free_space, use_small_disks

RECORD_COUNT = 60_000
TOTALS = ["--key", "merchant", "--sum", "amount", "--count"]
SELECTION = ["--key", "merchant", "--where", "day < 50", "--fields", "merchant,amount"]


@pytest.fixture(scope="module")
def payments(tmp_path_factory):
    return Payments(tmp_path_factory.mktemp("payments"), RECORD_COUNT, merchant_count=3000)


def test_job_reports_read_dropped_and_written_records(cluster, payments, tmp_path):
    payments.put(cluster)
    (tmp_path / "keys").write_text("M0000005\nnobody\n")
    options = ["--key", "merchant", "--where", "amount > 0", "--omit-keys-from", tmp_path / "keys"]
    status = cluster.run_json("sort", "input", "output", *options, "--fields", "amount,merchant")
    expected = payments.select("amount > 0 AND merchant <> CAST('M0000005' AS BLOB)", "amount, merchant", ">q8s")
    assert_same_records(cluster.get_bytes("output"), expected, 16)
    counts = [status[name] for name in ("input_record_count", "dropped_record_count", "record_count", "record_size")]
    assert counts == [RECORD_COUNT, RECORD_COUNT - len(expected) // 16, len(expected) // 16, 16]
    assert status["checksum"] == cluster.list_datasets()["output"]["checksum"]
    unmatched = status["unmatched_keys"]
    assert [unmatched[name] for name in ("unmatched_count", "key_count", "first_line_number")] == [1, 2, 2]
    assert cluster.get_bytes("output", "--equals", "M0000006") == payments.select(
        "amount > 0 AND merchant = CAST('M0000006' AS BLOB)", "amount, merchant", ">q8s"
    )


def test_ranges_are_balanced_by_the_kept_records(cluster, payments):
    payments.put(cluster)
    condition = "merchant < 'M0000500'"
    cluster.run("sort", "input", "output", "--key", "merchant", "--where", condition, "--exchange", "direct")
    partitions = Api(cluster).call("GET", "/v1/datasets/output/manifest")["partitions"]
    counts = [partition["tally"]["record_count"] for partition in partitions]
    assert len(counts) > 1 and max(counts) < 1.5 * sum(counts) / len(counts)


@pytest.mark.parametrize("exchange", ["direct", "grouped"])
def test_records_of_one_byte_and_of_one_mebibyte_give_totals_and_fields(cluster, exchange):
    options = ["--exchange", exchange, "--replace"]
    cluster.put_bytes("small", bytes(range(256)) * 5000, "--record-size", 1, "--record-format", "binary")
    cluster.run("sort", "small", "output", "--key", "0:1", "--where", "0:1:uint-be > 9", "--count", *options)
    assert cluster.get_bytes("output") == b"".join(struct.pack(">BQ", key, 5000) for key in range(10, 256))
    records = [bytes([index % 7]) * (2**20 - 1) + bytes([index * 37 % 41]) for index in range(41)]
    cluster.put_bytes("large", b"".join(records), "--record-size", "1MiB", "--record-format", "binary")
    key = f"{2**20 - 1}:1"
    options += ["--key", key, "--where", "5:1:uint-be > 0", "--fields", f"{key},0:2"]
    cluster.run("sort", "large", "output", *options)
    assert cluster.get_bytes("output") == b"".join(sorted(record[-1:] + record[:2] for record in records if record[5]))


def test_totals_have_a_schema_and_can_be_added_up_again(cluster, payments):
    payments.put(cluster)
    cluster.run("sort", "input", "daily", "--key", "day", *TOTALS)
    cluster.run("sort", "daily", "totals", "--key", "merchant", "--sum", "amount,count")
    query = "SELECT CAST(merchant AS TEXT), sum(amount), count(*) FROM payments GROUP BY 1 ORDER BY 1"
    expected = [[str(value) for value in row] for row in payments.database.execute(query)]
    assert parse_csv(cluster.get_bytes("totals", "--format", "csv")) == [["merchant", "amount", "count"], *expected]


def test_sort_file_adds_up_more_keys_than_its_memory_holds(tmp_path):
    payments = Payments(tmp_path, 400_000, merchant_count=10**6)
    (tmp_path / "input").write_bytes(payments.data)
    options = ["--schema", payments.schema, "--record-format", "binary", "--memory", "24MiB", *TOTALS]
    output = run_pipesort("sort-file", tmp_path / "input", "-", *options).stdout
    assert_same_records(output, payments.select_totals(), 34)


@pytest.mark.parametrize("options", [TOTALS, SELECTION])
def test_verify_notices_a_change_only_in_records_that_the_filter_keeps(cluster, payments, options):
    payments.put(cluster)
    cluster.run("sort", "input", "output", *options)
    merchant, card, amount, day, memo = payments.rows[0]
    for name, row in {"other-memo": (card, amount, day, b""), "other-amount": (card, amount + 1, day, memo)}.items():
        cluster.put_bytes(name, PAYMENT.pack(merchant, *row) + payments.data[100:], "--record-format", "binary")
    cluster.run("verify", "output", "--input", "other-memo")
    invocation = cluster.run("verify", "output", "--input", "other-amount", expected_exit_code=EXIT_FAILED)
    assert "filtered input other-amount" in invocation.stderr


def test_verify_of_sums_without_a_count_notices_a_missing_key_whose_sum_is_zero(cluster):
    layout = ["--record-size", 3, "--record-format", "binary"]
    cluster.put_bytes("input", b"a 7" + b"b 0" * 70_000, *layout)
    cluster.put_bytes("other", b"a 7" + b"b 0" * 70_000 + b"c 5c-5", *layout)
    cluster.run("sort", "input", "output", "--key", "0:1", "--sum", "1:2:decimal")
    assert cluster.get_bytes("output").split() == [b"a", b"7b", b"0"]
    cluster.run("verify", "output", "--input", "input")
    invocation = cluster.run("verify", "output", "--input", "other", expected_exit_code=EXIT_FAILED)
    assert "records with other keys" in invocation.stderr


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--where", "amont > 1"], "amont"),
        (["--fields", "amount"], "--fields lacks the key merchant"),
        (["--sum", "card"], "field card has type text"),
        (["--sum", "0:8:float-le"], "an exact sum needs"),
        (["--sum", "0:8:packed"], "record_index="),
        (["--count", "--unique", "first"], "choose one of them"),
        (["--count", "--fields", "merchant"], "--fields does not apply"),
    ],
)
def test_invalid_options_are_refused(cluster, payments, options, message):
    payments.put(cluster)
    command = ["sort", "input", "output", "--key", "merchant", *options]
    assert message in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "output" not in cluster.list_datasets()


def test_invalid_and_large_files_of_keys_are_refused(cluster, payments, tmp_path):
    payments.put(cluster)
    command = ["sort", "input", "output", "--key", "amount", "--omit-keys-from", tmp_path / "keys"]
    for text, message in [("1\nsecret\n", "line 2"), ("1\n" * (3 << 20), "exceeds the limit")]:
        (tmp_path / "keys").write_text(text)
        stderr = cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert message in stderr and "secret" not in stderr


def test_largest_file_of_keys_and_condition_are_applied_and_outlive_the_leader(start_cluster, payments, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, memory="192MiB")
    payments.put(cluster)
    cards = [row[1] for row in payments.rows[:1000]] + [b"5%015d" % index for index in range(245_000)]
    (tmp_path / "keys").write_bytes(b"\n".join(cards))
    condition = f"card NOT IN {tuple(row[1].decode() for row in payments.rows[1000:7000])}"
    command = ["sort", "input", "output", "--key", "card", "--where", condition, "--omit-keys-from", tmp_path / "keys"]
    cluster.run(*command, "--dry-run")
    status = cluster.run_json(*command)
    assert (status["dropped_record_count"], status["unmatched_keys"]["unmatched_count"]) == (7000, 245_000)
    cluster.restart("coordinator", 0)
    cluster.run("verify", "output", "--input", "input")


def test_job_may_wait_for_an_input_that_a_filter_will_change(start_cluster, payments):
    cluster = start_idle_cluster(start_cluster)
    payments.put(cluster)
    start_blocking_job(cluster)
    arguments = ["--replace", "--key", "memo", "--key", "card", "--sum", "amount", "--count", "--detach"]
    cluster.run("sort", "input", "input", *arguments)
    arguments = ["--key", "98:8", "--where", "count = 1", "--job-id", "waiting", "--detach"]
    cluster.run("sort", "input", "output", *arguments)
    end_blocking_job(cluster)
    assert cluster.run_json("wait", "waiting")["record_count"] == RECORD_COUNT


def test_filter_that_keeps_nothing_does_not_replace_a_dataset(cluster, payments):
    payments.put(cluster)
    command = ["sort", "input", "input", "--replace", "--key", "merchant", "--where", "day > 100"]
    assert "--allow-empty" in cluster.run(*command, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.run_json(*command, "--allow-empty")["dropped_record_count"] == RECORD_COUNT


def test_repeated_job_notices_changed_literals(cluster, payments, tmp_path):
    payments.put(cluster)

    def run_job(day, merchant, **wait_options):
        (tmp_path / "keys").write_text(merchant)
        options = ["--key", "merchant", "--where", f"day < {day}", "--omit-keys-from", tmp_path / "keys"]
        return cluster.run("sort", "input", "output", "--job-id", "repeated", "--json", *options, **wait_options)

    assert run_job(5, "M0000001").parse_json()["checksum"] == run_job(5, "M0000001").parse_json()["checksum"]
    for arguments in [(6, "M0000001"), (5, "M0000002")]:
        assert "other arguments" in run_job(*arguments, expected_exit_code=EXIT_REFUSED).stderr


def test_literals_appear_in_no_log_response_or_file_of_the_catalog(start_cluster, payments, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    payments.put(cluster)
    first_card, second_card = (row[1] for row in payments.rows[:2])
    (tmp_path / "keys").write_bytes(second_card)
    options = ["--key", "card", "--where", f"card <> '{first_card.decode()}'", "--omit-keys-from", tmp_path / "keys"]
    outputs = [cluster.run("sort", "input", "output", "--job-id", "erasure", "--detach", "--json", *options).stdout]
    assert cluster.run_json("wait", "erasure")["dropped_record_count"] == 2
    cluster.run("verify", "output", "--input", "input")
    api = Api(cluster)
    outputs += [api.request("GET", path).text.encode() for path in ("/v1/jobs", "/v1/jobs/erasure", "/metrics")]
    outputs.append(api.request("GET", "/v1/datasets/output/manifest").text.encode())
    outputs.append(json.dumps(api.call("POST", "/v1/datasets/output/leases")).encode())
    catalog_files = [path for path in cluster.directory.glob("etcd*/**/*") if path.is_file()]
    assert any(path.suffix == ".wal" for path in catalog_files)
    outputs += [path.read_bytes() for path in [*cluster.list_logs(), *catalog_files]]
    for literal in (first_card, second_card, base64.b64encode(second_card), second_card.hex().encode()):
        assert not any(literal in output for output in outputs)


def test_space_is_needed_only_for_the_kept_records(start_cluster, tmp_path):
    payments = Payments(tmp_path, 600_000, merchant_count=1000)
    with use_small_disks(cluster := start_cluster(nodes=2, disks=1)):
        payments.put(cluster)
        set_free_space(cluster, 40e6)
        command = ["sort", "input", "output", "--key", "merchant", "--where"]
        cluster.run(*command, "day >= 0", expected_exit_code=EXIT_REFUSED)
        cluster.run(*command, "day = 40")
        assert_same_records(cluster.get_bytes("output"), payments.select("day = 40"))
