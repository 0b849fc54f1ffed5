# An export that waited for its input delayed all others

**Found by.** An independent tester of the connectors, which is a model. It was a regression from adding that wait.

**Symptom.** `unexport . --older-than 7d`, and each export after it, waited for `input_wait_timeout` in an idle cluster.

**Cause.** Jobs on overlapping directories keep their order, and `.` overlaps all.

**Fix.** An `unexport` by age does not wait for such an export in another directory, which is too recent for it in either
order. A relative path still waits for an absolute one, because only the workers know whether they are equal.

**Cost.** The `unexport` can remove an old export that the waiting one was to replace.

**Test.** `test_export_that_waits_for_input_delays_no_other_export` in test_export_checks.py.
