# After a restore, running workers refused to repair a dataset that they had deleted

**Found by.** An independent tester of the operator's tools, which is a model. Release 0.4.1 has it.

**Symptom.** A dataset was removed after the backup, while one holder was down. After the restore it was `degraded`, and every
`repair` failed with "has been deleted" until the other workers restarted.

**Cause.** A worker remembers the deleted dataset IDs to refuse late writes, and kept them under another catalog.

**Fix.** It forgets them when the catalog's ID changes, after the commands of the previous catalog.

**Cost.** A late write from before the restore can leave a file, like any job that is newer than the backup.

**Test.** `test_running_workers_repair_a_restored_dataset_that_they_have_deleted`.
