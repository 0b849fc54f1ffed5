# A restore forgets the removal that a down worker has missed

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** `unexport` succeeded while a worker was down. A backup from before it was then restored, and the returning worker kept its part and its `_SUCCESS`.

**Cause.** Only the catalog's export ledger has a deferred removal.

**Open.** No fix was built. The restored catalog still lists the export, and the other workers have no trace of it, as after a consumer's deletion of their parts.
Removing the last part on that evidence would delete files that nobody has asked to remove. A fix needs a record of each removal on the workers, and a restore that collects them,
like [a later dataset](k5-restore-and-later-changes.md). The runbook says to repeat the command.

**Test.** `test_returning_worker_loses_its_part_of_a_removed_export_after_a_restore` in test_catalog_integrity.py, with an expected failure.
