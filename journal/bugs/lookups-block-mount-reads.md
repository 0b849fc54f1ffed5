# Without a leader, 32 lookups stopped all reads of a mount

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** After 32 interrupted calls of `stat` while the coordinator was dead, a read of an open file took 44 s.

**Cause.** All requests shared 32 threads, and a lookup keeps its thread until `retry_timeout`, even if its caller has exited.

**Fix.** Reads have their own threads.

**Cost.** At most 24 reads and 8 other requests run at once. With 32 threads for each, a mount [hung](client-thread-limit.md) at more thread limits.

**Test.** `test_requests_that_wait_for_a_leader_delay_no_read` in test_mount_callers.py.
