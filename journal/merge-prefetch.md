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

## Ordered input

Sorted input that is read in scattered chunks gives runs of key-disjoint pieces. On 8 separate `standin` nodes the merge
then took 60 s instead of 52.5 s. One cause was found by reasoning: ranks were interpolated across the gap between two
pieces, so the last blocks of each piece were ranked late, and their demand read queued behind reads for later keys. Now
the slope is limited to that of the previous index entry, and demand reads go first.

The slowdown did not reproduce on one node, so it is not known whether this cures it. With 1 GB of `sorted` in 128 MiB (19
runs, one run each), the two changes together cut the merge's wait for input from 5.1 to 2.4 s, and the sort from 54.9 to
54.4 s. The results below predate them; afterwards `--runs 80 --memory 57MiB` read at 65.1 MB/s.

## Results

Emulated disk, one run each, output proven and discarded. The full case needs 8 GB of scratch space and was not run; these
keep its memory per run. `--memory` includes 20 MiB that the benchmark leaves for the process.

| Stands for | Arguments of `seek_collapse DIR` | MB per seek | MB/s | Target |
| --- | --- | --- | --- | --- |
| Small reads | `--runs 100 --run-size 4MB --memory 67MiB --read-size 120KiB` | 0.14 | 16.3 | under 20 |
| 256 MiB | `--runs 160 --memory 95MiB` | 0.83 | 67.9 | 60 |
| 2 GiB | `--runs 125 --memory 527MiB` | 5.13 | 152.1 | 150 |

The last margin is thin. Reads may be 8 MB there, but staggering cuts a 16 MB run into three reads rather than two.
