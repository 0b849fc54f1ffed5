# Without a leader, eight lookups delay the opening of files in an open dataset directory

**Found by.** An independent tester of the last fixes before the release, which is a model. It is a regression of 54f68d70, which
divided a mount's 32 threads into 24 for [reads](lookups-block-mount-reads.md) and 8 for other requests.

**Symptom.** After eight interrupted calls of `stat` while the coordinator was dead, `openat` of a partition in an open dataset directory
took 16 s with a `retry_timeout` of 20 s. With seven calls, or with 32 shared threads, it did not wait.

**Cause.** `handle_lookup` and `handle_open` below a dataset need no leader, but share the `kMetadataThreadCount` threads with the
lookups of dataset names. Each of those keeps its thread until `retry_timeout`.

**Fix.** Open. No fix was tried, because it was found too shortly before the release. The tester proposes 16 threads for each pool,
which would only raise the limit.

**Test.** `test_lookups_that_wait_for_a_leader_delay_no_open_in_an_open_dataset` in test_mount_callers.py, an expected failure that is not strict.
