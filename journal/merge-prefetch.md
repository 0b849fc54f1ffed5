# Merge prefetching and seek collapse

## Problem

With 500 runs on one 200 MB/s disk with 8 ms seeks, 60 MB/s needs reads of 0.69 MB. In 256 MiB, two fixed buffers per run
allow 0.25 MB, which by calculation gives 27 MB/s.

## Design

All runs share one page pool. A sparse index of first keys gives each block a rank: how many blocks the merge needs
before it. The next read is always for the run whose first unread block has the lowest rank, and covers that run's blocks
up to a fixed rank distance, the horizon. The first reads end at evenly spread fractions of the horizon, so the average
run holds half a read, and the horizon can be almost twice the pool. Because it is a distance in rank and not a size, it
also suits runs of unequal length and runs with disjoint keys, and it grows as retained runs leave the pool.

Extent boundaries would undo the staggering on several disks, since equal runs reach them together. So the first extent
of each run has a different size. This was reasoned, not measured.

## Tuning

`seek_collapse DIR --runs 125 --memory 79MiB`, which has the same memory per run as the target case. A demand read is one
that the merge needed before it had been submitted. One run each.

| Horizon / pool | Extents divided evenly: MB per seek | Demand reads | Reads end at the horizon: MB per seek | Demand reads |
| --- | --- | --- | --- | --- |
| 1.8 | 0.74 | 131 | 0.78 | 0 |
| 1.95 | 0.79 | 193 | 0.82 | 147 |
| 2.1 | 0.77 | 564 | 0.80 | 589 |

Dividing the rest of an extent into equal reads was meant to avoid a short last read. It was a wrong guess: it saves no
seek, and it moves each run's phase. It was removed, and the factor set to 1.9. With the first version, 501 runs of 6 MB
in 256 MiB read at 59.0 MB/s, and the case above at 60.0 to 63.1 MB/s in six runs.

