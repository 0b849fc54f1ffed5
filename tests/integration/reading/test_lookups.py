"""get selects records by the values of their key fields."""

import struct
from decimal import Decimal
from random import Random

import pytest
from harness.program import EXIT_INVALID_INPUT
from harness.records import make_key_arguments
from harness.typed_keys import Field, draw_records, sort_by_values

NAME = Field(0, 8, "ebcdic")
AMOUNT = Field(8, 3, "packed", descending=True)
PAYMENT_SIZE = 16


def sort_into_dataset(cluster, name, records, fields):
    options = ["--record-size", len(records[0]), "--record-format", "binary", "--replace"]
    cluster.put_bytes("unsorted", b"".join(records), *options)
    cluster.run("sort", "unsorted", name, *make_key_arguments(fields))
    return sort_by_values(records, fields)


@pytest.fixture(scope="module")
def payments(module_cluster):
    generator = Random(1)
    names = [b"SMITH", b"SMITHSON", b"smith", b"O'NEIL", b"-1", b"A,B [C]", b""]
    records = draw_records(generator, [AMOUNT], PAYMENT_SIZE, 9000)
    records = [generator.choice(names).ljust(8) + record[8:] for record in records]
    return sort_into_dataset(module_cluster, "payments", records, [NAME, AMOUNT])


@pytest.mark.parametrize(
    "arguments, is_selected",
    [
        (["--equals", "SMITH"], lambda name, amount: name == "SMITH"),
        (["--equals", "A,B [C]"], lambda name, amount: name == "A,B [C]"),
        (["--equals", ""], lambda name, amount: name == ""),
        (["--prefix", "SMITH"], lambda name, amount: name.startswith("SMITH")),
        (["--equals", "-1", "--equals", "-0.00"], lambda name, amount: name == "-1" and amount == 0),
        (
            ["--equals", "smith", "--from", "7", "--to", "-2.5"],
            lambda name, amount: name == "smith" and -2 <= amount <= 7,
        ),
        (["--equals", "smith", "--to", "0"], lambda name, amount: name == "smith" and amount > 0),
        (["--from", "s", "--to", "O"], lambda name, amount: name in ("smith", "A,B [C]")),
        (
            ["--from", "SMITH", "--from", "-1"],
            lambda name, amount: name == "SMITHSON" or name == "SMITH" and amount < 0,
        ),
        (
            ["--hex", "--equals", b"SMITH   ".hex(), "--equals", "00005f"],
            lambda name, amount: name == "SMITH" and amount == 5,
        ),
        (["--from-key", b"SMITHSON".hex() + "00000d"], lambda name, amount: name == "SMITHSON" and amount <= 0),
    ],
)
def test_lookup_by_text_and_number(module_cluster, payments, arguments, is_selected):
    expected = [record for record in payments if is_selected(record[:8].decode().rstrip(), AMOUNT.read_value(record))]
    assert 0 < len(expected) < len(payments)
    assert module_cluster.get_bytes("payments", *arguments) == b"".join(expected)


def test_absent_key_gives_an_empty_file(module_cluster, payments, tmp_path):
    assert module_cluster.run_json("get", "payments", tmp_path / "none", "--equals", "SMIT")["record_count"] == 0
    assert (tmp_path / "none").read_bytes() == b""


@pytest.mark.parametrize(
    "field", [Field(1, 2, "uint-be"), Field(1, 16, "int-le"), Field(0, 20, "zoned"), Field(3, 9, "decimal")], ids=str
)
def test_number_bounds_of_each_type(module_cluster, field):
    name = f"by-{field.type}"
    records = sort_into_dataset(module_cluster, name, draw_records(Random(2), [field], 20, 3000), [field])
    low, high = (field.read_value(records[index]) for index in (400, 2900))
    for arguments, is_selected in (
        ([f"--from={Decimal(low):f}", f"--to={Decimal(high):f}"], lambda value: low <= value < high),
        ([f"--equals={Decimal(high):f}"], lambda value: value == high),
        (["--from", "0.5", "--to", "9" * 50], lambda value: value >= 0.5),
    ):
        expected = [record for record in records if is_selected(field.read_value(record))]
        assert module_cluster.get_bytes(name, *arguments) == b"".join(expected)


def test_float_values_are_rounded_to_the_field(module_cluster):
    def pack_floats(*values):
        return [struct.pack("<f", float(value)) for value in values]

    records = pack_floats("nan", 0.1, "inf", -0.0, 0.2, -1000)
    sort_into_dataset(module_cluster, "rates", records, [Field(0, 4, "float-le")])
    assert module_cluster.get_bytes("rates", "--equals", "0.1") == pack_floats(0.1)[0]
    assert module_cluster.get_bytes("rates", "--equals", "nan") == pack_floats("nan")[0]
    assert module_cluster.get_bytes("rates", "--from=-1e2", "--to", "inf") == b"".join(pack_floats(-0.0, 0.1, 0.2))


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["--equals", "SMITHSONS"], "size=9 does not fit key 0:8:ebcdic"),
        (["--equals", "SMÏTH"], "not valid for its type"),
        (["--equals", "SMITH", "--equals", "12,50"], "key 8:3:packed:desc is not a number"),
        (["--equals", "SMITH", "--prefix", "1"], "needs a text field"),
        (["--equals", "SMITH", "--from", "1", "--to", "2"], "--to precedes --from"),
        (["--equals", "SMITH", "--equals", "1", "--from", "1"], "field_count=2"),
        (["--hex", "--equals", "53"], "is not 16 hex digits"),
        (["--from-key", b"SMITHSON".hex() + "00"], "size=1 does not fit key 8:3:packed:desc"),
        (["--from-key", "53", "--to", "T"], "exclude"),
        (["--prefix", "SMITH", "--to", "T"], "excludes"),
    ],
)
def test_invalid_lookup_is_refused_without_its_values(module_cluster, payments, arguments, message):
    stderr = module_cluster.run("get", "payments", "-", *arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert message in stderr and "SMITH" not in stderr
