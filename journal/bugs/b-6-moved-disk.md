# B-6: The files of a moved disk were deleted as surplus

**Found by.** An independent tester of the leads of earlier checks, which is a model. A tester of the operator's tools
found the variant with a restore.

**Symptom.** An idle disk was pulled from one worker and mounted on another. The leader had its only copies deleted.
After a restore, it also deleted the managed copy that had replaced a removed imported file.

**Cause.** A listed replica counted as present on the evidence of the last registration, however old.

**Fix.** Before each deletion of surplus files, `ReplicaConfirmation` has the holders open the listed replicas, and read
the marker of their disks, because the kernel can answer an open from its caches. The result counts only if neither the
manifest nor the membership has changed meanwhile. A replica that fails is marked as bad, so the unlisted copy is listed
instead.

Comparing disk IDs was rejected: it covers only this one way for a file to vanish, and would keep surplus files for ever
on cloned disks.

**Cost.** A deletion comes a quarter of a second later, and costs one read of each holder's disk. It waits for a holder
that hangs.

**Tests.** `test_disk_moves_to_another_worker_before_the_first_has_noticed` in test_moved_disks.py, and
`test_restore_keeps_the_copy_that_has_replaced_an_imported_file` in test_surplus_files.py.
