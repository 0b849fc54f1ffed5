# Bringing generate, verify, export, import and repair to their disk bounds

## Design

Each task runs one thread per disk, and each thread is one sequential stream. A file syncs while the next is written.
`generate` makes each holder produce its own replica, since a record depends only on its index: nothing crosses the network,
and the holders' checksums check each other. `verify` and `export` treat each file of a concatenated partition as a unit of
its own, because reading such a partition in order keeps only one disk busy.

## Measurements

`bench/dataset_benchmark.py standin --nodes 4 --input-mb 240`, emulated disks and links, time as a multiple of the bound.
One run each, on a 32-core machine with a load average near 50; the last two columns ran at the same time.

| Job | First version | + copy schedule | + fewer files |
| --- | --- | --- | --- |
| `generate`, 1 replica | 1.03 | 1.03 | 1.06 |
| `generate`, 2 replicas | 1.22 | 1.23 | 1.06 |
| `verify`, 2 replicas | 1.10 | 1.09 | 1.03 |
| `verify`, sorted | 1.08 | 1.07 | 1.08 |
| `export`, sorted | 1.09 | 1.09 | 1.08 |
| `import --replicas 2` | 1.95 | 1.18 | 1.09 |
| `repair`, one node lost | 1.85 | 1.22 | 1.13 |

### Copy schedule

We had assumed that giving each copy to the least loaded disk was enough. Import took 11.7 s although no disk was busy for
more than 7.3 s. An import lists one disk's files after another, and every target copied in that order, so all targets read
the same source disk at once. Repair had a different symptom: one disk was busy for 7.1 s against a mean of 4 s of
transfers, because the greedy choice balanced the targets but had not spread each source disk's files over all peers.

Copies are now sorted by the fraction of their source disk's bytes that precedes them, and ties between equally loaded
targets rotate with the file's rank. On a uniform layout each rank is then a permutation of source disks to target disks.
The two changes were measured only together.

### Fewer files

With 2 replicas `generate` made 154 seeks per disk for 30 files: a replica costs a checksum file, two file syncs and a
directory sync. One file per peer disk already spreads a node evenly, so more are made only while they stay above 30 MB.
That gave 41 seeks. The cost is a coarser unit for ownership after a second loss. A minimum size of 8 MB was the simpler
proposal; it would break the even spread on `ratio`, where 16 nodes need 60 files of 7 MB.

## Not at the bound

| Run | Results | Cause |
| --- | --- | --- |
| `ratio --nodes 16 --input-mb 60` | `generate` 1.13, with 2 replicas 1.24; `verify` 1.06 and 1.10; `export` 1.10; `import` 1.25; `repair` 1.58 (1.26 s) | Files of 1 MB, so the seeks per file dominate |
| `fullspeed --nodes 3 --input-mb 500` | 1.30 to 2.16, for jobs of 0.8 to 2.2 s | Seeks explain 0.06 to 0.4 s per job. The rest is probably the one real disk under 12 emulated ones, at a load average of 60; not confirmed |

Neither was repeated at the profile's full size.

A later run of `ratio --nodes 16 --input-mb 320 --repair-only`, on a generated dataset and with no change to the code,
gave 1.07 for `repair` (4.56 s). That supports the explanation by small files.
