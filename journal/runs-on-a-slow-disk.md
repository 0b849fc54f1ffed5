# Spilled runs on a slow disk

## The problem

On `standin`, a disk that became ten times slower during the merge raised the time from 116.6 s to 208.2 s, which is 1.79 times as long.
In release 0.4.0 the worker abandons its range, and another round sorts it again; see [reading-around-slow-disks](reading-around-slow-disks.md).

## Where the time goes

```sh
bench/sort_benchmark.py standin --nodes 6 --input-mb 800 --memory-mb 135 --distribution heavy-keys \
  --parity --input-parity --fault slow-disk:factor=10@24
```

One verified run of 63dadce, with emulated disks and links on a busy machine with 32 cores, took 87.5 s. No healthy run was made.
The predicted healthy time is 49.4 s, so the ratio is 1.77, and this small configuration reproduces the problem.

| Part | Measured, s | Calculated from the disk rates, s |
| --- | --- | --- |
| The first round | 50.5 | 49.4 (the prediction) |
| The recovery round's sample | 1.6 | |
| Its scan | 14.9 | 10.4 |
| Its merge and sync | 6.1 | 2.6 |
| Encoding parity again before the commit | 14.4 | 0 |
| Total | 87.5 | 62.4 |

The calculation divides 4.8 GB of input, and 1.2 GB for one range with its parity, by the 462 MB/s of all disks. It ignores seeks and
second reads. So sorting the range again after the round costs at least about 1.26 times the healthy time.

- **Detection is not on the critical path.** The range was abandoned 5.1 s after the fault, and the other members merged for 21 s more.
- **Encoding is the largest avoidable part.** It covered 2.08 GB, or 43% of the output. The probable cause is that the units which the
  worker had already written become erasures in their rows. Parity files on the slow disk may contribute; the two were not separated.
  The output was still published with `parity_reduced`, and the repair took 12.2 s more.
- **Abandoning was the better choice, but by less than the detector assumes.** The disk held 144 MB of runs, so waiting would have ended at
  about 101 s. `SlowRunDetector` estimates another round at 13 s here, and it cost 37 s. With a later or milder fault it can therefore
  abandon a range when waiting is faster.

## The design

The merge is *interrupted*, and its output is kept as a truncated range, which the coordinator already continues. No unit becomes an erasure, and
the next round sorts less. Neither the coordinator's logic nor a stored format changed.

| Question | Options | Choice |
| --- | --- | --- |
| Where does the merge end? | After its current slice; after the last slice that was cut completely | The latter. The current slice may wait for the bad disk. An interruption cancels only the reading of runs, and the slices that other threads hold are still written. So it also works for a hung or failed disk |
| Which key is the cut? | The last merged record's sort key, or its successor | The successor, except under `--unique last`. A bound inside a key promises a record of that key on the side of the one that is kept, and only the last merged record is known to exist. Under `last` the filter is still holding it back, so it is left to the next round |
| Who knows the cut? | The round's state machine, from the last step; the run store | The store reports where its merge has ended, also after a truncation of the round. The machine no longer derives it |
| Output with one copy? | Keep it; discard it | Discard it, as before. Its sync would wait for a hung disk until `io_timeout`, and it has no parity to save |

Two alternatives were rejected on paper.

- **Starting the next round before the others finish** saves no disk work, and their disks are 98% busy.
- **Merging on until the others finish** would keep about 30% more of the range, which is worth 1.5 s here. But a merge that lags holds
  back the second reads of all members.

## The price of another round

`SlowRunDetector` charged 1.3 times the reading of the input. It now charges 1.4 times that, plus four times the writing of the range's rest, divided among
all members. I fitted the factors to the two rounds of 0.4.0 above, without their encoding, and then compared them with the runs below.

| Recovery round | Old estimate, s | New estimate, s | Measured, s |
| --- | --- | --- | --- |
| Small, the whole range (fitted) | 13 | 20.7 | 22.6 |
| Full size, the whole range (fitted) | 32.5 | 51.7 | 48 |
| Small, after a fault at 24 s, with a rest of about 660 MB | 13 | 19.5 | 20.7 to 22.4 |

The new price has a unit test, but no benchmark isolates its gain: every fault below led to another round with both prices.

## Measurements

Commits c2fc757 (before) and a5b18dd (after) ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
The command is the one above, with the fault of each row. Four clusters ran at the same time. Disks and links were emulated, every sort had a new
seed, and every output was verified. The ratios divide the median by the healthy 48.5 s.

| Fault | Before, s | After, s | Ratio before | Ratio after |
| --- | --- | --- | --- | --- |
| None | 48.5, 49.3, 48.3 | 49.7, 49.5 | | 1.02 |
| `slow-disk:factor=10@24` | 91.7, 89.2, 87.0 | 72.2, 71.6, 73.7 | 1.84 | 1.49 |
| `slow-disk:factor=10@38` | 90.3, 87.1, 80.7 | 67.1, 67.8, 68.0 | 1.80 | 1.40 |
| `dead-disk@34` | 74.3, 75.7, 75.2 | 73.2, 71.9, 73.7 | 1.55 | 1.51 |

At the full size of `standin`, with 6 nodes and `slow-disk:factor=10@60`, one run took **166.1 s**, in place of the first healthy run. That is 1.42 times the
116.6 s, where 0.4.0 took 208.2 s. Those two figures are from earlier runs. One more small run at 24 s, on a busy machine, took 74.1 s against 88.0 s.

- **No parity was encoded again** after a slow disk, where that had taken 8 to 19 s, and the output was published with its full parity.
  Before, five of six outputs needed a repair of 3 to 14 s.
- **I expected the same gain for a dead disk, and was wrong.** Nothing had been encoded before its commit, because the groups kept a tolerance of one. Keeping
  the output saves 3 s of merging and costs 2.6 s of rebuilding. It stays because the repair after the commit fell from 14.4 s to 1.8 s.
- **The healthy sort was 1 s slower** in two runs, all of it in the merge. The later commit also has 0792a46, which takes memory from the
  run store. The two changes were not measured separately.

## What is left

The bound of 1.26 is missed. After a fault at 24 s, the remaining 24 s over the healthy time are 2 s in the first round, 1.6 s for the sample, 15 s for the
scan and 5 s for the merge. The scan needs 10.4 s by the bound, and about 12 s with the columns that replace the slow disk and with its spills. The other
3 s were not examined. Only a second source for runs would avoid the scan, and it would cost every healthy sort.
