"""What `put`, `import` and `sort-file` accept as records. Each refused file is a whole number of records long."""

import bz2
import gzip
import io
import lzma
import random
import struct
import tarfile
import zipfile

import pytest

from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, make_records, sort_records

COMMANDS = ["put", "put-stdin", "import", "sort-file"]


def make_lines(line_count, line_size=100, terminator=b"\n"):
    generator = random.Random(line_count)
    text_size = line_size - len(terminator)
    return [(b"%010d" % generator.randrange(10**6)).ljust(text_size, b"x") + terminator for _ in range(line_count)]


def pad_to_records(data):
    return data + bytes(-len(data) % 100)


def make_archive(open_archive, add_member):
    buffer = io.BytesIO()
    with open_archive(buffer) as archive:
        add_member(archive)
    return pad_to_records(buffer.getvalue())


def replace_lines(lines, replacements):
    return b"".join(replacements.get(index, line) for index, line in enumerate(lines))


def add_length_prefix(record, layout=">HH"):
    return struct.pack(layout, len(record) + 4, 0) + record


def encode_ebcdic(text):
    return text.decode().replace("\n", "\x85").encode("cp037")


def make_v7_archive():
    header = bytearray(tarfile.TarInfo("a").tobuf(tarfile.USTAR_FORMAT)[:257].ljust(512, b"\0"))
    header[148:156] = b" " * 8
    header[148:155] = b"%06o\0" % sum(header)
    return pad_to_records(bytes(header))


LINES = make_lines(1000)
TEXT = b"".join(LINES)
LONG_LINE = b"x" * 100 + b"\n"
SHORT_LINE = b"x" * 98 + b"\n"
ZERO_LINES = [line[:10] + bytes(4) + line[14:] for line in LINES]
FILLER_LINES = [line[:95] + bytes(4) + b"\n" for line in LINES]
HALF_LINE = b"x" * 49 + b"\n"
MULTI_BYTE_LINE = ("é" + "x" * 98 + "\n").encode()
# By name: the data, and what the error must say.
BAD_FILES = {
    "multi-byte": (
        replace_lines(LINES, {index: MULTI_BYTE_LINE for index in range(9, 1000, 10)}),
        ["record_index=9,", "multi-byte"],
    ),
    "long-and-short": (replace_lines(LINES, {500: LONG_LINE, 700: SHORT_LINE}), ["record_index=500,", "101 bytes"]),
    "two-lines": (SHORT_LINE + LONG_LINE, ["record_index=0,", "99 bytes"]),
    "long-last-line": (TEXT + b"x" * 100, ["record_index=1000,"]),
    "crlf": (b"".join(make_lines(100, 101, b"\r\n")), ["record_index=0,", "CRLF", "--record-size 101"]),
    "cr": (b"".join(make_lines(100, 101, b"\r")), ["record_index=0,", " CR ", "--record-size 101"]),
    "byte-order-mark": (b"\xef\xbb\xbf" + TEXT[:-4] + b"\n", ["byte order mark", "--header-bytes 3"]),
    "end-of-file-character": (TEXT[:-1] + b"\x1a", ["record_index=999,", "0x1A"]),
    "utf-16": (TEXT.decode().encode("utf-16")[:-2], ["UTF-16LE", "byte order mark"]),
    "utf-16-without-mark": (TEXT.decode().encode("utf-16-be"), ["UTF-16BE"]),
    "utf-32": (TEXT.decode().encode("utf-32-le"), ["UTF-32LE"]),
    "rdw": (b"".join(add_length_prefix(make_records(1, seed=seed)) for seed in range(25)), ["RDW"]),
    "variable-rdw": (b"".join(add_length_prefix(b"\xf1" * size) for size in [50, 120, 88, 126] * 30), ["RDW"]),
    "two-lines-in-each-record": (b"".join(make_lines(1000, 50)), ["several lines", "--record-size 50"]),
    "two-lines-in-one-record": (
        replace_lines(LINES, {500: make_lines(1, 40)[0] + make_lines(1, 60)[0]}),
        ["record_index=500,", "40 bytes"],
    ),
    "low-values": (replace_lines(make_lines(1000, 101), {5: bytes(12) + LONG_LINE[12:]}), ["--record-size 101"]),
    "low-values-at-line-ends": ((b"x" * 96 + bytes(4) + b"\n") * 100, ["--record-size 101"]),
    "low-values-after-header": (HALF_LINE + b"".join(ZERO_LINES) + HALF_LINE, ["record_index=0,"]),
    "low-values-and-short-line": (replace_lines(ZERO_LINES, {20: SHORT_LINE, 700: LONG_LINE}), ["record_index=20,"]),
    "utf-16-with-null": (replace_lines(LINES, {5: b"\0" + LINES[5][1:]}).decode().encode("utf-16-le"), ["UTF-16LE"]),
    "very-long-lines": (b"".join(make_lines(5, 20_000)), ["longer than record_size=100"]),
    "ebcdic-lines": (encode_ebcdic(b"".join(make_lines(100, 101))), ["EBCDIC"]),
    "few-latin-1-lines": ("Müller\n".rjust(80).encode("latin-1") * 10, ["--record-size 80"]),
    "long-latin-1-lines": ("Müller\n".rjust(1502).encode("latin-1") * 50, ["--record-size 1502"]),
    "late-ebcdic-lines": (encode_ebcdic(TEXT + SHORT_LINE + LONG_LINE), ["record_index=1000,", "EBCDIC"]),
    "low-values-and-two-lines": (replace_lines(ZERO_LINES, {500: 2 * HALF_LINE}), ["record_index=500,", "50 bytes"]),
    "filler-and-two-lines": (replace_lines(FILLER_LINES, {20: 2 * HALF_LINE}), ["record_index=20,", "50 bytes"]),
    "filler-and-long-line": (replace_lines(FILLER_LINES, {500: LONG_LINE, 700: SHORT_LINE}), ["line terminator"]),
    "little-endian-rdw": (b"".join(add_length_prefix(b"x" * size, "<HH") for size in [50, 120, 118] * 30), ["RDW"]),
    "blocked-rdw": (add_length_prefix(add_length_prefix(b"\xf1" * 96) * 279) * 25, ["RDW"]),
    "zstd-after-skippable-frame": (
        pad_to_records(struct.pack("<III", 0x184D2A50, 4, 9) + b"\x28\xb5\x2f\xfd\x00\x58\x01\x00\x00"),
        ["zstd"],
    ),
    "legacy-lz4": (pad_to_records(struct.pack("<II", 0x184C2102, 2) + b"\x10a"), ["lz4"]),
    "v7-tar": (make_v7_archive(), ["tar format"]),
    "gzip": (pad_to_records(gzip.compress(TEXT)), ["gzip"]),
    "gzip-of-random-bytes": (pad_to_records(gzip.compress(make_records(1000))), ["gzip"]),
    "bzip2": (pad_to_records(bz2.compress(TEXT)), ["bzip2"]),
    "xz": (pad_to_records(lzma.compress(TEXT)), ["xz"]),
    "zip": (make_archive(lambda file: zipfile.ZipFile(file, "w"), lambda out: out.writestr("a", TEXT)), ["zip format"]),
    "tar": (
        make_archive(lambda file: tarfile.open(fileobj=file, mode="w"), lambda out: out.addfile(tarfile.TarInfo("a"))),
        ["tar format"],
    ),
}


def sort_data(cluster, command, data, *options):
    """Sorts `data` by way of `command`. Returns the first invocation that fails, or else the last, and the output."""
    path = cluster.write_import_file(1, 0, "feed", data)
    if command == "sort-file":
        result = cluster.run("sort-file", path, "-", *options, expected_exit_code=None)
        return result, result.stdout
    arguments = {"put": ["put", "input", path], "put-stdin": ["put", "input", "-"]}.get(command)
    stdin_bytes = data if command == "put-stdin" else None
    arguments = arguments or ["import", "input", "--glob", "feed"]
    result = cluster.run(*arguments, *options, "--replace", stdin_bytes=stdin_bytes, expected_exit_code=None)
    if result.exit_code == 0:
        result = cluster.run("sort", "input", "output", "--replace", expected_exit_code=None)
    return result, cluster.get_bytes("output") if result.exit_code == 0 else b""


def assert_refused(cluster, command, data, expected_texts, *options):
    result, output = sort_data(cluster, command, data, *options)
    assert (result.exit_code, output) == (EXIT_INVALID_INPUT, b""), result.stderr
    for text in ["stdin" if command == "put-stdin" else "import/feed", *expected_texts]:
        assert text in result.stderr
    assert "output" not in cluster.list_datasets()


def assert_sorted(cluster, command, data, expected_records, record_size, *options):
    result, output = sort_data(cluster, command, data, "--record-size", record_size, *options)
    assert result.exit_code == 0, result.stderr
    assert_same_records(output, sort_records(expected_records, record_size), record_size)


@pytest.mark.parametrize("name", BAD_FILES)
def test_file_that_divides_into_records_by_chance_is_refused(cluster, name):
    data, expected_texts = BAD_FILES[name]
    assert len(data) % 100 == 0
    for command in COMMANDS:
        assert_refused(cluster, command, data, expected_texts)


@pytest.mark.parametrize("command", COMMANDS)
def test_error_names_the_line_that_shifts_all_later_ones(cluster, command):
    data = replace_lines(make_lines(100_000), {31_234: LONG_LINE, 99_990: SHORT_LINE})
    assert_refused(cluster, command, b"head\n" + data, ["record_index=31234, offset=3123405"], "--header-bytes", 5)


@pytest.mark.core
def test_every_reader_of_an_import_checks_its_lines(cluster, tmp_path):
    cluster.write_import_file(0, 0, "feed", BAD_FILES["long-and-short"][0])
    cluster.run("import", "input", "--glob", "feed")
    replicated_import = ["import", "copied", "--glob", "feed", "--replicas", 2]
    for arguments in (["verify", "input"], ["export", "input", "out"], ["get", "input", "-"], replicated_import):
        assert "record_index=500," in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.parametrize("length", [4, 16, 20, 50])
def test_array_of_one_integer_that_resembles_a_descriptor_word_is_accepted(cluster, length):
    data = struct.pack(">HH", length, 0) * 25_000
    assert_sorted(cluster, "sort-file", data, data, 100)


@pytest.mark.parametrize("layout, constant, record_size", [("<QQ", 4096, 32), ("<II", 1024, 16), ("<QQQQ", 8192, 64)])
def test_repeated_groups_with_a_constant_that_resembles_a_descriptor_word_are_accepted(
    cluster, layout, constant, record_size
):
    data = b"".join(struct.pack(layout, constant, *[index * 7919] * (len(layout) - 2)) for index in range(10_000))
    cluster.run("sort-file", "-", "/dev/null", "--record-size", record_size, stdin_bytes=data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the words could be constant fields of binary records")
@pytest.mark.parametrize("data_size", [46, 16])
def test_rdw_records_whose_length_divides_the_record_size_are_refused(cluster, data_size):
    data = add_length_prefix(b"\xf1" * data_size) * 1000
    cluster.run("sort-file", "-", "/dev/null", stdin_bytes=data, expected_exit_code=EXIT_INVALID_INPUT)


@pytest.mark.parametrize("layout", [">I", "<I"])
@pytest.mark.parametrize("offset", [0, 40, 96])
def test_text_with_the_binary_integer_10_is_accepted(cluster, layout, offset):
    data = b"".join(line[:offset] + struct.pack(layout, 10) + line[offset:96] for line in LINES) + b"x" * 100
    assert_sorted(cluster, "sort-file", data, data, 100)


@pytest.mark.parametrize("index", [100, 500])
def test_field_that_is_zero_at_first_may_contain_a_line_feed_later(cluster, index):
    data = replace_lines(ZERO_LINES, {index: LINES[index][:10] + struct.pack(">I", 10) + LINES[index][14:]})
    for command in COMMANDS:
        assert_sorted(cluster, command, data, data, 100)


@pytest.mark.parametrize("line, last_lines", [
    (ZERO_LINES[0], 2 * HALF_LINE),
    pytest.param(
        b"x" * 95 + bytes(4) + b"\n",
        SHORT_LINE + LONG_LINE,
        marks=pytest.mark.xfail(strict=True, reason="the same bytes are valid records that end with a binary field"),
    ),
], ids=["two-lines-in-a-record", "filler-at-line-ends"])
def test_wrong_line_among_lines_with_low_values_is_refused(cluster, line, last_lines):
    assert_refused(cluster, "sort-file", 500 * line + last_lines, ["record_index=500,"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same bytes are a valid record with a binary field")
def test_two_ebcdic_lines_in_one_record_are_refused(cluster):
    data = 500 * encode_ebcdic(LINES[0]) + 2 * encode_ebcdic(HALF_LINE)
    cluster.run("sort-file", "-", "/dev/null", stdin_bytes=data, expected_exit_code=EXIT_INVALID_INPUT)


@pytest.mark.parametrize("line, offset, size", [
    (ZERO_LINES[0], 10, 4),
    (LINES[0][:20] + struct.pack(">d", 2.0**30).replace(b"\xd0", b"A") + LINES[0][28:], 20, 8),
    (ZERO_LINES[0][:54] + b"\xff" * 4 + ZERO_LINES[0][58:], 54, 4),
    (LINES[0][:96] + struct.pack(">I", 10), 96, 4),
    (encode_ebcdic(LINES[0]), 40, 8),
    (encode_ebcdic(LINES[0]), 99, 1),
], ids=["zero", "partly-zero", "high-values", "final-integer-10", "ebcdic", "final-ebcdic-byte"])
def test_field_that_is_constant_at_first_may_have_any_bytes_later(cluster, line, offset, size):
    generator = random.Random(1)
    data = 200 * line + b"".join(line[:offset] + generator.randbytes(size) + line[offset + size:] for _ in range(5000))
    for command in COMMANDS:
        assert_sorted(cluster, command, data, data, 100)


def test_records_of_small_little_endian_integers_are_accepted(cluster):
    generator = random.Random(1)
    for _ in range(100):
        layout = "<" + "".join(generator.choices("HIQ", k=generator.randint(5, 12)))
        ranges = [generator.choice([[0], [4], [8], [100], range(9), range(4, 200), range(2**16)]) for _ in layout[1:]]
        data = b"".join(struct.pack(layout, *map(generator.choice, ranges)) for _ in range(generator.choice([3, 900])))
        assert_sorted(cluster, "sort-file", data, data, struct.calcsize(layout))


def test_mainframe_records_with_binary_fields_are_accepted(cluster):
    generator = random.Random(1)
    for _ in range(100):
        field_sizes = [generator.randint(1, 8) for _ in range(generator.randint(0, 4))]
        prefix = generator.choice([b"", struct.pack(">HH", 100, 0), struct.pack(">HHHH", 999, 0, 100, 0)])
        suffix = generator.choice([b"", b"\x15", b"\x25", struct.pack(">I", 10)])
        data = b""
        for _ in range(generator.choice([3, 30, 300])):
            packed = [f"{generator.randrange(10 ** (2 * size - 1)):0{2 * size - 1}}c" for size in field_sizes]
            record = prefix + f"{generator.randrange(10**16):016}".encode("cp037") + bytes.fromhex("".join(packed))
            data += record.ljust(100 - len(suffix), b"\x40") + suffix
        assert_sorted(cluster, "sort-file", data, data, 100)


@pytest.mark.parametrize("command", COMMANDS)
def test_unterminated_last_record_of_two_lines_is_refused(cluster, command):
    assert_refused(cluster, command, (TEXT[:2000] + 2 * HALF_LINE)[:-1], ["record_index=20,"])


def test_each_file_is_checked(cluster):
    cluster.write_import_file(0, 0, "day/part-1", TEXT)
    path = cluster.write_import_file(0, 0, "day/part-2", BAD_FILES["crlf"][0])
    for arguments in (["import", "input", "--glob", "day"], ["put", "input", path.parent]):
        assert str(path) in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr


@pytest.mark.parametrize("command", COMMANDS)
def test_partial_record_error_names_a_byte_order_mark_or_final_0x1a(cluster, command):
    assert_refused(cluster, command, b"\xef\xbb\xbf" + TEXT, ["byte order mark"])
    assert_refused(cluster, command, TEXT + b"\x1a", ["0x1A"])
    options = ["--header-bytes", 3, "--trailer-bytes", 1]
    assert_sorted(cluster, command, b"\xef\xbb\xbf" + TEXT + b"\x1a", TEXT, 100, *options)


@pytest.mark.parametrize("command", COMMANDS)
def test_record_format_overrides_the_detection(cluster, command):
    binary_lines = b"".join(make_records(1, 99, seed) + b"\n" for seed in range(300))
    assert_refused(cluster, command, binary_lines + bytes(100), ["record_index=300,"], "--record-format", "lines")
    assert_sorted(cluster, command, binary_lines[:-1], binary_lines, 100, "--record-format", "lines")
    for name in ("gzip", "crlf"):
        assert_sorted(cluster, command, BAD_FILES[name][0], BAD_FILES[name][0], 100, "--record-format", "binary")


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("line_count, size, terminator", [(10, 95, b"\n"), (30_001, 96, b"\r\n"), (17, 241, b"\n")])
def test_missing_last_terminator_is_added(cluster, command, line_count, size, terminator):
    # 17 lines of 241 bytes end one byte after a page.
    records = b"".join(make_lines(line_count, size, terminator))
    assert_sorted(cluster, command, records[: -len(terminator)], records, size)


@pytest.mark.core
def test_each_file_may_lack_its_last_terminator(cluster):
    for index in range(3):
        path = cluster.write_import_file(0, 0, f"day/part-{index}", TEXT[:-1])
    cluster.run("import", "imported", "--glob", "day", "--replicas", 2, "--expect-records", 3000)
    cluster.run("put", "uploaded", path.parent, "--expect-records", 3000)
    for name in ("imported", "uploaded"):
        assert cluster.get_bytes(name) == 3 * TEXT
