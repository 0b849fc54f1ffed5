# Which disk takes a write

**Problem.** A node reads and writes at once in both passes. NOW-Sort and TritonSort give each disk one role, so that no
head moves between a read and a write stream. That needs input on exactly half of the disks and as many bytes written as
read. Our input lies on all disks, and retention makes pass 1 write less than it reads.

**Options.** Both are `DiskPolicy` values.

- *Time-sliced sharing.* The queue continues a stream for 32 seek times. Future writes are divided so that all disks
  finish together, and each write goes to the disk whose write queue is shortest relative to its share.
- *Separate roles.* The same, restricted to the half of the disks that has the least left to read. With input on all
  disks, the halves swap as their backlogs cross.

**Measurement.** `build/disk_policy_benchmark` replays the disk traffic of both passes (no CPU work, no retention) with
four buffers per disk and checks each block's index. Emulated disks of 20 MB/s with 4 ms seeks; 200 KiB there pays the
same share for a seek as 4 MB on a 200 MB/s disk with 8 ms. One run each, on a busy machine, as a ratio to T2:

| Input on | Request | Disks | Time-sliced | Separate roles |
| --- | --- | --- | --- | --- |
| all | 200 KiB | 2 / 4 / 8 | 1.104 / 1.107 / 1.114 | 1.145 / 1.142 / 1.157 |
| all | 1,200 KiB | 2 / 4 / 8 | 1.020 / 1.021 / 1.025 | 1.236 / 1.097 / 1.069 |
| half | 200 KiB | 2 / 4 / 8 | 1.012 / 1.015 / 1.020 | 1.010 / 1.013 / 1.019 |
| half | 1,200 KiB | 2 / 4 / 8 | 1.032 / 1.033 / 1.038 | 1.031 / 1.034 / 1.038 |

**Decision.** Time-sliced sharing. It wins by 3 to 17% with input on all disks. With input on half of them the two are
within 0.3%, because balancing then gives the input disks no writes: roles appear without being configured.

**Wrong guess.** We expected separate roles to win clearly with small requests and input on half of the disks. They did
not, for the reason above, so the worker has no setting for the policy, and only the benchmark selects it.

**Rejected without measuring.** The plain rule "write to the disk that will finish first". With 25 s of declared reads
per disk, a 5% error in a rate estimate is worth a dozen requests, so that rule would queue every write on one disk
while the others wait for buffers. `WritePlacementTest.SmallDifferenceInReadsDoesNotSendAllWritesToOneDisk` holds the case.

## Requests in flight on a real device

`build/disk_throughput_benchmark`, one run on a shared virtual disk, write / read in GB/s. The queue runs at most 4 at once.

| Submitted at once | 256 KiB | 1 MiB | 4 MiB |
| --- | --- | --- | --- |
| 1 | 0.49 / 0.60 | 1.45 / 1.65 | 3.85 / 3.10 |
| 2 | 0.62 / 0.81 | 2.28 / 2.14 | 4.07 / 4.45 |
| 4 | 0.88 / 1.12 | 2.46 / 2.78 | 4.45 / 4.65 |
| 8 | 0.70 / 2.40 | 2.86 / 3.99 | 4.50 / 4.62 |

Blocking `preadv` on a few threads is enough at the planner's request sizes (1 MiB and more), so io_uring was not tried.
The threads exit when idle, because 1,000 workers on one machine would otherwise keep up to 16,000 of them.
