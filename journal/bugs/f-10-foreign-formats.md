# F-10: Blocked RDW files, `pzstd` files and V7 archives were sorted as records

**Found by.** An independent tester of the user's commands, which is a model.

**Symptom.** Each was accepted if its size was a multiple of the record size.

**Cause.** A chain of descriptor words at the record size counted as no evidence, although the block's word had shifted
it. The other two formats have no known magic number at their start.

**Fix.** The chain inside a block is weighed against all offsets that the shift allows. Skippable frames are skipped, a
tar header is recognized by its checksum, and the legacy format of lz4 by its magic number.

Little-endian length prefixes are recognized too. Applying the same rule to them refused random records of small
integers, whose constant fields formed a chain. So their words must also be rare at the same offset of the other records.

An independent tester of the core, which is a model, found that RDW records of 50 bytes passed as records of 100. Their
chain meets a word at every offset that it can reach, which counted as no evidence. Weighing it against the offsets between
its words was tried and undone: a tester of that fix showed that it refused valid records of repeated groups that begin with a
little-endian constant such as 4096, whose bytes are those of a descriptor word. Exempting records with further zero bytes
would still refuse such a constant before text. No rule can be right for both: RDW records of 16 bytes, which begin with
`00 10 00 00`, are byte for byte the groups of a little-endian 4096 and 12 further bytes. The case stays open, as an expected failure in test_record_formats.py.

**Cost.** None that was measured; only the head of a file is read.

**Tests.** The cases `blocked-rdw`, `zstd-after-skippable-frame`, `legacy-lz4`, `little-endian-rdw` and `v7-tar`, which fail on 0.4.1.
`InputValidationTest` and `test_mainframe_records_with_binary_fields_are_accepted` show that random and mainframe
records pass.
