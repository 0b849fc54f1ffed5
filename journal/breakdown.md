# Showing where a sort's time goes

All figures are measured under emulation on a busy machine with 32 cores, one run each, with
`bench/scenario_benchmark.py` and at various stages of the work. X4 stands for `--input-mb 117 --memory-mb 90`.

## The problem

The tails and waits of the runs on 400 machines had to be found with outside scripts that sampled the status every 3 s.
The status itself knew only when the last worker had ended each phase, and the stage times arrived with a round's
result, summed over its phases.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How to measure waits | Send the stage times with each report. Or count blocked threads | Stage times add up the threads, and grow only when a wait ends, so a stall shows nothing while it lasts. A counter for each cause of the time in which at least one thread is blocked needs one line at each wait. It belongs to the process, like the disks' busy time, so concurrent jobs share it |
| What "waiting" is | The blocked time. Or the time in which the busiest resource is idle | In a pipeline, all stages but the slowest are always blocked, so those shares would add up to several hundred percent. The idle time is divided in proportion to the blocked times that matter in the worker's phase. A healthy sort then waits 0% in both passes |
| Whose time a phase covers | Each worker's own phase. Or one window for all | The first hides that early workers are idle, and cannot give the load of an uplink. The windows run from one phase's 90% to the next one's |
| Which counters | Those of task reports. Or those of heartbeats | A worker stops reporting once it has its result, while its disks still write others' parity |
| Where it is stored | In the job's record, every few seconds. Or in the sort's progress | The progress is committed at each change of rounds anyway, so the breakdown costs no commit. A failover loses the earlier times of the running round |
| The limit | The planner's costs. Or bytes over calibrated rates | The planner includes seeks and its own choices, which a limit must not. It counts all buffer memory as room for records, so with 127 MB of memory it is loose: 47 s, where the benchmark's bound, which subtracts the fixed buffers, is 55 s |

With 1,000 workers and 1,000 rounds, the stored message stays below 400 kB, because it keeps 64 rounds and 4,000
timelines. A report takes constant time, except for two in each phase.

## Does it name the cause?

| Case | Seconds | What it says |
| --- | --- | --- |
| Healthy | 62 | Disks 100% busy in both passes, tails of 0.2 s, no laggard |
| X4, `slow-node:factor=10@50` | 199 | That worker's disks, at 0.15 MB/s against 1.33, in the sample, scan, sync and parity of the second round. Its scan ends 42 s after the others |
| X4, `destroy@76` | 162 | The fault, after 10 s without a heartbeat. A second scan, and 28 s of encoding on disks that are 88% busy |
| X4, `hung-disk@50` | 154 | The second round's sample waits 24 s for that disk |
| `destroy@33`, `resume@48` | 124 | The fault, and a second round without that worker |
| `slow-cpu:cores=0.01@30`, one replica | 189 | That CPU, in every phase from the fault on. In the merge it is not late, but all others wait for its input |
| 24 workers in 8 racks, `slow-link` | 128 | A discarded round of 8 s for that link. Then uplinks that are 86% and 90% full |
| One group has all records, at twice the disk rate | 131 | More work on one worker, while the others wait 86% for grants |
| A merge into a history loses a machine | 138 | The fault, a sample of 13 s, a scan of 38 s and 30 s of encoding |
| Records of 1 MiB | 103 | A sample of 18 s, and 4.3 disk bytes per input byte against 2.8 in the healthy sort |
| Merge groups in 8 racks, `destroy@70` | 162 | The fault. The two survivors of its group then merge alone for 28 s |

The first version was wrong or silent in these cases:

| Case | It said | Cause and cure |
| --- | --- | --- |
| Slow disks, second scan | "Waiting for disks" | The worker rebuilds most of its chunks, so its slow disks are not busy. A slow disk now also counts if its worker waits for disks |
| Slow disks, end of a round | Nothing about 6 s after the last result | The accumulators finish their parity then. That is now a phase |
| Slow or hung disk with runs | No laggard in the first round | A member that abandons its ranges ends first. It is now listed |
| Starved CPU, sample | "Slow disk" | An emulated disk is busy until its thread runs again. The CPU is now checked first |
| A window of 2 s | "More work", for a link that was briefly full | A worker is blamed for holding up others only in a window of over 3 s |
| A lag of 1 s | Several unknown causes | That is one heartbeat. The threshold is 2 s |

## What is left

- Lags of 2 to 3 s on small clusters often have an unknown cause. Their workers' disks are full at the usual rate.
- Workers that wait for a lost peer are listed as waiting for their output, below the fault.
- It does not name workers that were available but unused, or the cost of many small files. Those cases, repeated
  restarts and a lost rack were not run.
- Only the simulation and a constructed status page have had 1,000 workers.
