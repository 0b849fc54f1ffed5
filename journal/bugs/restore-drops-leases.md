# A restore deleted a replaced dataset that a mount had open

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After `--replace`, a backup and a restore, the open file gave `EIO`.

**Cause.** The restore dropped all read leases.

**Fix.** It keeps those of administrators. Named clients are revoked by a restore, so their leases still end.

**Cost.** A lease that was released after the backup pins its dataset for one more `read_lease_ttl`.

**Test.** `test_open_file_of_a_replaced_dataset_outlasts_a_catalog_restore` in test_mount_faults.py.
