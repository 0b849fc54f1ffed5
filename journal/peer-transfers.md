# Moving files between processes

## Memory on the receiving worker

A sort takes nearly the whole arena, while peers send it replicas and clients read from it. If a request waited for the
arena, two merging workers could each hold the memory that the other's writes need. If requests took any free range,
a short-lived buffer could split the space that a starting sort needs in one piece.

The service owns one 4 MiB buffer for its lifetime, and no request is larger, so it always makes progress. Beyond that
it borrows free memory from the top of the arena, and only while no stage is waiting for an allocation. Only this design
was built; a test runs transfers with the rest of the arena taken. A paused peer or a hung disk can hold that
buffer, so probes also retry the waiting requests. Larger stripes are cut into equal requests, which the
disk scheduler joins again if they are queued together.

## Telling a slow peer from a dead one

A write is acknowledged when it is on the peer's disk, so it may queue for a long time behind other senders. One timeout
cannot both allow that and notice a paused process within seconds. Calls have a timeout of 10 minutes, and a peer with
overdue calls is probed on a separate connection; an unanswered probe fails all its calls. Readers then try that peer
last, and `put` leaves it out of later files, so the failure timeout is not paid once per file.

## Read-ahead of `get` to a stream

A stream is written one partition at a time, and a partition of an uploaded dataset is one file on one disk. The first
version kept 12 readers ahead, which with small files kept 12 of 32 disks busy at best. The number now follows the mean
partition size, up to 64, within the same memory.

Measured under emulation, alternating, on a heavily loaded machine: 1.2 GB in 512 files, 8 `standin` nodes, disk bound
1.88 s.

| Readers | Seconds |
| --- | --- |
| 12 | 6.65, 6.30, 6.47 |
| By partition size | 2.46, 2.81, 2.09 |

With partitions much larger than the client's 512 MiB, a stream still runs at the rate of one partition's disks. `get` to
a file reads up to 64 partitions at once, and `export` avoids the client altogether.

## Other figures

Same cluster and data, one run with 64 KiB checksum blocks and one with 16 KiB, the disk bound in parentheses:
`put --replicas 1` 2.23 and 2.57 s (1.88); `get` of
that dataset to a file 2.81 and 2.29 s (1.88); `put -` from a pipe with 2 replicas 6.34 s in one run (3.75). `get` of a
sorted dataset to a file took 3.61 s with 2 replicas and 3.04 s with one, while a plain synced copy of the file on the
client's own disk took 3.07 s, so these figures for files may be limited by that disk.

## A failure

The first failover test of `get NAME -` returned 140 bytes too many, with exit code 0. The client had not configured its
logger, whose default is standard output, so the failover warning landed among the records, after their checksums had
been verified. Every process now sends its log to standard error before it does anything else.

## `put` and `get` with the client's file in memory

`bench/dataset_benchmark.py standin --nodes 4 --input-mb 240`, as multiples of the disk bound. One run per version on a
busy machine. With the client's disk out of the measurement, only one case missed 1.25: a generated partition is a
concatenation of one file per disk, and its single reader used one disk at a time. `get` to a file now reads each file of
such a partition as its own stream. The other differences are noise.

| Transfer | One stream per partition | One stream per file |
| --- | --- | --- |
| `get`, generated | 2.42 | 1.06 |
| `get`, sorted | 1.24 | 1.10 |
| `get`, uploaded with 1 and 2 replicas | 1.06, 1.06 | 1.07, 1.09 |
| `put`, 1 and 2 replicas | 1.20, 1.15 | 1.16, 1.13 |

`put -` and `get NAME -` were not changed or measured again.
