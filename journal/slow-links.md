# Slow links and processors

All figures are measured on `ratio` with `heavy-keys`, emulated disks, TLS and parity, unless stated otherwise. "The rig" is
`bench/network_rig_benchmark.py` on an 8-core virtual machine, where the kernel limits the links.

## The problem

Release 0.3.0 on the rig, 16 workers, queues of 20 ms, one run each:

| Condition | MTU | Result |
| --- | --- | --- |
| Healthy | 1500, 9000 | 66.1 s, 66.7 s |
| One link with 2% loss | 1500 | 68.7 s |
| One link at a tenth | 1500 | 309 s, and `status` names no cause |
| One link at a tenth | 9000 | After 191 s it evicted the healthy worker-7, which the slow worker-1 had reported. Stopped after 325 s |

The eviction was a tie: one connection was silent for 10 s, both ends had one broken link, and the higher index lost.

## The rig

- The kernel had no netem. Loss is a classic BPF classifier that sends random packets to a queue without room.
- Without segmentation offload, soft interrupts took half of all cores, and a healthy run took 82 s. Healthy links now pass
  32 KiB at once. The small token bucket of a slow or lossy link splits those into packets.
- Verifying with unthrottled disks between two sorts spoiled the second one (71.9 s instead of 66.9): all disks seemed to have become a
  hundred times slower, so members fetched input and offloaded output. The rig now verifies at the profile's rates.

## What is evidence

| Candidate | Why not |
| --- | --- |
| Progress, bytes per second, CPU time | Steps make all members equal. A starved process even looks idle |
| Time with an open grant, by sender | The end of the merge has only parity traffic, which has no grants |
| Each worker's waiting time for each peer | Quadratic reports, and the server of an RPC does not know which worker calls |
| The median over a worker's connections | While all wait for the last sender, its connection is the only active one, so every healthy worker looks slower than the slow one |
| `tcpi_busy_time` | A delayed acknowledgement adds 40 ms for each small frame |
| Round-trip probes | A short queue drops instead of delaying |

These were rejected on paper. What remained is the queue length. The slow worker's transfers under way are the sum of what all others
have with it, so its queue is the longest whatever the phase. The transport counts them ten times per second: frames that are partly
read, and connections with segments in flight by `TCP_INFO`. A closed receive window has none in flight, so back-pressure does not count.
For the processor, `/proc/self/task/*/schedstat` has the time in which each thread was runnable, which includes a cgroup's throttling. A heartbeat
grows by eleven numbers. On separate one-core machines a healthy worker had 0 to 7 transfers under way, and the capped one 9 to 19.

The rate to compare with cannot be the peers' bytes per busy second, because their links are busy with the slow peer all the time. It is
the rate at which the median worker would have no idle time, capped at 0.7 x its disks' rate. Without that cap, the last sender of a pass would
be slow against an idle cluster.

## Wrong blames, and what each changed

| Seen | Change |
| --- | --- |
| On a busy machine, a slow link was named as a processor at 32%. Its probe passed at once, so the next job had to find it again | A processor needs a longer queue than the typical one, not only a lower rate |
| After the other parity group had finished, six healthy peers of the slow worker were named, because the median worker was idle | A link needs four late transfers, and is not blamed beside a much longer queue |
| Three healthy but overloaded workers, on three clusters, were removed at 53 to 55% of the needed rate. Two of those runs took 115 s instead of at most 93, and 146 s instead of about 85 | Evidence is weighted: in full at a third of the needed rate, a quarter at 54%, and not at all at the margin. A processor must be 90% busy. Long jobs wait 5 to 10% of a scan |
| A link that failed at 62 s was removed, and the job took 112.5 s | The predicted gain must be 1.25 x |

My first guess was that one margin of 1.5 and 3 s would do for everything. It does for naming disks. It does not for a decision that costs a scan.

## TCP's backoff

With one-copy input the slow worker has to go on sending. On 32 separate machines with an MTU of 60,000, 210 MB each, and one capped from outside at
25 Mb/s, its link stood idle for up to 10 s at a time: all members waited for one connection's next retransmission. Its control connection timed out too.

| | Seconds | Reports of unreachable peers |
| --- | --- | --- |
| The link's bound | 71 | |
| Default backoff | 181.6 | At least 2, and no eviction |
| `TCP_THIN_LINEAR_TIMEOUTS`, and `TCP_RTO_MAX_MS` of 1 s | 84.1 | 0 |

The two options were measured only together. The second needs Linux 6.15. It also shortens the time after which the kernel gives up, so exchange connections set
`TCP_USER_TIMEOUT`. On the rig with an MTU of 1500 they changed nothing (158.3 s and 158.1 s). I had planned a limit on the frames that a sender has in flight, or pacing of the
whole process. Neither was needed, and both could have slowed healthy workers whose peers are dead.

Independently of that, silence toward a congested member must last ten failure timeouts, a single broken link 1.8, and a tie goes to the slow member.

## The eviction after a cancel

A round closes its busy connections when it ends. A cancelled round can end after the next one has begun, and then closed a connection with the next round's pages
in flight, which the receiver reported as `lost_pages`. A unit test with two overlapping rounds loses pages on release 0.3.0 in three of three runs. I did not
reproduce it with whole processes. A round now leaves a connection open if another has sent or granted pages on it.

## Rebuilding with over a hundred members

`bench/night_benchmark.py --nodes 128 --input-mb 45 --memory-mb 160` blamed only the slow link, after 14 s, but the next round's first pass had not ended after 220 s.
The 15 workers in the absent worker's parity group had read 80 MB per disk for columns of 11 MB, and all others were idle. All members
ask those disks at once, so a read waited for more than the 5 s after which a rebuild replaces its column and starts over. The abandoned reads kept the queues that long.
With 32 members the queues are too short to show it. A column is now replaced only if at most two are pending, and after three times the piece's age. That pass then took 55.6 s,
and the night 115.1 s.

In that run, repair had also put all four files of the dead worker on what seems to be one worker, which scanned twice its share.

## Results

32 workers on the rig, verified. H is 67.5 s (66.7, 66.9, 67.5 and 67.9, and 71.0 when the machine's own disk stalled). The values of a row are for an MTU of 1500 with
queues of 500 ms, 9000 with 20 ms, and 1500 with 20 ms. The CPU quota is 0.035 cores, where a healthy worker uses about 0.15.

| Fault | Seconds | Target |
| --- | --- | --- |
| Link at a tenth, from the start | 81.7, 82.2, 81.0 | 94.7 |
| The next job | 76.0, 76.6, 76.2 | 79.7 |
| CPU quota, from the start | 81.2, 82.8, 81.3 | 94.7 |
| The next job | 76.1, 76.8, 75.7 | 79.7 |
| 2% loss, which is not slow | 70.7, 66.7, 68.5 | 94.7 |
| Link at 7 s | 89.0, 90.4 | 112.8 |
| Link at 20 s | not run, 103.0 | 112.8 |
| Link at 33 s | 103.5, 103.5 | 112.8 |
| Link at 47 s | 102.9, 99.6 | 112.8 |
| Link at 63 s, where the worker stays | 78.8, 75.4 | 112.8 |
| CPU quota at 33, 47 and 63 s, one run each | 108.1, 105.7, 79.3 | 112.8 |

The part was marked or named 5 to 8 s after the fault, no other link or processor was named, and nobody was evicted. Workers were taken back within 32 s. In 20 healthy runs with half the input and
eight noise processes on the eight cores, no link or processor was named. Nineteen took 33.6 to 35.6 s, and one 87 s while another benchmark stalled the machine's disk.

On 32 separate one-core machines, with an earlier build whose rebuilding scan took 31 s instead of 25, one machine capped at 25 Mb/s gave 87.3 s, and 82.0 s in the next job, against 67.3 s.

With one-copy input the link must send 445 MB with ordinals, which takes 142.5 s. The first job took 158.1 and 158.3 s (1.11 x, a miss of the 1.10), and the next 154.4 s (1.08 x). The link
is useless for the 5 s before the round ends, and idle in the merge after the last step. Modelling the slow sender in the plan was meant to shorten that tail. Its own gain was not isolated: 16 workers took 163.6 and 157.6 s without it.

A later run with a trace, on 32 cores, took 156.7 s (1.0995 x) with no change to this path, so the target lies within the variation between runs:

| Seconds | What happens |
| --- | --- |
| 4.8 | The first round: 0.8 s of sampling, and 4 s until the link is judged slow, of which 3 s are `kRateWindowSeconds` |
| 0.8 | The sample of the second round |
| 143.6 | The link is saturated, and sends about 448 MB |
| 7.5 | The last step arrives when 80% is merged. The rest of the output and the sync follow |

No cure was built. These were rejected on paper:

- A shorter detection would break the one definition of "slow", whose window already protects healthy workers. A probe of all links before each sort would cost every healthy job a second.
- The last step cannot simply come later. The limit of 90% does not bind: second reads get so dense near the end that the disks would pace the merge.
- A schedule of its own for the slow sender, up to 90%, would shorten the tail by 2.6 s, of which its dense second reads would lose about half. That is under 1%, for a second kind of schedule.

The percentage that `status` gives for a processor is too low in the first seconds of a job (2 to 9% for a quota of a quarter), probably because the worker then spends its quota on setting up the round.

The new files have 1376 lines. Two noise tolerances in `plan/calibration_noise.cpp` remain beside the one margin, because they filter calibrations for proportional range sizes.
