"""Writes users' files in gzip, zstd and CSV, with other programs than pipesort."""

import csv
import gzip
import io
import subprocess

from harness.schemas import Column, write_schema

PAYMENT_COLUMNS = [Column("id", 0, 8, "uint-be"), Column("shop", 8, 24), Column("amount", 32, 6, "packed", 2)]


def run_zstd(data, *options):
    return subprocess.run(["zstd", "--stdout", *options], input=data, capture_output=True, check=True).stdout


def compress_file(extension, data, member_count=1):
    """`extension` is gz or zst."""
    step = len(data) // member_count + 1
    parts = [data[index * step:(index + 1) * step] for index in range(member_count)]
    return b"".join(gzip.compress(part, 1) if extension == "gz" else run_zstd(part) for part in parts)


def decompress_file(path):
    return gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else run_zstd(path.read_bytes(), "--decompress")


def format_csv(rows, **dialect):
    text = io.StringIO(newline="")
    csv.writer(text, **dialect).writerows(rows)
    return text.getvalue().encode()


def make_payments(row_count, first_id=0, shops=("Kiosk", "Shop, North", 'Say "hi"', "Müller")):
    """Returns rows as `get` prints them."""
    ids = range(first_id, first_id + row_count)
    return [[str(id_), shops[id_ % len(shops)], f"{id_ * 7919 % 1000 - 500}.{id_ % 100:02}"] for id_ in ids]


def format_payments(rows, **dialect):
    return format_csv([[column.name for column in PAYMENT_COLUMNS], *rows], **dialect)


def write_payment_schema(directory):
    return write_schema(directory / "payments.toml", PAYMENT_COLUMNS)
