"""An implementation of the stable sort and the checksum that shares no code with the program under test."""

import zlib

import numpy

DEFAULT_RECORD_SIZE = 100
DEFAULT_KEY = ("0:10",)


def split_records(data, record_size=DEFAULT_RECORD_SIZE):
    return numpy.frombuffer(data, dtype=numpy.uint8).reshape(-1, record_size)


def make_records(record_count, record_size=DEFAULT_RECORD_SIZE, seed=0):
    return numpy.random.default_rng(seed).bytes(record_count * record_size)


def make_records_with_ties(record_count, record_size=DEFAULT_RECORD_SIZE, seed=0, key=DEFAULT_KEY, key_count=50):
    """Returns random records that have at most `key_count` distinct keys, so that their order tests stability."""
    generator = numpy.random.default_rng(seed)
    records = generator.integers(0, 256, (record_count, record_size), dtype=numpy.uint8)
    for offset, length, _ in map(parse_key_field, key):
        values = generator.integers(0, 256, (key_count, length), dtype=numpy.uint8)
        # A shared prefix makes late bytes decide the order.
        values[:, : generator.integers(0, length)] = generator.choice([0x00, 0x7F, 0xFF])
        records[:, offset:offset + length] = values[generator.integers(0, key_count, record_count)]
    return records.tobytes()


def parse_key_field(field):
    offset, length, *order = field.split(":")
    return int(offset), int(length), order == ["desc"]


def make_key_arguments(key):
    return [argument for field in key for argument in ("--key", field)]


def sort_records(data, record_size=DEFAULT_RECORD_SIZE, key=DEFAULT_KEY):
    """Returns `data` sorted stably. Each field of `key` is written as for --key."""
    records = split_records(data, record_size)
    columns = [
        ~records[:, offset:offset + length] if descending else records[:, offset:offset + length]
        for offset, length, descending in map(parse_key_field, key)
    ]
    key_bytes = numpy.ascontiguousarray(numpy.hstack(columns))
    keys = key_bytes.view(f"S{key_bytes.shape[1]}").ravel()
    return records[numpy.argsort(keys, kind="stable")].tobytes()


def make_records_with_duplicates(record_count, key_size=10, lower_key_prefix=0x50):
    """Two keys have 30% of the records each, so that ranges divide them. The others have about two."""
    generator = numpy.random.default_rng(record_count)
    records = generator.integers(0, 256, (record_count, 100), dtype=numpy.uint8)
    keys = generator.integers(0, 256, (record_count // 5, key_size), dtype=numpy.uint8)
    keys[:2, 0] = [lower_key_prefix, 0xB0]
    key_indexes = generator.integers(0, len(keys), record_count)
    records[:, :key_size] = keys[numpy.where(generator.random(record_count) < 0.6, key_indexes % 2, key_indexes)]
    return records.tobytes()


def keep_unique_records(data, mode, key_size=10):
    records = split_records(sort_records(data, key=[f"0:{key_size}"]))
    is_new_key = (records[1:, :key_size] != records[:-1, :key_size]).any(axis=1)
    return records[numpy.concatenate([[True], is_new_key] if mode == "first" else [is_new_key, [True]])].tobytes()


def compute_checksum(data, record_size=DEFAULT_RECORD_SIZE):
    """Returns the sum of the CRC-32 of each record, as valsort prints it."""
    return f"{sum(zlib.crc32(data[offset:offset + record_size]) for offset in range(0, len(data), record_size)):x}"


def assert_same_records(actual, expected, record_size=DEFAULT_RECORD_SIZE):
    """Compares large byte strings without the cost of a printed difference."""
    actual_size, expected_size = len(actual), len(expected)
    assert actual_size == expected_size
    if actual != expected:
        differs = (split_records(actual, record_size) != split_records(expected, record_size)).any(axis=1)
        raise AssertionError(f"{differs.sum()} of {len(differs)} records differ, the first at index {differs.argmax()}")
