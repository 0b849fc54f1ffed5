# An independent check of both exchanges, buckets in memory and packed columns

## Promises

- A successful sort is a stable, sorted permutation of its input, or exactly its `--unique` or `--sum` result.
- After a fault, a sort finishes correctly or fails. It is never silently wrong.
- A dataset with parity survives the losses that `ls` shows.
- A frame has the same bytes on every CPU, and a corrupt frame causes no invalid memory access.

## Method

A separate NumPy program generates records of 8 bytes to 1 MiB with up to three typed key fields, and computes the expected
output. Keys are uniform, repeated, heavy, sorted or reversed, or change their distribution late in the input, which overflows buckets in memory.

| Check | Size | Result |
| --- | --- | --- |
| `sort-file`, plain and with `--unique` and `--sum`, from files and pipes, with 32 MiB to 2 GiB | 589 sorts | Equal |
| `sort-file` with memory near the input's size, and keys that overflow buckets late | 620 sorts | Equal |
| Direct and grouped sorts on 3 to 9 workers, with compression, parity and replicas. Workers are killed, restarted or paused, disks fail, hang or slow down, links slow down, and both coordinators restart. Some faults are aimed at the end of the merge and at the commit | 168 finished sorts, 140 with faults | Equal. Two further sorts failed (below) |
| `get` of parity datasets without one rack or two workers, on 5 to 19 workers in 3 to 10 racks | 29 losses, three datasets each | Equal |
| `put`, `get` and eight concurrent readers of the mount, over TLS, while a worker or the leader restarts or a worker pauses | 29 datasets | Equal |
| The frame codec with SSE2, AVX2 and AVX-512, under ASan and UBSan | 8,907 frames, and 160,326 corrupted copies | The same bytes with all three, and no report. 70% of the copies are rejected. The rest decode, so detection depends on the checksums around a frame |

## Fixed

**A sort with a filter or sums failed if a member was lost together with the leader in the first round.** The error was
`memory=0 bytes is below the minimum`, with exit code 2. Such a sort computes the hardware limit of its breakdown again after that round, and the new
leader does not know the memory of a worker that has not registered with it. The limit is now unknown in that case, as with an uncalibrated disk.

## Not fixed

- With parity on exactly five workers, a sort keeps a worker whose link has 1/80 of its rate, as [documented](../docs/slow-workers.md#what-the-sort-does).
  One such sort was cancelled after 159 s, against a prediction of 10 s. Its remaining time varied between 75 s and 4.5 hours.
- While the machine was out of memory, one `sort-file` exceeded its timeout of 90 s, and three commands found no leader. The same `sort-file` then took under a second, 25 times.

## Not checked

Power loss, network partitions, full disks, ARM, more than 19 workers, and a lost rack during a sort. Groups had at most five members, so
cohorts were hardly exercised. The code for huge pages was only read with Linux 6.1 in mind.
