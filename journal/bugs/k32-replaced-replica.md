# K32: A replaced replica kept its space until `rm`

**Found by.** It was a limit in the manual.

**Symptom.** A damaged replica stayed on its disk after a repair had replaced it, if the leader changed before its
deletion.

**Cause.** A new leader learns surplus files from the inventories, which list damaged files separately.

**Fix.** Those count as surplus too, but are never listed again.

**Cost.** None known.

**Tests.** `test_damaged_replica_is_deleted_although_its_worker_has_the_replacement` in test_surplus_files.py.
