# A generation that a reader still held was never repaired

**Found by.** An independent tester of the core, which is a model.

**Symptom.** A mount had a dataset open that was then replaced. Two workers died, with a successful `repair` between them.
The open files gave `EIO`.

**Cause.** A generation without a name was repaired only for a draining worker.

**Fix.** It is repaired while it lacks protection that a repair could restore, and a lease or another job holds it. The
repair's own reference does not count, so `rm` still ends the repair of a dataset that nobody reads.

**Cost.** Such a repair takes time and space, and `repair` exits with 1 if it cannot restore that generation.

**Test.** `test_open_file_of_a_removed_dataset_outlasts_two_losses_with_a_repair_between` in test_mount_faults.py.
