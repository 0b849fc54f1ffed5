# A misdirected write passed all checksums

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** With records of 128 bytes that [end with their own CRC-32](records-with-own-crc.md), one sector of a replica was
overwritten by its neighbor. `repair --scrub`, `verify` and `get` exited with 0, and `get` returned wrong records.

**Cause.** Any sequence of such records has the same CRC-32, so neither the block checksum nor the tally changed.

**Fix.** Blocks of data files, pages of runs, and the two reads of an imported chunk are compared by the XOR of CRC-32 and CRC-32C.
CRC-32C alone would have moved the problem to records with that trailer. A hash that is no CRC could not reuse the CRC-32 that the
merge computes while it proves its output, and so would not cover the way from there to the disk. The XOR loses the guarantee for
bursts of up to 32 bits, which it misses with a probability of 2^-32. A test shows that it detects every single flipped bit.

**Cost.** One CRC-32C for each block that is written or read. Checksum files have version 2, which earlier releases cannot read.

**Limits.** Old files keep their checksums. A tally is still the sum of CRC-32s, because it must equal that of valsort, so a sort's
proof covers only the number and the ordinals of such records.

**Tests.** `test_misdirected_sector_reaches_no_reader_and_is_repaired[crc32]` fails without the fix. No test misdirects a write of a run.
`test_misdirected_sector_in_a_file_of_release_041_reaches_no_reader` is the expected failure for old files.
