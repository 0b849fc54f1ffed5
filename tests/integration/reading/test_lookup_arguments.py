"""A lookup returns the records that its user has asked for, however the keys were saved."""

import itertools
import os
import socket
import struct

import pytest
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT

RECORDS = [f"{key:34}\n".encode() for key in ("41110001", "41110002", "41110003", "41110004")]
KEYS = "41110002\n41110003\n"
EXPECTED = b"".join(RECORDS[1:3])


def create_sorted_dataset(cluster, records, key):
    cluster.put_bytes("input", b"".join(records), "--record-size", len(records[0]), "--record-format", "binary")
    cluster.run("sort", "input", "sorted", "--key", key)


@pytest.fixture
def card_cluster(cluster):
    create_sorted_dataset(cluster, RECORDS, "0:34")
    return cluster


def test_keys_file_may_come_from_any_system(card_cluster):
    windows_text = "\ufeff" + KEYS.replace("\n", "\r\n")
    contents = [windows_text.encode(encoding) for encoding in ("utf-8", "utf-16-le", "utf-16-be")]
    contents += [KEYS.replace("\n", "\r").encode(), KEYS.replace("4111", "\ufeff4111").encode()]
    for content in contents:
        assert card_cluster.run("get", "sorted", "-", "--keys-from", "-", stdin_bytes=content).stdout == EXPECTED


def test_unmatched_key_with_stray_characters_is_refused(card_cluster):
    lines = [line.encode() for line in ('"41110002"', "41110002\t", "41110002,", "41110002\u00a0", "4111\r0002")]
    lines += [f"{character}41110002".encode() for character in "'\x7f\u200e\u202a\u202f\u2060"]
    for line in [*lines, b"41110002\xa0", "41110002".encode("utf-16-le")]:
        options = {"stdin_bytes": b"absent\n" + line, "expected_exit_code": EXIT_INVALID_INPUT}
        error = card_cluster.run("get", "sorted", "-", "--keys-from", "-", **options).stderr
        assert "line 2" in error and "4111" not in error


def test_unmatched_key_whose_fields_have_another_separator_is_refused(cluster):
    cluster.put_bytes("input", b"a       1 a,b     2 ", "--record-size", 10)
    cluster.run("sort", "input", "sorted", "--key", "0:8", "--key", "8:2")
    arguments = ["get", "sorted", "-", "--keys-from", "-"]
    for line in (b"a,1", b"a;1"):
        assert "of a tab" in cluster.run(*arguments, stdin_bytes=line, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert cluster.run(*arguments, stdin_bytes=b"a,b\nDoe, J\nx,y\t1\n").stdout == b"a,b     2 "


def test_empty_cells_neither_add_nor_hide_records(cluster):
    cluster.put_bytes("input", b"a       1           ", "--record-size", 10)
    cluster.run("sort", "input", "sorted", "--key", "0:8", "--key", "8:2")
    for line in (b"a\t", b"\t", b" "):
        options = {"stdin_bytes": "voilà\n".encode() + line, "expected_exit_code": EXIT_INVALID_INPUT}
        assert "line 2" in cluster.run("get", "sorted", "-", "--keys-from", "-", **options).stderr


@pytest.mark.parametrize("arguments", [["put", "other", "-"], ["get", "sorted", "-", "--keys-from", "-"]])
def test_closed_stdin_is_an_error(card_cluster, arguments):
    invocation = card_cluster.spawn(*arguments, preexec_fn=lambda: os.close(0))
    assert invocation.wait(expected_exit_code=None).exit_code in (EXIT_FAILED, EXIT_INVALID_INPUT)
    assert "cannot read" in invocation.stderr


@pytest.mark.parametrize("path", ["-", "/dev/stdin", "/dev/fd/0"])
def test_keys_are_read_from_the_inherited_stdin(card_cluster, tmp_path, path):
    (tmp_path / "keys").write_text("41110001\n" + KEYS)
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(KEYS.encode())
    with receiver, (tmp_path / "keys").open("rb", buffering=0) as file:
        file.readline()
        for stdin in (file, receiver):
            assert card_cluster.spawn("get", "sorted", "-", "--keys-from", path, stdin=stdin).wait().stdout == EXPECTED


def test_empty_option_value_stays_empty(card_cluster):
    assert card_cluster.get_bytes("sorted", "--from=", "--to=41110003") == b"".join(RECORDS[:2])


@pytest.mark.parametrize("layout, limit", [(">f", 2**24), (">d", 2**53)])
def test_floating_point_bound_is_not_rounded(cluster, layout, limit):
    records = [struct.pack(layout, value) for value in (0.1, 300_000, limit, limit + 2)]
    create_sorted_dataset(cluster, records, f"0:{len(records[0])}:float-be")
    assert cluster.get_bytes("sorted", "--to", limit + 1) == b"".join(records[:3])
    assert cluster.get_bytes("sorted", "--from", limit + 1) == records[3]
    assert cluster.get_bytes("sorted", "--equals", limit + 1) == b""
    assert cluster.get_bytes("sorted", "--to", "300000.01") == b"".join(records[:2])
    (value,) = struct.unpack(layout, records[0])
    for text in ("0.1", "0.10", "1e-1", f"{value:.9g}", f"{value:.17g}", f"{value:.60f}"):
        assert cluster.get_bytes("sorted", "--equals", text) == records[0]


@pytest.mark.parametrize("layout, text", [
    (">f", "1234.5600"), (">d", "1" + "0" * 23), (">d", repr(2.0**-24)), (">f", repr(2.0**-24)),
])
def test_floating_point_value_is_found_by_the_text_that_it_came_from(cluster, layout, text):
    record = struct.pack(layout, float(text))
    create_sorted_dataset(cluster, [record], f"0:{len(record)}:float-be")
    assert cluster.get_bytes("sorted", "--equals", text) == record


def test_trailing_zero_of_an_integer_bound_counts(cluster):
    create_sorted_dataset(cluster, [struct.pack(">f", 33_554_448)], "0:4:float-be")
    assert cluster.get_bytes("sorted", "--from", 33_554_450) == b""


def test_unmatched_text_key_in_scientific_notation_is_refused(card_cluster):
    options = {"stdin_bytes": b"4.1E+07\n", "expected_exit_code": EXIT_INVALID_INPUT}
    card_cluster.run("get", "sorted", "-", "--keys-from", "-", **options)


def test_absent_key_is_accepted_if_a_key_of_the_same_form_matches(cluster):
    create_sorted_dataset(cluster, [b"'s Jacob  "], "0:10")
    assert cluster.run("get", "sorted", "-", "--keys-from", "-", stdin_bytes=b"'s Jacob\n't Hooft\n").stdout == (
        b"'s Jacob  "
    )


def test_respelled_number_is_refused_only_if_it_may_hide_records(cluster):
    create_sorted_dataset(cluster, [b"00001234", b"4111    "], "0:8")
    arguments = ["get", "sorted", "-", "--keys-from", "-"]
    for line in (b"1234", b"1234.0", b"4111.00", b"4,111", b"4,1e+07", b"1.5E-07", b"'1234"):
        error = cluster.run(*arguments, stdin_bytes=b"4111\n" + line, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert "line 2" in error
    assert cluster.run(*arguments, stdin_bytes=b"4111\n1235\n4112.0\n4111.5\n1E-05\nE+\n").stdout == b"4111    "


def test_scientific_notation_is_valid_for_a_floating_point_field(cluster):
    create_sorted_dataset(cluster, [struct.pack(">d", 1)], "0:8:float-be")
    assert cluster.run("get", "sorted", "-", "--keys-from", "-", stdin_bytes=b"4.1E+07\n").stdout == b""


def test_key_with_a_separator_is_refused_only_if_its_first_column_has_records(cluster):
    records = b"'s Jacob  01O,P       01ROE         ROE,JANE  01"
    cluster.put_bytes("input", records, "--record-size", 12)
    cluster.run("sort", "input", "sorted", "--key", "0:10", "--key", "10:2")
    arguments = ["get", "sorted", "-", "--keys-from", "-"]
    keys = b"ROE\t\nROE,JANE\n's Jacob\nO,P\nDOE\t\nDOE,JOHN\n't Hooft\n"
    assert cluster.run(*arguments, stdin_bytes=keys).stdout == records
    for line in (b"ROE,JOHN", b"O,P;01", b"'ROE'\t01", b"''s Jacob", b",ROE"):
        error = cluster.run(*arguments, stdin_bytes=keys + line, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert "line 8" in error
    assert "of a tab" in cluster.run(*arguments, stdin_bytes=b"7,ROE,01", expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_quoted_or_misplaced_key_that_has_records_is_refused(cluster):
    cluster.put_bytes("input", b"ANN       01BOB       01O'BRIEN   01", "--record-size", 12)
    cluster.run("sort", "input", "sorted", "--key", "0:10", "--key", "10:2")
    lines = ["'BOB'  ", "'O''BRIEN'", " 'BOB',", "('BOB'),", "'BOB');", "(BOB),", " BOB,", "'BOB  ", "7,BOB", "7; BOB;"]
    for line in lines:
        options = {"stdin_bytes": f"ANN\n{line}\n".encode(), "expected_exit_code": EXIT_INVALID_INPUT}
        assert "line 2" in cluster.run("get", "sorted", "-", "--keys-from", "-", **options).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the line may be a correctly spelled, absent key")
@pytest.mark.parametrize("key, line", [("4111111111111111", b"4111111111111110"), ("001234", b"1234")],
                         ids=["rounded", "leading-zeros"])
def test_key_that_has_lost_digits_is_refused(cluster, key, line):
    create_sorted_dataset(cluster, [f"{key:34}".encode()], "0:34")
    cluster.run("get", "sorted", "-", "--keys-from", "-", stdin_bytes=line, expected_exit_code=EXIT_INVALID_INPUT)


def test_unmatched_keys_are_reported_by_count_and_first_line(cluster):
    create_sorted_dataset(cluster, [f"{key:20}".encode() for key in ("001234", "4111111111111111", "77")], "0:20")

    def look_up(keys, *options):
        return cluster.run("get", "sorted", "-", "--quiet", "--keys-from", "-", *options, stdin_bytes=keys)

    result = look_up(b"77\n\n4111111111111110\n1234\n1234\n")
    assert result.stdout == b"77".ljust(20)
    assert result.stderr == "pipesort: warning: --keys-from: no record matches 2 of 3 keys, the first in line 3\n"
    assert "1 of 1 keys, the first in line 1" in look_up(40 * b"0", "--hex").stderr
    assert look_up(b"77\n001234\n").stderr == ""


@pytest.mark.parametrize("keys, absent_key", [
    ([str(10**15 + number) for number in range(1, 20)], str(10**15)),
    (["01", "0101", "10", "1001"], "101"),
], ids=["sequential-ids", "hierarchical-codes"])
def test_absent_key_that_resembles_a_damaged_one_is_accepted(cluster, keys, absent_key):
    create_sorted_dataset(cluster, [f"{key:34}".encode() for key in keys], "0:34")
    result = cluster.run("get", "sorted", "-", "--keys-from", "-", stdin_bytes=f"{keys[0]}\n{absent_key}\n".encode())
    assert result.stdout == f"{keys[0]:34}".encode()


def test_key_in_any_quotes_is_refused_if_it_has_records_without_them(card_cluster):
    forms = [" '{}'", ' "{}" ', "('{}')", '["{}"]', "`{}`", "\u2018{}\u2019", "\u201c{}\u201d", "\u201e{}\u201c"]
    arguments = ["get", "sorted", "-", "--keys-from", "-"]
    for form, encoding in itertools.product(forms, ("utf-8", "cp1252")):
        keys = ("41110001\n" + form.format("41110002")).encode(encoding)
        error = card_cluster.run(*arguments, stdin_bytes=keys, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert "line 2 matches no record, and has quotation marks" in error
    absent_keys = "".join(form.format("absent") + "\n" for form in forms) + "41110001'\n\u2019\n('')\n"
    assert card_cluster.run(*arguments, stdin_bytes=(KEYS + absent_keys).encode()).stdout == EXPECTED


@pytest.mark.parametrize("name", ["O'ROE,J", pytest.param("M\u00dcLLER,J", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the line may be a row of a CSV file"))])
def test_absent_name_with_a_comma_is_accepted(cluster, name):
    cluster.put_bytes("input", b"DOE,J     01O'BRIEN   01", "--record-size", 12)
    cluster.run("sort", "input", "sorted", "--key", "0:10", "--key", "10:2")
    arguments = ["get", "sorted", "-", "--keys-from", "-"]
    for line in (b"O'BRIEN,01", b"'O'BRIEN", b"N'DOE,J',"):
        cluster.run(*arguments, stdin_bytes=b"DOE,J\n" + line, expected_exit_code=EXIT_INVALID_INPUT)
    assert cluster.run(*arguments, stdin_bytes=f"DOE,J\n{name}\n".encode()).stdout == b"DOE,J     01"
