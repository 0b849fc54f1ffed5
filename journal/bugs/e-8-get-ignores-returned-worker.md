# E-8: A rolling reboot failed a long `get`

**Found by.** An independent tester of storage, which is a model.

**Symptom.** A `get` started while one worker was down. That worker returned, another stopped, and the `get` failed,
although every file had a live replica at all times.

**Cause.** The download kept the addresses and the manifest of its first lease.

**Fix.** It uses the mount's `PinnedDataset`. After a failed read it fetches the current addresses and placement, and resumes
at the next record. The second failure at the same record is final. Streams that fail together share one request.

**Cost.** A `get` that cannot succeed fails later: by one more `failure_timeout` for a paused worker, and by up to twice
`retry_timeout` while no coordinator leads.

**Test.** `test_get_uses_a_worker_that_has_returned_since_its_start` fails on 0.4.1, with replicas and with parity.
