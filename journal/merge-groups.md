# Merge groups

## The problem

In a direct sort each worker's runs depend on every chunk of the input. [One recovery rule](one-recovery-rule.md) made every fault
simple, but each costs a scan: 312 s at 100 TB on 400 machines, and a restart every 18 s on 16 workers never ends. The
[manual](../docs/merge-groups.md) describes the result. This entry has the choices.

## Slices come from ordinals

The first plan was "every 100th extent of one disk". That ties a slice to a file on a disk, and the identity is lost when the file is
rebuilt, repaired, fetched from a replica or read by another worker. A slice is instead a function of the ordinal, which every page carries
anyway. The price is that one slice can have several senders, so no sender knows when a piece is complete.

Completeness is therefore *counted*. The last page that a chunk sends to a holder has the chunk's tally and the number of records sent. The
holder adds them up, and a piece is complete when the tallies cover the slice and the counts agree. That needs no order between pages, no
acknowledgement and no change to the exchange. The same tallies are the proof that each group has seen the whole input once.

All disks scan their slices in one pseudo-random order. Otherwise a slice on two disks would be complete only at the end of the round, and a
truncated round would keep little.

A slice first had four extents, 61 extents apart, to spread ordered input over more holders. On 400 machines with
[a restart every minute](grouped-nights-on-400-machines.md#the-third-night-a-restart-every-minute), truncated rounds then kept only 50 to 65% of what they had scanned. A slice
spanned several files and parity rings, and often two workers, so it waited for whichever was scanned last. A slice is now consecutive, and there are twice
as many. 24 emulated workers sort the distribution `sorted` with groups in 89.0 s with either layout (one run each).

## A task owns the store

Buckets outlive rounds, so a round cannot own them. A separate long-running task on each worker does. That reuses what tasks already have:
cancellation, reports after a failover, and release when the leader no longer lists them. The store has a random ID, the task's, and
the catalog lists for each store the rounds whose pieces count. A worker deletes all other rounds, so there is no message that drops pieces.

## Two levels of buckets

The first plan had 48 buckets for each of 50 members, and spilled the largest first. With 2,400 buckets, a spill is small, and a merge step
needs 50 of them from every holder, each with a seek. The store instead scatters by *step* only, and orders a full segment by member before it is
written. A step then reads whole segments, and a recovery can still read one member's part of each.

Spilling when memory is full would leave the disks idle at first and overloaded later, and would keep the wrong steps in memory. The store knows its
expected size, so it spills at an even rate from the start, and equally from all steps.

## One exchange for each group

A merge round is one round for the coordinator, but each member connects only to its group. Steps then advance in each group by themselves, and a page
can be eight times as large in the same memory.

After a loss, ranges move between members, and a range is no longer a whole number of aligned buckets. The schedule keeps each bucket in its original step where it can,
so that holders still read each segment once.

## Measurements

Emulated disks and links, an `-O1` build on a loaded machine, single runs of `bench/scenario_benchmark.py`, all verified.

| Case | Release 0.5.0 | Groups |
| --- | --- | --- |
| 16 workers, a restart every 18 s | Fails after 16 rounds | 231 s, of which 56 s encode parity before the commit |
| 50 workers, 3.9 times the memory, healthy | 167 s | 199 s |
| The same, with a machine destroyed at 140 s | 237 s | 245 s |
| 64 workers in 8 racks, 3.9 times the memory, a machine destroyed at 90 s | Not run | 153 s; the uplinks' limit is 76 s |

So groups do not yet beat the direct exchange on 50 workers. The 46 s that the loss adds there are the failure timeout of 10 s, 5 s for the changes of rounds and the
distribution, about 17 s in which the merge [seeks more](disk-slowdowns-in-groups.md#what-is-left) and redoes the lost range, and 11 s of encoding before the commit.

The encoding is that large because a lost member's output of the whole round is abandoned, which takes one column from every parity row that has a unit of it. Two cures
are untried. Encoding could run beside the recovery rounds, in which the other groups are idle. Or members could report each finished segment, so that a restart
abandons only the last one.

## Failures and wrong guesses

- **The merge needs an order among grants.** The first run on 50 workers took 243 s, with 151 s in the merge. A receiver that lagged gave its pages
  in turn to all senders, most of which were a step ahead. It filled with records that it could not merge, spilled runs, and lagged more. Grants now go to the
  earliest step first, which gave the 199 s.
- **A round may not end while the job waits for its workers.** The simulation found an internal error when a round ended after a failover, before all
  workers had registered again.
- **Balancing moved ranges for nothing.** With exact bucket counts, the schedule moved a few records to even out the members, and the output had more partitions than
  workers. A move now has to save a minimum time.
- **A sort that had buckets was bound to groups.** A second reader, a model, made three such sorts fail that 0.5.0 finishes: one lacked the space for new buckets after the loss of a rack,
  and two lacked memory on one worker. Such a sort now continues directly. Its 290 sorts of random shapes and 36 fault runs found no wrong output.
- **The limit of 16 rounds counted rounds with progress.** With cheap faults, many rounds are normal. Now only rounds count that take less than 1% off the remaining work.
