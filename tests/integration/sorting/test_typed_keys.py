"""Typed keys sort by value, in sort, sort-file, verify and the HTTP API."""

from random import Random

import pytest
from harness.api import Api
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, run_pipesort
from harness.records import assert_same_records, make_key_arguments
from harness.typed_keys import Field, draw_records, sort_by_values

TYPE_LENGTHS = {
    **{name: [1, 3, 8, 16] for name in ("uint-be", "uint-le", "int-be", "int-le")},
    **{name: [4, 8] for name in ("float-be", "float-le")},
    **{name: [1, 2, 9, 16, 17, 32, 63] for name in ("packed", "zoned", "decimal")},
    "ebcdic": [1, 10, 40],
}
RECORD_SIZE = 40
COMPOUND_KEY = [Field(30, 1, "zoned", True), Field(0, 5, "decimal"), Field(8, 4, "float-le"), Field(37, 3, "packed")]


def sort_file(tmp_path, records, fields, *arguments, **wait_options):
    (tmp_path / "input").write_bytes(b"".join(records))
    options = ["--record-size", len(records[0]), "--record-format", "binary", *make_key_arguments(fields), *arguments]
    return run_pipesort("sort-file", tmp_path / "input", "-", *options, **wait_options)


def put_records(cluster, records):
    cluster.put_bytes("input", b"".join(records), "--record-size", len(records[0]), "--record-format", "binary")


@pytest.mark.parametrize("key_type", TYPE_LENGTHS)
def test_sort_file_orders_each_type_by_value(tmp_path, key_type):
    for length in TYPE_LENGTHS[key_type]:
        generator = Random(length)
        offset = generator.choice([0, 3])
        fields = [Field(offset, length, key_type, descending=length % 2 == 0)]
        record_size = length + 3
        records = draw_records(generator, fields, record_size, 3000)
        output = sort_file(tmp_path, records, fields).stdout
        assert_same_records(output, b"".join(sort_by_values(records, fields)), record_size)


def test_equal_values_keep_their_input_order_and_nan_is_highest(tmp_path):
    amounts = [b"+012.50", b"   -0.0", b"12.5   ", b"0      ", b"  -12.5", b" 12.500", b"    .00"]
    expected = [amounts[index] for index in (4, 1, 3, 6, 0, 2, 5)]
    assert sort_file(tmp_path, amounts, ["0:7:decimal"]).stdout == b"".join(expected)
    negative_nan, infinity, nan, zero, minus_zero = "ffc00000", "7f800000", "7f800001", "00000000", "80000000"
    floats = [bytes.fromhex(text) for text in (negative_nan, infinity, zero, nan, minus_zero)]
    output = sort_file(tmp_path, floats, ["0:4:float-be"]).stdout
    assert output.hex() == zero + minus_zero + infinity + negative_nan + nan


@pytest.mark.parametrize("key_type, encoding", [("zoned", "ascii"), ("zoned", "cp037"), ("decimal", "ascii")])
def test_separate_signs_lead_or_trail(tmp_path, key_type, encoding):
    amounts = [text.encode(encoding) for text in ("005+", "-012", "1000", "005-", "+004", "  7-", "000-", "0000")]
    expected = [amounts[index] for index in (1, 5, 3, 6, 7, 4, 0, 2)]
    assert sort_file(tmp_path, amounts, [f"0:4:{key_type}"]).stdout == b"".join(expected)


@pytest.mark.parametrize("key_type", ["packed", "zoned", "decimal"])
def test_blank_number_is_named_in_the_error_or_sorted_first(tmp_path, key_type):
    for length, descending in ((1, False), (2, True), (40, False), (63, True)):
        field = Field(0, length, key_type, descending)
        numbers = draw_records(Random(length), [field], length + 1, 500)
        blanks = [byte * length + b"x" for byte in (b"\x40", b"\0", b" ")]
        for blank, cause in zip(blanks, ("only blanks", "only low-values", "only blanks")):
            error = sort_file(tmp_path, [*numbers, blank], [field], expected_exit_code=EXIT_INVALID_INPUT).stderr
            assert "record_index=500 " in error and cause in error and f"{field}:blanks-first" in error
        output = sort_file(tmp_path, numbers + blanks, [f"{field}:blanks-first"]).stdout
        assert_same_records(output, b"".join(blanks + sort_by_values(numbers, [field])), length + 1)


def test_cluster_sorts_verifies_and_looks_up_blank_numbers(cluster):
    field = Field(0, 3, "packed", descending=True)
    numbers = draw_records(Random(3), [field], RECORD_SIZE, 6000)
    blanks = [b"\x40\0 "[index % 3:][:1] * 3 + b"%37d" % index for index in range(6000)]
    put_records(cluster, [record for pair in zip(numbers, blanks) for record in pair])
    cluster.run("sort", "input", "output", "--key", "0:3:packed:blanks-first:desc")
    cluster.run("verify", "output", "--input", "input")
    expected = sort_by_values(numbers, [field])
    assert_same_records(cluster.get_bytes("output"), b"".join(blanks + expected), RECORD_SIZE)
    assert cluster.get_bytes("output", "--equals", " ") == b"".join(blanks)
    zeros = [record for record in expected if field.read_value(record) == 0]
    assert cluster.get_bytes("output", "--equals", "0") == b"".join(zeros)


@pytest.mark.parametrize("exchange", [pytest.param("deferred", marks=pytest.mark.core), "grouped"])
def test_cluster_sorts_and_verifies_a_compound_key(cluster, exchange):
    records = draw_records(Random(1), COMPOUND_KEY, RECORD_SIZE, 30_000)
    put_records(cluster, records)
    cluster.run("sort", "input", "output", "--exchange", exchange, *make_key_arguments(COMPOUND_KEY))
    assert_same_records(cluster.get_bytes("output"), b"".join(sort_by_values(records, COMPOUND_KEY)), RECORD_SIZE)
    cluster.run("verify", "output", "--input", "input")
    cluster.run("verify", "output", *make_key_arguments(COMPOUND_KEY[:2]))
    invocation = cluster.run("verify", "output", "--key", "30:1:desc", expected_exit_code=EXIT_FAILED)
    assert "out of order" in invocation.stderr and "next step: check the names and the key" in invocation.stderr
    assert "30:1:zoned:desc,0:5:decimal,8:4:float-le,37:3:packed" in cluster.run("ls").stdout.decode()


def test_api_takes_types_and_refuses_readers_of_format_version_1(cluster):
    fields = [Field(2, 4, "int-le")]
    records = draw_records(Random(2), fields, RECORD_SIZE, 5000)
    put_records(cluster, records)
    api = Api(cluster)
    key = [{"offset": 2, "length": 4, "descending": False, "type": "int_le", "blanks_first": False}]
    api.call("POST", "/v1/jobs", {"job_id": "typed", "sort": {"input": "input", "output": "output", "key": key}})
    cluster.run("wait", "typed")
    assert cluster.get_bytes("output") == b"".join(sort_by_values(records, fields))
    layout = api.call("GET", "/v1/datasets/output/layout")
    assert (layout["format_version"], layout["key"]) == (3, key)
    refusal = api.request("POST", "/v1/datasets/output/leases")
    assert refusal.status == 400 and "format_version=2" in refusal.text
    for path in ("/v1/datasets/output/leases?format_version=2", "/v1/datasets/input/leases"):
        api.call("DELETE", f"/v1/leases/{api.call('POST', path)['lease_id']}")
    for key_type in ("int-le", 99):
        request = {"sort": {"input": "input", "output": "other", "key": [{**key[0], "type": key_type}]}}
        assert api.request("POST", "/v1/jobs", request).status == 400


def make_lines_with_invalid_amount(invalid_index):
    return b"".join(b"47x11\n" if index == invalid_index else b"%5d\n" % index for index in range(9000))


def assert_names_invalid_record(invocation, location):
    assert location in invocation.stderr and "0:5:decimal" in invocation.stderr
    assert "47x11" not in invocation.stderr


def test_invalid_field_fails_sort_file_and_leaves_no_output(tmp_path):
    path = tmp_path / "amounts.txt"
    path.write_bytes(b"header\n" + make_lines_with_invalid_amount(8765))
    options = ["--record-size", 6, "--header-bytes", 7, "--key", "0:5:decimal"]
    invocation = run_pipesort("sort-file", path, tmp_path / "output", *options, expected_exit_code=EXIT_INVALID_INPUT)
    assert_names_invalid_record(invocation, f"{path}: record_index=8765 ")
    assert list(tmp_path.iterdir()) == [path]
    valid_lines = b"header\n" + make_lines_with_invalid_amount(None)
    arguments = ["sort-file", "-", path, "-", *options]
    invocation = run_pipesort(*arguments, stdin_bytes=valid_lines, expected_exit_code=EXIT_INVALID_INPUT)
    assert_names_invalid_record(invocation, f"{path}: record_index=8765 ")


def test_invalid_field_fails_the_job_and_names_the_file_and_record(cluster):
    cluster.write_import_file(0, 0, "amounts.txt", b"header\n" + make_lines_with_invalid_amount(None))
    path = cluster.write_import_file(1, 1, "amounts.txt.1", b"header\n" + make_lines_with_invalid_amount(8765))
    cluster.run("import", "imported", "--glob", "amounts*", "--record-size", 6, "--header-bytes", 7, "--replicas", 2)
    cluster.put_bytes("uploaded", make_lines_with_invalid_amount(8765), "--record-size", 6)
    key = ["--key", "0:5:decimal"]
    for name, location in (("imported", f"{path} on worker worker-1"), ("uploaded", "upload-uploaded.dat")):
        invocation = cluster.run("sort", name, "output", *key, expected_exit_code=EXIT_INVALID_INPUT)
        assert_names_invalid_record(invocation, f"{location}: record_index=8765 ")
    assert "output" not in cluster.list_datasets()
    invocation = cluster.run("verify", "uploaded", *key, expected_exit_code=EXIT_FAILED)
    assert_names_invalid_record(invocation, "record_index=")
    assert "next step: check the names and the key with its types" in invocation.stderr
    assert not any("47x11" in path.read_text() for path in cluster.list_logs())


@pytest.mark.parametrize(
    "field, message",
    [
        ("0:4:float", "one of the types bytes, uint-be, uint-le"),
        ("0:4:desc:int-le", "is not OFFSET:LENGTH[:TYPE][:desc]"),
        ("0:5:float-le", "needs 4 or 8 bytes"),
        ("0:17:int-le", "needs 1 to 16 bytes"),
        ("0:4:int-le:blanks-first", "needs the type packed, zoned or decimal"),
        ("0:64:zoned", "needs 1 to 63 bytes"),
    ],
)
def test_invalid_key_is_refused(tmp_path, field, message):
    assert message in sort_file(tmp_path, [bytes(100)], [field], expected_exit_code=EXIT_INVALID_INPUT).stderr
