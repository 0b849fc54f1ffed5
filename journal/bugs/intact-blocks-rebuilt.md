# One bad block beside wrong parity cost a partition

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A file with wrong parity of 0.4.1 had a bad block in a row whose parity was right. After a scrub, its
partition was unreadable for good.

**Cause.** A repair rebuilt all of a damaged file from parity, its intact blocks too.

**Fix.** A piece comes from the damaged file itself, if that can be read, before it comes from unverified parity.

**Cost.** A job does not use unverified parity to read around a slow disk.

**Test.** `test_repair_keeps_the_intact_blocks_of_a_file_with_wrong_parity` in test_damaged_upgrade.py.
