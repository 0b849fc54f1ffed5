# A replica that a scrub had rewritten failed its next read

**Found by.** An independent tester of the core, which is a model.

**Symptom.** A bit of a checksum file flipped, a lookup read another block, and a scrub rewrote the replica. The next `get`
reported a mismatch on the intact file, and marked it as damaged.

**Cause.** `ReaderCache` identified a file by its name, and kept the checksums of the replaced copy.

**Fix.** A reader remembers the commit time of its copy. The cache replaces a reader whose copy is gone, and such a reader
records no damage, which also covers a read that overlaps the repair.

**Cost.** One lookup in memory for each read.

**Test.** `test_replica_is_read_with_the_checksums_that_a_repair_has_written` fails on 0.4.1.
