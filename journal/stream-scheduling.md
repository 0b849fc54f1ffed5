# Staggered reads for `get NAME -`, and idle disks in `put`

This continues [dataset-job-speed.md](dataset-job-speed.md). All figures are seconds under emulated disks and links, on a
32-core machine with a load average of 25 to 170. Each number is one run.

## `get NAME -`

Streams started together, took equal shares of the client's 512 MiB, and all stalled with partial segments. There were
only as many streams as whole segments fit, so 16 files of 60 MB were read in two batches of 3 s.

`ReadSchedule` works backward from the last segment. It gives each segment the smallest lead over its successors with
which their stored bytes fit when it ends. A stream waits until the output has reached the segment at which its next piece
is due. Staggered segments are half read on average, so up to twice as many streams run, if the dataset has that many
disks. A reader's own buffers shrank to 16 MiB, or two stripes per file. These three changes were measured only together.

The open parameter was how much of a reader's own buffers the schedule counts as filled:

| Version | `standin` 4 x 240 MB, sorted | Generated | `ratio` 16 x 60 MB, sorted | Generated |
| --- | --- | --- | --- | --- |
| Before | 6.54, 5.35 | 7.04, 6.77 | 7.29, 7.05 | 7.22, 7.03 |
| All of them | 4.82, 4.68 | 6.33, 6.25 | 8.74, 8.41 | 12.44, 12.46 |
| 70% | 4.83 | 5.42 | 6.29 | 5.81 |
| 50% (kept) | 4.92, 4.55, 5.15 | 5.57, 5.57, 5.47 | 6.02, 6.01, 6.10 | 5.80, 5.83, 5.83 |
| 25% | 4.96 | 5.64 | 6.18 | 5.93 |
| Bound | 3.76 | 4.21 | 4.21 | 4.30 |

Counting all of them was a wrong guess, and much worse than no schedule. Alignment leaves a reader less than its nominal
memory. Each segment then has that deficit left to read when it becomes the current one, while all others wait, and 64
such delays add up.

On `standin` 3 x 800 MB, the generated dataset went from 38.0 (an earlier series) to 28.6 and 28.7. The sorted one did not
gain: 22.4 before, 22.8 and 22.3 after. On `fullspeed` 3 x 600 MB, the generated dataset went from 3.11, 2.69 and 2.67 to
2.63, 2.31 and 2.30, and the sorted one stayed at 2.0. The cost is CPU: the client used 4.3 to 6.2 s for that generated
dataset, against 3.2 to 5.1 s.

Most of these cells still miss 1.25 x. The benchmark's bound is unchanged, and loose for many parts: by hand, an ideal
schedule with all 512 MiB and no latency needs about 25 s for the 12 files of 200 MB, where the bound is 19.3 s.

## `put`

`ratio`, 16 x 60 MB. The bound is 6.0 with two replicas, and 3.0 with one.

| Version | `put`, 2 replicas | `put -`, 2 replicas | `put -`, 1 replica |
| --- | --- | --- | --- |
| Before | 9.29 | 11.03 | 4.11 |
| All nodes use the same disk index at a time (not kept) | 7.94 | 7.86, 7.74, 7.79 | 4.17, 4.23, 4.19 |
| That, with half the block size and twice the streams (not kept) | 9.99 | 7.61 | 4.15 |
| Same placement row, different disks | 8.34 | 8.97, 8.92, 8.84 | 4.21, 4.33, 4.56 |
| That, with stream files from 2 MiB instead of 4 (not kept) | | 9.39 | 4.75 |
| That row placement, with 163 streams instead of 128 (not kept) | 8.90, 8.66 | 9.35, 9.53 | 5.05, 4.92 |
| That row placement, with four times as many unfinished files (kept) | 8.15, 7.81, 7.86 | 8.05, 7.81, 7.86 | 4.15, 4.04, 4.04 |

We had blamed the seeks per file. There were two other causes.

**Placement.** Each node's file index was offset by the node's index, to start on different disks. That also shifted the
choice of peer, so only a whole cycle of 60 files per node was balanced. A model of this stream's 229 files put 10 replicas
on the fullest disk, against a mean of 7.2. Now the offset stays inside a row of one file per disk, which allows at most 8.
Dropping the offset was as fast, but a short input would then use only each node's first disk.

**The window of files.** A timer in the client showed 4.1 s of 9.2 spent waiting for the oldest file's commit, and 0.4 s in
allocation requests, which we had suspected. A commit passes the disk's queue three times after the data, so committing
files filled the window and few writes were queued. Up to four times as many files may now be unfinished, and at most 2 GiB
of them, because the client keeps their checksums. The costs: a failed commit is noticed later, and a worker may hold
more descriptors. On `standin` 4 x 240 MB the gain is within noise.

## Not improved

- `put -` with one replica stays at 1.30 to 1.38 x for 960 MB. On `ratio` the fullest disk gets four files of 4 MiB, 1.12 x
  the mean. The rest is probably the start, while a node's link feeds its disks one after another; not confirmed.
- `repair` on `ratio` took 1.20 and 1.29 against a bound of 0.8. Its busiest disk worked for 0.92 and 0.97, with 13 seeks
  (0.1 s) per disk. So about 0.3 s is idle time, not seeks, probably before the first file has been read. No change was tried.
- Directory syncs of concurrent commits could be merged, saving at most one of five seeks per file. It was not built.
- `generate`, whose code did not change, took 1.10 and 1.26 x its bound on `ratio`, and 1.30 and 1.25 with two replicas.
  The table in [measurements-0.2.0.md](measurements-0.2.0.md) has the second series.
