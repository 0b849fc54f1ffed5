# A changed imported file on a tmpfs stayed healthy

**Found by.** An independent tester of the fixes to stored datasets, which is a model.

**Symptom.** After `import --replicas 2`, one byte was changed through a mapping. Reads failed over to the copy, but `ls`
showed `SURVIVES` 1, and no repair replaced the file. The loss of the copy then lost the dataset.

**Cause.** A confirmation compared only the file's identity, which such a write does not change.

**Fix.** The worker remembers the blocks of the failed read, and each confirmation reads them again. The file counts as
lost while they differ. Recording the change in the `DamageLog` was tried first: a file whose content had been restored
then stayed lost, which `test_whole_reads_of_a_tmpfs_file_succeed_only_with_the_imported_records` forbids.

**Open.** A restart makes the worker forget the change until the next read, which still fails or uses the copy. Loading the
checksums in each confirmation was tried. It passed the expected failure, but the first `ls` after a restart took 1.9 s instead
of 0.03 s for 3 GB. Beyond the cache's 256 files or 32 GiB, each `ls` and each periodic check would read everything. Storing
the change needs a new file on the worker's disks, and was not tried. No read returns the changed records either way.

**Cost.** Each confirmation of a changed file reads those blocks, or the whole file if its checksums are not in memory.

**Tests.** `test_repair_replaces_a_file_that_was_changed_through_a_mapping` in test_known_damage.py, and the expected failure
`test_change_through_a_mapping_stays_known_after_a_restart`.
