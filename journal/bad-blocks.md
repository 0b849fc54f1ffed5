# A bad block costs its row

**Problem.** Release 0.3.0 knew only whole replicas as good or bad, and learned of a bad one only when a task failed. Three faults followed:

- `get` read around a flipped byte. The worker remembered it, but no message carried that to the coordinator, so `SURVIVES` stayed 2.
- `repair --scrub` found three flipped bytes in three rows of one group. The group then had three erased columns, and the dataset was `unavailable`,
  although `get` could still read all of it.
- A parity holder computed the checksums of whatever arrived. A unit that changed in memory after the merge got wrong parity with valid checksums.

## Where damage is kept

| Option | Verdict |
| --- | --- |
| In the manifest | Survives restarts, but each bad block would rewrite a manifest of megabytes, and a restored backup would have stale marks. Not built |
| In a file beside the data | Writes to a disk that has just shown a fault, and needs a stored format. Not built |
| In the worker's memory, sent with heartbeats and registrations | Chosen. A new leader learns it from the workers |

The price is that a worker that restarts within `repair_delay` forgets the damage until the next read. `DamageLog` keeps byte ranges, because a bad
sector fails a whole request, and a bad checksum file has no position. Beyond 256 ranges in a file it joins the closest two.

## What a damaged replica is good for

The first idea was to keep it *usable*, and to let every reader fail over block by block. A sort's scanner and `verify` have no parity sources for the
files that they hold, so each of them would have needed new code. Instead a damaged replica stays unusable for all planners, which already know how to
rebuild a whole file, and only two things change:

- `Protection` counts it as an erasure in the rows with a bad block, and as present in the others. Only groups with a damaged file are evaluated by row.
- `PieceRebuild` reads the piece's own replica as its last resort. Without that, a row with a worker down and another file's bad block would have
  three erasures, although the piece itself is intact.

So one bad block makes repair read 14 times its file instead of 14 units. On the firm's machines that is about 20 s of one link, by calculation, for a rare event.

Replicas had the same fault: two copies with one bad block each were `unavailable`. Repair now copies from both. A reader takes each request of up to
4 MiB from one replica, so two bad blocks that are closer than that count as the same one. Jobs other than repair still refuse such a file until it is repaired.

Repair starts after `repair_delay`, as for any other degraded dataset. A second trigger would save 30 s of exposure for a single row.

## The merge's checksums

Sending each cell's CRC would take 4 bytes per 16 KiB in the request header, up to 8 KiB. The request has one CRC of those CRCs instead. The holder
computes the cells' CRCs while it encodes, as it did before, and compares afterwards. On a mismatch it adds the unit a second time, which removes it from
the row, and refuses it. So a healthy holder makes no further pass over the data. The sender tries the other holders. If its own buffer has changed, all
refuse, the step before the commit reads the unit from the disk, and that read fails its checksum.

Storing the merge's CRCs without comparing would have saved the holder its CRC pass. But the damage would then stay hidden until a rebuild needed that row.

## Tests

On de27841 five of the six cases of `test_corruption.py` fail. The sixth has three bad blocks in one row, and checks that this is still `unavailable`.
