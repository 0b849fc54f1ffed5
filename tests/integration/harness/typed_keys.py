"""Writes and reads typed key fields with Python's struct, decimal and cp037, and sorts by their values."""

import math
import re
import struct
from dataclasses import dataclass
from decimal import Decimal

ASCII_OVERPUNCHES = {"{ABCDEFGHI": "+", "}JKLMNOPQR": "-", "0123456789": "+", "pqrstuvwxy": "-"}
SIGN_CODES = {"+": "acef", "-": "bd"}
SPECIAL_FLOATS = [0.0, -0.0, math.inf, -math.inf, math.nan, -math.nan, 1e-45, -1e-45, 3e38, -3e38, 0.1]


@dataclass(frozen=True)
class Field:
    offset: int
    length: int
    type: str = "bytes"
    descending: bool = False

    def __str__(self):
        return f"{self.offset}:{self.length}:{self.type}" + ":desc" * self.descending

    def get_byte_order(self):
        return "little" if self.type.endswith("-le") else "big"

    def get_float_format(self):
        return {"little": "<", "big": ">"}[self.get_byte_order()] + {4: "f", 8: "d"}[self.length]

    def read_value(self, record):
        """Returns an object that compares as the field does in ascending order."""
        raw = record[self.offset:self.offset + self.length]
        if "int" in self.type:
            return int.from_bytes(raw, self.get_byte_order(), signed=self.type.startswith("int"))
        if "float" in self.type:
            (value,) = struct.unpack(self.get_float_format(), raw)
            return (1, 0) if math.isnan(value) else (0, value)
        if self.type == "packed":
            return read_signed_digits(raw.hex())
        if self.type in ("zoned", "decimal"):
            text = raw.decode("cp037" if max(raw) >= 0x80 else "ascii").replace(" ", "")
            if text[0] in "+-" or text[-1] in "+-":
                return Decimal("-" * ("-" in text) + text.strip("+-"))
        if self.type == "zoned" and raw[-1] >= 0x80:
            return read_signed_digits(f"{raw[:-1].decode('cp037').strip()}{raw[-1] % 16}{raw[-1] // 16:x}")
        if self.type == "zoned":
            ((digits, sign),) = [entry for entry in ASCII_OVERPUNCHES.items() if chr(raw[-1]) in entry[0]]
            return int(f"{sign}{raw[:-1].decode().strip()}{digits.index(chr(raw[-1]))}")
        if self.type == "decimal":
            return Decimal(raw.decode())
        return raw.decode("ascii").encode("cp037") if self.type == "ebcdic" else raw

    def draw_bytes(self, generator):
        """Returns a valid value. Many are equal or close, in different spellings."""
        if "int" in self.type:
            value = generator.getrandbits(generator.randint(1, 8 * self.length)) * generator.choice([1, -1])
            return (value % 256**self.length).to_bytes(self.length, self.get_byte_order())
        if "float" in self.type:
            special = struct.pack(self.get_float_format(), generator.choice(SPECIAL_FLOATS))
            return generator.choice([special, generator.randbytes(self.length)])
        sign = generator.choice("+-")
        if self.type == "packed":
            return bytes.fromhex(draw_digits(generator, 2 * self.length - 1) + generator.choice(SIGN_CODES[sign]))
        if self.type == "zoned":
            return draw_zoned(generator, self.length, sign)
        if self.type == "decimal":
            return draw_decimal(generator, self.length, sign)
        text = bytearray(b"a" * self.length)
        text[generator.randrange(self.length)] = generator.randrange(128)
        return bytes(text)


def read_signed_digits(text):
    return -int(text[:-1]) if text[-1] in SIGN_CODES["-"] else int(text[:-1])


def draw_digits(generator, count):
    digits = ["0"] * count
    for _ in range(generator.choice([0, 1, 2, count])):
        digits[generator.randrange(count)] = generator.choice("0123456789")
    return "".join(digits)


def draw_zoned(generator, length, sign):
    digits = draw_digits(generator, length)
    if length > 1 and generator.getrandbits(1):
        text = generator.choice([sign + digits[1:], digits[1:] + sign, str(int(digits[1:])) + sign]).rjust(length)
        return text.encode(generator.choice(["ascii", "cp037"]))
    head = generator.choice([digits[:-1], digits[:-1].lstrip("0").rjust(length - 1)])
    if generator.getrandbits(1):
        return head.encode("cp037") + bytes.fromhex(generator.choice(SIGN_CODES[sign]) + digits[-1])
    overpunches = generator.choice([entry for entry, entry_sign in ASCII_OVERPUNCHES.items() if entry_sign == sign])
    return (head + overpunches[int(digits[-1])]).encode()


def draw_decimal(generator, length, sign):
    while True:
        digits = draw_digits(generator, generator.randint(1, length))
        point_index = generator.randint(0, len(digits))
        text = digits[:point_index] + generator.choice([".", ""]) + digits[point_index:]
        text = generator.choice([text, re.sub(r"^0+(?=\d)", "", text)])
        text = generator.choice([text, sign + text, text + sign])
        if len(text) <= length:
            return text.rjust(generator.randint(len(text), length)).ljust(length).encode()


def draw_records(generator, fields, record_size, record_count):
    records = [bytearray(generator.randbytes(record_size)) for _ in range(record_count)]
    for record in records:
        for field in fields:
            record[field.offset:field.offset + field.length] = field.draw_bytes(generator)
    return [bytes(record) for record in records]


def sort_by_values(records, fields, unique=None):
    for field in reversed(fields):
        records = sorted(records, key=field.read_value, reverse=field.descending)
    if unique is None:
        return records
    groups = {}
    for record in records:
        groups.setdefault(tuple(field.read_value(record) for field in fields), []).append(record)
    return [group[{"first": 0, "last": -1}[unique]] for group in groups.values()]
