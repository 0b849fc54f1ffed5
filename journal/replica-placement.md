# Replica placement and the pre-commit step

## Problem

After the loss of a node, its input has to be scanned from replicas, and the job waits for the most loaded disk. With one
file per disk and one partner per node, the partner's disks read twice their share, so a rescan takes twice as long. With
replicas on random nodes the load is even, but at 400 nodes almost every pair of lost nodes loses data.

## Options

These figures are counts from the placement code or arithmetic, not timings.

| Option | Extra load on the worst disk after one loss | Share of node pairs whose loss loses data, 400 nodes |
| --- | --- | --- |
| One partner, 4 files | 100% | 0.25% |
| Next 16 nodes on a ring, 64 files | 6.25% | 8% |
| Random peers, 64 files | 6.25% at best | 27% |

We chose the ring. It is deterministic, so it needs no stored state.

- **The file count is a multiple of peers x disks**, not exactly 64. With 8 nodes, 64 files over 7 x 4 peer disks give some
  disks 3 files and others 2. With 56 files every disk gets 2. `placement_test.cpp` checks exact equality from 2 to 400
  nodes.
- **The peer of file f is (row + column) mod P**, where column = f mod D is the disk. The obvious `f mod P` pairs each disk
  with only 4 of 16 peers when D = 4, so a lost disk would be reread from 4 peers.
- **The ring interleaves failure domains.** In name order, the successors of a node are mostly on its own host.
- **Ownership moves only if it improves the balance by more than an eighth of a file.** File sizes differ by a record, and
  such a difference should never move a file away from its first replica.

## One pre-commit step

Every job ends in the same loop: copy what lacks replicas, have the holders confirm, publish. `import --replicas 2` is only
that loop, and so is the restoration of a replica that a `put` client or a sort dropped. When nothing is missing it is one
round trip.

- Confirming and then publishing leaves a window: a holder can confirm, restart with an empty disk, and be live again while
  another holder is still answering. The step therefore compares incarnations after the last answer.
- The first version failed the job whenever copies kept failing. The simulation of worker-to-worker partitions showed that
  this failed sorts whose output was complete and synced. Now a target that cannot reach the holders counts as lost, and
  the dataset is published degraded. A target that cannot write still fails the job.
- Repair shares the planning of copies, but not the pruning. Before a commit an unreachable replica can be forgotten. In a
  published dataset it may be the last copy, so it stays until its file has enough others.

## Coordinator time at 1,000 nodes

Measured once with simulated workers that answer at once, 2 TB in 64,000 files, on a busy 32-core machine. The longest step
is the time for which the coordinator handles nothing else.

| Job | Total | Longest step |
| --- | --- | --- |
| `generate`, 2 replicas | 1.0 s | 0.47 s |
| `verify` | 0.6 s | 0.38 s |
| `repair`, one node lost | 0.9 s | 0.23 s |
| `import --replicas 2` | 1.5 s | 0.61 s |
| `import --shared`, each piece to the least loaded of all workers | 11.2 s | 10.5 s |
| `import --shared`, least loaded of a moving window of 16 | 1.7 s | 0.91 s |

The first shared import was quadratic, and blocked the coordinator for longer than the failure timeout.
