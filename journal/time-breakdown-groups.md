# Where the time goes with merge groups, on 50 workers

This is the largest size with 3.9 times the memory that one machine holds. The table for 400 machines is still that of
[release 0.5.0](time-breakdown-0.5.0.md).

`bench/scenario_benchmark.py --nodes 50 --input-mb 234 --memory-mb 120 --disk-mb 1.393 --sort-options "--key 0:10 --exchange grouped"`, commit 72d8b887, a
release build with emulated disks and links. Each column is one verified run with a fresh seed. The figures are those of `status --breakdown`.

| | Healthy | A machine destroyed at 170 s |
| --- | --- | --- |
| **Time** | **187.1 s** (180.8 s predicted) | **219.2 s** |
| **Limit:** the disks move the input, the rereads and spills of the best direct sort, and the protected output | 133.5 s, so **1.40 x** | **1.64 x** |
| Distribution: half, 90%, last | 85.5, 86.0, 86.2 s | 85.4, 85.7, 86.2 s |
| Its scan up to the 90%: disks, links, CPU busy | 99%, 42%, 4% | The same |
| Merge: half, 90%, last | 181.6, 181.6, 184.0 s | Truncated at 179.6 s |
| Up to the 90%: disks, links, CPU busy | 95%, 62%, 5% | 91%, 59%, 5% |
| Second distribution | | 182.1 to 184.5 s |
| Second merge: half, 90%, last | | 206.9, 206.9, 209.3 s, with disks 98% busy |
| From the last merge to the commit | 3.1 s | 9.9 s |
| Bytes per input byte: disks, links, stored parity | 4.08, 3.16, 0.198 | 4.51, 3.47, 0.213 |

**The machines were busy, on their disks.** The tails of the healthy sort add up to 4.2 s. It moves 4.08 disk bytes for each input byte, where the limit counts 3.18,
because it spills 0.91 of the input: workers of 120 MB keep few buckets in memory, and groups spill what a direct sort would read again.

The loss costs 32 s. The group stands still for the failure timeout of 10 s. The last workers of the second merge were still syncing, with disks 71 to 84% busy; the
breakdown names no cause, and they were probably those with the most finished units to [encode again](cost-of-a-loss.md).

## What stands in the way at full size

- The [ordinary night](late-members.md) on one machine is still a quarter or more above its aim. The largest tail there is a group that waits for the buckets on a disk that has slowed down.
- Buckets are discarded before the steps that precede the commit, so a fault in those can cost a whole distribution ([check](check-of-recovery-rounds.md)).
- Nothing explains yet why a sample took 10 to 17 s on 400 machines ([count](sample-cost-and-hard-cases.md)).
