# K9: A late loss spread a grouped partition over several workers

**Found by.** Known from inputs-and-partitions.md.

**Symptom.** If a worker was lost between its merge and the commit, its partition could lie on several workers, in spite
of `--group-prefix` or `--partition-like`.

**Cause.** Each lost file is restored where its protection is best.

**Fix.** The sort redoes a partition that no single worker holds. It does so once, and only if its input is available
and it has used fewer than half of its rounds. Otherwise it publishes the output with `partitions_moved`.

A repair rebuilds a grouped partition with parity on one worker, even if its groups then have to be encoded again
(`test_repair_keeps_a_grouped_partition_on_one_worker`). The repair of replicas copies it to the worker that has most of
it, which is slower. A stalled disk can still spread one; no fix was tried, and
`test_stalled_disk_leaves_a_grouped_partition_on_one_worker` is an expected failure. That gives no wrong
answer: a mount shows each partition as one whole file in one worker's `.local`, and fetches the remote part.

The first version also redid a partition whose worker was alive, and had only dropped a replica on a stalled disk.
`test_merged_output_is_kept[groups]` failed once for that, since finished output must be kept. That case is published
with `partitions_moved`.

**Cost.** One more round after such a loss.

**Tests.** `PartitionPlacementTest.PartitionThatIsRebuiltOnSeveralWorkersIsSortedAgain`, in the simulation. It was not
shown with real processes.
