# K8: EBCDIC lines and very long lines counted as binary records

**Found by.** An earlier entry, [input-checks](../input-checks.md).

**Symptom.** Such files were sorted as records if their size fitted.

**Cause.** Only ASCII line breaks in the first 16 KiB were looked for.

**Fix.** EBCDIC text is refused if its line ends lie elsewhere than at the ends of the records. If the head is text
without a line break, the tail is read too. UTF-16 without a mark and without line breaks stays accepted: the same bytes
are a valid array of 16-bit integers, and nothing in them shows another record size.

**Cost.** One more read of 4 KiB for a file of text records without line breaks.

**Tests.** The cases `ebcdic-lines` and `very-long-lines`, which fail on 0.4.1.
