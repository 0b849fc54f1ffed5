# The nightly job on 400 machines

`tenth` on two-core virtual machines with 8 GiB, one worker each: TLS, a memory cgroup, emulated disks and links, default
settings, `heavy-keys`, input and output with parity. The first machine also ran etcd and both coordinators. Targets: 365 s,
and 540 s with a machine destroyed late in pass 2.

The disks were unthrottled for `generate` and `verify` only. Above 256 machines the test network delays packets to a peer that
has been silent for 30 s, so each machine sent one UDP byte to every other every 12 s. The workers' own connections were new.

## Pilots

| Machines | Seconds | Sample | Pass 1 | Pass 2 | Sync |
| --- | --- | --- | --- | --- | --- |
| 8, uniform, one copy | 323.5, 323.6, 324.2 (earlier build: 325.8) | 1.1 | 126.3 | 195.1 | 1.1 |
| 16 | 354.1 | | | | |
| 100, not verified | 360.1 | 2.7 | 132.6 | 222.8 | 1.9 |

The network carried `tenth`, so nothing was halved. 100 machines form rings of 14 or 15, which costs 0.170 parity bytes per
byte instead of 0.15.

A second pilot on 16 machines lost a worker late in pass 2. Its first round is no measurement, because I had unthrottled the disks
before the workers had calibrated them. Its recovery round showed the real problem: after 382 s it had read 79% of what
it needed, where the bound is 250 s, with disks 55% busy. I stopped it there.

## First attempt (ef32df3): two machines lost by accident

| Second | Event |
| --- | --- |
| 138 | Pass 1 ends |
| 339 | A machine is declared lost. The test bed had lost it, for a reason that it does not tell |
| 369 | Round 1 ends, and round 2 starts to scan |
| 399 | A second machine is lost. Round 3 starts over, and rebuilds 8 files |
| 746 | Round 3 is still rebuilding. I stop it, so nothing was published or verified |

Most machines had finished their scan by second 530. The rest was the 30 peers of the two lost machines. Two causes:

1. **One ring per machine.** A sort's output has 8 ring layouts, but `generate`, `put` and `repair` encoded with one. Each of
   15 peers therefore read its whole input a second time. Stored files now use the same layouts, in the order of their units.
2. **Rebuilding was mixed into the scan.** A rebuilt piece waits for the slowest of 14 disks, each of which is busy with a long
   read of its own, and meanwhile the rebuilder's own disk had no reader. Rebuilt chunks now come last.

Both are in 4ee895d. On `ratio --parity --input-parity --fault destroy --fault-seconds 62`, 16 nodes had taken 143.9 s before,
with 63.9 s for the recovery scan. 48 nodes with 3 layouts then took 125.6 s, with 47.8 s, on an overloaded machine. The
16-node run of the new build filled the disk, so the two changes were not measured separately.

`status` said "99%" and "10 s left" for minutes of that recovery: the cost model knows nothing of rebuilding.

## Second attempt (4ee895d): three more

| Second | Event |
| --- | --- |
| 140 | Pass 1 ends |
| 210 | A machine is declared lost during the second reads. Nobody can adopt parity input, so the round is truncated |
| 219 | The merged quarter is discarded, because the rest would be unequal, and round 2 starts over |
| 395 | Its pass 1 ends after 170.9 s, rebuilding included. The first attempt had needed over 346 s, for two machines |
| 449 | A second machine is lost, and round 3 starts over |
| 610 | A third is lost, and round 4 has begun. I stop it |

## Third attempt (5ecba5c): half the sizes and rates

The test bed reports only that a lost machine was taken back or ran out of memory. To rule out memory and disk space, this
attempt had 5 GB of input, 3.2 GB of memory and half the rates. A machine was declared lost at second 99, with workers at 2.4 GB,
so memory was not the cause. I stopped there.

The test bed lost seven machines in 26 minutes, which leaves about one chance in five for an undisturbed run. The three attempts
took about 640 core-hours instead of 450, and neither target was measured. I should have stopped after the second, and should not have
left 100 unused machines running during the third.

The lesson for the product: with parity input, every loss during the first 80% of the job costs all work so far.
Replicated input does not have that price. The cure, built afterwards, is to [rebuild within the round](rebuilding-within-a-round.md).

## Capped one-core machines

Eight machines with 6 GB of data each, disks capped at 100 MiB/s for reads and again for writes, 2,800 MiB of memory.

| System | Seconds | Pass 1 | Pass 2 |
| --- | --- | --- | --- |
| Spark 4.1.2, tuned | 234.3 | | |
| 0.2.0, deferred runs | 142.3, 132.1 | 66, 67 | 75, 64 |
| Rereading | 168.3, 169.4, 170.4 | 65 | 104 |
| `--exchange direct` | 198.9 | 136 | 62 |

This is a regression of 24%. The network, which the one core tunnels, is the limit, and writes in pass 1 would be free. Deferred
runs used the link for the whole job. Rereading sends 45% in pass 1, and nothing in the last part of the merge. The model
assumes that reads and writes share a disk's time, and so never spills here. [Calibrating reads and writes
together](rereading.md#when-the-network-is-the-limit) later narrowed the gap.
