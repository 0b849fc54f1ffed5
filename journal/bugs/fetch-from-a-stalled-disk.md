# A sort waits for a hung disk if the disk of the other replica is stalled

**Found by.** An independent tester of the fixes to jobs, which is a model.

**Symptom.** Six workers with disks of 3 MB/s sort 150 MB with two replicas. One disk has 0.4 MB/s, and the disk with its other replicas hangs.
Output writes make both stalled, which costs a round. That round stays in its sample until the hung disk's `io_timeout`, and is then restarted.
The sort took 96 to 99 s, against 25 to 35 s without the slow disk. Its output is correct.

**Cause.** A fetch is a `ReadMode::kSubstitute` read, which has `StallPolicy::kFail`. So the slow disk refuses it while it is stalled, although it works,
and wherever it stands in the [list of slow disks](stale-order-of-slow-disks.md). `Round::fetch_chunk` falls back to the member's own disk, which hangs.
When that read times out, its `BadReplicaError` does not reach `bypass_bad_replica`, and fails the task although another source exists.

**Fix.** None was tried, and the bug is open. It was found just before the release, and a fix changes the data path of every sort with a slow disk,
which there was no time to test. It takes two faulty disks, and costs only time. A fix would let a fetch wait for a stalled disk once no other source is left,
and bypass the member's own replica after its timeout.

**Test.** `test_sort_reads_a_stalled_disk_instead_of_waiting_for_a_hung_one` is an expected failure. Its sort is still in the sample 30 s after the slow disk
has begun to answer at 2 MB/s, and the log shows the refused fetches. With 1 GB/s instead, the stall ends and the sort succeeds at once.
The test is not strict, because a stall depends on measured rates: it passed in 1 of 5 runs. It does not cover the restart of the round.

**Cost.** None.
