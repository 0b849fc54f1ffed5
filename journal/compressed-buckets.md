# Compressed buckets, and a planner that knows the ratio

**Problem.** [Datasets, runs and the exchange](compressed-datasets.md) were compressed, but the largest sorts use merge groups, whose buckets were plain: at
3.9 times the memory they spill nearly all records, so compressed datasets could gain only about 1.4 times. The planner predicted plain bytes.

All figures are single runs on one 32-core machine that other builds kept at a load of 60 to 800. Disks and links were emulated, and every output was verified.

## The bucket store

A segment is ordered by bucket in its pages as before, and then compressed in place, frame by frame. Until a frame has shrunk nothing moves, so incompressible
records cost only a probe for each 192 frames.

- **Frames ignore the bounds of buckets.** Cutting them there would give frames of 75 records in a small worker. With a fixed 32 KiB, a frame that lies in one
  bucket is sent to its owner as it is, and the others are decoded and partitioned. A page of the exchange can now carry several frames. By calculation, 97% of the
  frames are forwarded with 64 GB of memory, and almost none with 87 MB.
- **The first hop cannot be reused.** Its pages mix all buckets.
- **Pages of 8 KiB were first compressed alone**, which gave a ratio of about 1.7. Joining them, and fewer steps for compressed input, cut the spill from 0.45 to
  0.36 of the input, and the time from 45.4 to 40.6 s. The first of those runs had a far higher load, so part of that gain may be the load's.
- **A frame is aligned after each 192 KiB.** Otherwise a read would start in the last block of the previous one, which costs a seek.
- **The spill plan follows the ratio so far**, instead of a fraction that is fixed at the start.
- **A merge round no longer compresses its runs.** It had taken its whole range for what memory must hold, although only three steps are there at a time.
- **A merge round's exchange never reached 70% of its link**, the threshold for compressing pages, because parity takes half of it. The threshold now allows for that.

16 workers, in seconds: card records with `--compress`, against incompressible ones without.

| | 1.6 times the memory | 3.9 times | 1.6 times, uplinks | 3.9 times, uplinks |
| --- | --- | --- | --- | --- |
| Without groups | 20.6 / 62.1: 3.0 x | 31.3 / 86.6: 2.8 x | 32.1 / 86.5: 2.7 x | 37.0 / 92.0: 2.5 x |
| With groups | 27.4 / 75.8: 2.8 x | 40.1 / 98.1: 2.4 x | 33.6 / 86.7: 2.6 x | 41.1 / 94.6: 2.3 x |

`transactions-encrypted` came within 1.03 times, and `transactions-mixed` within 1.20 times, the incompressible time multiplied by their stored size.

## Three defects that only a larger worker showed

The rig that compares with Spark has two nodes of 2 GB with four threads, and kernel file systems on modelled disks. Its bound is 23.5 s. The scenarios above,
with one thread for each worker, showed none of this.

| State | Seconds | Disk bytes |
| --- | --- | --- |
| The planner knows the ratio | 77.9, 74.5 | 9.7 GB |
| More sort threads, rereading as a fallback, and a policy that recovers | 43.6 | 4.6 GB |
| Stripes in one parallel pass, and more merge threads | 30.4, 31.9, 41.5 | 4.6 GB |
| Spark 4.1.2 with zstd throughout, after each of the first three runs | 70.7, 85.7, 92.4 | 10.3 GB |

1. **The planner's knowledge made the sort slower.** It saw that compressed runs fit in memory, and gave up rereading. The workers then did not compress their
   runs, and could only spill them plain. With compressed input the sort now keeps its steps, which cost 2% (20.6 against 20.2 s) if they stay empty.
2. **`CompressionPolicy` never recovered.** Its average cost moved by 1/1024 for each compressed block, and once it was too high only one block in 192 was. So one
   busy moment ended compression for 200,000 blocks. A probe now counts for the blocks that it stands for. The limit on the cost also rose from 0.25 to 0.4,
   because zstd at 1.5 ns for each byte could never meet it with the threads that 800 MB/s of disks get. The model had hidden that by assuming 0.5 ns.
3. **The only merge thread waited for each stripe's compression**, which had a barrier for every 64 frames, and each barrier waited for helpers that the scheduler
   had not even started. The merge took 27 s for 11 s of writes.

The changes of each row were measured together. In all runs, other programs kept about 90% of the cores busy, or more.

## The planner

It takes the ratio from the stored sizes in the manifest. The model divides reads, writes, buckets and traffic by it, and adds the codec's time, which it lets
scale better with cores than the rest. Predictions for the table above were between 22% too low and 4% too high, and 28% too low for `transactions-mixed`, whose worst range it
does not know.

`plan` says that 100 TB on 400 machines need 9 cores, by a tolerance of 5%. With 8 it projects 9m 16s instead of 8m 09s. That is not confirmed. Two workers
with 8 threads and disks of 200 MB/s got less than one core each on the loaded machine, so they left their buckets plain, and took 59 s instead of the predicted 11.
Incompressible records took 53 s instead of 28.
They used 10.4 ns of CPU for each byte. With 2.1 more for the buckets, 250 GB in 556 s would keep 5.6 cores busy.

Four workers with one thread, disks of 5 MB/s, 420 MB of memory and 1.2 GB of `transactions` each took 77.3 s with groups and one copy, against 75.3 s predicted.
They used 19.6 ns of CPU for each byte, without TLS. At a fortieth of the rates, 100 TB in nine minutes would thus take a quarter of a core.

## Lookups

Three reads in all would need frame offsets in the leaves of the key index, which are written before their frames are, and which a repair derives from the
records alone. Instead the client reads the frame index for a leaf's records beside that leaf, and keeps it. So a lookup waits for three reads, and the disks see
one more for each file that the leaf spans.

## Not built

- **Smaller reservations.** Workers limit their output by records, and nothing limits the bytes of runs, buckets and peers' parity. Reserving by the input's
  ratio could therefore fill a disk.
- **Ranges by cost.** The sample has only keys. It would need sorted records to compress, and weights in splitters, cuts and buckets.
- **Plain frames under a shortage of CPU.** `--compress` is also a request for space. With six workers on two shared cores and disks in memory, 400 MB took 1.3 to
  1.4 s if incompressible, 1.4 to 1.6 s if compressible and plain, and 2.0 to 2.2 s if compressed. With groups, all three varied from 2.2 to 5.1 s.
- The link credit of the grants now counts the bytes that have arrived. That was not measured on a link with a long round trip.
