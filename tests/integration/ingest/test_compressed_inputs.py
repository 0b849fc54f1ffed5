"""A compressed file is never taken for records, even if its size is a multiple of the record size."""

import ctypes
import lzma
import struct
import zlib

import pytest

from harness.program import EXIT_INVALID_INPUT, run_pipesort
from harness.records import make_records

HADOOP_BLOCK_SIZE = 218_000
TEXT = b"".join(b"%010d" % (index * 7919 % 10**6) + b"x" * 89 + b"\n" for index in range(20_000))
CONTENTS = {"one-record": TEXT[:100], "text": TEXT, "random": make_records(5000), "zeros": bytes(30_000_000)}


def compress_lz4_block(data):
    output = ctypes.create_string_buffer(2 * len(data) + 100)
    size = ctypes.CDLL("liblz4.so.1").LZ4_compress_default(data, output, len(data), len(output))
    return output.raw[:size]


def compress_snappy_block(data):
    """Encodes each 50 bytes as a copy if they equal those of the previous record, and otherwise as a literal."""
    output = bytearray()
    for shift in range(0, len(data).bit_length(), 7):
        output.append(len(data) >> shift & 0x7F | (0x80 if len(data) >> shift > 0x7F else 0))
    for offset in range(0, len(data), 50):
        piece = data[offset:offset + 50]
        is_copy = offset >= 100 and piece == data[offset - 100:offset - 50]
        output += struct.pack("<BH", 49 << 2 | 2, 100) if is_copy else bytes([49 << 2]) + piece
    return bytes(output)


def make_hadoop_file(compress_block, data):
    blocks = [data[offset:offset + HADOOP_BLOCK_SIZE] for offset in range(0, len(data), HADOOP_BLOCK_SIZE)][:2]
    return b"".join(struct.pack(">II", len(raw), len(packed := compress_block(raw))) + packed for raw in blocks)


def compress_lzw(data):
    """Encodes the first 200 bytes, each as one code."""
    codes = sum(byte << 9 * index for index, byte in enumerate(data[:200]))
    return b"\x1f\x9d\x90" + codes.to_bytes(225, "little")


COMPRESSORS = {
    "zlib-0": ("zlib", lambda data: zlib.compress(data[:3_000_000], 0)),
    "zlib-1": ("zlib", lambda data: zlib.compress(data, 1)),
    "zlib-6": ("zlib", zlib.compress),
    "zlib-small-window": ("zlib", lambda data: zlib.compress(data, wbits=10)),
    "hadoop-lz4": ("Hadoop lz4", lambda data: make_hadoop_file(compress_lz4_block, data)),
    "hadoop-snappy": ("Hadoop Snappy", lambda data: make_hadoop_file(compress_snappy_block, data)),
    "lzma": ("lzma", lambda data: lzma.compress(data[:100_000], lzma.FORMAT_ALONE)),
    "compress": ("compress", compress_lzw),
}
HEADERS = [
    ("Snappy", b"\xff\x06\0\0sNaPpY"),
    ("Snappy", b"\x82SNAPPY\0"),
    ("lz4", b"LZ4Block"),
    ("lzop", b"\x89LZO\0\r\n\x1a\n"),
    ("lzip", b"LZIP\x01"),
    ("RAR", b"Rar!\x1a\x07\x01\0"),
    ("Arrow", b"ARROW1\0\0"),
    ("Avro", b"Obj\x01\x04\x16avro.schema"),
    ("Hadoop SequenceFile", b"SEQ\x06\x19org.apache.hadoop.io.Text"),
]


def pad_to_records(data):
    return data + bytes(-len(data) % 100)


def assert_format_is_named(data, format_name):
    records = pad_to_records(data)
    result = run_pipesort("sort-file", "-", "-", stdin_bytes=records, expected_exit_code=EXIT_INVALID_INPUT)
    assert f"data in {format_name} " in result.stderr and result.stdout == b""


@pytest.mark.parametrize("name", COMPRESSORS)
def test_compressed_stream_is_refused(name):
    format_name, compress = COMPRESSORS[name]
    for content in CONTENTS.values():
        assert_format_is_named(compress(content), format_name)


@pytest.mark.parametrize("format_name, header", HEADERS, ids=[name for name, _ in HEADERS])
def test_container_is_refused_by_its_header(format_name, header):
    assert_format_is_named(header + make_records(3), format_name)


def test_hadoop_deflate_file_is_refused_by_each_command(cluster):
    path = cluster.write_import_file(0, 0, "part-00000.deflate", pad_to_records(zlib.compress(TEXT)))
    for arguments in (["sort-file", path, "-"], ["put", "input", path], ["import", "input", "--glob", path.name]):
        assert "zlib (.deflate)" in cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
