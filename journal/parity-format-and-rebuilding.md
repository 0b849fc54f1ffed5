# The parity format, degraded reads and repair

## The problem

Parity has to leave each partition raw and on the node that merged it, be computable during merges that drift apart, and
give readers a checksum that did not lie on the lost machine. Rebuilding a byte reads 14, so it also has to be shared.

## The format

**First attempt: positions by arithmetic** (commit "Add the stored format and the arithmetic of parity groups"). A group
had n streams and n rows, and unit u of stream j was column u mod 14 of row (j - 2 - column) mod n. That diagonal order
sends members that merge in lockstep to different holders, so units can be as large as stripes, and the manifest needs only
file IDs. It was replaced before any writer existed: a row cannot be closed without each of its members. Ranges that differ
by 2% drift by about 60 units at the firm, a slow node has a third of a range, and an offloaded stripe lies in another
member's domain. Each case would block a merge or force a group to be encoded again.

**Kept: each column lists its units.** A missing unit is a hole, which costs a little space. The manifest pays about 2.5
bytes per unit. Units are ranges of files, not of partitions, so a reader needs one request per column, and no stripe order.

**Where the checksums are.** Considered on paper only:

| Location | Why not |
| --- | --- |
| The manifest | 40 TB has 2.4e9 cells. One checksum per unit would fit, but reading one record would then read 14 units, 20 MB each |
| The parity file's `.crc` | Copies, confirmation and the read request would all need a second kind of file |
| Inside the code word, by the linearity of CRC-32 | The XOR of valid cells is a valid cell, so a misplaced row would pass |

Kept: 64 bytes after each 16 KiB of parity (0.4% of the parity). A rebuild needs a parity file anyway, so the checksums
arrive with it. Cells are the blocks of the `.crc` files, whose CRCs the merge already has. Parity files are padded to whole
records, so that confirmation, copies, the local scrub and deletion did not change.

## One read path

Rebuilding is one more source of a file in `PartitionReader`, after its replicas, and takes part in the same failover.
Columns are added to the result as they arrive, so three buffers suffice and 16 keep a row in flight.

- A worker counts as unreachable until a call to it succeeds. Replicas are ordered by that mark, but if rebuilding were
  too, a process would pay 14 reads per byte forever after one failure. A reader therefore tries the replica once.
- **A deadlock that the reasoning missed.** Buffers are handed out in the order of the pieces, and a rebuild that starts
  over "has just released the buffer of its failed read". But a failed request releases its buffer when the error arrives,
  not when it is waited for, so a later piece had taken it. The seeded test hung in its first layout. Later pieces are now
  cancelled when the first one has no pending read.
- A scrub that finds a difference blames the parity, even if both parity files agree against the data. One holder computes
  both, so they share its faults, whereas the data has passed the checksums of its producer.
- The first scrub after a rebuild read the replaced, corrupt replica, which was still listed. Scrub tasks now get only
  usable replicas.

## Repair

If the target rebuilt its own files, its link would carry 14 times their size: 188 s on `ratio` by arithmetic, against a
bound of 24 s. So any worker rebuilds a file and writes it to the target. Parity files are never rebuilt: their units are
encoded again, which also covers abandoned ranges and groups that have no free domain, and leaves one mechanism.

A file goes to the domain with the fewest other columns of its groups, and then to the worker that has the rest of its
column. Spreading first looked better for the target's disks, but lets one lost machine occupy all free domains, and forces
the second one's groups to be encoded again.

`bench/dataset_benchmark.py ratio --nodes N --parity-repair replaced|removed`, on emulated disks and links of one loaded
machine, one run each. The bound spreads the bytes evenly over all disks that can take part.

| Case | Rebuild | Encode | Total | Bound | Ratio | Busiest disk |
| --- | --- | --- | --- | --- | --- | --- |
| 16 nodes, one replaced by an empty one | 23.7 s | 5.5 s | 29.2 s | 24.0 s | 1.22 | 25.6 s |
| The same, on a later commit | 25.8 s | 5.7 s | 31.5 s | 24.0 s | 1.31 | 27.4 s |
| 16 nodes, one removed, so all is encoded again | 31.7 s | 38.0 s | 69.8 s | 46.9 s | 1.49 | 64.7 s |
| The same, onto the disks with the least data | 30.7 s | 32.3 s | 63.0 s | 46.9 s | 1.35 | 55.2 s |
| 24 nodes of 210 MB, one removed | 14.2 s | 4.8 s | 19.1 s | 6.0 s | 3.2 | 14.6 s |
| 32 nodes, one removed; targets that are no sources | 22.0 s | 4.7 s | 26.7 s | 11.6 s | 2.3 | 24.2 s |

Every case takes 1.08 to 1.31 times its busiest disk, so the loss is imbalance, not idle time:

- A rebuilt file goes to one disk, and a holder's parity to two of its four disks. Each is about a quarter of a disk's data.
- With 24 nodes, the target of one segment was a source of the other, which added its writes to its reads. Targets are now
  chosen by the reads that they have to serve as well.
- With 32 nodes there are four segments with rings of 16, so a few nodes probably share all rings with the lost one, and
  read as much as with 16 nodes: the time barely falls, while the bound halves. Rings that avoid repeated pairs would help.
  With 400 nodes the limit should be the links of the 32 rebuilders instead (35 s at the firm, by arithmetic), because a
  file is the unit of work. Dividing files needs several writers for one file, and was not built.

`repair --scrub` of the first case took 73 s and 77 s against 48 s: it reads everything once locally, and once to compare parity.

## A sort's input

A generated dataset has four files per node, so whole files would keep only four members busy. Each lost file is divided
into up to 16 shares, which a member sees as small files of its own. They are never read twice, and their buffers are
reserved only in rounds that rebuild.

A member that is lost during a round is not replaced within it. Its files' groups would have to be in every member's task in
advance (most of the manifest, for each member), or the input list would have to grow while the round runs. The round is
truncated instead, and the next one rebuilds.

A worker with one corrupt file has all its input rebuilt in the next round. Without that rule, two corrupt workers cost one
round for each file.

`bench/sort_benchmark.py ratio --nodes 16 --parity --input-parity --fault destroy --fault-seconds 6`, one run each:

| Chunks rebuilt at once | Scan of the second round | Job |
| --- | --- | --- |
| 1 | 63.5 s | 135.2 s |
| 2 | 58.4 s | 130.1 s |
| 4 (kept) | 55.7 s | 128.6 s |

The planner predicts 66 s without the fault. The first round and the detection cost 16 s. In the second, each survivor
reads its own input and 14/15 as much for the rebuilding, which takes at least 41 s. The first guess, that one chunk at a
time would do because the disks are busy anyway, was wrong: a chunk waits for the slowest of 14 disks, and a disk's reader
thread scans nothing meanwhile. The cost model does not know about rebuilding, so such a job runs longer than predicted.

These figures and that rule have since been replaced: see [rebuilding within a round](rebuilding-within-a-round.md).

## Balancing repair

The same benchmark, 16 nodes, each run on a four-core machine of its own. The target is 1.25 times the bound.

| Build | Replaced | Removed |
| --- | --- | --- |
| Before | 31.4 s (1.31) | 63.1 s (1.35) |
| Parity on all disks, and 32 files per node instead of 12 | 30.8 s (1.29) | 55.4 s (1.18) |
| A rebuilder's files go to different disks, with equal read-ahead | 29.9 s (1.24) | 54.1 s (1.15) |
| Lost parity is encoded during the rebuilding | 26.7, 27.0, 27.0 s (1.12) | 54.6, 54.8, 55.0 s (1.17) |

- **Splitting a lost file was rejected on paper.** It changes the files of a published partition and of its parity columns, and each
  repair would split them further. Writing smaller files in the first place has the same effect. Segments that share one layout
  cost no parity, and the sort was no slower (66.5 against 66.8 s). `generate` and `put` also write up to eight files per disk: with
  four in all, four rebuilders' links had taken 44 s for a generated dataset (not measured since).
- A holder's two groups, which existed for slow disks, now alternate if there is one layout. Rows alternate between P and Q as
  their source. These two and the smaller files were measured only together.
- **A wrong guess:** that balance would also fix the replaced worker. There its four disks are the limit while the sources have
  time, and afterwards the reverse, so only overlapping the two phases helped. That exposed that concurrent tasks of one job
  each reported the whole worker's usage.
- On 24 nodes with 210 MB each, repair went from 19.1 to 14.1 s, which is still 2.3 times the bound. Such a small dataset has one
  layout, so 11 of 23 nodes hold all sources, and their disks alone need about 12 s by calculation. More layouts would cost space. 32 nodes were not measured again.

### Why 24 nodes stay at twice the bound

By calculation only. With one layout, a ring of k + 2 makes each source read k / (k + 1) of a node's data, whatever k is. One ring of
24 would meet its own bound and be no faster. Only layouts shorten the time, which is set by the node that shares most rings with the lost one:

| Layouts of two rings of 12 | Busiest source over the mean, random layouts | The best possible layouts |
| --- | --- | --- |
| 1 to 4 | 2.0 to 2.1 | 2.09: there are at most 16 sequences of rings for 24 nodes |
| 8 | 1.69 | 1.57 or more: a binary code of length 8 and distance 3 has at most 20 words |
| 12 | 1.58 | 1.05, with the 24 words of a Hadamard code |

So 1.25 needs ten or more designed layouts. Each ends with incomplete rows, up to two units per node: 12 layouts add up to 4.7% to the
512 units of a node with 210 MB, where rings of 12 already take 1.20 x the data. A large dataset could afford them, but such a design fits only certain
node counts. [Searched rings and skipped columns](parity-ring-design.md) have since solved it in another way.

## Two losses after a sort that has lost a worker

Every row with a unit of the lost member's abandoned output has an erasure forever. Only encoding those rows again restores the
second loss: all output on 16 nodes, and about 4% of it on 400.

| Design, `ratio` with two input replicas and a loss at 44 s | Readable and published | Survives two losses |
| --- | --- | --- |
| Encode before the commit (the sum of the measured times) | 131 s | 131 s |
| Publish, and repair after `repair_delay` and the input | 104.5 s | 30 s or more later than 131 s |
| Publish, and repair that dataset at once (kept) | 104.5 s | 130.8 s |

The same encoding runs in the first and the last design, so holding the output back gains no safety. It would have taken the late loss on
`tenth` from 534 s to about 690 s, by scaling. The delay of a repair exists for workers that return, and none could help here, so the trigger skips it for
datasets that lack parity although all their files are present. Any repair takes the newest dataset first. The result line, the event
`parity_reduced` and `ls` show the state.

## The test of several rings

It runs the real tasks on 17 workers. It found that a read of several units gave all of them one layout, so that small files used only one
ring. Its first version also counted rows, and failed once: a sender skips holders that answer late, so only the units are deterministic.
