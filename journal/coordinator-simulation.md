# Testing the coordinator: a state machine and model workers

## Problem

Recovery depends on the order of rare events: a failover between two commits, a restart between a confirmation and the
publication. A fault test with real processes takes 10 to 25 s here, so a night of them samples a few thousand orders.

## Options

| Option | Cost per history | Why not, or why |
| --- | --- | --- |
| Real processes only | 10 to 25 s | Kept for one case per fault and phase. Not repeatable |
| Real workers in one process under a simulated clock | Not built | Every thread and system call of the pipeline would need an interface |
| Real coordinator without I/O, model workers | 1.3 ms of CPU | Chosen. A seed replays a history exactly |

The state machine commits synchronously. An asynchronous commit would not block it for the few milliseconds of an etcd
write, but every decision would need a state for "commit in flight". With a blocking commit, memory may run ahead of the
catalog: a failed commit discards the whole object, and the only rule is that messages follow the commit. The cost is that
the coordinator is deaf during an etcd outage, so its clock counts any gap between two inputs as at most one second.

The model worker trusts the coordinator: it scans only what it is given and seals when the markers match. A wrong
instruction therefore loses records instead of being caught by the model. The catalog checks every commit against the
stable sort of the input, and the worker checks every deletion against the catalog.

## What it found

- Seed 2613 and five others of the first 10,000: a partition between two live workers failed a finished sort. The round
  had evicted one of them, but the copy step before the commit tried it as a target eight times.
- The first fix published with fewer replicas after any three failed copies. That also hid a full disk, and a unit test
  of the copy step failed. Now only an unreachable source or a lost target counts.
- Seed 1263048, one in 300,000: a target that restarted four times during the copies used up the same budget.

It could not find the hang at the start of the merge that the first runs with real processes hit: the model has no memory
arena. It also has no chunk stealing, imported files or output offloading.

## Does it detect bugs?

Twelve bugs were put in one at a time. The table has the first failing seed.

| Bug | Seed | Violation |
| --- | --- | --- |
| Scan coverage is not checked | 0 | The proof fails without a cause |
| Unknown tasks are not released | 1 | A task or file is left |
| Pins are ignored | 7 | A job's input is deleted |
| A late publish command lists no files | 8 | A published file is deleted |
| Files of a lost member are not adopted | 18 | The proof fails without a cause |
| A departure is sent but not committed | 52 | An update contradicts an earlier one |
| A start is not repeated after a reconnect | 68 | No progress |
| An update is not repeated after a reconnect | 122 | No progress |
| The tallies are not compared | 366 | The output is not the stable sort |
| Recent tombstones are not repeated at registration | 436 | A file is left |
| An eviction is forgotten in the next round | none | Found only by its own test: the job is slower, not wrong |
| A restart after a confirmation is ignored | none | Found only by its own test |

## Result

Seeds 1,000,000 to 1,999,999 pass, with 2.4 million jobs, 670,000 recovery rounds and 560,000 lost leaders. The first
300,000 of them had been run before the last fix. The rarest paths are the no-progress timeout (3,406 times) and the rescan
for a tally (8,877). Where faults hit one worker and the input had another replica, 204,749 sorts succeeded; the other
17,464 were cancelled or lost their output name to another job. The default of 10,000 histories, with all other coordinator
tests, takes 15 s on two cores.
