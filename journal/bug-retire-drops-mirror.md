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

**Open regression.** An independent tester, which is a model, showed on data of 0.2.0 that a retirement now leaves a shared import with
two readers instead of three. No fix was tried, and it has no test. The fix stays, because a mirror with one copy is worse.
