# Using the network during the merge

## Problem

Eight one-core machines with 6 GB each and disks capped at 100 MiB/s for reads and for writes took 200 s, against a bound
of 114 s and 231 s for tuned Spark. On a second set of such machines, used for all figures here, the released build took
221 s: 152 s for the exchange and 68 s for the merge. The machines' network is a user-space tunnel on the same core.

Plain all-to-all TCP with 1 MiB writes, and nothing else running, moved 75 to 145 MB/s each way with the whole core, 30 to
40% of it as steal time. At a paced 50 MB/s the same bytes cost 1.3 to 1.6 times as much. The slowest machine therefore
needs at least 64 s for its 5.25 GB, in a pass that the disks finish in 57 s, and before any sorting. No tuning of a
two-pass sort with an idle network in the merge gets near the bound. An oversubscribed network has the same shape.

## Options

| Option | Why not, or result |
| --- | --- |
| Two waves of keys, with two scans | The second scan alone costs 57 s. Estimated 143 s; not built |
| Keep late key slices unsorted on the sender, and exchange slice k + 1 while slice k merges | The network idles during the first, large slice, unless a member writes two partitions at once. Not built |
| The sender merges its runs for each receiver, and streams the result | One merger and its read buffers per peer. Not built |
| Runs over all keys, of which each receiver reads a part | The run index is too coarse: at 400 members about twice the bytes. Not built |
| One run per receiver and batch, which the receiver fetches | Chosen |

The chosen design needs little that is new. `PageBatcher` already holds pages per receiver and evicts the longest queue,
which gives runs of about twice the memory's share per member. A deferred record is moved once on the sender, not twice as
in a spill. The merge gets one more kind of input, `RunSource`.

**How much to defer** needs no model. A partitioner takes a page of the deferral pool only when the exchange has none free,
so the network runs at its own rate, the scan runs at the disks' rate, and the difference is deferred.

**Whether to defer** cannot come from calibration. It measured these links at 34 to 79 MB/s, one flow at a time, and the
cost model takes reads and writes to share a disk, so it called the exchange disk-bound. Calibration would miss an
oversubscribed network too. The coordinator instead watches how long partition and sort threads wait for the exchange. A
worker cannot decide alone: back-pressure also comes from a slow disk or a dead peer, where deferring only adds risk.

**Memory.** Reserving it for the whole job would cost every job retention. Retention matters only at the barrier, so the
memory is kept back for the first quarter of the exchange and then added to the run store.

## Steps

One run each, 640 MiB per worker, TLS, after `calibrate`. Each row adds to the one above. Rows 2 to 4 also include the
cheaper TLS.

| Version | Seconds | Exchange | Merge | What limited it |
| --- | --- | --- | --- | --- |
| Released | 221 | 152 | 68 | Ranges of 3.7 to 6.8 GB, and the slowest core |
| Deferred runs | 282 | 87 | 194 | The slowest machine served 6 to 11 MB/s; four workers offloaded output |
| Served reads are urgent; no offload | 218 | 87 | 130 | 27 MB/s everywhere with idle cores; ranges of 3.4 to 7.1 GB |
| No hole punching; equal ranges; an earlier trigger | 160, and 176 under `perf` | 76, 78 | 84, 97 | The slowest core, 99% busy in both passes |

## Result

A third set of machines, slower than the others: plain TCP reached 63 to 86 MB/s each way with the whole core. Tuned Spark
took 248 s and stock Spark 423 s. With the cheaper first pass and merge, and pieces sized to the memory, three sorts took
166, 154 and 150 s (exchange 70 to 73 s, merge 80 to 92 s), and deferred 22 to 24 GB of 48 GB. The first of them was also the
first to touch its memory. The trigger fired after 3 s. The direct exchange was not run on this set, so the deferral's own
gain is known only together with the CPU savings: 221 to 160 s on the second set.

The target of 126 s is missed. The slowest core needs 83 s for the tunnel at its best efficiency and about 35 s for the
worker, and the tunnel is less efficient when it shares the core. A smaller range for a slow processor would help, but
nothing measures that before the ranges are chosen: link calibration called the fastest machine the second slowest,
because it sent to a slow one.

## Wrong guesses and faults

- **Each piece was released with a hole as it was read.** On ext4 that excludes the file's direct reads, and at about 100
  pieces per second it looked like a slow network. The space is now held until the round ends, and checked before it.
- **The unequal ranges were blamed on link calibration.** That was half of it. The other half was the running disk estimate,
  which covers about four requests: under a token bucket, equal disks gave scan times of 5 to 86 s. A live rate now counts
  only if it is 1.7 times below the calibration. The cost is that a disk that has become 1.5 times slower since its
  calibration keeps its range, and is relieved only by offload.
- **The trigger asked every receiver to wait half of the time**, and fired only after more than 12 s, probably because the
  first touch of memory keeps a sort thread busy. A receiver that is the bottleneck waits almost never, so a fifth is enough.
- **Pieces were sized from the seek time.** An SSD's latency times its rate gave 1.6 MB, and small workers could not defer.
- **A reply to a paused receiver pinned its buffer**, and with it the pool, so the recovery round waited for memory. Two new
  tests hung. Closing the connection at the end of the round fixed them, and was not enough: when a machine was really
  lost during a benchmark, replies to it pinned every buffer of the other senders, whose live receivers then waited for
  the 10-minute call timeout. On loopback the socket buffers had hidden that. `TCP_USER_TIMEOUT` on the connection
  cured that. A paused `get` turned out to have the same fault, so both now use one rule, which closes stalled callers.

## Cost

A sender that is lost during the merge invalidates all unfinished ranges. By the model, with a 95 s exchange and a 57 s
merge, such a loss takes the job to about 240 s on average instead of 212 s, and a job without it takes 120 s instead of
152 s. Deferring pays unless about half of all jobs lose a machine in the merge. It is not chosen for gains under a tenth.

## A false trigger on `standin`

The first trigger compared the exchange with the time to read the input. On `standin`, with two workers behind each
machine's tunnel, the network is the limit for the three seconds in which memory fills and nothing is written. The trigger
fired in one of two fault-free runs (109.5 against 106.7 s) and in both straggler runs (134.6 against 131 s with a slow
disk, 149 against 139 s with a slow node). Little was deferred, but the run store lost a third of its memory, and offload
was off. The trigger now takes the disks' busy time per byte in its window, and applies it to the runs that are still to be
written as well.

Keeping the memory back for a quarter of the exchange shortens the first runs: 16 runs instead of 13 on two unthrottled
nodes with 2 GB each (the release made 18).

## Deleted

Deferred runs were deleted in fb66815. [Rereading](rereading.md) also uses the link during the merge, and moves fewer bytes.
The loss is a slow link with data many times memory: `standin` with a quarter of its link took 110.0 s against 106.8 s, and
at a sixth the model gives 142 s against 118 s.
