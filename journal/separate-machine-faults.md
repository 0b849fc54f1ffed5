# Faults on separate machines

One-core virtual machines, TLS on, real disks.

## Partitions and a destroyed machine

The cluster followed docs/deployment.md from the tarball, as a non-root user, without systemd: six workers, three etcd
members, two coordinators. A client sorted the same 1.2 GB of `heavy-keys` records with 2 replicas in a loop (7 to 9 s
without faults) while these faults were applied in turn:

| Fault | Job seconds | Recovery path |
| --- | --- | --- |
| One worker cut off from all for 22 s | 16.5 | `member_lost`, recovery round, replica copied |
| One-way loss between two workers for 35 s | 25.2, 19.2 | Replicas copied elsewhere; `member_evicted`, files adopted, recovery round |
| The leader's host (also an etcd member and a worker) cut off for 25 s | 25.7 | Failover, round resumed, recovery round |
| The new leader's host cut off for 25 s | 25.1 | The same |
| A host with a worker and an etcd member destroyed | 18.5 | Files adopted, recovery round, automatic repair |

All 16 jobs succeeded. All 16 outputs had the SHA-256 of the fault-free output, the input's was unchanged, and all
datasets were healthy at the end.

## Power loss

Three workers and a control host, 1 GB, one replica. Power was cut on all four at once, dropping unsynced writes.

| Moment | Result after restart |
| --- | --- |
| Within seconds after `sort` reported success | Input and output healthy; `verify --input` passed |
| Before publication (etcd stopped during the merge, so that the commit blocked) | Output not listed; the job resumed, redid its round and succeeded with the same SHA-256 |
| After success, with `fsync` made a no-op in the workers by `libeatmydata` | Both datasets `unavailable`; `verify` failed with exit code 1 |

The third row shows that the test can fail, and that the loss is reported instead of served. Each case ran once.
