# A repeated put kept old records that end with their own CRC-32

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** After every amount in a file had been corrected, `put --retry-failed` exited with 0, and the dataset kept
the old records. `import --mirrored` accepted copies that differed in every record.

**Cause.** Both compared a hash of each record's CRC-32. All records that end with the little-endian CRC-32 of their
other bytes have the same CRC-32.

**Fix.** Both compare `compute_content_hash`, which mixes all bytes, and is not linear. A CRC-64 would only have moved
the problem to another trailer.

`verify --input` accepted an unrelated input with as many such records. If the checksum is a multiple of the record count, as
it is for equal CRCs, it now also reads the inputs, and compares a hash of all bytes. Storing that hash would have cost
every sort two more passes. The records that `--unique` has dropped cannot be read, so that case stays open.

**Cost.** One more pass over the records in the client of a `put`, and in the comparison of mirrors. A put that release
0.4.1 has finished is still compared by the hash that it has stored, so that its repetition keeps exiting with 0.

**Tests.** `test_content_comparison.py`, `ContentHashTest`.
