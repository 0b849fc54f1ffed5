# Why the forecast was more than 10% wrong

All figures are measured under emulation on a busy machine with 32 cores, one run each. An error is the range over all counted samples.

```sh
bench/forecast_benchmark.py SCENARIO... --nodes 6 --input-mb 210 --parallel 8 --trace-directory DIR
```

## The problem

[One-time-model](one-time-model.md) left three misses, which 63dadce repeated:

| Scenario | Seconds | Error, % | Hypothesis | Verdict |
| --- | --- | --- | --- | --- |
| `slow-disk-22` | 80.5 | -2.3 to +12.2 | The slow member is charged for too much output | Wrong, it was the pace |
| `parity-destroy-6` | 136.4 | -11.2 to +3.1 | The model of rebuilding is too optimistic on six small nodes | In part. It was so on 10 and 16 nodes too |
| `parity-destroy-44` | 147.0 | -3.9 to +7.6 | The pace of the rebuilding is applied to the faster rest of the scan | Right |

A temporary build logged the inputs and terms of every estimate. Its traces also showed that the benchmark had no scenario with one slow link, where
the forecast was 52 s for a sort of 157 s.

## Causes

| Cause | Evidence | Cure |
| --- | --- | --- |
| The test for a lagging disk included the final output on both sides, which diluted the ratio to about 1.5 | Only 5 of 58 sampled ticks of the merge had a laggard. The waits raised the pace to 1.88, which then multiplied the final output | Compare only the part with second reads. In a replay that gives 38 of 58 ticks, and none in five other traces |
| The backlogs omit the shares of lost input, and their cost was spread over all first reads | The scan's estimate began at 32 s where the planner had 40 s. The pace rose to 1.9, and fell once the shares were done | Rebuilding is the seventh activity of the time model, and members report what is left of it. The exception for the pace of a rebuilding scan is deleted |
| The model let rebuilt records be withheld, but they never are | The merge's estimate grew by 3 s during the scan, with the spills | `RoundWork` applies the schedule only to the other records |
| A piece was assumed to have half of its k columns in flight | See the next table | It has k divided by the k-th harmonic number, as for exponential response times |
| A slow link was charged on the progress of a mean member, or was unknown if its worker stayed in the round | The healthy scans counted as its progress. A worker that stayed was ignored in the merge's estimate | The link's remaining bytes, from its counter, bound both passes like those of a slow disk |

| Nodes | k | Busy time of the busiest node's disks | Former model | Model | Their read rate, relative to a scan |
| --- | --- | --- | --- | --- | --- |
| 6 | 4 | 0.62, 0.63, 0.69 | 0.73 | 0.68 | 0.58, 0.58, 0.64 |
| 10 | 8 | 0.75 | 0.83 | 0.76 | 0.70 |
| 16 | 14 | 0.81 | 0.89 | 0.82 | 0.76 |

I chose that formula with these measurements in view. The projection for a lost machine among 400 rose by 0.5 s.

## Three attempts for a slow link

| Attempt | Result |
| --- | --- |
| Charge the planner's time for a slow sender on the member that has most left to scan | It does nothing for a worker that keeps its range, which the new scenario turned out to have: -43.0 to +20.5% |
| Also raise the round's costs to the measured rate of a marked link | That case: -4.4 to +3.2% on 6 nodes, and -8.6 to +2.1% on 24. A worker that only sends: -16.6 to +30.5%, because its first chunks withhold nothing, so that its reads begin slowly |
| Replace both by the bytes that the link has still to send | Kept, see below |

Under TCP, the rate of the capped link varied from 2.2 to 3.9 MB/s between windows of 3 s, so the forecast uses a window of 120 s. The last attempt was measured only with emulated links.

## Results

The three cures for rebuilding were measured only together. The rows without a slow link precede the last two attempts above, or the last one.

| Scenario | Nodes | Before: error, % | After: seconds | Error, % |
| --- | --- | --- | --- | --- |
| `slow-disk-22` | 6 | -1.2 to **+12.2** | 81.6 | -1.8 to +4.6 |
| | 10 | | 82.8 | -2.3 to +4.4 |
| `parity-destroy-6` | 6 | **-15.1** to +3.0 | 141.2 | -8.9 to 0.0 |
| | 10 | **-12.4** to 0.0 | 114.7 | -6.3 to +0.1 |
| | 16 | **-11.7** to -0.1 | 106.5 | -7.8 to -0.4 |
| | 32 | -9.0 to -0.6 | Not repeated | |
| `parity-destroy-31` | 6 | -4.4 to **+12.3** | 156.2 | -5.3 to +4.4 |
| `parity-destroy-44` | 6 | -6.2 to +9.2 | 155.1 | -2.8 to +3.0 |
| `parity-destroy-62` | 6 | -9.6 to +6.4 | 141.6 | -4.8 to -0.1 |
| `slow-node-10` | 6 | -8.3 to +4.6 | 95.5 | -9.3 to +4.1 |
| `slow-disk-replicated` | 6 | | 63.9 | -1.5 to +0.4 |
| `slow-link`, where all links are slow | 6 | | 65.1 | -4.3 to +3.4 |
| `history` | 6 | | 45.5 | -0.9 to +9.4 |
| `slow-link-stays` | 10 | **-43.0** to **+20.5** on 6 nodes | 144.2 | -4.2 to +1.5 |
| `slow-link-only-sends` | 10 | Down to **-67** on 32 nodes with real links | 157.9 | -5.4 to +9.4 |
| `slow-link-leaves` | 10 | | 106.1 | -6.1 to -0.1 |

## What is left

- A scan that rebuilds one ring still takes up to 7 s longer than predicted, apparently because the members finish their shares at different times. Its sample takes 2.6 s instead of 0.6 s.
- The restoration of parity is predicted as 7.7 s for the whole output. It took 2.2, 4.7 and 9.4 s, the longer the more had been finished before the loss.
- `slow-node-10` is closest to the limit during its scan. Its merge then takes 48 s instead of 42 s.
- `history` has its error for a moment at the end of its scan of 4 s.
- The amounts of the merge are divided by the number of members, including one that has no range. That understates them by one part in that number.
- A slow processor that stays in the round is known only through the pace, and has no scenario.
