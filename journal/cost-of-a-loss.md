# The cost of a lost machine

## The problem

[Merge groups](merge-groups.md) made a fault cost little sorting, but three other costs remained.

- The lost member's unfinished output is abandoned, which takes a column from every parity row that has a unit of it. About 15 times that output was read and encoded
  again before the commit, while most disks were idle: 54 s in the [100 TB night](time-breakdown-0.5.0.md), and 14.5 s on 50 workers.
- With a restart every 18 s on 16 workers, that encoding took 56 s instead of 25.
- Without a memory reserve, nothing repaired the input of a running sort, so the third loss stopped it.

## Options for the abandoned output

At full size a machine has 250 GB of output in 16 layouts, so each peer in one of its rings has 15.6 GB of the damaged rows, and the busiest has two or three times that.
These times are calculated for a loss at the very end of the merge.

| Option | Bytes | Verdict |
| --- | --- | --- |
| Encode before the commit | 3.75 TB, and 39 to 59 s on the busiest peer | The old way. It remains for what the rounds leave |
| Members report synced segments, which are then rebuilt from parity | 3.5 TB from the same peers | It saves only the sorting of 5 GB on each member of one group. The rows of the open segment are still encoded again |
| Sort the lost range again into identical files, so that the old rows are whole | 0.25 TB, and 0.5 TB for the lost parity files | About 20 s, because a segment cannot be divided among members. It needs the lost member's stripe layout, and compression that gives the same bytes twice |
| A separate encoding beside the rounds | 3.75 TB | A second accumulator does not fit beside the buckets of a small worker, and each round deletes the files that the catalog does not list |
| **The next merge round sends these units to its own accumulators** | 3.75 TB, beside the merge | Kept. It needs no new state, because the commit derives the coverage from the manifest, and it also serves direct sorts |

The units are read at a quarter of the job's weight, in buffers that are borrowed from the arena. They use the layout in which the merges are, which the accumulators' replies
tell. Their bytes count in the members' capacities, so the lost range goes to those with few of them.

The new rows mix finished units with the round's own output, so the next restart damages them again. With one ring that is every row, and a sort with recurring faults on
fewer than 32 workers therefore leaves the encoding for the end.

## An encoding attempt ends with the first lost sender

The second attempt of the restart scenario had only 206 MB to encode, and took 26 s: half of it lay on the one worker that had restarted, and the others had finished long before.
Repeating that worker's task at once would send its units twice, and take as long. Now all senders stop, and the next attempt has what each of them has left.

## Moving a range costs seeks

A holder reads one segment for all members of its group. A member that gives away more than three buckets leaves those steps, and splits every segment read of every holder.
That is a seek and a page for each segment: about 2.5 s for each such member on 50 workers, and 3.5 s at full size by calculation. One run moved many ranges for differences of
up to about 6 s, which were noise in the measured rates. Its disks had 11,500 seeks per worker instead of 6,000, and read 640 MB instead of 490. It took 269 s.

The number of moved members now minimizes the largest remaining excess plus the cost of the moves. The cost is a fixed 3% of the time for reading the buckets, which lies between the
1.5% of full size and the 6% of the small workers.

## A failed disk

The first run with a dead disk took 241 s, more than a lost machine. The worker became a holder again, and its new store was sized for three disks, while its rounds still had buffers for four.
The difference came out of the memory for runs, so it spilled them, and its group waited for it. Stores are now sized by the hardware that the worker itself plans with.

The files of that disk then all returned to the same worker, which would take 104 s for 62 GB at full size. Unless the sort controls its partitions, that worker now gets 3 s of writes, and free domains get the rest.

## Repair of the input

Where workers have a memory reserve, the repair starts at once and runs beside the sort. Without one, the sort lends it the memory beside the buckets between two rounds, and
waits. A repair inside the sort job was rejected: pins, the exclusion of other repairs and the deletion of surplus files all assume a repair job.

That wait took 62 and 66 s for two lost workers of 50, and would take about half for one. So it is due only when the input would not survive a further loss. The first loss then costs no more than
before. Its input is rebuilt only for the slices that are scanned, and is rebuilt once more by the repair if a second loss follows.

## Measurements

Emulated disks and links, an `-O1` build on a machine with a load of 60 to 570 on 32 cores, single runs of `bench/scenario_benchmark.py`, all verified. The 50 workers have
`--nodes 50 --input-mb 234 --memory-mb 120 --disk-mb 1.393 --sort-options "--key 0:10 --exchange grouped"`. Their runs without a fault until the end of the merge suggest about 187 s when healthy.

| Change | Case | Before, s | After, s | Of that difference |
| --- | --- | --- | --- | --- |
| Encoding beside the merge | 50 workers, destroyed at 140 s | 236 | 216 | 14 s are the encoding before the commit. The distribution was 4 s shorter by chance |
| An attempt ends with a lost sender | 16 workers, a restart every 18 s | 217 | 193 | The encoding took 30 s instead of 56 |
| Ranges stay in their steps, together with a stricter rule for high disk rates | 50 workers, destroyed late: at 192 s, and at 174 s | 269 | 224 | Not measured separately |
| The store's size counts failed disks | 50 workers, a disk dies at 140 s | 241 | 198 | The last merge took 41 s instead of 78 |
| A large rebuild is spread | The same runs | | | The rebuild took 7 s instead of 12 |
| Repair of the input | 50 workers, destroyed at 15, 105, 195 and 285 s | The third loss stops the job | 418 | The sort waited twice, for 129 s in all |

With these changes, a disk that hangs at 140 s gave 202 s, and a machine destroyed at 30 s gave 201 s. One destroyed at 185 s, after its result, gave 218 s, with 15 s of rebuilding and 6 s of encoding.

**The uplinks need no grants for parity.** With `--nodes 64 --racks 8 --input-mb 100 --memory-mb 220 --disk-mb 1.393`, where the disks have time to spare, they were 99% full in the distribution and 97% in the
merge. The merges ended between 67.5 and 71.4 s, and the sort took 1.14 times its limit. The emulated uplinks drop no packets, so this does not show how TCP shares a real one. With `--input-mb 117 --memory-mb 90`
the disks are the limit, and a machine destroyed at 105 s gave 150 s, with 0.5 s before the commit. That run preceded the rule for moves.

## Failures and wrong guesses

- **I took the distribution's tail for a cost of the exchange.** Seven holders of 50 had got 6 to 14% more buckets, because one fast request counted as their disks' rate.
- **The first rule made every long sort wait for its input's repair.** A merge into a history with two replicas waited 73 s after one loss, 26 s of them for key indexes, although it needed only
  30 s more. The sort now waits only if its forecast exceeds the time to restore the lost files, and never for key indexes.
- **Seed 11443 of the grouped simulation was the product's fault.** A worker restarted with an old disk after its confirmation, and its registration was refused because the old connection still
  seemed alive. The leader had that evidence, and committed anyway. A refused registration now makes the job confirm again, until a heartbeat shows which process is the worker.
- **Admission planned new buckets, but a joining worker gets the stored ones.** It could pass with fewer steps and then fail the job in `start_new_holders`. It now only scans.

## What is left

- The group stands still during the failure timeout of 10 s.
- Files of a failed disk, or of a worker that is lost after its result, are still rebuilt before the commit.
- The distribution round after a loss does not encode, although its disks are partly idle.
- In a group of 16 or fewer, each member gets more than three buckets of a lost range, and so leaves the stored steps. Such a group of 8 merged for 85 s instead of 55.
- The forecast still counts the encoding after the round.
