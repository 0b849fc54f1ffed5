# What limits the merge on 400 machines

## The problem

In the [night of 100 TB](grouped-nights-on-400-machines.md), the merge and the commit took 1,180 s, where about 720 s would meet
the target. All figures come from that one run: the status every 25 s, the workers' logs, and the hosts' counters.

## Where the time went

**The disks are the limit.** The median member's disks were 97 to 100% busy in every round. A healthy member has to read 5.5 GB and
to write 7.25 GB at 20 MB/s, which is 640 s, and the uplinks need 616 s. A merge without any event therefore takes about 680 s.

| Cause | Evidence | Cost |
| --- | --- | --- |
| Members without a range | Up to 14 in a group. The others write its range, and each of its buckets is one more read in each segment. Groups with 3 such members had 11 to 13 seeks each second, and one with 11 had 43 | About 13 s each for its group. The slowest group ended 170 s after the median |
| Incomplete pieces of truncated distribution rounds | The mean holder had 7.36 GB for 6.73. The first round had scanned 25% of the input and completed 17%, because the reads that serve a rebuild are scanned out of order | 30 s of reads |
| Records that have arrived when a round ends | Up to three steps, or 200 MB for each member, which the next round reads again | Up to 10 s of each change of rounds |
| Unequal columns of the parity | A row is as long as its longest column. The fastest member of a ring wrote 1.2 to 1.35 times the mean, which includes the members without a range | A fraction of 0.17 to 0.19 instead of 0.143 |
| The ends of layouts | Each round divided its rest into 16 layouts. Rounds with 20, 13, 6 and 4 rows in a layout stored 0.19, 0.21, 0.29 and 0.51 of their output as parity. The first three fit about 2.5 further rows for each layout. In the last, the groups also ended at different times | Most of the parity above 0.19 |
| The coordinator's processor | 13 s around the lost machine, and 13 s before the commit, while the workers were idle. It grew with the number of parity groups, from 2 s for a change of rounds to 6 s | |

Reads of buckets are large enough: a group whose ranges had not moved made 6.5 seeks each second, which is 1.3% of its disks' time.

## Changes

The gains are calculated from the figures above. None has been measured on 400 machines.

| Change | Gain by itself |
| --- | --- |
| [No range is taken on evidence from the distribution](pacing-members.md) | 13 s for each member of the slowest group that would have lost one |
| A later round keeps the segments' size: the last fifth of the output has 4 layouts instead of 16 | 85 MB of parity for each member, or 4 s, and a quarter of that round's files and groups |
| Each round has other rings | Rounds with the same members had the same first layouts, so the rows of a lost member lay on the same few peers. Those encode them again, and the busiest paces its group |
| The coordinator builds no index of the finished parity unless a finished file is unreachable, and lists the workers' files without copying it | In a profile with 400 local workers and 400,000 units, these parts took 1.1 s of the 4.6 s between six rounds |

## Options that were not built

- **More steps.** 160 instead of 96 would keep 84 MB more in memory, and discard less at a truncation. But a moved range would cost two thirds more seeks, and the members would have less slack.
- **Merging the records that have arrived before a round ends.** That takes 15 s, during which the faulty group, which ends last anyway, is idle.
- **32 layouts.** They would halve what the busiest peer encodes after a loss, which gains about 10 s, and cost 6 s in every night.

## The local night

`bench/night_benchmark.py --seed 31 --exchange grouped --mtu 60000 --queue-ms 300 --sender-queue-kb 130 --nodes 64 --racks 4 --destroy`
took 211 s where 83 were predicted, in one run before these changes. Four distribution rounds took 129 s of that. The slow link, with
0.8 MB/s and packets of 60 kB, stalled a connection in two rounds before its worker was evicted. The fourth round rebuilt the input of two workers,
and one source scanned 113 MB where the median worker scanned 19. Holders had up to 187 MB for 111, and the merge took 56 s in the
healthy groups and 79 s in the others. Groups of 16 with segments of 100 kB pay far more for a moved range than groups of 50 do.
