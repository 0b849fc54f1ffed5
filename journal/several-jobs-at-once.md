# Several jobs at once

## Problem

Release 0.3.0 ran one job at a time, because a sort takes a worker's whole arena. A 1 MB sort, an import and a repair each waited
for the nightly sort. Any job with a deadline and a higher priority restarted it, however distant that deadline was.

## Two pools

One job has the main pool, and the others share a reserve of 1% of the memory. A general allocator, in which each job gets any
part of each worker, was rejected on paper: the nightly sort's time depends on its memory, so it would have had to wait for whatever
had started before it, or run slower for six minutes. The cost model projects 374.8 s for `fortieth` on 8 nodes with the reserve, and 373.3 s
with its 15 MiB added back. A budget counts on all workers, also on those that a job does not use, because a recovery round may move it to them.

Reading the code showed four ways in which a second round would have disturbed the first:

| Shared part | Effect | Now |
| --- | --- | --- |
| The arena | Rebuilding and transfers borrow whatever is free, so a free reserve would not stay free | Each job in the reserve has an arena of its own |
| Exchange connections | A new round closes the connections to non-members, and a round that ends closes the busy ones | Incarnations are masked with the round ID, which gives separate connections |
| Parity connections | A unit that waits for a row blocks its connection | Each such job has its own clients |
| The connections' memory | Each round resized it | It comes from the job's arena |

A round needed 48 MiB of worker memory. For 15 MiB, its pages, batches and requests scale with the budget. The coordinator chooses the
budget with the function that the worker uses, and a task that still does not fit makes its job start again in the main pool. About 1,100
jobs with records of 10 bytes to 1 MiB, 1 to 12 disks, all exchange routes and a dead worker, two thirds or more of them in the reserve, never needed that.

`put` and `import` start without a budget. The job runner holds back any task with buffers until there is one. That replaced the explicit
request by which only the encoding of a put had waited, while its copies had competed with the sort for the arena.

## What went wrong

- **A livelock.** A job that had inherited a high priority from a job waiting for its output was preempted by its own priority, got the budget
  back by the inherited one, and was preempted again on every tick. The simulation found it in 4 of 8,000 histories. That needed a stream of
  small sorts: without it, only 3 of 400 histories had two rounds at once, and with it 181. Both decisions now use the inherited priority.
- **A burst credit on the disks.** Beside a sort of priority 10, a 1 MB sort spent 1.1 to 1.6 s in `sync`. It writes 25 files with about six
  requests each, and waits four times as long as each has taken. Letting any class that had been idle run 0.25 s ahead halved the median, but
  raised the slowest lookup from 0.98 to 2.1 s, probably because the large sort got the same credit whenever its queue was empty. The credit was
  removed. Small jobs have twice the weight instead (`sync` 0.60 to 0.79 s), and share one class, so that forty of them do not get forty shares.
- **Repair always in the reserve.** This was the simplest rule, and no sort would ever wait for a repair. But its rebuild requests had about 60 kB,
  hardly more than a seek's 40 kB, and the idle repair took 678 s instead of 417 s. A repair now takes the main pool while no large job waits, and
  otherwise moves to the reserve, where its readers have twice their earlier memory. That doubling was not measured alone.

## Measurements

`fortieth` on eight one-core virtual machines, with emulated disks and links, TLS, `heavy-keys`, and parity in and out. The first machine also ran
etcd, both coordinators and all clients. Each row is one run, and the sorts shared one input. The nightly sort had priority 10. Every lookup
and small sort was checked, and the third row's output was read again with `verify`. The others passed the online proof.

| Run | Sort, s | Lookups: count, median, 99th percentile | 1 MB sorts: count, median, maximum |
| --- | --- | --- | --- |
| Release 0.3.0, alone | 381.9 | | |
| Alone | 379.5 | | |
| Side load | 390.1 | 389, 0.37 s, 0.82 s | 39, 1.00 s, 1.25 s |
| Side load, and a disk of the first machine 10x slower | 426.4 | 421, 0.89 s, 2.35 s | 42, 3.18 s, 5.78 s |

The second row includes the release's other changes to the planner, so it does not isolate the reserve. The largest resident size was 1.596 GB of 1.6 GB.

The lookups miss their targets of 0.6 and 1 s. The likely cause is the first machine's one core: a `get` takes 60 ms of it, the hypervisor took 219 s from it in
46 minutes, and in the last row even the coordinator's own phases were up to ten times longer. With all eight workers on one 32-core machine and a fifth of
the input, the slowest of 63 lookups took 0.30 s, and the slowest of 72 with the slow disk 0.46 s. Those sorts did not fill the memory, so this is no proof;
the test to run next has the clients on a machine of their own. A small sort does not avoid a slow disk, and took up to 3.6 s there too.

| Repair after the loss of one of the eight machines | From detection, s | Rebuilding, s | Encoding, s |
| --- | --- | --- | --- |
| Idle, in the reserve, with the first reader size | 678 | 387 | 256 |
| Idle, in the main pool | 417 | 165 | 221 |
| Sorts back to back, in the reserve | 1,141 | 563 | 542 |

These include the 30 s of `repair_delay`. The last total comes from the coordinator's log, and is 2.74 x the idle time, or 2.86 x without the delay.
Repair's three sevenths of each disk account for 2.33 x, and its small requests for the rest. The sort that lost the machine and then shared the disks took 814 s.

## Limits

- On `fortieth`, a repair beside a sort takes the whole reserve, so small sorts wait for one of the two. From 3.2 GB of memory on, both can fit.
- A reservation of disk space does not shrink as its job writes, so a second job may wait although it would have fitted.
- A member that has all its records finishes its merge before a preemption takes effect.
- The link weights scale the grant windows, and only a unit test checks them. No benchmark had two jobs that both saturate a link.
