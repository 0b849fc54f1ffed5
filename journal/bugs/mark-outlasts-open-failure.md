# A dataset stayed unavailable after its file had returned

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** The only copy of a file could not be opened for longer than `repair_delay`. Afterwards `ls` said
`unavailable` until a manual repair or a failover. No release had this bug.

**Cause.** Marks of bad replicas outlast restarts since the fix of K3, but only one automatic repair read a replica that
could not be replaced.

**Fix.** That repair is repeated with the usual doubling delay, in a job without repairable datasets, and never during a
scrub.

**Cost.** A dataset whose only copy stays bad causes a failed job every 64 times `repair_delay`. A returned file may
wait as long.

**Test.** `test_dataset_is_available_after_its_file_has_returned` in test_repair_trigger.py.
