# Why the forecast ran out before the end

All figures are measured under emulation on a busy machine with 32 cores, one run each, with
`bench/scenario_benchmark.py` and the status polled every 2 s. X4 stands for `--input-mb 117 --memory-mb 90`. A pair such
as 20/52 is the forecast and the true remaining time, in seconds.

## The problem

On 400 machines the forecast said "20 s left" two minutes before the end. Sixteen workers show the same:

| Case | Before | After |
| --- | --- | --- |
| X4, `destroy@76`: in the second scan | 20/52 | 44/54 |
| At the start of the encoding | 0/23 | 22/25 |
| X4, `slow-node:factor=10@50`: once the ranges are abandoned | 27/139 | 48/138 |
| Once half have ended the second scan | 13/54 | 45/53 |
| In the last sync | 0/13 | 10/12 |

## Causes

| Cause | Cure | Its own gain |
| --- | --- | --- |
| The restoration was taken for two passes over the lost worker's data. But each row that lost a unit is read again, which is 16 times that data | Count the rows of the lost worker's rings, the missing files, and the links and uplinks | The first two rows. It predicts 24 s for an encoding of 28 s |
| Nothing followed the restoration once it ran | Its recent rate, but no less than the prediction's unfinished share | An encoding on disks that turn five times slower is followed, which a test checks |
| A member that abandons its ranges makes another round necessary, without a truncation | Count that round at once | The third row |
| A slow worker was known only by its disks' rates, and others were assumed to take over its reads | Its own recent rate bounds the pass | The fourth row |
| A member in its sync had no work left | Heartbeats report the queued writes of each disk | The fifth row |

The rounds of merge groups use the same stragglers and restoration.

## What failed

| Attempt | Result |
| --- | --- |
| Use a member's own rate whenever it is 1.5 times behind the median | Behind full uplinks, with rebuilt input, the forecast rose to 296/83. A member that is behind catches up when the others finish. Its rate now counts once half have finished, or if its CPU is saturated, and that case stayed within 16% during the scan |
| Leave the time in which a member is blocked on others out of its rate | A sender with a starved CPU is blocked on its own network thread. With 57 s for a true 154 s, the forecast missed it. In wall time, it is 77 s for a scan of 53 s and a healthy merge of 24 s |
| Replace the restoration's prediction by its mean rate, from a fifth of its progress on | Behind full uplinks it said 8/28, apparently because the first progress only fills buffers. The final rule gave 13/22 in a similar run |

## What is left

- The next round is predicted without the slowness of a worker that stays in it. In the slow-node case that round takes
  87 s instead of 30, which is most of the error in the third row.
- While one starved CPU paces the second reads, the pace is also applied to the final output: first 22/52, later 77/31.
- The encoding's progress counts sent bytes, and seems to end before its accumulators do. Behind full uplinks that gave 4/14.
- Until a loss is detected, the forecast runs down as if there were none.
