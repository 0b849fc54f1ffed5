"""Datasets keep a schema, its names work as keys, and `get` prints its fields as CSV."""

from decimal import Decimal
from random import Random

import pytest
from harness.api import Api
from harness.busy_queue import end_blocking_job, start_blocking_job, start_idle_cluster
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, run_pipesort
from harness.schemas import draw_columns, draw_rows, parse_csv, write_schema

COPYBOOK = """\
000100* One payment.
000200 01  PAYMENT.                                                     PAY00001
000300     05  CARD                PIC X(16).                           PAY00002
000400     05  HOLDER              PIC X(8).                            PAY00003
000500         88  IS-ANONYMOUS    VALUE SPACES.                        PAY00004
000600     05  AMOUNT              PIC S9(5)V99 COMP-3.                 PAY00005
000700     05  FILLER              PIC X(2).                            PAY00006
"""
PAYMENTS = [
    ("5500000000000004", "Müller", "12.50"),
    ("4111111111111111", "=1+1", "-0.05"),
    ("0000000000000042", "Lee, Ann", "99999.99"),
    ("4111111111111111", "", "12.50"),
]
HEADER = ["CARD", "HOLDER", "AMOUNT"]
EBCDIC = ["--encoding", "ebcdic"]


def encode_payments(payments):
    def encode_amount(amount):
        return bytes.fromhex(f"{abs(int(Decimal(amount) * 100)):07}{'d' if amount[0] == '-' else 'c'}")

    return b"".join(
        f"{card}{holder:8}".encode("cp037") + encode_amount(amount) + b"\xff\xff" for card, holder, amount in payments
    )


def get_rows(cluster, name, *arguments):
    rows = parse_csv(cluster.get_bytes(name, "--format", "csv", *arguments))
    assert rows[0] == HEADER
    return [tuple(row) for row in rows[1:]]


@pytest.fixture
def copybook(tmp_path):
    (tmp_path / "PAYMENT.cpy").write_text(COPYBOOK)
    return tmp_path / "PAYMENT.cpy"


@pytest.fixture
def payments(cluster, copybook):
    cluster.put_bytes("payments", encode_payments(PAYMENTS), "--schema", copybook, *EBCDIC)
    return "payments"


@pytest.mark.core
def test_sort_inherits_the_schema_and_takes_its_names(cluster, payments, tmp_path):
    cluster.run("sort", payments, "sorted", "--key", "amount:desc", "--key", "Card")
    cluster.run("verify", "sorted", "--input", payments, "--key", "amount:desc", "--key", "card")
    cluster.run("get", "sorted", tmp_path / "sorted.CSV")
    assert (tmp_path / "sorted.CSV").read_text() == (
        "CARD,HOLDER,AMOUNT\n"
        '0000000000000042,"Lee, Ann",99999.99\n'
        "4111111111111111,,12.50\n"
        "5500000000000004,Müller,12.50\n"
        "4111111111111111,=1+1,-0.05\n"
    )
    cluster.run("get", "sorted", tmp_path / "raw.csv", "--format", "records")
    assert (tmp_path / "raw.csv").read_bytes() == encode_payments(PAYMENTS[index] for index in (2, 3, 0, 1))


def test_lookups_take_scaled_numbers_and_decoded_text(cluster, payments, tmp_path):
    cluster.run("sort", payments, "sorted", "--key", "amount", "--key", "holder")
    cluster.run("sort", "sorted", "again")
    assert get_rows(cluster, "again", "--equals", "12.5") == [PAYMENTS[3], PAYMENTS[0]]
    assert get_rows(cluster, "again", "--equals", "12.5", "--prefix", "Mü") == [PAYMENTS[0]]
    assert get_rows(cluster, "again", "--from", "-0.051", "--to", "12.5") == [PAYMENTS[1]]
    assert get_rows(cluster, "again", "--equals", "1250") == []
    (tmp_path / "keys").write_text("99999.99\tLee, Ann\n-.05\n")
    assert get_rows(cluster, "again", "--keys-from", tmp_path / "keys") == [PAYMENTS[1], PAYMENTS[2]]


def test_spreadsheet_keeps_card_numbers_and_formulas_as_text(cluster, payments):
    rows = parse_csv(cluster.get_bytes(payments, "--spreadsheet"))
    assert rows[0] == ["\ufeffCARD", "HOLDER", "AMOUNT"]
    assert rows[1:3] == [['="5500000000000004"', "Müller", "12.50"], ['="4111111111111111"', '="=1+1"', "-0.05"]]


@pytest.mark.parametrize("command", ["put", "import", "import --parity", "generate"])
def test_printed_schema_can_be_read_back(start_cluster, copybook, tmp_path, command):
    cluster = start_cluster(nodes=5 if "parity" in command else 2, disks=1)
    path = cluster.write_import_file(0, 0, "payments.dat", encode_payments(PAYMENTS))
    arguments = {"put": [path], "import": ["--glob", "payments.dat"], "generate": ["--records", 10]}[command.split()[0]]
    cluster.run(*command.split(), "first", *arguments, "--schema", copybook, *EBCDIC)
    text = cluster.run("schema", "first").stdout
    assert text == run_pipesort("schema", "--schema", copybook, *EBCDIC).stdout
    (tmp_path / "printed").write_bytes(text)
    cluster.run(*command.split(), "second", *arguments, "--schema", tmp_path / "printed")
    cluster.stop()
    cluster.start()
    assert cluster.run("schema", "second").stdout == text
    assert cluster.run_json("manifest", "second")["schema"] == cluster.run_json("schema", "first")


@pytest.mark.parametrize("seed", range(6))
def test_csv_has_the_exact_values(cluster, tmp_path, seed):
    generator = Random(seed)
    columns = draw_columns(generator, 12)
    records = draw_rows(generator, columns, 500) * 40
    schema = write_schema(tmp_path / "schema.toml", columns)
    cluster.put_bytes("input", b"".join(records), "--schema", schema, "--record-format", "binary")
    header, *rows = parse_csv(cluster.get_bytes("input", "--format", "csv"))
    assert header == [column.name for column in columns]
    assert rows == rows[:500] * 40
    for row, record in zip(rows[:500], records):
        values = [cell if column.type == "text" else Decimal(cell) for column, cell in zip(columns, row)]
        assert values == [column.read_value(record) for column in columns]


def test_invalid_value_is_named_and_leaves_no_file(cluster, copybook, tmp_path):
    records = bytearray(encode_payments(PAYMENTS))
    records[2 * 30 + 24] = 0xAB
    cluster.put_bytes("damaged", records, "--schema", copybook, *EBCDIC)
    error = cluster.run("get", "damaged", tmp_path / "out.csv", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "dataset damaged: record_index=2 has an invalid value in field AMOUNT" in error
    assert not (tmp_path / "out.csv").exists()


def test_missing_encoding_is_reported_and_can_be_added(cluster, copybook):
    cluster.put_bytes("payments", encode_payments(PAYMENTS), "--schema", copybook)
    error = cluster.run("get", "payments", "-", "--format", "csv", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "field CARD" in error and "--encoding" in error
    assert get_rows(cluster, "payments", "--schema", copybook, *EBCDIC) == PAYMENTS


def test_conflicting_schemas_are_refused_until_one_is_chosen(cluster, payments, copybook, tmp_path):
    (tmp_path / "other.cpy").write_text(COPYBOOK.replace("S9(5)V99", "S9(7)   "))
    cluster.put_bytes("other", encode_payments(PAYMENTS), "--schema", tmp_path / "other.cpy", *EBCDIC)
    error = cluster.run("sort", payments, "other", "all", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "inputs payments and other have conflicting schemas: field AMOUNT at 24:4:packed with scale=2" in error
    cluster.run("sort", payments, "other", "all", "--key", "card", "--schema", copybook, *EBCDIC)
    assert sorted(get_rows(cluster, "all")) == sorted(PAYMENTS * 2)


def test_dataset_without_schema_takes_that_of_another_input(cluster, payments, tmp_path):
    cluster.put_bytes("plain", encode_payments(PAYMENTS), "--record-size", 30)
    assert "no schema" in cluster.run("schema", "plain", expected_exit_code=EXIT_NOT_FOUND).stderr
    assert "no schema" in cluster.run("get", "plain", tmp_path / "a.csv", expected_exit_code=EXIT_INVALID_INPUT).stderr
    error = cluster.run("sort", "plain", "sorted", "--key", "card", expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "no schema" in error
    cluster.run("sort", "plain", payments, "all", "--key", "card")
    assert sorted(get_rows(cluster, "all")) == sorted(PAYMENTS * 2)


def test_api_takes_names_and_checks_schemas(cluster, payments):
    api = Api(cluster)
    sort = {"input": payments, "output": "sorted", "key": [{"name": "amount", "descending": True}]}
    cluster.run("wait", api.call("POST", "/v1/jobs", {"sort": sort})["job_id"])
    (key,) = cluster.run_json("manifest", "sorted")["key"]
    assert (key["name"], key["offset"], key["length"], key["type"]) == ("AMOUNT", 24, 4, "packed")
    field = {"name": "id", "offset": 95, "length": 10}
    generate = {"name": "x", "record_count": 1, "schema": {"record_size": 100, "fields": [field]}}
    for request, message in [
        ({"sort": {**sort, "output": "x", "key": [{"name": "amont"}]}}, "the schema has PAYMENT, CARD, HOLDER, AMOUNT"),
        ({"sort": {**sort, "output": "x", "key": [{"name": "amount", "length": 3}]}}, "give only the name"),
        ({"generate": generate}, "field id with offset=95 and length=10 extends beyond record_size=100"),
        ({"generate": {**generate, "record_size": 200}}, "the schema has record_size=100"),
    ]:
        response = api.request("POST", "/v1/jobs", request)
        assert response.status == 400 and message in response.text


def test_queued_jobs_take_names_of_a_dataset_that_is_still_being_replaced(start_cluster, copybook):
    cluster = start_idle_cluster(start_cluster)
    cluster.put_bytes("payments", encode_payments(PAYMENTS), "--schema", copybook, *EBCDIC)
    cluster.put_bytes("history", b"", "--record-size", 30)
    start_blocking_job(cluster)
    cluster.run("sort", "payments", "history", "--replace", "--key", "card", "--detach")
    cluster.run("verify", "history", "--key", "card", "--job-id", "check", "--detach")
    cluster.run("sort", "history", "sorted", "--key", "amount", "--job-id", "second", "--detach")
    end_blocking_job(cluster)
    cluster.run("wait", "check")
    cluster.run("wait", "second")
    assert [row[2] for row in get_rows(cluster, "sorted")] == ["-0.05", "12.50", "12.50", "99999.99"]


def test_sort_file_takes_names_and_a_line_terminator(tmp_path):
    (tmp_path / "line.cpy").write_text("01 LINE.\n  05 NAME PIC X(3).\n  05 AGE PIC 99.\n")
    (tmp_path / "input").write_bytes(b"Ann41\nBob07\n")
    arguments = ["sort-file", tmp_path / "input", "-", "--schema", tmp_path / "line.cpy", "--key", "age"]
    assert run_pipesort(*arguments, "--record-size", 6).stdout == b"Bob07\nAnn41\n"
    assert "--record-size 6" in run_pipesort(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    error = run_pipesort(*arguments, "--record-size", 12, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "the copybook describes 5 bytes" in error


def test_endless_schema_file_is_refused():
    assert "max_size" in run_pipesort("schema", "--schema", "/dev/zero", expected_exit_code=EXIT_INVALID_INPUT).stderr
