# A retirement left the files of a directory that the worker cannot enter

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** A worker had once run as root. Under its service user, `nodes retire` exited with 0, and those files stayed. After an `rm` of such a dataset, it never ended.

**Cause.** The scan of the disk only logged the unreadable directory, so the leader knew of no files there. Their failed deletion is never confirmed.

**Fix.** The disk's status has that error as `scan_failure`. Once all data has moved, `retire` names it and exits with 3, as for a read-only disk, without waiting for deletions.

**Cost.** One more field of a disk in the API. The error stays until the disk is scanned again, as at the worker's restart.

**Open.** A failed deletion sets no `scan_failure`. So `retire` waits without a message if the directory is readable but not writable, or
becomes inaccessible after the scan. An independent tester of the store, which is a model, found both. No fix was tried. The expected
failure is `test_retirement_reports_a_dataset_directory_that_is_not_writable`.

**Test.** `test_retirement_reports_a_dataset_directory_that_the_worker_cannot_enter` in test_drained_state.py.

**Open regressions.** An independent tester of the fix, which is a model, found two. With one `scan_failure`, `retire_node` ignores
`is_deleting` of the whole worker, so it does not wait for the other disks. And only a new scan resets `scan_failure`, so the command
exits with 3 for a directory that has been deleted. No fix was tried. The fix stays, because the old exit code 0 was worse. The
expected failures are in test_open_operator_limits.py.
