"""A lookup finds text that is padded with blanks, with zero bytes or with both, as --where does."""

import itertools
import random

import pytest

SCHEMA = """record_size = 100
fields = [{name = "name", offset = 0, length = 4}, {name = "city", offset = 4, length = 3},
          {name = "day", offset = 7, length = 1, type = "uint-be"}]
"""
# A tab sorts between the two padding bytes.
NAMES = ["ab  ", "ab\0\0", "ab\0 ", "ab \0", "ab\t ", "ab c", "abc\0", "a   ", "\0\0\0\0"]
CITIES = ["x  ", "x\0\0", "x\t\0", "xyz"]


@pytest.mark.parametrize("copy_count", [1, 700], ids=["within-one-read", "beyond-one-read"])
@pytest.mark.parametrize("encoding, direction", [("utf-8", ""), ("cp037", ":desc")])
def test_lookup_agrees_with_a_condition(cluster, tmp_path, copy_count, encoding, direction):
    rows = list(itertools.product(NAMES, CITIES, range(2))) * copy_count
    random.Random(1).shuffle(rows)
    (tmp_path / "schema").write_text(SCHEMA)
    records = b"".join((name + city).encode(encoding) + bytes([day]) + index.to_bytes(92, "big")
                       for index, (name, city, day) in enumerate(rows))
    options = ["--schema", tmp_path / "schema", "--encoding", encoding.replace("cp037", "ebcdic")]
    cluster.put_bytes("input", records, "--record-format", "binary", *options)
    cluster.run("sort", "input", "sorted", "--key", f"name{direction}", "--key", "city", "--key", "day")
    (tmp_path / "keys").write_text("ab\tx\nabc\nabc\txyz\nb\n")
    for lookup, condition, key_count in [
        (["--equals", "ab"], "name = 'ab'", 32),
        (["--equals", ""], "name = ''", 8),
        (["--equals", "ab ", "--equals", "x"], "name = 'ab' AND city = 'x'", 16),
        (["--equals", "ab", "--prefix", "xy"], "name = 'ab' AND city = 'xyz'", 8),
        (["--equals", "ab", "--equals", "x", "--from", 1], "name = 'ab' AND city = 'x' AND day >= 1", 8),
        (["--equals", "ab", "--equals", "x", "--to", 1], "name = 'ab' AND city = 'x' AND day < 1", 8),
        (["--keys-from", tmp_path / "keys"], "name = 'ab' AND city = 'x' OR name = 'abc'", 24),
        (["--hex", "--equals", "ab\0\0".encode(encoding).hex()], f"name = X'{'ab'.encode(encoding).hex()}0000'", 8),
    ]:
        expected = cluster.get_bytes("sorted", "--where", condition)
        assert len(expected) == 100 * key_count * copy_count, condition
        assert cluster.get_bytes("sorted", *lookup) == expected, condition
