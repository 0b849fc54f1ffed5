# The cost of the sample, and five hard cases

All times are measured under emulated disks and links with `bench/scenario_benchmark.py`, on 16 workers unless stated,
on a 32-core machine with a load of 80 to 600. Each figure is one verified run. X4 is `--input-mb 117 --memory-mb 90`.

| Case | Before | After | Target | Change |
| --- | --- | --- | --- | --- |
| The sample of a recovery round, after a loss in a merge into a history | 13.0 s | 2.7, 2.6 s | | [One sample for each sort](#the-sample) |
| X4, `hung-disk@40` and `restart:worker=5@44` | 183.8, 183.0 s | 144.0 s | | [Closing the run store's pool](#a-hung-disk) |
| `--record-size 1048576` | 101.3 s | 79.8, 79.8 s | 75 s | [Key windows](#records-of-1-mib) |
| `--history 0.99 --fault destroy@35` | 135.9 s | 125.1 s; 111.8, 111.3 s with parity sent beside the next round | 95 s | [Tallies that outlast a round](#a-history-loses-a-machine) |
| One group has all records | 254.8 s, 16 predicted | 124.3 s; then 104.7, 105.7 s, 122 predicted | 125 s | [A new plan](#one-large-group) |
| `--history 0.9999` | 49.3 s | 49.4 s, 1.10 x the limit | 1.2 x | [Kept partitions](#kept-partitions) |
| `--history 0.9`, new keys above the old | 60.7 s | 52.7 s | | The same |
| 25,600 files of 5 kB on 8 workers | 20.1 s, 7.7 predicted | 16.5 s, 14.1 predicted | | [Smaller blocks](#small-files) |

## The sample

What one sample of 100 TB on 400 machines costs:

| Part | Amount | Time | Source |
| --- | --- | --- | --- |
| Seeks | 64 blocks of 256 KiB on each worker, 16 on each disk | 0.15 s, or 1 s on disks with a fortieth of the rate | Calculated |
| Bytes to the coordinator | 400 x 5,120 quantiles of 16 bytes, 33 MB | 0.03 s at 10 Gb/s | Calculated |
| Bytes from it | At most 78 kB in a message with groups, and 207 kB with rereading, so 31 or 83 MB | 0.07 s at 10 Gb/s | `ScaleTest` |
| Its CPU: admission and specs | | 0.3 to 0.9 s | `ScaleTest` |
| Its CPU: ranges and cuts | | 0.3 to 0.5 s | `ScaleTest` |
| Its CPU: from the distribution to the merge's ranges | | 0.3 s | `ScaleTest` |

For these, `ScaleTest` was changed to 400 workers in 8 racks with unequal disks, and built with `-O1`. That adds up to under 3 s, so it
does not explain the 10 to 17 s of the night on 400 machines. That night had two datasets with different frequent keys. By
calculation, the step between them looks like clustering and causes a second stage of about 430 blocks, which doubles the time. It also had
slow disks and rebuilt input. The run was not repeated.

The leader now keeps the quantiles of the first sample of all keys, and a later round takes those in its unfinished ranges. The absolute
error of a range stays that of the first round. The sample is not committed, because it has up to 48 MB and a failover only costs another. It is
dropped when a range overflows, since that shows it to be wrong. Probes of sorted input are still read in each round, because they give the chunks their steps.

A disk that hangs, or is 100 times slower, from the start delays the first sample by 2.1 and 1.5 s, for fetching its blocks from parity. With merge groups, a change of rounds
took 0.1 to 0.3 s on 16 workers.

## A hung disk

The guess was that the sample waits for the hung disk's blocks, or for deleting its files. But with no sample at all, the second round still stalled, until exactly
`io_timeout`. The first round's merge had a read of a run on that disk. That page kept its pool, and so the whole run store, out of the
arena, and whichever stage of the next round needed memory first waited for it. A run store now closes its pool, which keeps only the pages in use.
The second round's scan went from 75 to 40 s.

## Records of 1 MiB

64 blocks of one record were 64% of the input, and gave only 64 keys. The variance that asks for a second stage ignored that, because it assumed that
more blocks bring no more keys. The sample now reads only the bytes around the key fields if that skips 64 KiB or more, and counts the variance of
independent keys while blocks limit their number. It takes 2.3 s instead of 17.6, and the rest of the sort 77.5 s instead of 83.6.

The rest is memory: of 127 MB, about 36 hold records, because every buffer has at least one record. The estimate of that capacity is zero, since it assumes
half-empty pages, and so the prediction is 92 s. **Correcting it made the sort slower.** The planner then chose rereading, with steps of one or two records, which took 99.0 s against
76.5 predicted. That was reverted. The model would first have to know that a step needs several records for each sender.

## A history loses a machine

The second round read the whole history only for its tally. Options:

| Option | Verdict |
| --- | --- |
| Compare the output with the manifest's checksum | It has no ordinal hash, so the proof of stability would be lost |
| A tally for each file | Files end long after a cut, and some partitions have only one for each disk |
| Intervals of all tallied chunks | Disks run up to five steps ahead, which by calculation leaves hundreds of intervals for each worker, and 1 MB in every spec |
| Intervals of the completely sent steps | Built. A few for each worker |

A later round reads a tallied chunk only if its probes allow an unfinished key, and does not tally it again. A wrong probe leaves records out, which fails the proof.
A sort with a filter does not use this, because the ledger has no tally of the kept records.

The second round went from 56.4 to 38.0 s, of which 10.3 s are the sample. On 16 workers the target is out of reach of this change: one ring has all workers, so rebuilding the lost
partition reads 14 others, and encoding the kept output again reads three quarters of it. On 400 machines each is a twenty-fifth of that. With `--protection "--replicas 2"` and a loss at 45 s, the second round took 25.5 s instead of 50.9, and the sort read 1.24 bytes for each input byte instead of 2.15. But that build also waited 73 s for a repair of the input, so it took 194.7 s against 146.0.

The survivors also idle for the 10 s of the failure timeout, although with kept partitions they need nothing more from the lost worker. A final marker for each receiver would let them finish.

## One large group

| Option | Verdict |
| --- | --- |
| Sort the group on all workers, and move the files | The move takes as long as the write, and moved files need new parity |
| Read the input once for each memory load | 25 or more scans of 5 s |
| `--exchange grouped` as it was | 376 s. The buckets were sized for equal ranges, so each step overflowed the receiver's memory |
| Groups with up to 240 steps, and up to 65% of the memory for runs | 124.3 s |
| The same, and the group's worker stores only the buckets that fit in its memory | 104.7 s. Its disks need 83 s for the output |

Only the sample can show the group, so the first round ends after it, and the sort is planned again. That costs 0.4 s, because the sample is kept. With another worker
destroyed at 50 s it took 121.7 s. On 30 workers with `heavy-keys`, whose largest groups have 1.8 shares, it took 29.0 s against 27.3 before, so that is about where groups begin to pay.
`sort --dry-run` takes no sample, and still predicts equal ranges.

## Kept partitions

Ranges in the order of the members happen to match the partitions of a history that a healthy sort has written on equal disks, which is why the plain case gained nothing. They drift as soon as
rates or members differ. The partitions now enter the choice of ranges as a recovery's continuations do: a worker keeps its own, up to 1.1 times its share, and the excess goes to the others in pieces.
That also gives new keys above the history to all workers, which [merging](merging.md#new-keys-above-the-history) had named as the remedy. The planner does not know yet that these records
cross no link.

## Small files

A block of 750 records spanned 15 files. It is now at most as large as the mean file, which took the sample from 4.2 to 0.7 s. The scan's 12.3 s are 800 seeks and reads of 8 KiB on each disk.
The prediction counts those seeks, but not the rounding to 4 KiB.

## Further cases with merge groups

X4 with `--racks 2` and `--exchange grouped`; 91 s are predicted for even input.

| Input | Seconds | Cause of the excess |
| --- | --- | --- |
| `heavy-keys`, `sorted`, `reversed` | 97.4, 96.6, 97.8 | |
| `clustered` | 104.8 | Ranges from 0.85 to 1.08 times the mean |
| `sorted-runs` | 113.4 | The last workers merge 12 s longer on full disks. Uneven buckets in lockstep are the likely cause |
| All input on 8 of the workers | 115.0 | The readers also store buckets, since no member gets over 1.3 times its share |

None of these was changed.

## The two missed targets, measured again

Single verified runs of 9d47d86b, at a load of 35 to 40. Neither case was changed.

| Case | Seconds | What stands in the way |
| --- | --- | --- |
| `--history 0.99 --fault destroy@35` | 114.5, for 95 | The first round takes 50 s. The second reads 1.5 GB to rebuild the lost partition and 1.4 GB to encode the kept output again, which alone takes 39 s of the disks. It would have to avoid one of them |
| `--record-size 1048576` | 79.9, for 75 | The disks are 94% busy, and 65% of the records spill. By calculation, 10 more of them would have to stay in each worker's memory. The run store reserves about 14 pages for spills and merges, partly for blocks that expand, which these do not |

With `--exchange grouped`, records of 1 MiB took 182.0 s against 92 predicted: the merge round spilled its runs, and the parity was encoded after it, for 32 s. The planner does not choose groups there.
