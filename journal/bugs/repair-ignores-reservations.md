# A repair chose disks that another job had reserved

**Found by.** A lead from a model that read the code. The test below reproduced it.

**Symptom.** Beside an upload, a repair failed for lack of space on one disk, although the others had room.

**Cause.** The targets of copies were chosen by free space, and only then checked against the reservations.

**Fix.** A repair and the step before a commit choose them by the space that is not reserved.

**Cost.** A copy of the workers' state for each such plan.

**Test.** `test_repair_avoids_a_disk_that_an_upload_has_reserved` in test_sort_reservations.py.
