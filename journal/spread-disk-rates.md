# Disks with spread rates

## The problem

`sort_benchmark.py ratio --nodes 32 --distribution heavy-keys --parity --input-parity --fault spread-disks` spreads the rates of 128 disks evenly
over +-25%, without a new calibration. It took 75.6 to 75.9 s, against 66.7 s (H) on equal disks and a target of 1.08 H, or 72.0 s.
[Earlier attempts](reading-around-slow-disks.md#spread-rates-a-miss) had rebuilt the slowest disks from parity (85.9 s) and spilled (73.7 s).

## The bound

No merge can start before every chunk has been read, and the slowest disk needs 28 s for its own. Replacing it costs 14 reads per byte, and a third of
the disks would have to be replaced in part. So the first pass stays, and the disks are idle for a quarter of it. The only work that they can do then is to spill.

A fluid model of the schedule, fitted only to H, gave these times for six random assignments of the rates. Its first two rows agree with the earlier measurements.

| Model | Seconds |
| --- | --- |
| Release 0.4.0 | 74.9 to 76.3 |
| Spill whole batches in the spare time | 72.1 to 75.2 |
| Range sizes by rate, and no more spilling than they force | 73.1 to 73.6 |
| Both | 70.3 to 71.3 |
| Both, and spill the highest keys | 69.6 to 70.6 |

It also showed two things that the earlier entry had missed:

- **The merge was not as fast as a healthy one,** but 2 s slower. Second reads balance the members only until the last step. After that each has 43% of an
  equal range left, and the slowest of 32 has about 85% of the mean rate.
- **The slowest member limits the spill.** All receivers get the same part of their ranges early. Its disks have time to spill 11% of a range, where the average member's have
  31%. With a smaller range it needs to spill less, so each change makes the other one worth more.

## The design

| Question | Options | Choice |
| --- | --- | --- |
| Which records are spilled? | The oldest batches, as in a mixed round; the highest keys | The highest keys. Memory then holds everything below the last cut, so the schedule is that of a larger memory, and runs are read only after the last step. No chunks need to be reordered |
| When? | On demand; in proportion to the arrivals | In proportion. Memory is full only after half of the pass. By calculation the slowest member could not write the rest at the rate of the arrivals, and would block the slowest disk's sender |
| Who decides? | The read advice, from rates over seconds; the plan, from the first reads | The plan. Range sizes cannot wait anyway, and a receiver's expected record count assumes one schedule. By calculation, spilling 22% without any spare time costs about 1%, because a second read of the last step costs as much as a spill |
| How do sizes follow the rates? | Give the rates to the search for range sizes; a power of the rate | The power 0.8, if the time model predicts a gain. The search takes second reads as fixed for each member, and would by calculation shrink a slow member's range with the power 1.75. The fluid model is best at 0.75, and within 0.4 s of that from 0.65 to 0.85 |
| What is noise? | A fixed tolerance; a measured one | Both. The quartiles of the rates must differ by 15%, and by the square of the median ratio between a disk's last two requests. For independent normal errors that is about twice what equal disks would show |

## Measurements

One verified run each, under emulated disks and links, on a 32-core machine that was also compiling.

| Build | Seconds | First pass | Merge and sync | Spilled, reread GB | Disks busy |
| --- | --- | --- | --- | --- | --- |
| Sizes with the power 0.75 and an early spill of 80% of the spare bytes, from the disks' running estimates | 71.7 | 28.2 | 42.5 | 2.0, 7.3 | 92% |
| The two corrections below, the power 0.8, and 85% | 70.3 | 28.2 | 41.1 | 2.7, 6.1 | 95% |

- **The running estimate was biased.** After three or four requests it still contained the calibration, and overrated the slowest disks by 3 to 7%. That hid a fifth of the spare time.
  After unthrottled work it was three times too high. The plan now uses the higher rate of the last two requests.
- **Every merge stopped after its last step.** It then opens its runs, and waits for the first read of each. Those reads were megabytes long, in order to stagger the refills of
  many runs, and probably lay on the same fast disk. With few runs they now have one page. The median wait of a merge for its runs fell from 0.9 s to 0.3 s.

The two were not measured separately.

Then old and new builds (edd1967 and 1174dc9) alternated on an idle 32-core machine, with a fresh seed for each sort. All were verified.

| Faults | Before | After |
| --- | --- | --- |
| `spread-disks` | 76.4, 76.1, 76.0 | 70.2, 71.3, 70.2 |
| None | | 66.7 |
| `slow-disk:factor=100@47` | | 70.4 |
| `spread-disks` and `slow-disk:factor=10@33` | 78.8 | 107.4 |

That is 1.05 to 1.07 H. The slowest of the three had the most uneven ranges, up to 1.16 x the mean. Parity grows with the largest range of a ring, from 0.15 to 0.17 of the output.
The change added 314 lines to `src/` and `proto/`, and deleted 44.

## The price

The last row is the reason for which the first attempt was dropped. A disk that slows during the merge now holds runs, which have no other source, so a recovery round scans all
input again. The sort gains 5.6 s on average and loses 28.6 s in that case, so the early spill pays only if fewer than about one sort in six meets such a disk. That is plausible
for 128 disks, and doubtful for 1,600. Range sizes by rate also make the fastest members spill a little. Their gain alone, 2.5 s by the model, was not measured.

Not tried: keeping the early runs of only a few disks of each worker, or sending the spilled key range again from the second reads, which would need no further round.

## Only on up to 200 disks

The [ordinary night](saturated-uplinks.md) has both spread rates and a disk that slows in the merge, and the early spill cost it about 15 s of 124.

| Option | Result |
| --- | --- |
| Spill early only if the gain exceeds a scan times the disk count over 1,600 (ad2b508) | Large clusters would keep the range sizes alone |
| Range sizes alone, without any code for the early spill | **78.8 s** on `spread-disks`, one run, which is slower than the 76 s of equal ranges. The model's gain was wrong: the largest range sets the schedule, and 13.1 GB were read again instead of 11.5 |
| Remove both | Misses the target by 5.3% |
| Use both on up to 200 disks, and neither on more | Kept. At one slowdown per sort on 1,600 disks, the break-even is about 270 |

For the same reason, ranges stay equal if the sort rereads but cannot spill early, which is so for input with replicas or a sorted history.
