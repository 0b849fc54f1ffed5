# The main job, the target and the design

## Problem

40 TB of 100-byte records on 400 machines (64 GB, four 200 MB/s disks, 10 Gb/s each), stable, every night, within 25
minutes, also when a machine fails. The number that matters is wall time from submit to published manifest.

Per node that is 100 GB. The link needs 80 s. A sort that reads and writes everything twice needs T2 = 4 x 100 GB /
800 MB/s = 500 s. So disks are the limit, by a factor of six, and the only way to be much faster than the record holders
(about 1.25 x T2) is to move fewer bytes through them.

## Options (arithmetic, not measurements)

| Design | Disk bytes per node | Time | Why not |
| --- | --- | --- | --- |
| Map-side sort, pull shuffle, merge | 400 GB in N x N pieces | above T2, seek-bound | Piece size falls with the square of the node count |
| Scatter to memory-sized buckets, sort each | 400 GB | T2 at best | A wrong sample overflows a bucket; many small write streams |
| Runs and merge, everything spilled | 412 GB with ordinals | 1.03 x T2 | Memory is idle at the barrier |
| Runs and merge, spill only under pressure | about 305 GB | 0.76 x T2 | Chosen |
| The same with runs compressed 2x | about 205 GB | 0.52 x T2 | Chosen where the data allows it |

The target is 0.90 x T2 (7.5 minutes): the bound plus seeks, sampling, imbalance and the final sync.

## Decisions that shaped the code

- **(key, ordinal) as the sort key** costs 6% more run and link bytes. It buys stability, balance under any skew and
  idempotent resending with one mechanism.
- **Threads that block, with a stop token**, for the pipeline; one event loop only for sockets. A worker's thread count
  does not depend on the cluster size. Coroutines throughout would have saved threads that cost nothing here.
- **One arena, fixed pools.** Stages cannot starve each other, and the cgroup limit holds by construction. The price is
  that the exchange's pools hold no runs; the merge reuses them instead.
- **Striped output.** One merge produces one ordered stream, and four disks must all write. Four merges over sub-ranges
  would give four plain files but four times the read streams. Stripes need one small integer each in the manifest, and
  let a slow disk simply receive fewer.
- **The coordinator is a state machine without I/O**, so thousands of fault histories run in seconds.
