# An export that waited for its input delayed all others

**Found by.** An independent tester of the connectors, which is a model. It was a regression from adding that wait.

**Symptom.** `unexport . --older-than 7d`, and each export after it, waited for `input_wait_timeout` in an idle cluster.

**Cause.** Jobs on overlapping directories keep their order, and `.` overlaps all.

**Fix.** An `unexport` by age does not wait for such an export in another directory, which is too recent for it in either
order. Nor does a job with a relative path wait for such an export to an absolute one, or vice versa, unless the absolute
path contains the first component of the other. If they meet through a symbolic link, the workers refuse the earlier job.
`unexport --older-than 0s` always waits, because its absolute path may be a root.

**Cost.** The `unexport` can remove an old export that the waiting one was to replace.

**Test.** `test_export_that_waits_for_input_delays_no_other_export` in test_export_checks.py.
