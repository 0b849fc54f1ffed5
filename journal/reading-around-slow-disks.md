# Reading around a slow disk

## The problem

Every merge needs records from every disk. With parity input, release 0.3.0 had no other way to get a disk's records than to read them
from it, so on `ratio` with 32 nodes one disk at a third of its rate cost 1.57 x the healthy time H, and one at a tenth 3.8 x. Stealing
helped only with replicas. A dead disk or one corrupt block made its whole worker leave the round.

## The design

The owner of a file *fetches* the chunks that its disk would deliver late. It stays the only sender, so markers, tallies and the proof do
not know about it.

| Question | Options | Choice |
| --- | --- | --- |
| Who rebuilds? | The owner; other members | Others. Replacing a 5 MB/s disk takes 70 MB/s of columns, and the link has 31. They are chosen in turn among the holders of the row, which saves one transfer and keeps the new connections within the rings |
| Who knows the parity groups? | Every member from its spec; all helpers on demand; the owner on demand | The owner, on demand. By calculation the groups of a member's own files are 100 to 300 KB on 400 nodes, or up to 120 MB for the coordinator at the start of every healthy sort. Each request carries its one group, about 2 KB, so helpers keep no state |
| Who decides? | The coordinator; the owner | The owner, from its own rate every 0.1 s. A heartbeat and a tick would add 1 to 2 s, in which all merges stand still. The coordinator supplies only what the owner cannot know: the typical rate, the slow disks, and how long an average disk needs for a step |
| How much? | A fixed part, 1 - rate / typical; a time budget per step | The budget. In a step a typical disk also writes, so a disk at a third of its rate can do about half of its second reads, not a third |
| Which memory? | A new reserve; the existing one for rebuilding | The existing one. Most of it is now left free in the arena, where a helper borrows it for columns and an owner takes it for fetched chunks. Nobody is both. Input with replicas gets a new reserve of half that size |

**The budget for rebuilding** is one number. With c data columns, a disk may be replaced if it is slow compared with the disk at the
quantile 1 / c of all rates. I first wanted to grant the slowest D / c of D disks. If a quarter of the disks are equally slow, that
rebuilds some of them, loads the rest, and gains nothing. With the quantile, nothing is rebuilt then.

**Stealing is deleted.** A thief sent the chunk itself, which saved one network transfer, but needed its own rules for markers,
steps and lost thieves. Fetching from a replica covers its two uses: slow disks, and the end of an uneven first pass.

**A corrupt block** is found while its chunk is being partitioned, because checksums are verified in the cache. The records before it
have been sent by then. So the chunk is divided there, and only the rest is fetched.

**Second reads** are divided by the coordinator so that all members need the same time for them and their output. A local rule, such as
a weight of rate / typical, would need no message. But its sum is wrong whenever the typical rate is stale, and all members would
then spill.

## What went wrong

- **A fetch had no way back.** When all disks slowed at once, healthy members fetched for a second, until the advice arrived. One of them
  chose the replica on the hung disk, and waited for ever. A fetch now gives up once its own disk no longer counts as slower.
- **Helpers queued behind a hung column.** Each request carried the owner's list of slow disks, so abandoned requests with an old list
  each held a helper's thread for 5 s. A sample took 43 s. Helpers now use their own, newer list.
- **Reads for peers pinned the memory of a merge.** They are not cancelled, so on a hung disk they kept borrowed buffers until the I/O timeout.
  They now fail when their disk is stalled.
- **A hung disk looked fast.** Its rate fell as (0.05 s x rate) / time. With a calibration of 1 GB/s beside disks that really gave
  2 MB/s, that took 35 s to count as slow.
- **The sample did not reveal a slow disk,** because its reads are too small for the rate estimator. At a tenth of the rate the sample took 3.1 s instead
  of 0.7 s. A disk at a hundredth was found sooner, in 1.0 s, because a single read was long overdue.
- **A sample waited for a hung disk whose replica counted as slow too.** Only an overdue read of the scan overrode that, and a disk with
  only presorted files has none yet. The owner now also compares the two disks' ranks in the list of slow disks.
- **The fallback of a fetch could hang too.** In about one of 30 test runs, a fetch gave up and waited for its own hung disk. That read now has
  a timeout, which doubles, and then the chunk is fetched again.
- **I removed the rule that a rebuilder borrows only after the run store has its memory,** because columns seemed short-lived. A round that
  rebuilds a whole worker could then deadlock at its start, and the rule is back.

## Offload

With one of four disks gone, a member has 29% too much to write. The [earlier controller](offload-by-progress.md) acted only on lag that
had already happened: for a disk that slowed at 20 s it began at 48 s, and the sort took 74.1 s. Predicting the lag from the current rates gave
72.6 s. For members without a slow disk, the disk time so far must confirm the prediction, which keeps the old guard against noise.

An offload used to grow only. With rates as its trigger that would be wrong on 1,600 real disks, of which some are always slow for a
second. It now starts after the lag has lasted for 2.5% of the remaining merge, and follows the lag down again. Its changes are no longer
committed.


Two runs showed that lag alone is no reason to offload. With one-copy input and a slow disk, all merges wait for that disk, and 30 of 32
members offloaded to each other: 111.9 s, and 105.3 s once a member's disks had to be busy. With replicated output and no fault, offloading
cost 89.6 s against 85.2 s. A member must now also have 4% more work for its rate than the median.

## Runs on a slow disk

A run has no second source. On `standin`, a disk that slowed tenfold at 60 s held some of its worker's runs. The worker now compares
the time to read them with the time of another round. At first it then failed its task, which truncated the round for all: 189.7 s. It now
abandons only its ranges and keeps sending its input. That was no faster on six nodes, 204 and 208 s, because the recovery round took 48 s and encoding
parity again 37 to 40 s. I kept it because the recovery of one range shrinks with the cluster, and that of a truncated round does not.

## Work before the commit

Rebuilding, replicating and encoding chose the disk with the least data. After a sort that is the slow disk. They now avoid slow disks as
targets, and a rebuild skips them as sources. With replicated output, that took the copying before the commit from 25.7 s to 3.0 s.

## Spread rates: a miss

With all rates spread by 25%, the target was 1.08 H, or 72.1 s. Dividing the second reads by spare time and tuning the offload took the sort from 79.0 s to
75.5 s, or 1.13 H. The merge is as fast as a healthy one. The first pass takes 28.3 s instead of 21.4 s, because all disks hold the same input.

| Experiment | Seconds | Why it is not used |
| --- | --- | --- |
| Rebuild from parity for every disk below 87% of the median rate | 85.9 | Fetching 0.5 GB took 3.7 GB of columns, and the first pass took 37.7 s |
| Spill while waiting for the slowest disk, and read less again: 1.8 GB and 3.2 GB of 12.8 | 73.7, 74.1 | It gains 2% and still misses. It also puts runs on every disk, so a disk that slows later costs another round |

The remedy seemed to be to place the input by the disks' rates when it is written. [A later change](spread-disk-rates.md) met the target without that.

## Measurements

[The figures of 0.5.0](performance-0.5.0.md#slow-disks) have the table. Each figure is one verified run, and they come from several builds of this day.
Release 0.3.0 took 67.4 and 67.6 s without a fault, and 49.3 s for the merge into a history.

Rates that were left over from unthrottled work made a healthy sort take 71.9 s. After the fix, it takes 67.1 and 68.0 s.

Two nights of `fortieth` ran on 32 one-core machines, with spread rates, two slow disks and one machine down. I cancelled the first: an automatic
repair ran beside it, and a worker whose virtual machine lost 22% of its CPU time was removed as slow. The second was verified after 542 s: 8.5 s
for the sample, 199 s for the first pass, 262 s for the merge and 69 s for rebuilding. A worker used 0.11 cores and 1.58 GB. The first pass lost
35 s because the shares of the lost machine waited for the buffers of the ordinary scan, so they now have their own.
