# What a fault costs merge groups on 400 machines

## The problem

The first night of 40 TB with merge groups took 907 s, against 522 predicted (commit ab9eb25a; 400 virtual machines with
emulated disks and links, and a fortieth of the data). These figures of that one run concern the recovery:

| Observation | Figure |
| --- | --- |
| From the truncation of a merge round to its end | 8 to 16 s, of which the merges drained for 6 to 9 s |
| Between two rounds, with finished output | 1.8 to 5.1 s, and up to 1.7 s more from the members' capacities to their ranges |
| The price of a change of rounds in the model | 2.5 s, so noise ended two rounds |
| A disk that had been slow for 100 s of the distribution | Was given up 3 s into the merge, for two more changes and 18 s |
| Seeks per worker in 153 s of the merge | 1,000 to 1,300 in three racks, 6,400 in the rack that had lost two members |
| Output per worker in that time | 1.38 GB in the best rack, and 1.22 GB in that one, whose disks were 93% busy |
| Reservation for 100 GB of input | 326 GB, which did not fit the test machines at 100 TB |

## Changes

Only the rows with a measurement have one. The others were calculated, and are covered by tests of their logic.

| Change | Gain by itself |
| --- | --- |
| The merges stop when three quarters of one group have | The drain above. The faulty group stops first, and has the most left to do |
| Cohorts | A segment takes at most 2 reads after one lost range, and 4 after two, in the unit test with 50 members |
| No member takes a large share of a lost range, and no range moves while the disks have time to spare | Fewer members outside the cohorts |
| A slow disk is judged at the end of a distribution round | One merge round and its truncation |
| The finished output has its own catalog entry | About 1 s in three of the four or five commits of a fault |
| A change of rounds is priced at up to 12.5 s, and a slowdown must have cost that much | Neither of the two noisy rounds would have ended so early |
| Ordinals travel as differences | 5 of 106 bytes in a distribution round |
| Each disk gets the same part of every step | At most 2 segments of difference between steps, in the unit test |
| The reservation omits buckets in memory, and buckets after the loss of a rack | 579 GB instead of 816 for 250 GB, by `plan` |
| Buckets stay until the commit | A distribution, if output is lost in the steps before it |

**Cohorts.** A member merges in key order, so those above a lost range take their part of it first, and reach their own
buckets later. The old schedule kept all members in the stored steps if they differed by at most three, and otherwise
spread each over the steps by its own record counts. With four more buckets each, half of a group had an offset of its
own, and each split every segment. But a segment is ordered by key, so neighbors with the same offset are one read. The
schedule now finds the fewest such runs for each number of steps, and weighs them by the segments' size.

## Options that were not built

- **Losing only what lies on the slow disk.** Every segment has records of all of a holder's slices, so the scan stays
  the same. Slices by disk would quarter it, for about 5 s at full size, but need four times the open segments.
- **Reading that disk ahead.** At a tenth of its rate, its 52 GB take 2,600 s.
- **Moving a lost range to other groups.** Its records would cross the uplink that their parity crosses anyway.
- **Encoding in the distribution round.** It would overlap about 7 s, by calculation.
- **Letting the other groups merge on.** The faulty group is the critical path, unless faults hit different groups.

## Failures and wrong guesses

- **50 small workers do not show the cohorts' gain.** Their segments have 100 kB, so one more read adds 16% where it adds
  1% at full size. A first version with a fixed price chose cohorts there that cost more than they saved.
- **400 workers on one machine measured nothing.** The load exceeded 600, and healthy links were blamed.
- **The uneven bytes on a holder's disks were not the limit.** The fullest disk had 40% of the median holder's reads, but
  the output avoided it: it was 92% busy, against a mean of 85%.
- **Disks that were 30 times faster than the links still weighted the ranges.** In one loaded test run, a slow request gave
  a worker 13,000 records where its peer got 162,000, and the sort took 13 s instead of 10. Rates now count only up to four
  times the typical link's.

## What is left

- The faulty group still stands still for the failure timeout, and all groups for the distribution round.
- Finished output on a very slow disk is read from there if a later loss damages its parity rows. That can take 200 s at
  full size, for about one pair of faults in eight.
- A link with just over two thirds of the needed rate still paces its group.
