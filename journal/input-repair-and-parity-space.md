# Repair beside a sort, and the memory and space of parity

All times are single verified runs with emulated disks and links, of an `-O1` build on 32 cores with a load of 50 to 250.

## One parity plan for all tasks

A `ParityPlan` lists every member with its ring in each layout, and each task's spec had a copy. The coordinator kept three of those for each worker. The tasks of an
encoding now share one `CommonSpec`, which is merged into a spec only while that is sent. `generate --parity` on 300 workers takes the coordinator to 48 MB instead of 167.

## The repair of a running sort's input

Without a memory reserve, a sort lent its memory to the repair and [waited](cost-of-a-loss.md#repair-of-the-input) once its input had no tolerance left. With two replicas that is after any loss.

| Option | `--input-mb 30 --memory-mb 64 --protection "--replicas 2" --history 0.99 --fault destroy@45` | Verdict |
| --- | --- | --- |
| The sort waits | 191 s | The old way |
| No repair until the sort has ended | 150 s | The input has one replica for the whole sort |
| The next round leaves 15 MiB free | Not built | A worker of 64 MB cannot spare that, and buckets already have their memory |
| **The repair gets 2 of the 4 MiB that a round leaves for readers** | 168 s | Kept. Its copies still take disk time from the sort |

Parity needs an accumulator, which does not fit there, so that wait remains. It had made a lost rack cost 296 s, of which 151 were the wait, against 204 s in 0.5.0
(`--nodes 32 --racks 8`, four workers destroyed at 55 s). The estimate of the repair ignored the uplinks, and now includes them.

**A wrong guess:** I also doubled that estimate, because both measured repairs took twice as long as it said. The sort still waited for the rack, since its own forecast includes
the rebuilding, and simulated sorts stopped waiting after two single losses. The rule is now that a lost rack is one fault, for which a sort never waits. It then takes 194 s.

On 400 machines with 1.6 GB, the repair was submitted for the reserve, and did not run until the sort had ended. A second loss in one ring would have stopped that sort however little it had
left, so the same rule now covers a repair that does not fit in the reserve.

**Input can still be rebuilt more than once.** A round keeps no rebuilt file, and the repair rebuilds it again. With merge groups, a recovery rebuilds only the slices that it scans: 0.1 to 0.2 GB of 1 TB
in the [night on 400 machines](grouped-nights-on-400-machines.md). A direct round rebuilds all of it, from reads that its scan needs anyway.

## Parity that exceeded its reservation

An import on nearly full disks had once been published with one parity. The reservation assumes full rows, but a row closes after 0.5 s without a slow sender's unit, and that unit later gets a row of
its own. On six workers with 60 MB each and one disk at 30% of the rate, `import` and `generate` both filled disks that had 20% to spare.

If the disks lack room for twice the parity, the plan now has `needs_full_rows`. It took three changes, which were added in this order:

| Change | `generate` | `import` |
| --- | --- | --- |
| A row waits for 5 s | Fits | Fails, because a row of a large window is older than that |
| Its age does not count while the missing sender is active | Fails | Fails. Fast senders avoid the accumulators that wait, and finish early |
| Senders give no accumulator's turn to another | Fits | Fits |

The slow sender decides the end of the encoding in any case. `import` and `generate` now also fail if only the space for the second parity is missing. A sort and a `put` still publish
with `parity_reduced`, because they cannot simply be repeated.

## A compressed night

`generate --parity --compress --distribution transactions`, with merge groups:

| Case | Time | Incompressible records |
| --- | --- | --- |
| 50 workers, `--input-mb 234 --memory-mb 120 --disk-mb 1.393`, one destroyed at 55 s | 92 s | [216 s](cost-of-a-loss.md#measurements), with a loss at 140 s |
| 32 workers in 8 racks, `--input-mb 300 --memory-mb 130 --disk-mb 3` | 45 s | The uplinks alone need 90 s |
| `night_benchmark.py --seed 31 --exchange grouped --input-mb 117 --memory-mb 90 --compress --fault destroy:worker=5@50` | 185 s | Not run |

The last night spent 74 s in which only the lost machine's group of 7 merged. Its members had left the stored steps, and one of them read 437 MB for 57 MB of spilled buckets.

A sender compressed only while it sent 70% of its share of the uplink, so one that got less kept sending plain pages. Input that is stored compressed now counts with its plain size there. In the
distribution of that night the uplinks were then 62% busy instead of 72%, in the same time.

## Two suspicions from the first grouped night

- **Rebuilding did not cause the tail of the distribution.** A worker's share of it was 7 MB. The last two senders had kept 1.6 and 1.7 GB because they were slow in earlier rounds too. One of them sent 4.3 MB/s with
  half-idle disks, while the median sent 8.5, and 19 MB/s once the uplinks had emptied.
- **The long merge round stored 0.20 of its output as parity, not 0.143.** Probably a group has as many rows as its fastest column has units, and the racks merged at 360 to 450 MB/s. Rings of members with similar rates were not tried.

## What stands in the way

| Case | 0.5.0 | Now | Target | Cause |
| --- | --- | --- | --- | --- |
| A merge of 1% into a history loses a machine | 135 s | 112 s | 95 s | The disks move 4.28 bytes for each input byte, which alone takes about 93 s. Rebuilding the lost history and encoding the damaged rows of the output each read 14 times what was lost |
| Records of 1 MiB | 102 s | 81 s | 75 s | The disks are 93% busy. A worker of 127 MB spills 65% of its records, and parity takes 0.20 |
| A rack is lost | 204 s | 194 s | | Rebuilding its input keeps the uplinks 97% full for 90 s |
| 25,600 files of 5 kB on 8 workers | 21 s | 18 s | | The disks need 14 s with one seek for each file |
| A pause of 15 s | 125 s | 108 s | | 11 s of detection, a round that is discarded when the worker returns, and a second scan |
| Four workers join | 92 s | 86 s | | 12 s are discarded, and the first 12 workers still read all input |
