# Three checks refused valid input that 0.4.1 accepts

**Found by.** An independent tester of the connectors' fixes, which is a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An absent key such as `'t Hooft` failed `--keys-from` | Any unmatched line with an apostrophe or separator was refused | A line of plain ASCII is accepted if none of its columns has records |
| Lines whose binary field has high-values in the first 16 KiB were refused | `find_text_columns` exempted only columns near 0x00 | It also exempts those near 0xFF |
| A worker with CAP_DAC_READ_SEARCH could not import from a private directory | access(2) ignores the capabilities of a user other than root | `faccessat` with `AT_EACCESS` |

The first version probed only the first column of any line. An independent tester of that fix, a model, showed that it
silently missed `'BOB' `, `('BOB'),` and `'O''BRIEN'`, so all forms but the plain one are refused again.

Accepting a line because another line of its form has matched was rejected: one key with a real apostrophe would excuse
all that a spreadsheet has added.

**Cost.** More lookups for such an absent key. A line of another size can pass within 7 bytes of a field of high-values.

**Tests.** `test_key_with_a_separator_is_refused_only_if_its_first_column_has_records`,
`test_field_that_is_constant_at_first_may_have_any_bytes_later[high-values]` and
`test_worker_imports_a_private_directory_with_a_capability`.
