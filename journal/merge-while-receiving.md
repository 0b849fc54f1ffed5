# A merge that runs while batches arrive

## Problem

[Rereading](rereading.md) fills memory exactly, and then adds batches into the pages that the merge frees. The store of
0.2.0 had two phases, wrote ahead of demand whenever memory was nearly full, and spilled the lowest keys of all batches.
Those are the keys whose merging frees pages next, so a spill of 1% would have stalled the following step too.

## Design

**One merge for each limit.** Adding runs to a live loser tree, and spilling from under it, was considered and not built.
The merge instead borrows all runs, merges them below the current limit, and returns the rest. A block remembers its
position and a run on disk its pending reads, so the next merger starts where the last one ended. Building it costs one pivot
per run, 16 to 64 times in a job. Between two limits the spiller owns everything, exactly as before the merge. That gives:

- **No deadlock.** While the merge waits, every page can be evicted. Blocks that were prefetched become runs in memory, and
  are spilled again if nothing else is left. Intermediate merges need no second form.
- **Late repeats.** A batch reads the limit after it has its pages, and the merge borrows the runs only when no batch holds
  pages. No run can then have a record below what has been merged. The merge waits for at most one batch copy per limit.
- **Prefetching cannot take the freed pages.** While input is open it gets `p = sqrt(S * s * R / 4)` pages
  ([run-retention.md](run-retention.md)), and batches leave that many.

**What to spill.** A deficit of x persists until the last step. Spilling x of the highest keys removes it for good. Spilling x of
whole batches removes only x(1 - c) at merge position c, so it must be repeated: about 1.5 x in all (calculated, for m = 0.6).
Taking the last blocks of runs needs no key boundary, and frees exactly the pages that it takes. It is wrong for bulk
spilling, where memory would fill with low keys and runs would shrink to nothing, so above 1/32 of the pool the oldest batches
go, and only as many as the expected input requires.

**Reserves.** The spill had reserved a whole extent and a slice's pages, about 2.5% of a 256 MiB worker's pool. Now a writer that
finds the pool empty submits a short extent, and a slice ends early instead of waiting for a page. The reserve is 0.29 MB of 190 MB,
and 34 MB of 62 GB.

**Capacity.** Every batch of the range lives until the end of the merge, with half a page unused at each end. That is 2% of
the pool on `ratio` and 0.3% at the firm, and the estimate deducts it. The batch size balances it against the receive buffers,
`sqrt(range * page / (1.25 * threads + 1))`: 1.75 MB on `ratio` instead of 3.5, 17 MB on `tenth` instead of 32 MiB, and at the firm the
cap of 32 MiB. The estimate is within 0.3% of the first spill for records of 16, 100 and 1,000 bytes (`RecordCapacityTest`).

## What went wrong

- **Small spills were expensive.** The first version spilled just the deficit, 0.1 to 1 MB, up to 9 times per node on
  `heavy-keys`. Each stalled all coupled merges for 0.25 s, presumably because its write, and then the read of its first block,
  queued behind output writes at 5 MB/s. Now such writes go first, a spill takes at least 1/128 of the pool and a third of all earlier ones, and a run
  that begins above the limit is not given to the merge at all. The three were made together, and not measured separately.
- **Chains of tiny runs** (found by reasoning). Each new run raises p, which asks for another spill. A new spill now starts only
  below p / 2, which costs a quarter of an already flat optimum, and continues to p.
- **A raised limit did not stop spills** until the merge thread had woken up. The thread that raises it now reports that.

The property test (random formats, limits, repeats, memory, compression, abandonment) passed 1,200 further seeds.

## `sort-file`

It uses the cluster's schedule, but needs no sampling pass and no steps. Cuts are quantiles of a sample of the chunks read so far.
Each chunk records its lowest withheld key, the second reads go in that order, and the limit is the lowest key of the first chunk
still missing. That is exact, so sorted input rereads each chunk just in time, and reversed input withholds nothing and spills.
Back-pressure from `add_batch()` is the only pacing. It does not reread below m = 0.25, or if the runs have disks of their own.
With several threads a later chunk can take the pages of an earlier one, so the schedule leaves one batch free for each further thread.
That cut the spill of 60 MB in 64 MiB with four threads from 3.8 MB (one run) to 1.3, 2.1 and 2.0 MB.

Measured on an idle 32-core machine with a virtual flash disk, `--threads 2`, 256 MiB, cold cache, three alternating runs. The input
came from `/dev/urandom`, and only the online proof checked the output.

| Input | Version | Seconds | CPU seconds | Spilled, reread MB |
| --- | --- | --- | --- | --- |
| 400 MB | 0.2.0 | 0.44, 0.41, 0.57 | 0.71, 0.64, 0.73 | 212, 0 |
| 400 MB | Now | 0.36, 0.44, 0.40 | 0.72, 0.79, 0.82 | 0, 267 |
| 1,600 MB | 0.2.0 | 2.05, 1.81, 2.17 | 3.06, 2.91, 3.14 | 1,504, 0 |
| 1,600 MB | Now | 1.84, 1.91, 1.81 | 3.29, 3.41, 3.45 | 1,421, 0 |

Disk bytes per input byte at 400 MB fell from 3.06 to 2.67. On that disk the times overlap.
