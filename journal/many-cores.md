# Using many cores

## Problem

On tmpfs, one worker with 16 cores sorted at a sixth of the rate of a parallel copy, and at a third of that when it spilled. More disks made it
slower. The aim was half of the limit. **Sorts on one worker became about 2 to 4 times as fast, and reach 20% to 30% of the limit, so the aim is missed.**

## Result

Measured with `bench/cpu_benchmark.py` (8 GB) and `bench/cpu_command_benchmark.py --input-gb 4`, on 16 of the 32 virtual CPUs of otherwise idle
Zen 3 machines. The versions alternated, and all outputs were verified. "Before" is 2659dd87. "After" includes the exchange of a member's own
pages without a copy. Figures are GB/s. The parallel copy reached 12 to 17, and a parallel read 23 to 52.

| Case | Before | After | Aim |
| --- | --- | --- | --- |
| `memory` | 1.51, 1.59, 1.54 | 3.12, 2.74, 3.19; with the final request size, on another machine, 3.51, 3.16, 2.91 | 7 |
| `memory-16-disks` | 0.78, 0.76, 0.84 | 3.25, 3.02, 3.43 | As with 4 disks |
| `spill`, 8 times the memory | 0.49, 0.50, 0.49 | 1.94, 1.96, 2.11 | 3.5 |
| `reread`, 1.6 times the memory | 1.12, 1.10, 1.06 | 1.97, 2.19, 1.96 | |
| `four-workers-protected` | 1.30, 1.14, 0.95 | 1.28, 1.29, 1.15 | 3.5 |
| `memory` with `--cores 32` | | 3.69, 3.77, 3.54 | 1.6 times 16 cores |
| `verify` | 4.6, 3.9, 4.0 | 11.9, 13.2, 13.8 | 25 |
| `mount`, 16 readers | 2.1, 1.9, 2.0 | 2.3, 2.1, 2.2 | 8 |
| `export`, not changed | 3.7, 4.1, 4.6 | 3.6, 3.9, 4.5 | 8 |
| `put`, not changed | 2.2, 2.0, 2.4 | 2.5, 2.4, 2.6 | 5 |

## What each change gains

One build could turn each change off. All rows alternated on one machine. With all changes, `memory` ran at 3.12, 2.74 and 3.19,
`memory-16-disks` at 3.25, 3.02 and 3.43, and `spill` at 1.94, 1.96 and 2.11.

| Change | Case | Without it |
| --- | --- | --- |
| The free space of a disk is reused for 0.1 s while it exceeds 2 GiB | `memory-16-disks` | 0.96, 0.98, 0.87 |
| Several threads spill | `spill` | 1.08, 1.03, 1.08 |
| Stripe buffers for the slice of every merge thread, and a chunk for every partition thread | `memory` | 2.29, 2.21, 2.29 |
| The disk's thread verifies the blocks of runs, instead of the thread that cuts a slice | `spill` | 1.61, 1.72, 1.67 |
| Slices have up to 256 records of each run instead of 64, and up to a 40th of the memory | `spill` | 1.69, 1.71, 1.93 |
| | `memory` | 3.06, 2.93, 3.03 |
| Requests of at most 4 MiB on flash | `spill` | 1.75, 1.80, 1.96 |
| | `memory` | 3.24, 3.29, 3.34, so it now applies only if the range exceeds the memory |
| Merge threads compute the CRC-32C of the output's blocks too | `memory` | 2.83, 2.90, 3.15 |
| Stripes are submitted outside the writer's mutex | `memory` | 3.05, 3.02, 3.07 |

The last two are within the noise of a whole sort. The merge phase took 1.12 to 1.26 s with both, 1.21 to 1.31 s without the first, and 1.18 to
1.23 s without the second. Timers showed the first more clearly: the serial submission of stripes took 1.2 to 1.5 s before it, and 0.2 to 0.4 s after.

Up to two merge threads keep their slices, pools and single spill, and verify blocks themselves. That covers four disks of 200 MB/s.

**Spills.** Each thread merges its own runs into its own run on disk. One run written by several threads was not built: every slice would end
with a partial page, and the cutting of slices would stay serial. Nor was writing the batches unmerged, which saves a pass: with 64 GB of memory
and 8 times as much data, the final merge would have 16,000 runs. The price of separate spills is more runs, so `SpillPolicy` opens fewer if
the final merge would have less than 16 pages or two seeks of memory for each.

**A race.** ThreadSanitizer then reported a merge thread's read of a page against the disk read that refilled it. A slice chains its pages to
the previous slice through a `weak_ptr`, and a `lock()` that fails gives no ordering. An atomic counter now does.

**The mount.** Sixteen readers of one file made the worker read 7.8 GB for 2 GB. With a higher `max_background` it read 2.6 GB (one run each, on a
loaded Zen 5). The rate hardly changed on an idle machine, and `get` reaches only 3 GB/s through the same single connection.

## Wrong guesses

- **Disk limit.** Spills stayed at 1.9 GB/s with four disks, and tmpfs serializes the writes to one file. But three scratch files on each disk gave
  2.00 against 2.09, and serving requests in their order of arrival 2.06 (one run each). Both were dropped. The cause was that only one or two
  threads spilled: the latency of tmpfs counted as a seek of 500 KB, which made requests, and so each thread's reserve, large.
- **The mutex of the cut** was blamed for the merge's 6 GB/s, since threads waited 12 s for it in all. Larger slices cut that wait to 3 s and
  gained little, because the CRC-32C in the sink was the limit.
- More merge threads than half of the cores, and half as many sort threads, changed nothing beyond the noise.
- The first parallel copy used Python threads, and measured the interpreter's lock: 3 GB/s.

## The roofline

The passes over a byte in `memory`, before the changes, by `perf` on a lightly loaded Zen 5 (3 GB, one run). Cycles are the time at the nominal
2.6 GHz. The memory traffic is counted, not measured: a store that misses the cache reads its line and writes it back.

| Pass | ns per byte | Cycles per byte | Memory traffic, if no hand-over stays in a cache | At least |
| --- | --- | --- | --- | --- |
| Read from tmpfs, and write to it, with the kernel's page management and the stripe's second CRC | 0.88 | 2.3 | 3 + 3 | 1 + 2 |
| Check the input, find ranges, copy to a page | 0.51 | 1.3 | 3 | 0 |
| Copy a member's own pages, since removed | 0.18 | 0.5 | 0 | 0 |
| Sort a batch: read the keys, sort them, pack the records | 0.44 | 1.1 | 1 + 3 | 2 |
| Merge: cut, sort, copy to a stripe, check | 0.57 | 1.5 | 3 | 1 |
| The rest | 0.06 | 0.2 | | |
| All | 2.64 | 6.9 | 16 | 6 |
| A spill, in addition: unpack, sort, pack, write, read, punch holes | 1.5 to 2 | 4 to 5 | 9 | 6 |
| The parallel copy | 1.1 | 2.9 | 3 | 3 |

## What stands in the way

- **Work per byte.** On Zen 3 a sort takes 3.8 to 4.9 core-seconds per GB in memory, and 6 to 6.6 with spills. Sixteen CPUs then allow 3.3 to 4.2
  and 2.5 GB/s, so 75% to 90% of the CPU time is in use. The time per GB rose with the parallelism, from 3.5 and 5.0.
- **Memory bandwidth, probably.** The copy moves about 45 GB/s. Sixteen bytes for each sorted one would allow 2.8 GB/s, and six 7.5. That fits the small gain
  of 32 cores, but no counter confirmed it. Each stage runs on another core than the one before, through queues that exceed the cache.
  The cure is one thread that reads, checks and scatters a chunk, and one that sorts a range of 1 MB and writes it.
- **The cut** takes 7 to 10 ns per record on Zen 3 under its mutex, which limits a merge to 10 to 14 GB/s.
- **Four workers with TLS and parity** take 9 to 12 core-seconds per GB. On Zen 5, 37% were in the network threads and 31% in the disks', and the
  merges mostly waited for their output.
