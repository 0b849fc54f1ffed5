# A sort waits for a hung disk if the disk of the other replica is stalled

**Found by.** An independent tester of the fixes to jobs, which is a model.

**Symptom.** Six workers with disks of 3 MB/s sort 150 MB with two replicas. One disk has 0.4 MB/s, and the disk with its other replicas hangs.
Output writes make both stalled, which costs a round. That round stays in its sample until the hung disk's `io_timeout`, and is then restarted.
The sort took 96 to 99 s, against 25 to 35 s without the slow disk. Its output is correct.

**Cause.** A fetch is a `ReadMode::kSubstitute` read, which has `StallPolicy::kFail`. So the slow disk refuses it while it is stalled, although it works,
and wherever it stands in the [list of slow disks](stale-order-of-slow-disks.md). `Round::fetch_chunk` falls back to the member's own disk, which hangs.
When that read times out, its `BadReplicaError` does not reach `bypass_bad_replica`, and fails the task although another source exists.

**Fix.** If the other replicas have refused a fetch, and the member's own disk has then not answered within the timeout, the next fetch waits for a stalled
disk. The two sources alternate, with a timeout that doubles. The first fetch still fails at once, so a healthy own disk loses no time.

**Test.** `test_sort_reads_a_stalled_disk_instead_of_waiting_for_a_hung_one`. Without the fix, it passed in about half of its runs, because a stall depends on measured rates.

**Cost.** Beside a dead peer, a read of the own disk that exceeds the timeout is submitted again.
