# A generation that a reader still held was never repaired

**Found by.** An independent tester of the core, which is a model.

**Symptom.** A mount had a dataset open that was then replaced. Two workers died, with a successful `repair` between them.
The open files gave `EIO`.

**Cause.** A generation without a name was repaired only for a draining worker.

**Fix.** It is repaired while it lacks protection that a repair could restore, and a lease or another job holds it. The
repair's own reference does not count, so `rm` still ends the repair of a dataset that nobody reads.

**Cost.** Such a repair takes time and space, and `repair` exits with 1 if it cannot restore that generation.

**Regression.** An independent tester of that fix, which is a model, found that a repair took the newest dataset first,
with or without a name. A removed dataset thus took the free space, and an older named one was lost with the next worker.
Named datasets now go first. A removed one can still use up space that a later repair would need, until its reader closes it.

**Residue.** That tester also found that no repair read the marked sole replica of such a generation, so a queued sort failed
although the file was intact. A bad replica now counts as a need for repair too.

**Regression.** Another independent tester, which is a model, found that `repair` then exited with 1 for a corrupt dataset that the operator had
already removed or replaced, as long as a lease held it. A generation without a name now fails the job only if a copy or an encoding could
still improve it, or if it needs a draining worker (`test_repair_succeeds_beside_a_corrupt_generation_without_a_name`). That also covers
a deleted generation that a lease from a restored backup holds, which a tester of the operator's tools, also a model, had met.

**Tests.** test_repair_of_held_generations.py, and `test_open_file_of_a_removed_dataset_outlasts_two_losses_with_a_repair_between` in test_mount_faults.py.
