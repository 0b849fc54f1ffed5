# A repair wrote key indexes to full disks

**Found by.** A lead from a model that read the code. The test below reproduced it.

**Symptom.** An index was not restored although another disk had room, which makes lookups slower.

**Cause.** The placement of indexes ignored free space.

**Fix.** It leaves out the disks that have no room for the largest index of the dataset.

**Cost.** None.

**Test.** `test_key_indexes_are_restored_on_the_disk_that_has_space` in test_repair_targets.py.
