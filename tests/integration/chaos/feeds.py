"""The feeds of a chaos run, and an independent model of the dataset into which they are merged."""

from collections import Counter

import numpy
from harness.records import DEFAULT_RECORD_SIZE, split_records

# The first field is the group.
KEY = ("0:1", "1:9")
KEY_SIZE = 10
# All feeds draw half of their keys from these, so the order of the merges shows in the result.
# No feed has a seed of three numbers, which would repeat these bytes.
SHARED_KEYS = numpy.random.default_rng([1, 1, 1]).integers(0, 256, (200, KEY_SIZE), dtype=numpy.uint8)
ZIPF_EXPONENT = 1.2
COUNTED_RECORD_COUNT = 250


def make_feed(record_count, seed):
    """Returns an array of records. Those at even indexes have keys that occur nowhere else."""
    generator = numpy.random.default_rng(seed)
    records = generator.integers(0, 256, (record_count, DEFAULT_RECORD_SIZE), dtype=numpy.uint8)
    records[1::2, :KEY_SIZE] = SHARED_KEYS[generator.zipf(ZIPF_EXPONENT, record_count // 2) % len(SHARED_KEYS)]
    return records


def get_keys(records):
    return numpy.ascontiguousarray(records[:, :KEY_SIZE]).view(f"S{KEY_SIZE}").ravel()


def count_feed_records(feeds, data):
    """Returns, by the name of each feed, the distinct numbers of times that its counted records occur in `data`."""
    counted_records = {name: records[::2][:COUNTED_RECORD_COUNT] for name, records in feeds.items()}
    records = split_records(data)
    is_counted = numpy.isin(get_keys(records), get_keys(numpy.vstack(list(counted_records.values()))))
    counts = Counter(map(bytes, records[is_counted]))
    return {name: sorted({counts[bytes(record)] for record in feed}) for name, feed in counted_records.items()}


class MergeModel:
    """Generation G is the stable sort of feeds[:G + 1]. `unique` is "first", "last" or None."""

    def __init__(self, feeds, unique):
        records = numpy.vstack(feeds)
        order = numpy.argsort(get_keys(records), kind="stable")
        self.records = records[order]
        self.keys = get_keys(self.records)
        self.feed_indexes = numpy.repeat(numpy.arange(len(feeds)), list(map(len, feeds)))[order]
        self.unique = unique

    def select_records(self, generation, key_ranges):
        """Returns the bytes of the records in `key_ranges`, which are ascending pairs of inclusive bounds."""
        bounds = [(self.keys.searchsorted(low), self.keys.searchsorted(high, "right")) for low, high in key_ranges]
        indexes = numpy.concatenate([numpy.arange(start, end) for start, end in bounds])
        indexes = indexes[self.feed_indexes[indexes] <= generation]
        if self.unique and len(indexes) > 0:
            is_change = self.keys[indexes[1:]] != self.keys[indexes[:-1]]
            indexes = indexes[numpy.concatenate([[True], is_change] if self.unique == "first" else [is_change, [True]])]
        return self.records[indexes].tobytes()
