# A backup replaced a symbolic link

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** `catalog backup` to a link to another volume exited with 0, and left a regular file in place of the link. The backup on that volume
stayed outdated, so a restore from it lacked the later datasets.

**Cause.** The new file was renamed over the given path, although the check of the old backup had followed the link.

**Fix.** The command follows links, as `get` does.

**Test.** `test_backup_writes_the_target_of_a_symbolic_link` in test_catalog_integrity.py.
