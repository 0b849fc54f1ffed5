# A root that recovers during a rerun's wait for memory still counts as hung

**Found by.** An independent tester of the fix for [waits for memory](memory-wait-hides-correction.md), which is a model.
It is no regression, but a case that this fix (35c303a3) misses: before it, the wait alone made the root count as hung.

**Symptom.** While a rerun's listing waited for a sort's memory, its root hung for 8 s with an `io_timeout` of 5 s, during a `get`.
8 s after its recovery, `get` still failed. When the sort ended, the rerun exited with 0, without the corrected file.

**Cause.** `CallQueue::fail_all_calls` sets `blocks_queue` on the suspended walk too, so `failure_` lasts until the wait for memory
ends. `can_list_root` races with that, and the rerun skips the root as hung.

**Fix.** Open. No fix was tried, because it was found too shortly before the release.

**Test.** `test_root_that_recovers_during_a_memory_wait_is_usable` in test_import_memory_waits.py, an expected failure that is not strict.
