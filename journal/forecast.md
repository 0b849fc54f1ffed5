# The forecast of a running sort

**Problem.** The remaining time was the model's time for the mean progress, times the pace since the start of the round. The target:
from a tenth of the job on, and from 15 s after a fault, elapsed plus remaining time is within 10% of the real time.

All runs are `bench/forecast_benchmark.py` with emulated disks and links, one run each, several clusters at once on one machine.
An error is the range over all counted samples. `--input-mb` shrinks sizes and rates together.

## What was wrong

`--nodes 6 --input-mb 70`. These first runs had too little memory for rereading, so they spilled.

| Scenario | Error | Cause |
| --- | --- | --- |
| No fault | -21% to +5% | The scan is fast until memory is full, and that pace was applied to the whole job |
| `payments` | -5% to +25% | The model assumed incompressible records |
| Slow disk, one replica | -30% to +22% | The mean hides one disk. Then the pace of the wait for it was applied to the merge |
| Slow node | -50% to +21% | The same |
| Lost worker | -1% to +40% | The ten seconds until its detection counted as pace |

## Options

| Option | Verdict |
| --- | --- |
| A window for the pace | Cannot see a slow disk until the others have finished. Not built |
| Run the model again with live disk rates | It would choose new ranges and a new route, which the round cannot. It also costs too much per tick at 1,000 nodes. Not built |
| Bytes left on each disk, priced by the model | Chosen |

Members report each disk's backlog, their schedule of second reads, and how many records their memory holds. The model gives seconds
per byte for each pass, so that seeks, links and CPU stay in one place. It runs again only for a new compression ratio, a route
other than the predicted one, and the round that a loss makes necessary. A pass takes its mean time, or what the slowest disk or
member needs for work that nobody can take over. Disk rates count only beyond the planner's tolerance of 1.7. What remains is a
measured factor, the pace.

## Wrong guesses

| Guess | Result | Change |
| --- | --- | --- |
| The pace may multiply everything | Slow disk -26% to +45%, slow node up to +40% | It multiplies only the mean, and is not measured while a pass waits for one laggard. At 150 MB: about -6% to +1%, and -2% to +3% |
| A slow disk will withhold its share of what it has not read | It falls behind, and then withholds nothing | Future second reads count for the member, not the disk |
| Progress is never ahead of the disks | Full stripe buffers and a vanishing spill gave a pace of 0.72, and -17% for `payments` | Factors from 0.85 to 1 count as 1 |
| The model's route is the round's | With compression it spills what the round rereads, and both were counted: -12% | Its spill is then ignored |
| Skipping silent members keeps a loss out of the pace | The first 2.5 s of the stall and the adoption got in: +22% | A loss resets the pace |
| Stealing and offload spread a slow node's work evenly | -17% | The node keeps a fitted part of what it could give away: 0.3 at 70 MB, but that was 13% late at full size, so 0.2. That gave -20% while second reads pace the merge, where it now counts twice |
| The scan's pace is the merge's | A scan that rebuilds took 43 s for a modelled 32, and its merge was on time: +13% | Later passes get the square root of the factor |
| The commit is short | After a late loss it encoded parity for 9 s: -14% | The lost workers' share of the output is read and written once more |

Scaling a profile down by 6 with only 20 MiB of fixed memory changed the plan from rereading to spilling; the pools need 45 MiB.
At 70 MB per node the model itself is 7% low.

## First results

`--nodes 6 --parallel 11` on an idle 32-core machine, at the full size of `ratio`, and `standin` with `--input-mb 500`. The
first run preceded the last three changes of the table above.

| Scenario | First run: seconds | Error, % | Second run: seconds | Error, % |
| --- | --- | --- | --- | --- |
| `ratio` | 59.8 | +0.2 to +3.3 | 59.8 | -0.3 to +5.9 |
| `two-replicas` | 84.1 | -3.7 to +0.7 | 84.4 | -3.2 to +0.7 |
| `parity` | 74.2 | -4.5 to +3.5 | 75.1 | -4.7 to +0.5 |
| `payments` | 47.1 | -3.1 to +2.0 | 47.0 | -3.1 to +3.6 |
| `clustered` | 60.1 | -1.0 to +7.6 | 58.4 | -0.4 to +7.8 |
| `slow-link` | 65.1 | -0.2 to +7.4 | 65.2 | -1.8 to +8.8 |
| `standin` | 101.7 | -2.4 to +2.7 | 101.3 | -1.8 to +5.6 |
| `standin-payments` | 76.6 | 0.0 to +6.0 | | |
| `history` | | | 49.2 | **-10.1** to -0.7 |
| `failover` | 60.0 | -0.2 to +0.8 | 60.2 | -0.4 to +1.4 |
| `destroy-6` | 93.0 | -0.2 to +3.8 | 93.2 | -0.3 to +1.6 |
| `destroy-19` | 106.2 | -0.2 to +1.5 | 105.3 | -0.5 to +1.4 |
| `destroy-31` | 110.5 | -1.5 to +5.5 | 111.0 | -1.9 to +2.9 |
| `destroy-44` | 108.6 | -1.6 to +4.7 | 107.8 | -1.3 to +3.9 |
| `destroy-59` | 100.2 | -0.3 to +1.2 | 100.3 | -0.3 to +0.6 |
| `parity-destroy-6` | 133.1 | -8.4 to **+13.1** | 134.9 | **-10.0** to +7.0 |
| `parity-destroy-31` | 159.1 | -7.7 to **+10.4** | 159.5 | -8.5 to +5.3 |
| `parity-destroy-62` | 139.8 | **-13.8** to -0.5 | 143.6 | **-11.1** to +1.3 |
| `restart-40` | 95.8 | -5.1 to +0.8 | 92.4 | -0.6 to +8.7 |
| `slow-disk-0` | 99.5 | -1.4 to +9.8 | 101.5 | -3.1 to +7.7 |
| `slow-disk-3` | 99.2 | -0.9 to +1.4 | 100.2 | -0.7 to +2.0 |
| `slow-disk-22` | 80.2 | -1.4 to +1.9 | 80.2 | -1.4 to +2.3 |
| `slow-disk-replicated` | 65.2 | -0.8 to +1.9 | 64.2 | -1.3 to +2.0 |
| `slow-node-10` | 109.7 | -1.5 to +2.7 | 107.5 | -0.8 to +4.6 |
| `slow-node-replicated` | 69.0 | -0.3 to **+13.3** | 66.1 | -0.3 to +7.5 |
| `slow-quarter` | 70.4 | -5.0 to -0.9 | 68.5 | -2.6 to +0.7 |
| `standin-slow-disk` | 119.3 | -3.3 to +2.0 | | |
| `standin-slow-node` | 130.9 | +2.2 to **+13.1** | 134.5 | +0.8 to +6.0 |
| `standin-destroy` | 166.1 | -5.4 to +2.7 | | |
| `unthrottled` | 13.8 | **-35.0** to **+13.4** | | |

In both runs, each scenario with a slow disk or node had exactly one straggler, and at most one offload. No other had a straggler, and only `restart-40`,
whose second round has unequal ranges, had offloads. In `unthrottled`, 24 directories share one virtual disk, and the job is only
14 heartbeats long; the cause of its error was not looked for.

**The target is missed when a round rebuilds its input.** The forecast is then too early until it has measured that scan, which the
model underestimates on six nodes: 45 s for about 32. With `--input-mb 90` it took 63 s, and the errors were -20% to -23%; with 200 they were -13%. The cure
belongs in the model. The miss of `history` was not investigated; at 90 MB it had -3.4% to +0.8%. `tenth` has not run.

[forecast-pace.md](forecast-pace.md) has the causes of these misses, their cures, and the current figures.

## Queue, waits and preemption

Every job is predicted at submission, not only one with a deadline, because the jobs behind it need the figure. `generate`,
`verify` and `export` count passes over the disks. `repair`, `import` and `calibrate` have no model, so the jobs behind them show
a lower bound. Only a wait for input puts a deadline at risk by itself: an automatic repair ahead would otherwise page someone.

Preemption could keep a sort's finished ranges, or pause its tasks. Paused tasks hold all memory, and a round has no finished range
until its end, so the job starts again under a new dataset ID, as other jobs do after a failover. That also frees its space. A `put`
keeps its upload. Preempting only when the forecast says that the deadline needs it was rejected: it would spend the slack that
a fault may need. A job in its commit is not preempted. This replaced the cancellation of automatic repairs.

## False alarms

`make demo` named stragglers in three of three runs, because a worker's rate estimate covers 0.2 s. A resource must now be 70%
busy, and slow for five samples in a row: none in three runs. The intervals are stored with the job, as is its chart every five
seconds or 2% of its time, so a failover loses no more than that.

Healthy members were told to offload before any fault in three replicated runs at 70 MB, probably because progress moves in requests of about a
second, and the threshold was 2 s. In at least one, such a member then wrote to the worker that was lost, and its range was redone too.
Waiting for the lag to persist would delay real offloads. A member must now also have 4% more records per disk rate than the median.
