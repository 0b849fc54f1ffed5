"""Draws two tables with alike keys, and compares their joins with SQLite's."""

from dataclasses import replace
from decimal import Decimal
from itertools import accumulate
from random import Random

from harness.schemas import Column, draw_columns, draw_rows, parse_csv, write_schema
from harness.sql import Table, connect_database, define_columns

JOIN_TYPES = {
    "inner": "matched = 'B'",
    "left": "matched <> 'R'",
    "right": "matched <> 'L'",
    "full": "true",
    "left-only": "matched = 'L'",
    "right-only": "matched = 'R'",
}
# For the left and the right side: the number of records, and how many of them have the frequent key.
SKEWS = [
    [(3000, 0), (3000, 0)],
    [(6000, 2000), (1000, 2)],
    [(1000, 2), (6000, 2000)],
    [(300, 100), (300, 100)],
    [(6000, 2000), (500, 0)],
    [(0, 0), (2000, 500)],
    [(2000, 500), (1, 1)],
]


def lay_out_columns(columns):
    offsets = accumulate((column.length for column in columns), initial=0)
    return [replace(column, offset=offset) for column, offset in zip(columns, offsets)]


class JoinedTable(Table):
    """The full join of two tables. Both have the key columns, at other offsets, and a column named `shared`."""

    def __init__(self, seed):
        self.generator = generator = Random(seed)
        columns = draw_columns(generator, 8)
        self.key = columns[: generator.choice([1, 2, 3])]
        self.key_options = [generator.choice(["", ":desc"]) for _ in self.key]
        encoding = columns[0].encoding
        # It makes the records large enough for several batches.
        padding = Column("padding", 0, 150, encoding=encoding)
        self.own_columns = [
            [replace(columns[3], name="shared"), columns[4], padding],
            [replace(columns[5], name="shared"), *columns[6:], padding],
        ]
        side_columns = [self.key + own for own in self.own_columns]
        self.sides = [lay_out_columns(generator.sample(side, len(side))) for side in side_columns]
        self.database = connect_database(encoding)
        self.side_records = self.draw_sides(SKEWS[seed % len(SKEWS)])
        right_columns = [
            replace(column, name=f"right_{column.name}") if column.name in ("shared", "padding") else column
            for column in self.own_columns[1]
        ]
        self.columns = [*self.key, *self.own_columns[0], *right_columns, Column("matched", 0, 1, encoding=encoding)]
        self.rows = self.join_sides()

    def draw_sides(self, skew):
        keys = {}
        # Equal values have several spellings.
        for row in draw_rows(self.generator, self.key, 6000):
            keys.setdefault(tuple(column.read_value(row) for column in self.key), []).append(row)
        frequent, *others = keys.values()
        sides = []
        for name, columns, (record_count, frequent_count) in zip(("lhs", "rhs"), self.sides, skew):
            # At most three records have each other key.
            spellings = self.generator.sample(others * 3, min(record_count - frequent_count, len(others)))
            rows = [self.generator.choice(key) for key in spellings + [frequent] * frequent_count]
            self.generator.shuffle(rows)
            records = [self.draw_record(columns, row) for row in rows]
            self.database.execute(f"CREATE TABLE {name} ({define_columns(columns)})")
            self.database.executemany(
                f"INSERT INTO {name} VALUES ({', '.join('?' * len(columns))})",
                [[str(column.read_value(record)) for column in columns] for record in records],
            )
            self.database.execute(f"CREATE INDEX {name}_key ON {name} ({', '.join(key.name for key in self.key)})")
            sides.append(records)
        return sides

    def draw_record(self, columns, key_row):
        key_bytes = {column.name: column.get_bytes(key_row) for column in self.key}
        return b"".join(key_bytes.get(column.name) or column.draw_bytes(self.generator) for column in columns)

    def join_sides(self):
        """Fills the table `records` in the order of the output, and returns its values."""
        key = [f"coalesce(lhs.{column.name}, rhs.{column.name})" for column in self.key]
        values = list(key)
        for name, columns in zip(("lhs", "rhs"), self.own_columns):
            values += [f"{name}.{column.name}" for column in columns]
        values.append("CASE WHEN lhs.rowid IS NULL THEN 'R' WHEN rhs.rowid IS NULL THEN 'L' ELSE 'B' END")
        order = [
            f"{value} COLLATE {'encoded' if column.type == 'text' else 'exact'} {'DESC' * bool(option)}"
            for value, column, option in zip(key, self.key, self.key_options)
        ]
        condition = " AND ".join(f"lhs.{column.name} = rhs.{column.name}" for column in self.key)
        self.database.execute(f"CREATE TABLE records ({define_columns(self.columns)})")
        self.database.execute(
            f"INSERT INTO records SELECT {', '.join(values)} FROM lhs FULL JOIN rhs ON {condition} "
            f"ORDER BY {', '.join(order)}, lhs.rowid, rhs.rowid"
        )
        return [
            [
                value if value is None or column.type == "text" else Decimal(value)
                for column, value in zip(self.columns, row)
            ]
            for row in self.database.execute("SELECT * FROM records ORDER BY rowid")
        ]

    def put_sides(self, cluster, tmp_path):
        """Stores the sorted datasets `left` and `right`."""
        key = [word for column, option in zip(self.key, self.key_options) for word in ("--key", column.name + option)]
        for name, columns, records in zip(("left", "right"), self.sides, self.side_records):
            schema = write_schema(tmp_path / f"{name}.toml", columns)
            cluster.put_bytes(name, b"".join(records), "--schema", schema, "--record-format", "binary")
            options = self.generator.choice([["--parity"], ["--replicas", 2]])
            options.append(self.generator.choice(["--compress", "--no-compress"]))
            cluster.run("sort", name, name, "--replace", *key, *options)

    def draw_query(self, join_type):
        """Returns the options of a join, the condition of its rows in SQL, and its columns."""
        options = ["--type", join_type, self.generator.choice(["--compress", "--no-compress"])]
        sql = JOIN_TYPES[join_type]
        columns = self.columns
        if self.generator.getrandbits(1):
            condition, sql_condition = self.draw_condition(self.generator.randrange(3))
            options += ["--where", condition]
            sql += f" AND ({sql_condition})"
        if self.generator.getrandbits(1):
            columns = [column for column in columns if column in self.key or self.generator.getrandbits(1)]
            self.generator.shuffle(columns)
            options += ["--fields", ",".join(column.name for column in columns)]
        return options, sql, columns

    def assert_rows(self, csv, sql, columns):
        """An absent field is empty."""
        header, *rows = parse_csv(csv)
        assert sorted(header) == sorted(column.name for column in columns)
        indexes = self.list_indexes(sql)
        assert len(rows) == len(indexes)
        for column in columns:
            values = [row[header.index(column.name)] for row in rows]
            expected = [self.rows[index][self.columns.index(column)] for index in indexes]
            if column.type == "text":
                assert values == [value or "" for value in expected], column
            else:
                assert [Decimal(value) if value else None for value in values] == expected, column
