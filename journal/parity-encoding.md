# Computing parity during the merge

## The problem

A second replica of the output costs 0.25 x T2. Reed-Solomon 14+2 writes a seventh of the output again, which is 0.036 x T2,
but only if the parity comes from the merge's buffers: reading the output back would cost as much as the replica. The
sums of a row need a unit from 14 merges at about the same time, in little memory. Rereading couples the same merges in
another way, by key fraction, so any rule of the form "wait for the others" can close a cycle.

## Rows are formed as units arrive

**Rejected on paper: rows by arithmetic, as in RAID-6.** It needs no table, but every member must supply its unit of each
row. A member with a 2% larger range is 2% of its bytes ahead at the same key, which is 2 GB at the firm; a slow node has a
third of a range; an offloaded stripe lies in the domain of another column. Each either blocks a merge, or makes a group
be read and encoded again (0.29 x T2 on 16 nodes, where one group is everything).

**Rejected on paper: striping the output over the machines, as QFS does.** One writer has whole rows, so nothing is
coupled. But consumers lose their local partition. The measurements below made it unnecessary.

**Kept: the holder puts each unit in the oldest open row that lacks its column, and the manifest lists the rows.** A lag
that stays constant costs nothing, and a difference in rate costs only space: a group is as long as its longest column. An
offloaded unit simply goes to the column of the disk that has it. The coordinator trusts none of this. Before the commit
it derives from the manifest which units would not survive one more lost domain, and has those read and sent through the
same sender and holder. That one step also serves `put`, `generate`, repair, and workers without memory for a holder.

- **Rotation.** Member i sends its k-th unit to holder i + k. Members in lockstep therefore never send to the same holder.
  The plain RAID-6 order would send 14 units to one link at once, and each sender would need several more stripe buffers.
- **When a full window waits.** Never waiting is best where disks limit the merge. But a merge that takes 20 ms runs
  whenever its process is scheduled, and its rows would have two or three units. A budget of waiting time per job would
  put a slow member on everybody's critical path. So a row is kept only while it is younger than 0.5 s and a missing
  column has sent something within 0.5 s. On `ratio` a window takes over 1 s to fill, so nothing should wait.
  Where the records leave memory unused, the window takes half of it, and usually covers the whole job.
- **A unit gets its row before its buffer.** Otherwise the units of fast members could take all receive buffers, and keep
  out the ones that complete the rows.
- **Units have their own connections.** A unit that waits blocks its connection. On the shared one it would block the
  write of Q that frees a row on its own sender, and around a ring that is a deadlock. This was found by reading.
- **The coordinator ends the encoding**, with one more task per worker. End markers between workers would need their own
  handling of lost members and cut links. It costs 0.1 s on `ratio`.

## Sizes

A parity write of u bytes costs a seek, and the holder's buffers displace records. The sum is smallest near
u = sqrt(node bytes x seek bytes / 120): 0.4 MB on `ratio`, 3.6 MB on `tenth`. A dataset is kept near two million units,
which gives 20 MB at the firm. The manifest of 2 TB on 1,000 workers has 13 MB, and that of 400 TB 45 MB, against 2.2 and
6.6 MB without the parity table.

- **A wrong guess: parity files per segment.** Each segment first had its own P and Q, on rotating disks. Every group ends
  with an incomplete row, and all were synced at the end: 0.153 parity bytes per byte and a sync of 1.05 s. With one ring,
  segments gain nothing from new groups, so they now share one, and data files are synced when their segment ends: 0.145
  and 0.61 s (one copy: 0.52 s).
- **A wrong guess: units aligned to 4 KiB.** 1,024 records of 100 bytes are 6.25 cells, padded to 7. Sixteen nodes with
  20 MB each needed 1.176 times the space. Small units are now whole cells less at most one record, at the price of a copy.

## Measurements

Measured under emulation, 16 `ratio` nodes on one heavily loaded 32-core machine, one run each
(`bench/sort_benchmark.py ratio --nodes 16 [--parity]`). The first pair is from before rereading.

| Output | Seconds | x T2 | Disk bytes per byte | Parity per byte | Seeks per disk | Link use | Core-s per GB | Peak RSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One copy, spilling | 70.2 | 0.836 | 3.188 | | 209 | 19% | 7.3 | 246 MiB |
| Parity, spilling, files per segment | 75.0 | 0.893 | 3.376 | 0.153 | 279 | 37% | 9.4 | 246 MiB |
| One copy | 62.3 | 0.742 | 2.841 | | 216 | 21% | 7.8 | 247 MiB |
| Parity | 67.1 | 0.799 | 3.020 | 0.145 | 269 | 41% | 9.7 | 247 MiB |

So parity costs 0.057 x T2 here, not 0.04. By the counters, 0.036 is the parity itself, 0.009 the records that the holder's
7.9 MB displace, and 0.005 seeks. The last two shrink with the node: the cost model gives the firm 355 s against 335 s
(0.040 x T2), and 467 s for two replicas. Holders of 15 and 11 units were built but not measured; they could gain 0.003.

- **Space on 400 nodes**, with 10 MB on each: 1.157, checksum files included.
- **A 4:1 oversubscribed network** (model only, the firm): 397 s for one copy, 666 s for two replicas, 689 s for parity.
  Every output byte crosses the network once more, and Q a second time, so there parity saves space but no time.

## A slow disk that holds a parity file

Stripes avoid a slow disk, but a parity file has a fourteenth of a node's output and stays where it is. A holder
therefore has a second group on other disks, which gets the rows while those are twice as fast. Only one alternative
exists, because the rate estimates are noisy and each group lists its files in the manifest.

`ratio`, 16 nodes, the disk with P of one worker 3 x slower from 22 s on. The benchmark's `slow-disk` was changed to disk 1,
since disk 0 of that worker has no parity. One run each; the second binary is also 15 minutes of other commits newer.

| Input replicas | Fixed disks | Second group |
| --- | --- | --- |
| 2 (peers take the slow disk's reads) | 71.7 s | 72.9 s |
| 1 (its second reads pace all merges) | 99.4 s | 89.3 s |

The first row alone would have suggested dropping the change.

## What the fault tests found

- A `put --parity` encoded beside a sort. Its holder had memory on one worker that the sort waited for, while its sender
  waited for the sort's memory. A put now becomes the one data job before it encodes.
- The publish command that answers a registration deleted every file that the manifest did not list. A repair writes
  parity and rebuilt files from other workers, so a restart or reconnect of the target no longer cancelled the write, and
  the repair then listed a deleted file. The first fix ignored targets with a new incarnation, and the same seed failed
  again, because the command can also be delayed. The command now only writes the marker.
- Before the confirmation covered parity files, the simulation's check failed in some histories, as it should.
- The overload simulation evicted a worker once sorts had parity. The new random sequence had exposed a fault of the
  model, which counted the time before the ranges as silence.
