# The forecast's pace, and the price of rebuilding

**Problem.** [The first forecast](forecast.md) missed its 10% in three of 26 scenarios, and by 35% without throttles. Several others
passed with only 1 to 2% to spare.

**Method.** A temporary build recorded each tick's estimate without the pace, beside the disks' counters. That separates errors of the
model from errors of the pace. Most were the pace's, which the earlier work had not suspected. These runs shared a loaded 32-core
machine, under emulation, one run each, on 4 to 6 nodes unless stated. An error is the range over all counted samples.

## Causes

| Cause | Evidence | Cure | Effect |
| --- | --- | --- | --- |
| Ticks come four times as often as reports, and the time without a report counted as a stall | A sawtooth of 5% with a period of 1 s. What a run showed depended on the phase of the poll: `history` had -10.1%, +10.2% and +1.3% | An interval ends when all members have reported, and lasts as long as their reports are apart | Three of these together: `slow-link` +8.4% to +2.5%, `history` within 4% |
| A stall in the scan was applied to the merge | `slow-link` loses 1.5 s once | A merge that the disks limit inherits only what their busy time exceeds the model by. This replaces the square root | In the row above |
| The merge prefetches its runs into the memory that it frees | With a slow disk, reads ended at 60% of the output. The pace was 1.29, then 0.7 | The runs that are left come from the disks' read counters | `slow-disk-0` +9.2% to +2.0% |
| The model's seconds were divided by the round's real bytes, which cancels what those say | `clustered` read 244 MB again instead of 324 | Each phase of the model states its own bytes | `clustered` +12.1% to +1.9%, with the next table's first row |
| Live disk rates scaled passes that the CPU limits | On tmpfs the estimate jumped by a factor of 2 whenever they crossed their tolerance | They scale only passes that the model finds disk-bound | See below |
| The model's time had the weight of a fifth of the job | At a tenth of a job that is twice as slow, the factor is then 1.33 | 10 s for calibrated resources, 1 s for the CPU, and none after twice that time | With the row above: 16-byte records on one core -40% to +9.6% |
| Rebuilding from narrow rows | Below | Below | The scan on 6 nodes: 39 s for a measured 41 to 44, instead of 32 |

## Rebuilding

On 6 nodes the disks were 60 to 65% busy while the shares were rebuilt, and the same disks stayed busy for many seconds. Each share
reads one position of k files, so the load falls on the disks like balls into bins, and more buffers cannot help. That explains the
[failed experiments](rebuilding-within-a-round.md) with them. Then two nodes finished 6 s before the others.

- A piece waits for its slowest column, so a share has about (k + 1) / 2 requests in flight, and there is one share for each disk. In a closed queueing
  network, q requests for each server keep it busy for q / (q + 1). For the busiest nodes that gives 0.73 on 6 nodes, where 0.735 was measured, and 0.89 on 16, where
  the constant had been 0.9. It is an approximation: a ring is not a product-form network, and I chose among two forms with the measurement in view.
- The lost node's two neighbors in the ring are columns in k - 1 of its k groups, and the others in k - 2. So the neighbors read
  (k - 0.5) / k of their data, and the others have 2 / k left to scan afterwards. The model had the means. With k = 4 that is 1.375 instead of 1.2 reads; with 14, 1.11 instead of 1.07.

## Wrong guesses

| Guess | Result | Change |
| --- | --- | --- |
| With exact intervals, any fall of the estimate is progress | The first tenth of a scan withholds nothing, which lowered the merge's estimate, and gave a factor of 0.85: -9% for `clustered`, -17% for `parity-destroy-6` | A pass's pace counts only its own work |
| So is any fall of the scan's estimate | The model expects 489 MB of runs where 456 are written. Its correction gave 0.86 after 6 s | Only written runs count |
| Then no dead band is needed for fast paces | With two replicas, the first 3 s of the merge's work only fill buffers: -14.3% | A factor below 1 counts as far as the bytes on the disks confirm it |
| The pace may multiply the time at the disks' current rates | Until those rates have caught up, the pace measures the same delay: `slow-cluster` +9.8% on 3 nodes | The larger of the two counts: +1.2% |
| A slower pace should raise the threshold for a lagging disk | The wait for that disk then entered the pace, and raised it further: `slow-disk-22` +8.8% | Only the inherited factor raises it: +2.7% |
| Parity can be spread over all bytes of the merge | 0.93 while second reads last, 1.07 afterwards | It counts with the output |
| A rebuilding scan's pace says something about the merge | Its last third runs at full speed: -8.3% | It is not inherited |
| Progress can spread what is left over the new remaining time | It never pauses, but showed 87% at 70% of a job with a loss | The maximum of elapsed / (elapsed + remaining) so far |

## Results

`bench/forecast_benchmark.py --nodes N`, with `--input-mb 500` for `standin`, on tmpfs under emulation. One run each, up to ten clusters at once, on a
32-core machine with a load average of 35 to 105. Runs marked "earlier" preceded the last two changes above, and some of them a few more. `tenth` has not run.

| Scenario | 6 nodes: seconds | Error, % | 16 nodes: seconds | Error, % |
| --- | --- | --- | --- | --- |
| `clustered` | 58.3 | -2.4 to +4.8 | | |
| `destroy-19` | 105.9 | -1.4 to +0.4 | 98.5 | -1.4 to +0.7 |
| `destroy-31` | 110.6 | -3.5 to +6.1 | | |
| `destroy-44` | 108.6 | -2.6 to +3.3 | | |
| `destroy-59` | 100.3 | -0.4 to +0.6 | | |
| `destroy-6` | 93.0 | -1.2 to +0.6 | | |
| `failover` | 59.9 | -0.6 to +0.4 | | |
| `history` | 44.8 | -2.1 to +1.8 | | |
| `parity` | 74.3 | -3.0 to -0.3 | 66.5 | -4.1 to -0.3 |
| `parity-destroy-31` | 158.7 | -4.9 to +0.9 | 122.1 | -4.0 to +0.4 (earlier) |
| `parity-destroy-44` | 168.3 | -4.8 to +1.3 | 134.4 | -1.4 to +0.2 (earlier) |
| `parity-destroy-6` | 134.3 | -5.4 to +1.0 | | |
| `parity-destroy-62` | 138.4 | -3.8 to -0.3 | 108.4 | -2.3 to +0.7 |
| `payments` | 47.2 | -1.0 to +1.5 | | |
| `ratio` | 59.7 | -2.5 to +0.7 | | |
| `restart-40` | 91.2 | -2.2 to +1.4 | | |
| `slow-cluster` | 157.9 | -1.0 to +1.0 | | |
| `slow-disk-0` | 99.2 | -1.4 to +1.7 | | |
| `slow-disk-22` | 80.2 | -1.1 to +2.7 | 80.8 | -1.8 to +4.2 |
| `slow-disk-3` | 98.3 | -2.3 to +0.6 | | |
| `slow-disk-replicated` | 63.4 | -1.2 to +1.0 | | |
| `slow-link` | 64.1 | -2.3 to +2.4 | | |
| `slow-node-10` | 107.5 | -0.5 to +4.6 | 107.7 | -1.0 to +4.3 (earlier) |
| `slow-node-replicated` | 65.7 | -0.7 to +0.6 | 63.6 | -2.1 to -0.1 (earlier) |
| `slow-quarter` | 68.9 | -3.3 to -1.2 | | |
| `standin` | 101.4 | -2.9 to +3.4 | | |
| `standin-destroy` | 167.3 | -6.5 to +0.6 | | |
| `standin-payments` | 76.3 | -0.3 to +6.2 | | |
| `standin-slow-disk` | 119.2 | -3.5 to +1.8 | | |
| `standin-slow-node` | 128.5 | -0.1 to +6.7 | | |
| `two-replicas` | 83.9 | -3.9 to -0.7 | | |

The times after a loss are those of [the earlier table](forecast.md#first-results), so the restart decision has lost nothing.

## Without throttles

The first scenario lasted 14 heartbeats, so its first counted sample had no measurement behind it. The new ones take over a minute.

| Scenario | Machine | Seconds | Error, % |
| --- | --- | --- | --- |
| `one-core-short-records`, 2 nodes, tmpfs | The loaded one | 70.3 | -9.4 to +4.9 |
| `one-core`, 2 nodes, tmpfs | The loaded one | 72.4 | **-12.5** to +7.7 |
| The same two without `--warm`, before the last two changes | A new, idle virtual machine | 71.2, 76.7 | +0.5 to **+39.1**, +1.1 to **+48.8** |
| `unthrottled`, 6 nodes on one virtual disk, before the last two changes | The same | 78.2 | **-17.4** to **+236.9** |

**The target is missed where the machine's own speed changes.** In the new virtual machine the scan of `one-core` rose from 260 to 480 MB/s for the same work, probably
because tmpfs touched memory for the first time. The virtual disk read 1,270, then 380, then 1,650, then 420 MB/s, and wrote as much. Extrapolating the
380 MB/s exactly would have been about 60% late. The rest of the 237% is probably the double count above, but that run has no trace, and was not repeated with the cure.

On a steady machine, what remains is the ratio of the model's CPU costs: the merge is only predicted from the scan. The scan took 1.55 to 1.7 x its model here, and the merge 1.9 to 2.2 x.
Not tried: timing both kernels in `calibrate`.

## Constants

Removed: the dead band for fast paces, the square root, the lower limit of the pace, the minimum size of a scan, and the disks' utilization during a rebuild.
So is the extra time of a slow node with replicas, which was 7% late on 4 nodes; without it, 16 nodes are within 2.1%. New are the two initial weights.
`kKeptFraction` is still fitted. It applies to a slow node without input replicas.

## One estimate for the restart

The choice between going on and restarting had its own estimate of the rest of the round, from record counts. It now takes the forecast's
bytes at the model's price, without pace or live rates, because the alternative is a pure prediction too. Both use the measured compression.

## Progress

Tests used `progress` as a position, with 0.5 at the end of the scan. A share of the time depends on rates, so they now add up the nodes' record counts, which
gives the same positions. The value is stored with the chart, so a failover can lower it by at most five seconds' worth, or 2%. `generate --parity` weighs its
encoding by the bytes on the disks: on 6 nodes it showed 46, 70 and 88% after 47, 65 and 92% of its time.
