"""Payments and their merchants, and the joined records that SQLite gives for them."""

import struct

from harness.payments import PAYMENT, Payments
from harness.schemas import Column, write_schema

MERCHANT = struct.Struct(">i8s20s")
MERCHANT_COLUMNS = [Column("amount", 0, 4, "int-be"), Column("merchant", 4, 8), Column("name", 12, 20)]
JOINED_SIZE = PAYMENT.size + MERCHANT.size + 1


class MerchantPayments(Payments):
    """A tenth of the payments' merchants is unknown, a tenth has two records, and 50 others have no payment."""

    def __init__(self, directory, record_count, merchant_count):
        super().__init__(directory, record_count, merchant_count)
        self.merchant_schema = write_schema(directory / "merchants.toml", MERCHANT_COLUMNS)
        counts = [{1: 0, 2: 2}.get(index % 10, 1) for index in range(merchant_count + 50)]
        names = [b"M%07d" % index for index, count in enumerate(counts) for _ in range(count)]
        self.merchant_rows = [(index, name, (b"Shop %d" % index).ljust(20)) for index, name in enumerate(names)]
        self.database.execute("CREATE TABLE merchants (right_amount INT, merchant BLOB, name BLOB)")
        self.database.executemany("INSERT INTO merchants VALUES (?, ?, ?)", self.merchant_rows)
        self.database.execute("CREATE INDEX merchants_key ON merchants (merchant)")

    def put_sorted(self, cluster, *sort_options):
        """Stores the datasets `payments` and `merchants`, sorted by merchant."""
        self.put(cluster, "payments")
        merchants = b"".join(MERCHANT.pack(*row) for row in self.merchant_rows)
        cluster.put_bytes("merchants", merchants, "--schema", self.merchant_schema, "--record-format", "binary")
        for name in ("payments", "merchants"):
            cluster.run("sort", name, name, "--replace", "--key", "merchant", *sort_options)

    def select_pairs(self):
        """Returns the records of the inner join."""
        query = "SELECT p.*, m.* FROM payments p JOIN merchants m USING (merchant) ORDER BY merchant, p.rowid, m.rowid"
        return b"".join(PAYMENT.pack(*row[:5]) + MERCHANT.pack(*row[5:]) + b"B" for row in self.database.execute(query))
