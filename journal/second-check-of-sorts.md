# A second check of sorts and joins: power loss, partitions and full disks

## Promises

- A successful sort is the stable, sorted permutation of its input, or exactly its `--where`, `--unique` or `--sum` result. A join has exactly its pairs.
- Success is reported only after the output is synced. A failed job publishes nothing, and no job changes its input.
- No fault divides a group of `--group-prefix`, or moves a bound of `--partition-like`.
- Output that several rounds have written survives the losses that `ls` shows.

## Method

Each worker ran in its own network namespace, with two ext4 images as disks. A power loss shut the images down without a
log flush, also that of etcd. Partitions were nftables rules, so TCP saw lost packets. A separate file filled the disks. A separate
NumPy program computed the expected bytes. Inputs were uniform, heavy, ordered, reversed or already sorted, plain or
compressed, with parity or three replicas. Each job drew its exchange and options, and up to four faults.

| Check | Size | Result |
| --- | --- | --- |
| Jobs on 5 to 36 workers in up to 8 racks. They met 65 power losses of a worker, a rack or all processes, 124 partitions (one-way, pairs, racks, the leader), 67 faults that filled disks, and 137 others | 169 sorts and 24 joins, 183 of them with faults and 86 with merge groups | Equal, including groups and bounds |
| Jobs that lacked space, on filled or failed disks | 24 | Exit code 3, and no output |
| A power loss of all processes directly after a success | 53 outputs | Equal |
| `get` without two workers or, with 8 racks, one rack | 74 outputs | Equal |
| 0 to 300,001 records of 8 to 70,000 bytes, mostly with merge groups, with up to two of 7 workers down | 160 sorts | Equal. Five were refused, because the dataset of `--partition-like` was empty |
| `FaultHistoryTest` from the seeds 5,100,000, 6,100,000 and 7,100,000 | 46,000 small histories, and 4,944 on several rings | Passed |
| The chaos tests from seed 7,100 | 19 tests | Passed |

The changes of the slices, the rebuilders, the rings of later rounds, the accumulators' end notices, the expiry of grants and the rules
for slow members were also read, and no defect was found. The tests of this area that have changed since the first check are as strict as before. The
test of predicted pacing members was removed with its rule.

## Fixed

**Two tests of `GroupedRecoveryTest` assumed that two losses are detected in one tick.** The last simulated heartbeats of the two workers
were one tick apart, so the sort correctly planned a round between the losses. Both workers now send a heartbeat when they stop.

## Not fixed

- A processor that [stays slow](slow-senders.md#what-waiting-costs) on 16 workers still cost 169 s, where killing that worker at 25 s cost 140 s (single
  emulated runs at a load of about 45). The second distribution scanned 45% of the input instead of 33%. The group of seven then merged for 89 s instead of 72,
  with about 3,100 seeks for each disk instead of 1,950. Its shares differed by 14% instead of 3%, which probably gave more cohorts.
- While a rack with more input than parity replaces is cut off from the other workers, but reaches the leader, the sort repeats its round every few
  seconds. One such cut of 20 s caused five recovery rounds. The sort succeeded after it.

## Not checked

More than 36 real workers, and so groups of more than 18. A cut that silences more than 16 senders for longer than `failure_timeout`. Imported input,
XFS, and a disk that reorders or tears its writes.
