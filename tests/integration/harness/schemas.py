"""Draws schemas and records, and reads their values with Python's decimal and codecs."""

import csv
import io
from dataclasses import dataclass
from decimal import Context, Decimal

from harness.typed_keys import Field

EXACT = Context(prec=300)
NUMERIC_LENGTHS = {
    **{name: [1, 2, 3, 4, 8, 16] for name in ("uint-be", "uint-le", "int-be", "int-le")},
    **{name: [1, 2, 5, 8, 9, 10, 20, 63] for name in ("packed", "zoned", "decimal")},
}
WORDS = ["", "A", "AB", "ABC", "ab", " A", "A B", "A_C", "50%"]
WORDS += ["O'Neil", 'say "hi"', "a,b", "x\ny", "Müller", "é", "=1+1"]


@dataclass(frozen=True)
class Column:
    name: str
    offset: int
    length: int
    type: str = "text"
    scale: int = 0
    encoding: str = "utf-8"

    def get_bytes(self, record):
        return record[self.offset:self.offset + self.length]

    def read_value(self, record):
        """Returns a string for text, and otherwise a Decimal."""
        if self.type == "text":
            return self.get_bytes(record).decode(self.encoding).rstrip(" ")
        value = Decimal(Field(self.offset, self.length, self.type).read_value(record))
        return value if self.type == "decimal" else value.scaleb(-self.scale, EXACT)

    def draw_bytes(self, generator):
        if self.type != "text":
            return Field(self.offset, self.length, self.type).draw_bytes(generator)
        words = [word.encode(self.encoding) for word in WORDS]
        word = generator.choice([word for word in words if len(word) <= self.length])
        return word.ljust(self.length, " ".encode(self.encoding))


def draw_columns(generator, column_count):
    encoding = generator.choice(["utf-8", "cp037", "cp1252"])
    types = [name for name in NUMERIC_LENGTHS if name != "decimal" or encoding != "cp037"] + ["text"] * 3
    columns = []
    offset = 0
    for index in range(column_count):
        column_type = generator.choice(types)
        length = generator.choice(NUMERIC_LENGTHS.get(column_type, [1, 3, 8, 20]))
        scale = 0 if column_type in ("text", "decimal") else generator.choice([0, 0, 2, 5, -2, 63])
        columns.append(Column(f"field_{index}", offset, length, column_type, scale, encoding))
        offset += length
    return columns


def draw_rows(generator, columns, record_count):
    return [b"".join(column.draw_bytes(generator) for column in columns) for _ in range(record_count)]


def write_schema(path, columns):
    lines = [f"record_size = {sum(column.length for column in columns)}", f'encoding = "{columns[0].encoding}"']
    for column in columns:
        lines += ["[[fields]]", f'name = "{column.name}"', f"offset = {column.offset}", f"length = {column.length}"]
        lines += [f'type = "{column.type}"', f"scale = {column.scale}"]
    path.write_text("\n".join(lines) + "\n")
    return path


def parse_csv(data):
    return list(csv.reader(io.StringIO(data.decode(), newline="")))
