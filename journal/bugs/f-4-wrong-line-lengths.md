# F-4: Lines of the wrong length were sorted as garbage

**Found by.** An independent tester of the user's commands, which is a model.

**Symptom.** Lines of 50 bytes were sorted in pairs at a record size of 100. One field of low-values made a file of
101-byte lines count as binary. Both exited with 0.

**Cause.** Only the last byte of each record was checked, and zero bytes counted as evidence against text.

**Fix.** If the head of a file is text, a record may have no other line break. The manifest stores that decision, so
datasets that 0.4.1 has imported stay readable. Many lines of one size that are text except for zero bytes count as
lines, and so does UTF-16 with a few null characters.

Forbidding inner line breaks under `--record-format lines` in general was rejected, since binary fields may contain
them.

The first version required all lines of the head to have one size. A tester of the fix got garbage from a header line or
one short line beside the low-values, so most lines suffice now.

That version also forbade inner line feeds beside low-values, and so refused a binary field that is zero at first. A
second tester found that, and it was undone.

The check now works by columns. Those within 7 bytes of a zero in the head may be binary, and a line break in any other is
refused. That also applies if the low-values end the lines, where the terminator could be the integer 10 and is not required.
After a head of EBCDIC lines, a record is refused if it has a line end inside and none at its end.

An independent tester of the clients, which is a model, found that fewer than 12 lines in the head counted as text only in
UTF-8, and that a short stream without its last terminator escaped the check of inner line breaks. Both are checked now.

**Still open.** A line break inside or within 7 bytes of a field of low-values, and two EBCDIC lines that fill exactly one
record. The same bytes are valid records with a binary field, so no check can refuse one and accept the other.

**Cost.** One `memchr` for each record of a text file. Records that consist of several lines need `--record-format
binary`.

**Tests.** The cases `two-lines-*`, `low-values` and `utf-16-with-null` of
`test_file_that_divides_into_records_by_chance_is_refused`, which fail on 0.4.1, and its cases with `filler`, `latin-1`
and `late-ebcdic`. `test_field_that_is_constant_at_first_may_have_any_bytes_later` has the valid counterparts.
