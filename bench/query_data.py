"""Payments for the benchmarks of filters and totals."""

from dataclasses import dataclass
from pathlib import Path

import numpy

MERCHANT_COUNT = 100_000
FREQUENT_MERCHANT_FRACTION = 0.3
OMITTED_KEY_COUNT = 1000
MAX_AMOUNT = 10**6
BATCH_RECORD_COUNT = 10**6
FIELDS = {"card": ("S16", "text"), "merchant": ("S16", "text"), "amount": ("<i8", "int-le"), "memo": ("V60", "bytes")}
RECORD_TYPE = numpy.dtype([(name, numpy_type) for name, (numpy_type, _) in FIELDS.items()])
TENTH_CONDITION = f"amount < {MAX_AMOUNT // 10}"


@dataclass
class Query:
    options: list[object]
    expected_record_count: int


def format_numbers(numbers: "numpy.typing.NDArray[numpy.int64]") -> "numpy.typing.NDArray[numpy.bytes_]":
    digits = numbers[:, None] // 10 ** numpy.arange(15, -1, -1) % 10 + ord("0")
    return numpy.frombuffer(digits.astype(numpy.uint8).tobytes(), "S16")


def write_schema(path: Path, fields: dict[str, tuple[str, str]] = FIELDS) -> None:
    """`fields` has the NumPy type and the schema's type of each field."""
    lengths = [numpy.dtype(numpy_type).itemsize for numpy_type, _ in fields.values()]
    lines = [f"record_size = {sum(lengths)}"]
    offset = 0
    for (name, (_, field_type)), length in zip(fields.items(), lengths):
        lines += ["[[fields]]", f'name = "{name}"', f"offset = {offset}", f"length = {length}"]
        lines.append(f'type = "{field_type}"')
        offset += length
    path.write_text("\n".join(lines) + "\n")


def write_payments(directory: Path, record_count: int) -> dict[str, Query]:
    """Writes input.dat, schema.toml and keys.txt with a new seed, and returns the sorts to time."""
    generator = numpy.random.default_rng()
    tenth_count = 0
    merchants = numpy.zeros(MERCHANT_COUNT, bool)
    with open(directory / "input.dat", "wb") as file:
        for first_index in range(0, record_count, BATCH_RECORD_COUNT):
            count = min(BATCH_RECORD_COUNT, record_count - first_index)
            records = numpy.frombuffer(bytearray(generator.bytes(count * RECORD_TYPE.itemsize)), RECORD_TYPE)
            records["card"] = format_numbers(generator.integers(10**15, 10**16, count))
            indexes = generator.integers(0, MERCHANT_COUNT, count)
            indexes[generator.random(count) < FREQUENT_MERCHANT_FRACTION] = MERCHANT_COUNT // 3
            merchants[indexes] = True
            records["merchant"] = format_numbers(indexes)
            records["amount"] = generator.integers(0, MAX_AMOUNT, count)
            tenth_count += int((records["amount"] < MAX_AMOUNT // 10).sum())
            file.write(records.tobytes())
            if first_index == 0:
                (directory / "keys.txt").write_bytes(b"\n".join(records["card"][:OMITTED_KEY_COUNT]))
    write_schema(directory / "schema.toml")
    by_card: list[object] = ["--key", "card"]
    return {
        "sort": Query(by_card, record_count),
        "keep_all": Query([*by_card, "--where", "amount >= 0"], record_count),
        "erase": Query([*by_card, "--omit-keys-from", directory / "keys.txt"], record_count - OMITTED_KEY_COUNT),
        "project": Query([*by_card, "--fields", "card,amount"], record_count),
        "keep_tenth": Query([*by_card, "--where", TENTH_CONDITION], tenth_count),
        "totals": Query(["--key", "merchant", "--sum", "amount", "--count"], int(merchants.sum())),
    }
