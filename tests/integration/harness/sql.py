"""Draws tables and queries, and compares pipesort's results with SQLite's."""

import sqlite3
from dataclasses import replace
from decimal import Decimal
from itertools import accumulate
from random import Random

from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records
from harness.schemas import EXACT, WORDS, Column, draw_columns, draw_rows, write_schema

RECORD_COUNT = 1500
QUERY_COUNT = 12


def quote(text):
    return "'" + text.replace("'", "''") + "'"


def compare(left, right):
    return (left > right) - (left < right)


class ExactSum:
    """An aggregate function for SQLite, whose own sum has 64 bits."""

    def __init__(self):
        self.total = Decimal(0)

    def step(self, value):
        self.total = EXACT.add(self.total, Decimal(value))

    def finalize(self):
        return str(self.total)


def list_total_columns(key, summed_columns, has_count):
    """Returns the layout of totals that docs/filters.md defines."""
    columns = list(key)
    for column in summed_columns:
        digit_count = {"packed": 2 * column.length - 1, "zoned": column.length}.get(column.type)
        digit_count = min(41, digit_count or len(str(256**column.length)))
        if column.type == "decimal":
            columns.append(replace(column, length=min(41, column.length + min(column.length - 1, 18)) + 17))
        else:
            columns.append(replace(column, type="packed", length=(digit_count + 15) // 2 + 1))
    columns += [Column("count", 0, 8, "uint-be")] * has_count
    offsets = accumulate((column.length for column in columns), initial=0)
    return [replace(column, offset=offset) for column, offset in zip(columns, offsets)]


def connect_database(encoding):
    database = sqlite3.connect(":memory:")
    database.create_collation("exact", lambda left, right: compare(Decimal(left), Decimal(right)))
    database.create_collation("encoded", lambda left, right: compare(left.encode(encoding), right.encode(encoding)))
    database.create_aggregate("exact_sum", 1, ExactSum)
    database.execute("PRAGMA case_sensitive_like = true")
    return database


def define_columns(columns):
    return ", ".join(
        f"{column.name} TEXT COLLATE {'encoded' if column.type == 'text' else 'exact'}" for column in columns
    )


class Table:
    """Records, and their values in SQLite. An invalid number is NULL, and numbers are text with an exact collation."""

    def __init__(self, seed, tmp_path):
        self.generator = generator = Random(seed)
        self.columns = draw_columns(generator, 6)
        self.key = generator.sample(self.columns, 2)
        self.schema = write_schema(tmp_path / "schema.toml", self.columns)
        records = draw_rows(generator, self.columns, RECORD_COUNT)
        self.rows = [[column.read_value(record) for column in self.columns] for record in records]
        self.records = [bytearray(record) for record in records]
        for index, column in enumerate(self.columns):
            if column.type in ("packed", "zoned", "decimal") and column not in self.key:
                row_index = generator.randrange(RECORD_COUNT)
                self.records[row_index][column.offset + column.length - 1] = 0x01
                self.rows[row_index][index] = None
        self.database = self.load_database()

    def load_database(self):
        database = connect_database(self.columns[0].encoding)
        database.execute(f"CREATE TABLE records ({define_columns(self.columns)})")
        rows = [[None if value is None else str(value) for value in row] for row in self.rows]
        database.executemany(f"INSERT INTO records VALUES ({', '.join('?' * len(self.columns))})", rows)
        return database

    def list_indexes(self, condition, order="rowid"):
        query = f"SELECT rowid - 1 FROM records WHERE {condition} ORDER BY {order}"
        return [index for (index,) in self.database.execute(query)]

    def draw_value(self, column):
        return self.generator.choice(self.rows)[self.columns.index(column)]

    def draw_literal(self, column):
        """Returns it in pipesort's spelling and in SQLite's."""
        if column.type == "text":
            return [quote(self.generator.choice(WORDS))] * 2
        exponent = -column.scale - self.generator.choice([0, 1, 30])
        offset = Decimal(self.generator.choice([0, 0, 0, 1, -1, 5])).scaleb(exponent)
        text = format(EXACT.add(self.draw_value(column) or 0, offset), self.generator.choice("fe"))
        return [text, quote(text)]

    def draw_predicate(self):
        generator = self.generator
        column = generator.choice(self.columns)
        name = [generator.choice([column.name, column.name.upper().replace("_", "-"), f'"{column.name}"']), column.name]
        operator = generator.choice(["=", "<>", "!=", "<", "<=", ">", ">="])
        negation = generator.choice(["", "not "])
        other = generator.choice([other for other in self.columns if (other.type == "text") == (column.type == "text")])
        patterns = ["A%", "%", "A_", "%B%", "_", "M_ller", "%!%", "A!_%", "a%", "%A%B_", ""]
        templates = [
            f"{{0}} {operator} {{1}}",
            f"{{1}}{operator}{{0}}",
            f"{{0}} {operator} {other.name}",
            f"{{0}} {negation}BETWEEN {{1}} AND {{2}}",
            f"{{0}} {negation}IN ({{1}}, {{2}},{{3}})",
            f"{{0}} {negation}LIKE '{generator.choice(patterns)}' ESCAPE '!'" if column.type == "text" else None,
        ]
        template = generator.choice(templates)
        if template is None:
            return f"{name[0]} IS {negation}VALID", f"{name[1]} IS {'' if negation else 'NOT '}NULL"
        return [template.format(*words) for words in zip(name, *(self.draw_literal(column) for _ in range(3)))]

    def draw_condition(self, depth):
        if depth == 0:
            return self.draw_predicate()
        template = self.generator.choice(["{0} AND {1}", "{0} or {1}", "NOT ({0})", "NOT {0}", "({0}) AND ({1})"])
        operands = [self.draw_condition(self.generator.randrange(depth)) for _ in range(2)]
        return [template.format(*texts) for texts in zip(*operands)]

    def draw_omitted_keys(self, path):
        """Writes a file of keys, and returns the condition for the other records."""
        conditions = ["0"]
        lines = []
        for row in self.generator.sample(self.rows, 4):
            columns = self.key[: self.generator.choice([1, 2, 2])]
            values = [row[self.columns.index(column)] for column in columns]
            texts = [value if isinstance(value, str) else format(value, "f") for value in values]
            if all(text.strip() and "\n" not in text for text in texts):
                lines.append("\t".join(texts) + "\r\n")
                comparisons = [f"{column.name} = {quote(text)}" for column, text in zip(columns, texts)]
                conditions.append(" AND ".join(comparisons))
        path.write_bytes("".join(lines).encode())
        return f"NOT ({' OR '.join(conditions)})"

    def check_totals(self, run_filter, options, sql):
        # Longer fields can have values with more digits than a sum accepts.
        candidates = [column for column in self.columns if column.type != "text" and column.length <= 20]
        columns = self.generator.sample(candidates, min(len(candidates), self.generator.randrange(4)))
        has_count = not columns or bool(self.generator.getrandbits(1))
        options = [*options, *(word for column in columns for word in ("--sum", column.name)), *["--count"] * has_count]
        if self.list_indexes(f"({sql}) AND ({' OR '.join(['0', *(f'{column.name} IS NULL' for column in columns)])})"):
            assert "has an invalid value in field" in run_filter(options, EXIT_INVALID_INPUT).stderr
            options[1] = " AND ".join([f"({options[1]})", *(f"{column.name} IS VALID" for column in columns)])
            sql = " AND ".join([f"({sql})", *(f"{column.name} IS NOT NULL" for column in columns)])
        key = ", ".join(column.name for column in self.key)
        values = ["min(rowid) - 1", *(f"exact_sum({column.name})" for column in columns), *["count(*)"] * has_count]
        query = f"SELECT {', '.join(values)} FROM records WHERE {sql} GROUP BY {key} ORDER BY {key}"
        expected = [
            [*(column.get_bytes(self.records[index]) for column in self.key), *map(Decimal, totals)]
            for index, *totals in self.database.execute(query)
        ]
        layout = list_total_columns(self.key, columns, has_count)
        size = sum(column.length for column in layout)
        print(options)
        output = run_filter(options, 0).stdout
        key_columns, value_columns = layout[:len(self.key)], layout[len(self.key):]
        assert expected == [
            [column.get_bytes(total) for column in key_columns] + [column.read_value(total) for column in value_columns]
            for total in (output[offset:offset + size] for offset in range(0, len(output), size))
        ]

    def check_queries(self, run_filter, tmp_path, is_sort=True):
        """`run_filter` takes the options and the exit code. The stdout of its result is sorted by the key."""
        order = ", ".join([*(column.name for column in self.key), "rowid"])
        for _ in range(QUERY_COUNT):
            condition, sql = self.draw_condition(self.generator.randrange(4))
            options = ["--where", condition]
            if self.list_indexes(f"({sql}) IS NULL"):
                assert "has an invalid value in field" in run_filter(options, EXIT_INVALID_INPUT).stderr
                guards = [f"{column.name} IS VALID" for column in self.columns]
                options = ["--where", " AND ".join([f"({condition})", *guards])]
                sql = " AND ".join([f"({sql})", *guards]).replace("IS VALID", "IS NOT NULL")
            if self.generator.getrandbits(1):
                sql = f"({sql}) AND {self.draw_omitted_keys(tmp_path / 'keys')}"
                options += ["--omit-keys-from", tmp_path / "keys"]
            if is_sort and self.generator.randrange(3) == 0:
                self.check_totals(run_filter, options, sql)
                continue
            if is_sort and self.generator.randrange(3) == 0:
                mode, function = self.generator.choice([("first", "min"), ("last", "max")])
                key = ", ".join(column.name for column in self.key)
                sql = f"rowid IN (SELECT {function}(rowid) FROM records WHERE {sql} GROUP BY {key})"
                options += ["--unique", mode]
            columns = self.columns
            if self.generator.getrandbits(1):
                columns = [column for column in columns if column in self.key or self.generator.getrandbits(1)]
                self.generator.shuffle(columns)
                options += ["--fields", ",".join(column.name for column in columns)]
            records = [self.records[index] for index in self.list_indexes(sql, order)]
            expected = b"".join(column.get_bytes(record) for record in records for column in columns)
            print(options)
            assert_same_records(run_filter(options, 0).stdout, expected, sum(column.length for column in columns))

    def list_key_options(self):
        return [word for column in self.key for word in ("--key", column.name)]
