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

## A verified run on 100 machines (439bbeb)

The remaining budget did not allow 400 machines. On 100, 1 TB took **352.5 s** (0.70 x T2), against the target of 365 s. This is
one run, under emulated disks and links, without a fault. It says nothing about the target with a loss, or about 400 machines.

```sh
bench/start_host.py tenth --cgroup --threads 2 ...      # on each machine; 2 is also the worker's default there
pipesort generate input --records 1e10 --parity --distribution heavy-keys --seed 656576265
pipesort sort input output --key 0:10 --parity
pipesort verify output --input input
```

| | Seconds | Sample | Pass 1 | Pass 2 | Sync and commit |
| --- | --- | --- | --- | --- | --- |
| Measured | 352.5 | 2.2 | 126.7 | 221.3 | 2.2 |
| `--dry-run` | 350.2 | 0.3 | 126.8 | 222.9 | 0.2 |
| The pilot above | 360.1 | 2.7 | 132.6 | 222.8 | 1.9 |

Pass 1 accounts for 5.9 of the 7.6 s gained since the pilot. Build and machines both differ, so the cause is not known.

| Statistic | Value |
| --- | --- |
| Disks | 98.4% busy, 2.74 bytes per input byte, 522 seeks each, 19.75 to 19.80 MB per busy second |
| Reread | 565 GB |
| Parity | 0.173 bytes per output byte |
| Links | 48.5% used |
| CPU | 8.9 core-seconds per GB in the workers. With the test network's tunnels, the median machine was 70% busy early in pass 2, and the busiest 84% |
| Largest peak RSS | 6.37 GB, in a cgroup of 6.4 GB |
| Largest partition | 1.005 x the mean |
| Events | One extension of the sample. No recovery round, and no warning in any worker's or coordinator's log |

`verify` read all 1 TB of output, and found the input's count and checksum (`12a05fb614a5887a4`). The machines had AMD EPYC
processors with AVX-512. Their speeds, and those of the tunnels, vary between runs.

What made the run valid:

- **Space.** A machine needs 11.7 GB for the input, and admission reserves another 14.6 GB. Three disks were on its root file
  system (25.6 GB free), and the fourth on a second one (8.3 GB).
- **Calibration.** The disks were unthrottled only after all workers were up, with read rates of 19.9 to 20.7 MB/s. The workers
  were not restarted between `generate` and the sort.
- **Even input.** The manifest had 25 million records for each disk.

Unthrottled, `generate` took 120 s, 115 s of it for parity behind the emulated links, and `verify` 11 s. While it encoded parity,
`status` showed "encode, 100%" with a minute left: the progress of `generate` counts only the generated bytes.

A pilot of the scripts on 5 machines with 4 GB each, with a slightly earlier build, took 138.0 s (predicted: 139.2 s), and was
verified. Both together cost 38 core-hours.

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
