# B-3: A backup of an empty catalog replaced a good backup

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** etcd lost its data while a coordinator ran. The runbook's backup command then exited with 0, and replaced
that day's backup by one without datasets.

**Cause.** The command refused only a catalog without any key, but a leader writes the header and the workers at once.
The old file was replaced by name, unread.

**Fix.** A catalog that has never had a dataset is refused. That alone is not enough, since the next night's job creates
one. So an existing file is read first. It is replaced if the catalog is a later version with the same ID, or if each of
its datasets has a manifest or a tombstone in the catalog. A nonempty file that cannot be read is kept.

Comparing only catalog IDs was rejected: each restore gives a new ID, so a fixed backup path would be refused for ever
after it.

**Cost.** A backup to an existing path reads that file. A new cluster cannot be backed up before its first dataset.

**Tests.** `test_backup_after_the_loss_of_etcd_keeps_the_good_backup` and
`test_backup_replaces_an_empty_file_but_no_unknown_one` in test_catalog_integrity.py. Both fail on 0.4.1.
