# Eight reruns that wait for memory stop the reads of their root, and can fail a sort

**Found by.** An independent tester of the fix for [waits for memory](memory-wait-hides-correction.md), which is a model.
The delay is no regression: before that fix (35c303a3), one such rerun made a `get` fail. The failed sort is a regression of it:
the root's false timeout used to end the deadlock, and the sort succeeded in a second round.

**Symptom.** With eight waiting reruns, a `get` of a file of their root took 35 s, and with seven 0.2 s. A sort of that root's files stalled
for 67 s with the defaults. With a `retry_timeout` of 90 s and a `no_progress_timeout` of 45 s, it failed: "no task has advanced in phase=exchange".
A single rerun stalls a sort's merge until `retry_timeout`, as it did before that fix.

**Cause.** `MemoryRelay::reserve_memory` blocks one of the root's `kRootCallThreadCount` threads without a deadline. The sort that
holds the memory needs such a thread to open its input.

**Fix.** Open. No fix was tried, because it was found too shortly before the release. 35c303a3 stays, because it removes a silent wrong answer.

**Test.** `test_imports_that_wait_for_memory_delay_no_read_of_their_root` and `test_imports_that_wait_for_memory_fail_no_sort_of_their_root`
in test_import_memory_waits.py, expected failures that are not strict.
