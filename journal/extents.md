# Extents: small input buffers, and who goes first at a disk

## Problem

A [rereading](rereading.md) round holds its chunk buffers and its stripe buffers at once: 14 requests for four disks. Requests
must be large to amortize a seek, so at full rates they took a quarter of a 1.6 GB node. That was why `fullspeed` spilled, and
reread little when forced: in a run with 460 MB per node, the log showed room for 190 MB of records, m = 0.26, where rereading gains
almost nothing. The same job at a tenth of the rates has a tenth of the bytes per seek, and so smaller buffers.

Rounds that both spill and reread kept their disks only 93% busy. A time series showed why: the merge spent 41 of its 59 s
waiting for reads of runs, which had a small budget and queued behind output writes.

## Design

- A chunk is a quarter of a request. An *extent* is a sequence of chunks with one step, and passes through three small buffers
  per disk. Two readers keep its continuation queued, so it still costs one seek. Extents grow to 1/128 of a disk's input,
  which costs no memory. First reads take up to four extents per seek.
- Second reads, and reads of runs while the prefetch budget is limited, are urgent. Output can wait in its buffers, but all
  merges wait for those reads.
- Until the ranges arrive, the disks read ahead into the memory of the stripes.
- A read that repeats the last 16 KiB of the previous one continues it, for the scheduler and the emulated disk. Otherwise a file with a
  header line would pay a seek for each chunk. That a drive has that block in its cache is an assumption.

## Measurements

Emulated disks and links, TLS, cgroups, all workers on one two-core virtual machine, one run each. Such machines differ by about 0.3 s,
and a slow one adds seconds.

| `ratio --nodes 16` | Seconds | Disks busy | Kept |
| --- | --- | --- | --- |
| Before | 62.8 | 97.3% | |
| Extents alone | 61.9, 62.5 | 96.5% | |
| And urgent second reads | 60.3 | 99.0% | Yes |
| One extent per seek in pass 1 | 60.8 | 99.1% | Only for small files, see below |
| Two or four buffers per disk | 60.8, 60.7 | | No |
| Extents twice as large | 60.7 | | No |
| Requests 1.3 times as large | 61.9 | | No |
| Five or eight stripe buffers | 60.3, 60.5 | | No |
| Ten stripes of 0.4 requests, streamed like the chunks | 60.5 | | No: the same time for a larger manifest |
| No reading ahead into the stripes' memory | 60.3 | | It is for clusters whose sample takes seconds |

| `standin --nodes 4 --exchange deferred` | Seconds | Disks busy |
| --- | --- | --- |
| Before (spilling only: 102.6) | 108.4 | 93.6% |
| Extents | 106.4 | 93.9% |
| And twice the prefetch memory | 104.3 | 96.7% |
| And urgent reads of runs instead | 103.6 | 96.4% |
| And urgent second reads (kept) | 102.9 | 97.6% |
| And 1.5 times the prefetch memory | 102.8 | 97.8% |
| All reads before all writes | 110.9 | 90.6% |

The last row, and longer time slices for reads (106.0 s when spilling only), starve the spill in pass 1. The charge on mixed
rounds fell from 6% to 4%, because `ratio --nodes 8 --input-mb 700` still loses 3 s at the end of pass 1: 124.3 s, against 125.6 s for spilling.

The finished build, on four-core machines, alternating with 0.2.0 (three runs; figures before in brackets):

| Case | Seconds | 0.2.0 |
| --- | --- | --- |
| `ratio` | 60.2 to 60.3 (61.7) | 69.9 to 70.1 |
| `payments` | 47.5 to 47.6 (48.9) | 48.6 to 48.9 |
| One replica, slow disk from 22 s | 80.8 to 81.2 (88.5) | 77.9 to 78.0 |
| One replica, slow disk from 12 s | 87.2 to 87.3 (90.8) | 81.9 to 86.8 |
| One replica, restart in the middle of pass 2 | 91.8 to 91.9 (91.7) | 93.7 to 93.9 |
| ext4 on the disk rig | 83.2 in four runs (84.2 to 88.6) | 98.3, one run |
| `tenth` on 8 machines | 320.7 to 321.2 (323.6) | Not repeated |

## What went wrong

- **One stall made the whole cluster spill.** A round has no steps if a disk without a replica is slow in its first reads. With
  small chunks that estimate covered 80 ms, and 7 of 16 runs spilled, for 67 to 75 s. A low rate now counts only if it lasts until all
  read-ahead buffers are full. That prolongs the sample by 1.3 s for a disk that really is slow, so members with replicas do not wait.
- **Urgent reads exposed wasted ones.** After a truncation the senders had always gone on through all steps, for records that
  nobody merges. Now those reads also held back the output: `restart` at 28 s took 99.7 s. No step opens after a truncation any more: 87.5 s.
- **A single worker never reread**, although the model predicted it: it took no sample, and so had no cuts. The disk rig's byte counts showed that.
- **A slow disk wrote nothing**, even after its last read: with six stripe buffers its queue was never the shortest for its share. An idle disk now gets
  the next write that it can finish in time. With two replicas and that disk slow from the start: 64.5 to 65.0 s instead of 65.9 to 66.3 s.
- **Long sequences made stealing uneven.** A sequence covered most of a replicated file, so a slow disk left some files untouched, and each has only one
  other holder. A file now has at least four sequences.

## Full rates

`fullspeed --nodes 5 --tls --parity --cores 4 --input-mb 2500 --memory-mb 1600`, on tmpfs on an idle 32-core machine:

| Rates | x T2 | Predicted | Disk bytes per input byte | Disks busy |
| --- | --- | --- | --- | --- |
| Full; before: 1.06 to 1.12, without rereading | 1.021, 1.024, 1.030, 1.112 | 0.998 | 3.49 to 3.55 | 90% to 96% |
| A tenth; before: 0.895 | 0.857 | 0.863 | 3.31 | 99% |

The fast job now rereads, but both gained, so the quotient is still 1.20 against a target of 1.05. The model, which is disk-bound in both, gives 1.16, and
1.09 at the profile's full size. The cause is that a seek stays at 8 ms: it costs ten times the bytes, which the planner pays half in seeks and half in memory for
stripes and parity units. [Streaming those two](seeks-at-full-rates.md) was tried later.
