# A lookup of many keys failed in a rolling reboot, and stalled on a silent worker

**Found by.** An independent tester of the clients, which is a model.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `get --keys-from` exited with 5 in the second of two reboots, although each file had a live replica at all times | The second failure of the whole search was final, and a retry began with the first key | The search resumes with the current workers. Only a second failure with the same first unfinished key is final |
| With parity, a lookup of 2 s had not ended 520 s after a worker had gone silent | Each fetch has its own reader, and each reader tried the holder until `failure_timeout` before it rebuilt | The readers of a lookup try an unreachable holder last. An index file is not read again after a failure |

**Cost.** After one failed call to a worker, a lookup can rebuild that worker's records from parity until it ends, and search
without its indexes.

**Open.** The readers of a mount are unchanged, so each still tries the holder once. With only the mount cut off from one worker,
a second read of the same 100 bytes took 20 s. No fix was tried: a mount lives for weeks, so it would also have to notice the holder's
return. The expected failure is `test_mount_waits_only_once_for_an_unreachable_holder`.

**Tests.** `test_lookup_of_many_keys_outlasts_a_rolling_reboot` and
`test_lookup_of_many_keys_waits_only_once_for_a_silent_worker` in test_transfer_retries.py.
