# Output on a disk that dies or hangs

**Problem.** In release 0.3.0 one failed write failed the member's whole range, which cost a recovery round. A hung write first waited for `io_timeout`, 60 s.
Yet every unit of those files had already been sent to its parity row.

Times are measured under emulated disks and links, with 32 workers on one 8-core machine unless noted, one run each, all verified:
`sort_benchmark.py ratio --nodes 32 --distribution heavy-keys --parity --input-parity --fault FAULT@SECONDS`.

## Stalled is not failed

The smallest change was to fail the disk after 5 s instead of 60. It was rejected: the disk may hold runs or the only copy of some input, so a pause of 6 s
would cost a round or the job. Instead a request says whether it is *redundant*, and only those fail on a stalled disk. Runs and unprotected output still wait
for `io_timeout`. That is about half of what redoing the range costs on the firm's machines, so it is a fair price there, and too long on `ratio`.

A disk is judged against the other disks of its worker. An absolute limit would fire on all workers when a shared file system or a throttle slows them
together, and three erasures in a row cannot be rebuilt. For a disk that is slow but answers, the time to write its queue is compared with the time to rebuild the
file, so a 1.5 GB file is not given up to save 6 s.

## No reserve of buffers

The plan was to replace the buffers of hung writes from a reserve. Such a reserve would displace records on every healthy night. It would also not have been
enough: one buffer keeps its whole pool out of the arena, and the next task would wait for it.

The kernel only *reads* the memory of a write, and the file is anonymous and is discarded. So the disk releases that memory at once, and a late write puts
arbitrary bytes into a file that nobody can open. This holds only for arena memory, which stays mapped. Reads keep their buffers, but a cancelled one now leaves
the queue within 250 ms. Peers' reads of a slow disk get memory one at a time, because they would otherwise take the 4 MiB through which parity arrives.

## Rebuilding before the commit

Files go back to the other disks of their worker, which keeps the partition local and each row's domains distinct. A whole disk then takes 105 MB / 15 MB/s = 7 s.
Spreading it over other workers would save about 4 s by calculation, and was not built.

The first version rebuilt each file on one worker. We expected the target disk to be the limit, but one link receives 14 bytes for each rebuilt one.
Now up to four workers write parts of the same file, and the target joins their checksums.

| Seconds in the phase `rebuild` | One worker per file | Parts |
| --- | --- | --- |
| The open files: 100x slower at 62 s | 3.9 | 2.0 |
| Six files: hung at 47 s (on a busy 32-core machine) | 9.1 | 5.9 |
| The whole disk: dead at 63 s | 8.3 | 8.1 |

Synced files stay on a slow disk, since they are durable and moving them would cost more than the slowness has. They leave a disk that has been silent for
10 s. That is checked once, because a second rebuild would follow the first for every hang in the last seconds.

## Results

Healthy runs took 67.7, 67.0 and 66.7 s. Runs marked (a) were made before files had parts. Release 0.3.0 took 67.2 and 72.9 s when healthy.

| Fault at | Before | 7 s | 20 s | 34 s | 47 s | 54 s | 62 to 64 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Dead | 71.2 | 71.2 | 74.5 | 73.5 | 77.1 (a) | | 76.7 (a), 75.5 |
| Hung | 73.6 | 74.4 (a) | 72.3 | 76.2 (a) | 77.5 (a), 74.3 | 73.6 | 71.8 (a), 71.7 |

The worst is 1.16 x the healthy time, against a target of 1.25. The 5 s of detection cost the merge only 0.2 to 4 s, because a disk's rate estimate falls while a
request is overdue, so few stripes and rows are sent to it.

## Limits

- On `fortieth`, one file took 69 s to rebuild beside two slow disks. The stall had probably expired, and the planner prefers the disk with the least data, which is the slow
  one. The runs above are too short to show that. Targets and sources therefore have to be chosen by the disks' rates as well.
- The emulated hang blocks only queued requests. On a real hung disk, creating or truncating a file can block too. No file is created on a stalled disk, but a call
  that began in the first 5 s waits for the kernel.

## Many disks at once

One of the 114 runs of the [fault table](night-on-400-machines.md) took 124 s, because the real disk under 16 workers paused. Each worker judges a disk only against its own
other disks, so many discarded their files together, which is more than parity can rebuild.

| Option | Verdict |
| --- | --- |
| The coordinator permits each stall, at most two in a ring | Exact, but a hung write would then depend on a leader, and the rings change with each segment. On paper |
| No stall while the advice lists more than two slow disks | An ordinary night has that many from its start. On paper |
| No further stall while a low quantile of the disks' rates is far below its recent peak | Kept. The peak decays with a time constant of 5 s, so a lasting slowdown, or stale advice, ends the postponement by itself |

The first version used the quantile that limits rebuilding. For input without parity that is the median, so it would have missed half of the disks hanging. The advice now has its own, at a sixteenth.

`--fault slow-disk:factor=100@47 --fault stall-disks:duration=6@50` also blocks half of the disks for 6 s. One verified run each:

| Build | Seconds | Stalls | Repair of the output |
| --- | --- | --- | --- |
| Before | 178.8 | 41 | A recovery round of 61 s, and 32 s of encoding |
| After | 85.4 | 2, both of the slow disk | Two files rebuilt in 2.3 s |

That is still 8 s more than the pause and the slow disk cost separately. The merges resumed only 12 s after the pause, while the members fetched 119 MB from parity. The rate
estimates of the paused disks stay low for some seconds, which probably caused that. The slow disk's first stall also ended after 2 s, because it no longer looked slow beside its hung neighbors.

Between three disks and a sixteenth of them, files are still discarded, and a round follows if three of them share a row.
