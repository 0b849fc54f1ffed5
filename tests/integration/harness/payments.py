"""Payments with a frequent merchant, and the results that SQLite gives for queries on them."""

import sqlite3
import struct
from random import Random

from harness.schemas import Column, write_schema

PAYMENT = struct.Struct(">8s16sqI64s")
COLUMNS = [
    Column("merchant", 0, 8),
    Column("card", 8, 16),
    Column("amount", 24, 8, "int-be"),
    Column("day", 32, 4, "uint-be"),
    Column("memo", 36, 64, "bytes"),
]


def pack_sum(value):
    """Returns the sum of an integer of 8 bytes."""
    return bytes.fromhex(f"{abs(value):035d}{'d' if value < 0 else 'c'}")


class Payments:
    def __init__(self, directory, record_count, merchant_count, seed=1):
        generator = Random(seed)
        self.schema = write_schema(directory / "payments.toml", COLUMNS)
        self.merchants = [b"M%07d" % index for index in range(merchant_count)]
        self.rows = [
            (
                self.merchants[merchant_count // 2] if generator.random() < 0.3 else generator.choice(self.merchants),
                b"4%015d" % generator.randrange(10**15),
                generator.randrange(-(10**5), 10**6),
                index * 100 // record_count,
                generator.randbytes(32) * 2,
            )
            for index in range(record_count)
        ]
        self.data = b"".join(PAYMENT.pack(*row) for row in self.rows)
        self.database = sqlite3.connect(":memory:")
        self.database.execute("CREATE TABLE payments (merchant BLOB, card BLOB, amount INT, day INT, memo BLOB)")
        self.database.executemany("INSERT INTO payments VALUES (?, ?, ?, ?, ?)", self.rows)

    def put(self, cluster, name="input", *options):
        cluster.put_bytes(name, self.data, "--schema", self.schema, "--record-format", "binary", *options)

    def select(self, condition, fields="*", layout=PAYMENT.format):
        query = f"SELECT {fields} FROM payments WHERE {condition} ORDER BY merchant, rowid"
        return b"".join(struct.pack(layout, *row) for row in self.database.execute(query))

    def select_totals(self, condition="true"):
        """Returns the result of `--key merchant --sum amount --count`."""
        query = f"SELECT merchant, sum(amount), count(*) FROM payments WHERE {condition} GROUP BY 1 ORDER BY 1"
        rows = self.database.execute(query)
        return b"".join(merchant + pack_sum(total) + struct.pack(">Q", count) for merchant, total, count in rows)
