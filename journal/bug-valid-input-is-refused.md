# Open: three checks refuse valid input that 0.4.1 accepts

**Found by.** An independent tester of the connectors' fixes, which is a model.

| Symptom | Cause |
| --- | --- |
| An absent key such as `'t Hooft` fails `--keys-from` | `find_stray_characters` ignores matching lines of the same form |
| Lines whose binary field has high-values in the first 16 KiB are refused | `find_text_columns` exempts only columns near 0x00 |
| A worker with CAP_DAC_READ_SEARCH cannot import from a private directory | access(2) ignores the capabilities of a user other than root |

**Fix.** None has been tried.

**Tests.** The first has an expected failure in test_lookup_arguments.py. The others have no test.
