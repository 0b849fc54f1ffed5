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
- **I removed the rule that a rebuilder borrows only after the run store has its memory,** because columns seemed short-lived. A round that
  rebuilds a whole worker could then deadlock at its start, and the rule is back.

## Offload

With one of four disks gone, a member has 29% too much to write. The [earlier controller](offload-by-progress.md) acted only on lag that
had already happened: for a disk that slowed at 20 s it began at 48 s, and the sort took 74.1 s. Predicting the lag from the current rates gave
72.6 s. For members without a slow disk, the disk time so far must confirm the prediction, which keeps the old guard against noise.

An offload used to grow only. With rates as its trigger that would be wrong on 1,600 real disks, of which some are always slow for a
second. It now starts after the lag has lasted for 2.5% of the remaining merge, and follows the lag down again. Its changes are no longer
committed.

