# A lookup of many keys failed in a rolling reboot, and stalled on a silent worker

**Found by.** An independent tester of the clients, which is a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `get --keys-from` exited with 5 in the second of two reboots, although each file had a live replica at all times | The second failure of the whole search was final, and a retry began with the first key | The search resumes with the current workers. Only a second failure with the same first unfinished key is final |
| With parity, a lookup of 2 s had not ended 520 s after a worker had gone silent | Each fetch has its own reader, and each reader tried the holder until `failure_timeout` before it rebuilt | The readers of a lookup try an unreachable holder last. An index file is not read again after a failure |
| Regression of that fix: after one broken connection, a lookup of 8 s had not ended after 100 s. One bad block disabled a whole index | A worker stayed unreachable until a call succeeded, and the lookup made none. Any error disabled an index | A holder is avoided for ten times the silence that preceded its failure. Only a failure of the connection after at least 1 s disables an index |

**Cost.** After a timeout, a lookup rebuilds that worker's records from parity for about 100 s, then waits for it again, and searches
without the affected index until it ends. A worker that refuses connections is tried, with a warning, for most of its keys.

**Open.** The readers of a mount are unchanged, so each still tries the holder once. With only the mount cut off from one worker,
a second read of the same 100 bytes took 20 s. No fix was tried: a mount lives for weeks, so it would also have to notice the holder's
return. The expected failure is `test_mount_waits_only_once_for_an_unreachable_holder`.

A lookup waits for a silent worker once for each of its key indexes (33 s for three), and a key range with parity waits twice. No fix
was tried. The expected failures are `KeySearchTest.SilentWorkerIsAwaitedOnlyOnceForAllOfItsIndexes` and
`test_key_range_waits_only_once_for_a_silent_worker`.

While one early key is pending, a second broken connection is final however many other keys were searched. Counting the searched keys
as progress was not tried: a lookup that must fail could then wait for a silent worker many times. The expected failure is
`test_lookup_with_a_pending_key_outlasts_two_broken_connections`.

**Tests.** `test_lookup_of_many_keys_outlasts_a_rolling_reboot`, `test_lookup_of_many_keys_returns_to_a_worker_after_a_broken_connection` and
`test_lookup_of_many_keys_waits_only_once_for_a_silent_worker` in test_transfer_retries.py. `KeySearchTest` shows which failures disable an index.
