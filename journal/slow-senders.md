# Who leaves a distribution, and whose input is rebuilt

## The problem

The distribution of the [second night of 100 TB](grouped-nights-on-400-machines.md) took 970 s instead of 640. Two of its rounds
were ended for machines whose one core was starved by their host. These figures are from that run's status, sampled every 25 s.

| Decision | What it gained | What it cost |
| --- | --- | --- |
| worker-138 left at 171 s, with "18% of the speed that it needs" | Nothing: the uplinks had been 94% full, and the round was on its predicted pace | 24.5% of the input had been scanned and 17% was complete, which is 45 s. The incomplete pieces were read in the merge too. 4 GB were rebuilt, and its group merged with one member less |
| worker-254 left at 729 s | Nothing: it had finished its scan | Another scan of its 2% of the slices, and one member less |
| worker-138 was planned to send 24% of its input | | It sent that at 8 MB/s, where the median worker had 9.6, and then was idle for 390 s |
| worker-126 had been marked in an earlier sort, and recovered 3 s after the submission | | Without a mark it had no rate to plan with, so it sent nothing: 6 GB were rebuilt from 87 GB of reads |
| worker-355 lost its buckets at 917 s, when its starved processor made its disks seem slow | | Half of the fourth round's scan |
| The tail began only when at most two members were sending | | From 857 to 917 s, about five senders worked alone |

The decision assumed that a processor with a fifth of the needed speed slows the whole round to a fifth. But a sender has
pages for only a few holders at a time, the others take over its share of the uplinks, and the episodes end.

**A wrong guess:** the 184 GB of "shared reads" were no further traffic. They are the columns of the rebuild, which their owners
scan while they serve them, so they save reads. But those files are scanned out of the order of the slices, which is why so many slices were incomplete.

## Changes

The gains are calculated from the table above. The simulation tests the logic.

| Change | Gain by itself |
| --- | --- |
| A processor is marked only once the members that depend on it have been idle for as long as ending the round costs | About 90 s. A processor that stays slow costs at most twice as much as its removal at once |
| An avoided worker that has recovered sends all of its input | 76 GB through the uplinks, or 19 s |
| In a large cluster, so does one with a marked processor | 12 s if it keeps up. Otherwise its rest is rebuilt after the others have ended, for one more change of rounds |
| Slower disks end a distribution round only at a price that includes its incomplete slices | A starved processor slows the emulated disks too, so that rule would have ended the round instead |
| Disks that are slow together lose their buckets after 26 s instead of 5 | About 60 s for each such episode in a merge round |
| The tail begins when a sixteenth of the members are sending, and up to four are relieved, with the sum of their rebuilds as the price | Up to 35 s |
| The price of a takeover uses the planned rate, if some member has reached it | About 40 s in a later night of 40 TB. Two senders worked alone for 50 s, because the others' mean rate had decayed to 1.2 MB/s while they were idle |

The delay applies to the mark and not only to the removal, because the next round avoids a marked worker, which loses its buckets.
Links keep the old rule: a probe confirms them, and they rarely recover. That left a gap. In the compressed night, the blame for a starved machine moved
from its processor to its link, which inherited the evidence and failed its probe. The round ended at 95% of its scan, on full uplinks, which cost about 45 s.
A worker whose processor has been blamed now needs the delay for its link too.

The price of the incomplete slices is calculated for slices of consecutive records: 1.5% of a scan, and 4% during a rebuild.

## What waiting costs

Single verified runs of `bench/scenario_benchmark.py --input-mb 117 --memory-mb 90 --racks 2 --sort-options "--key 0:10 --exchange grouped"`,
on 16 workers with emulated disks and links, `-O1`, at a load of 22 on 32 cores. The planner predicts 91 s.

| `--fault slow-cpu:worker=5,cores=0.012` | Before (e9b9c269) | After (9d47d86b) |
| --- | --- | --- |
| From 12 to 22 s | 137.1 s, with a removal | 102.6 s, without one |
| From 12 s to the end | 142.0 s, with a removal at 21 s | **174.3 s**, with a removal at 35 s |

In the second case the others' disks stayed over 90% busy until 27 s, so the wait itself cost little. But the second distribution was
no shorter, and the group of seven merged for 91 s instead of 71, with a third more seeks. Groups are chosen by default only for large clusters, where a
member is a fiftieth of its group.

With one group and `--fault slow-node@60`, disks that all turn 4 times slower gave 118.8 s before and 122.0 s after (2adc7287), and 10 times slower 125.4 and 126.5 s.

## Options that were not built

- **A removed worker keeps its pieces.** That saves a fiftieth of the scan so far, at most 13 s, but its group's merge would depend on the slow part.
- **A marked processor sends everything in small clusters too.** There a rebuild beside the scan shares its reads, and one after the scan costs nearly another scan.
- **Adding up the columns inside each rack** would halve a rebuild's bytes on the uplinks, but needs a further hop.

## What is left


- A late sender's input is rebuilt in the job's later distribution rounds too, which scan about 2% each.
