"""Every command gives the same records for a compressed dataset as for a plain one."""

import io
import math
import random
import struct
import subprocess
import zlib
from pathlib import Path

import numpy
import pytest
from harness.api import Api
from harness.compression import generate_bytes, list_compressed_files
from harness.mounts import mount_cluster, requires_fuse
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records, keep_unique_records, make_records, sort_records, split_records


@pytest.fixture(scope="module")
def records(module_cluster):
    return generate_bytes(module_cluster, "transactions", 200_003)


def get_stored_fraction(cluster, name):
    dataset = cluster.list_datasets()[name]
    return dataset["stored_bytes"] / (dataset["record_count"] * dataset["record_size"])


@pytest.mark.core
def test_put_sort_verify_export_and_lookups(cluster, records):
    cluster.put_bytes("input", records, "--compress")
    assert_same_records(cluster.get_bytes("input"), records)
    cluster.run("sort", "input", "output")
    expected = sort_records(records)
    assert_same_records(cluster.get_bytes("output"), expected)
    for name in ("input", "output"):
        assert cluster.list_datasets()[name]["is_compressed"] and get_stored_fraction(cluster, name) <= 0.42
        sizes = [Path(paths[0]).stat().st_size for _, paths in list_compressed_files(cluster, name)]
        assert cluster.list_datasets()[name]["stored_bytes"] == sum(sizes)
    cluster.run("verify", "output", "--input", "input")
    assert "replicas_restored" not in cluster.run_json("repair", "--scrub")["counters"]

    cluster.run("export", "output", "night")
    paths = sorted(cluster.directory.glob("worker-*/disk-*/export/night/part-*"), key=lambda path: path.name)
    assert_same_records(b"".join(path.read_bytes() for path in paths), expected)
    rows = split_records(expected)
    for index in random.Random(1).sample(range(len(rows)), 5):
        matches = rows[(rows[:, :10] == rows[index, :10]).all(axis=1)]
        assert cluster.get_bytes("output", "--hex", "--equals", rows[index, :10].tobytes().hex()) == matches.tobytes()


def test_sort_compresses_on_request_or_if_all_inputs_with_records_are_compressed(cluster, records):
    first, second = records[:5_000_000], records[5_000_000:]
    cluster.put_bytes("compressed", first, "--compress")
    cluster.put_bytes("plain", second)
    cluster.put_bytes("empty", b"", "--compress")
    assert get_stored_fraction(cluster, "plain") == 1
    for arguments, options, expected, is_compressed in [
        (["compressed", "plain"], [], records, False),
        (["compressed", "plain"], ["--compress"], records, True),
        (["compressed", "empty"], [], first, True),
        (["compressed"], ["--no-compress"], first, False),
    ]:
        cluster.run("sort", *arguments, "output", "--replace", *options)
        assert cluster.list_datasets()["output"]["is_compressed"] == is_compressed
        assert_same_records(cluster.get_bytes("output"), sort_records(expected))


def test_night_is_merged_into_a_compressed_history(cluster, records):
    cluster.put_bytes("old", records[:15_000_000], "--compress")
    cluster.put_bytes("night", records[15_000_000:], "--compress")
    cluster.run("sort", "old", "history")
    cluster.run("sort", "history", "night", "history", "--replace", "--unique", "last", "--exchange", "deferred")
    assert cluster.list_datasets()["history"]["is_compressed"]
    assert_same_records(cluster.get_bytes("history"), keep_unique_records(records, "last"))


def test_stream_of_incompressible_records_grows_only_by_the_index(cluster):
    random_records = make_records(100_000)
    cluster.run("put", "input", "-", "--compress", stdin_bytes=random_records)
    assert 1 < get_stored_fraction(cluster, "input") < 1.001
    cluster.run("sort", "input", "output")
    assert_same_records(cluster.get_bytes("output"), sort_records(random_records))


@pytest.mark.parametrize("distribution", ["transactions-encrypted", "transactions-mixed"])
def test_each_holder_generates_the_same_bytes(cluster, distribution):
    cluster.run("generate", "input", "--records", 100_000, "--distribution", distribution, "--compress")
    assert cluster.get_bytes("input") == generate_bytes(cluster, distribution, 100_000)
    assert get_stored_fraction(cluster, "input") < 0.8
    for _, paths in list_compressed_files(cluster, "input"):
        assert len(paths) == 2 and Path(paths[0]).read_bytes() == Path(paths[1]).read_bytes()


@requires_fuse
def test_mount_reads_at_any_offset(cluster, records, tmp_path):
    cluster.put_bytes("input", records, "--compress")
    cluster.run("sort", "input", "output")
    generator = random.Random(2)
    with mount_cluster(cluster, tmp_path / "mount") as mount:
        path = min((mount / "output").iterdir())
        expected = sort_records(records)[: path.stat().st_size]
        with path.open("rb", buffering=0) as file:
            for offset in generator.sample(range(len(expected)), 20):
                file.seek(offset)
                assert file.read(3333) == expected[offset:][:3333]
        assert path.read_bytes() == expected


def test_program_that_knows_only_plain_files_fails(cluster, records):
    cluster.put_bytes("input", records, "--compress")
    layout = cluster.run_json("manifest", "input")
    assert layout["format_version"] == 4
    for partition in layout["partitions"]:
        for location in partition["files"][0]["locations"]:
            with pytest.raises(OSError):
                Path(location["path"]).read_bytes()
    refusal = Api(cluster).request("POST", "/v1/datasets/input/leases?format_version=3")
    assert refusal.status == 400 and "format_version=4" in refusal.text


def read_bits(stream, size):
    return numpy.unpackbits(numpy.frombuffer(stream.read(size), numpy.uint8), bitorder="little").astype(int)


def read_packed_column(stream, vector_count):
    first_byte, parameter = stream.read(2)
    method, bit_count = divmod(first_byte, 32)
    if method == 2:
        change_bits = read_bits(stream, 2 * vector_count)
        run_values = numpy.array([parameter, *stream.read(change_bits.sum())])
        return run_values[numpy.cumsum([0, *change_bits[:-1]])]
    entries = numpy.array(list(stream.read(parameter))) if method == 1 else parameter + numpy.arange(256)
    word_count, remaining_bit_count = divmod(vector_count * bit_count, 16)
    words = read_bits(stream, 16 * word_count).reshape(word_count, 8, 16)
    lanes = numpy.hstack([*words, read_bits(stream, remaining_bit_count).reshape(8, remaining_bit_count)])
    codes = (lanes.reshape(8, vector_count, bit_count) << numpy.arange(bit_count)).sum(axis=2).T.ravel()
    second_digits, first_digits = divmod(codes, math.isqrt(2**bit_count))
    return entries[numpy.column_stack([first_digits, second_digits]).ravel()]


def decode_frame(stored, record_count, record_size=100):
    if len(stored) == record_count * record_size:
        return stored
    if stored[0] == 3:
        assert stored[1] == record_count % 256
        stream = io.BytesIO(stored[2:])
        columns = [read_packed_column(stream, (record_count + 15) // 16) for _ in range(record_size)]
        assert stream.read() == b""
        return numpy.array(columns, numpy.uint8).T[:record_count].tobytes()
    class_size = 0 if stored[0] == 1 else (record_size + 3) // 4
    content = subprocess.run(["zstd", "-d"], input=stored[1:][class_size:], capture_output=True, check=True).stdout
    if stored[0] == 1:
        return content
    order = sorted(range(record_size), key=lambda column: stored[1 + column // 4] >> column % 4 * 2 & 3)
    columns = numpy.empty((record_size, record_count), numpy.uint8)
    columns[order] = numpy.frombuffer(content, numpy.uint8).reshape(record_size, record_count)
    return columns.T.tobytes()


def make_skewed_records(record_count):
    """Most bytes are skewed, so that a Huffman code is shorter than packing, and every tenth is random."""
    generator = numpy.random.default_rng(1)
    values = generator.geometric(0.5, size=(record_count, 100)).astype(numpy.uint8)
    values[:, ::10] = generator.integers(256, size=(record_count, 10))
    return values.tobytes()


@pytest.mark.parametrize("encoding", [1, 2, 3])
def test_files_have_the_documented_format(cluster, records, encoding):
    first_records = {1: make_records(30) * 100, 2: make_skewed_records(3000), 3: records[:300_000]}[encoding]
    expected = first_records + make_records(2000) + records[:100] * 3000 + records[:30_000]
    cluster.put_bytes("input", expected, "--compress")
    decoded = b""
    for file, paths in list_compressed_files(cluster, "input"):
        stored = Path(paths[0]).read_bytes()
        starts = range(0, file["record_count"], file["frames"]["frame_record_count"])
        index_size = 8 * (len(starts) + 1)
        entries = stored[:-4][-index_size:]
        assert struct.pack("<I", zlib.crc32(entries)) == stored[-4:]
        offsets = struct.unpack(f"<{len(starts) + 1}Q", entries)
        assert decoded or stored[0] == encoding
        for start, offset, end in zip(starts, offsets, offsets[1:]):
            decoded += decode_frame(stored[offset:end], min(starts.step, starts.stop - start))
    assert_same_records(decoded, expected)


def test_import_that_does_not_copy_refuses_to_compress(cluster):
    result = cluster.run("import", "input", "--glob", "*", "--compress", expected_exit_code=EXIT_INVALID_INPUT)
    assert "needs parity" in result.stderr
