# A saturated member paces its group

## The problem

In the longest merge round of the [first night with groups](grouped-nights-on-400-machines.md), the eight racks wrote 440,
405, 395, 400, 450, 390, 360 and 435 MB/s. The slowest three had idle disks (77% busy), and each had a machine whose one core
was 90 to 98% busy, half of it with time that its host had taken. The median machine was 48% busy, mostly with its network
tunnel. A group advances through its steps together, with about one step of slack, so such a member sets the pace of 50.
One rack fell 20% behind, which would be 140 s at 100 TB.

The detector of slow members did not act. It wants a processor below two thirds of the needed speed for most of the time,
and its cure, removal, loses the member's buckets and rebuilds its input through the uplinks.

Of 400 machines, about 15 were over 88% busy for minutes of the merge, and 6 were saturated. Only half of those six had been
busy during the distribution.

## Options

| Option | Result |
| --- | --- |
| More steps of slack | Rejected by reasoning. The episodes last minutes, and a step takes 3 to 7 s. The memory comes from the buckets |
| Let holders skip a late receiver within the round | Not built. It needs no change of rounds, but a new state in the exchange, and the skipped ranges need a further round anyway |
| Weight ranges by measured CPU speed | Rejected. The speed changes by the minute, and each range that leaves the stored steps costs seeks |
| **Take the range from the member, and keep it as a holder** | Chosen. By the bytes that it moves, that halves its load. It costs its group 1/49, and reuses the rule for late members |

## The rule

While a member's processor is saturated, and has twice the run queue of the median one, it is charged with the time that its group loses against the fastest group, as far as
the median member's disks are idle, and less what the others would need for its range. The round ends once that has reached the
cost of a change of rounds, if the rest of the round would lose twice as much again. In each group the member with the highest
charge then loses its range, so one change serves several, until 6% of a group have none. A round that ends for another reason
applies the charges at the price of one moved range's seeks, 5 s. Nobody is charged while the group has less than 15% of the rate, because it then waits for a fault.

**The first version did harm.** It had no condition on the disks, and took the range from every member that was saturated for a
fifth of any distribution round. In the night of 100 TB it blamed 16 workers before the merge. Their moved ranges cost seeks on disks that were the
limit already, which slowed the groups. For that it blamed further members, without any bound, and ended five merge rounds.

## The rule against the recorded nights

The present rule took 14 ranges in the [fifth night](grouped-nights-on-400-machines.md#the-fifth-night-40-tb-in-750-s), for little gain, and none in the sixth, although three groups were slow.
The following figures come from the hosts' counters and the status of the first two nights.

| Question | Answer | Consequence |
| --- | --- | --- |
| Does the distribution predict the merge? | At 100 TB, two machines were over 88% busy for most of the first distribution round, and for 40% of the second. None of the eight that were so busy in a merge round had been before. At 40 TB, one of the three that paced a group had been | The prediction is deleted. It cost a group 13 s for certain |
| Would the rule have ended a round at 100 TB? | No. The median member's disks were at least 87% busy in all but one interval of 25 s within a round, and mostly 97%. The largest charge would have been about 6 s, where 12.5 are needed | The condition uses the median. The mean was as low as 84%, because of the members without a range |
| Is the rule needed at all? | At 40 TB, episodes lasted 200 to 600 s, and three groups lost 10 to 20% with disks that were 77% busy | It stays. It acts after about 70 s of such an episode |
| Whom did the lost machine's round blame? | Nine members, among them one in the group that stood still for 10 s | A group that stands still charges nobody |

## The gain

One run each, side by side, with emulated disks: `bench/scenario_benchmark.py --nodes 24 --input-mb 200 --memory-mb 120
--disk-mb 1.393 --sort-options "--key 0:10 --exchange grouped" --fault slow-cpu:cores=0.05@75`. The sort took **175 s instead
of 192**; 150 were predicted without the fault. With half that quota, the older rule removes the member, and 32 workers took 179 s.
