# `nodes retire` lowers the protection of a mirrored import

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** An `import --mirrored` without `--replicas` goes from `SURVIVES` 1 to 0, with exit code 0.

**Cause.** Its replica count is 1, which the remaining mirror satisfies.

**Fix.** A repair raises the replica count to 2 if some file has imported copies in two failure domains, and one of them
drains. The first fix required that of every file, and two remaining domains; a tester lost a mirror through each condition.
With one domain left, `nodes retire` now exits with 1 (`test_retirement_keeps_a_mirror_that_no_other_worker_can_replace`).
That also covers the imports of earlier releases. Setting the count at the import was
rejected, because any outage would then copy the files.

**Cost.** The retirement copies the files. From then on, the dataset is repaired like any other with two replicas. Of
three or more mirrors, only two copies are maintained.

**Residue.** An independent tester of the operator's tools, which is a model, retired a mirror of an import of 0.2.0, which has no ctimes. With equal inode numbers, its
mirrors passed for the readers of one shared file, so only one copy remained. Files without a ctime now count as mirrors
(`MirrorsOfRelease020WithEqualInodesAreDetected`). As a cost, a retirement also raises the replica count of a shared import of that
release to 2, and copies its files once fewer than two of its readers remain.

**Tests.** `test_retirement_keeps_the_protection_of_a_default_mirrored_import` and
`test_mirrored_import_survives_a_loss_after_the_retirement_of_both_mirrors` in test_drained_state.py.

## A shared import of 0.2.0 lost a reader

**Found by.** An independent tester, which is a model. It was a regression of the fix of that residue.

**Symptom.** After `nodes retire`, a shared import of 0.2.0 survived the loss of one worker instead of two.

**Cause.** A file that counted as a mirror got no new reader, and its two remaining ones satisfied the replica count.

**Fix.** A file without a ctime, whose replicas have equal inode numbers, is treated as both. It keeps two copies, and another
worker becomes its reader if that finds the same file.

**Cost.** For such mirrors, a retirement runs up to eight rounds of confirmations that fail.

**Test.** `ReplicaSpreadTest.DrainingReaderOfASharedFileOfRelease020IsReplaced`. The tester's script, which runs that release,
passes with the fix.

## Mirrors on cloned volumes

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** If the import roots were block-level clones of one volume, `nodes retire` left one copy, with exit code 0.

**Cause.** Equal inode numbers and ctimes were taken for one shared file. The manifest did not record the mode of the import.

**Fix.** It does, as `has_mirrors`.

**Cost.** One field in the manifest. A shared file that was imported with `--mirrored` is treated as mirrors too.

**Open.** Release 0.4.1 has stored the same manifest for such mirrors as for a shared file. Taking both for mirrors would
raise the replica count of every shared import of that release, whose readers are then no longer replaced.
`ReplicaSpreadTest.ClonedMirrorsOfRelease041AreDetected` is an expected failure.

**Test.** `test_retirement_keeps_the_protection_of_mirrors_on_cloned_volumes` in test_drained_state.py.
