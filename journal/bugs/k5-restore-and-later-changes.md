# K5: A restored backup knows neither later parity nor later datasets

**Found by.** The manual, which stated it as a limit.

**Symptom.** After a restore, a dataset whose parity had been encoded again was `degraded`, and a dataset that was newer
than the backup was not listed.

**Cause.** Only the catalog has manifests. A data file holds plain records, without its order, its partition or its
dataset's name.

**State.** The first half needed no change: the automatic repair restores the parity after `repair_delay`, and the
manual was wrong to ask for an operator.

The second half is open. It needs copies of the manifests on the workers, and a restore that collects them, which is a
new feature. The files of such a dataset are never deleted.

**Tests.** `test_restored_dataset_regains_its_parity_without_an_operator`, the expected failure
`test_restore_finds_a_dataset_that_was_published_after_the_backup`, and
`test_outdated_catalog_keeps_later_files_and_refuses_revoked_tokens` for the files.
