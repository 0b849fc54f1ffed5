# A check of the recovery rounds

This check covers the changes to a sort's recovery since commit 195f55d9: parity that is encoded beside the merge, the repair of a running sort's input,
late members, joining workers, the reused sample, tallies of sorted input that outlast a round, and compressed buckets.

## What was tried

- The fault histories of the seeds 31,000 to 36,999 passed for the direct, deferred and grouped exchange.
- Real clusters of 8 workers with 70 to 140 MB. After each sort, two more workers were killed, and the output was compared with an independent stable sort.

| State of the sort | Further fault | Result |
| --- | --- | --- |
| `encoding_overlapped` | Failover, preemption, restart, pause, dead disk, hung disk, return of the lost worker | Correct |
| `input_repair_wait` | Failover, preemption, restart, `rm` of the input, return of a lost worker, a third loss after the repair | Correct |
| `input_repair_wait` after two losses | Hung disk | The repair waits for `io_timeout`, and the sort then waits for its input, as after any third loss |
| `--compress --unique last` on compressible records, after a restart and a loss | Restart, failover | Correct |
| `encoding_overlapped` | Corrupt finished files on one worker | Correct. The buckets had been discarded for the commit, so the input was distributed again |
| `encoding_overlapped` on 24 workers in 8 racks | A rack is killed after the commit | Correct |
| Recovery of a merge into a history, with tallied chunks | Restart, repair of the input, return of the lost worker | Correct |
| Repair of the input in the memory reserve | A second loss | Correct |
| Four fast workers join four slow ones that have all input | None | A livelock, see below |

## A livelock of slow members

A worker whose disks are very slow leaves the round if its input can be rebuilt without it. That test considered one worker at a time. After the third removal, parity
could no longer replace the avoided workers, so the next round had them as members again, and one of them left again after 3.5 s. Fifteen rounds distributed 7% of the input.

A member that the round was already planned to avoid now stays, which was already the rule for slow links and processors. Each worker therefore leaves at most once.

## The wait for the repair of replicated input

Single verified runs of `bench/scenario_benchmark.py --input-mb 30 --memory-mb 64 --protection "--replicas 2"` on 16 workers without a memory reserve, at a load of 65 to 130 on 32 cores:

| Further options | Time, s | Waiting for the repair, s |
| --- | --- | --- |
| `--history 0.99 --fault destroy@45` | 191.1 | 46.8 |
| The same, in a build without the `InputRepairTrigger` | 149.5 | 0 |
| `--fault destroy@30` | 149.7 | 9.3 |

With two replicas, one loss leaves no tolerance, so the sort waits whenever its forecast exceeds the time of the repair. The repair of the history took five times as long as
that of the same amount of unsorted input, and the rounds after it were no shorter. This is unchanged.
