# CPU time of a sort with TLS, at full rates

## Problem

The target is 0.70 times the CPU time of 0.2.0, at the firm's data-to-memory ratio with TLS and one copy. [Packed blocks](packed-blocks.md)
reached 0.96 on Zen 3, and on Zen 5 the same code took 1.12 times as much as 0.2.0. **The target is still missed.**

All figures are core-seconds per GB of input, with emulated disks and links, on AMD EPYC virtual machines. `--warm` keeps the first
touch of memory out, which is the hypervisor's cost. Unless a row says otherwise, they come from 8-core Zen 5 machines (AVX-512) and

```sh
bench/sort_benchmark.py fullspeed --nodes 4 --input-mb 1500 --memory-mb 960 --tls --threads 4 --warm
```

or the same with 3 nodes. One binary took 2.9 on two such machines and 1.5 on a third, in all functions alike, so only runs on one
machine are compared.

## Result

Alternating runs, all verified. Other changes to the planner and the exchange fall between the versions too.

| Case | 0.2.0 | Now | Ratio |
| --- | --- | --- | --- |
| Idle 32-core Zen 3, `--input-mb 2000 --memory-mb 1280 --cores 4` | 3.81, 3.54, 3.98 | 3.14, 3.64, 3.36 | 0.88 |
| The same on another Zen 3, at 3b6c48a | 4.77, 5.06, 5.18 | 3.75, 3.95, 4.20 | 0.78 |
| Zen 5 | 2.75, 2.87, 2.86 | 2.91, 2.68, 2.98 | 1.02 |
| `ratio --nodes 8 --tls`, cold, one pair on each of three 4-core Zen 5 | 7.38, 7.99, 10.60 | 6.59, 8.14, 10.42 | 0.89, 1.02, 0.98 |

On Zen 5, 0.2.0 already had the fast cipher, and its one network thread slept less than half as often.

The first Zen 3 runs took 12.9, 11.8 and 10.5 s against 9.8, 9.8 and 9.6 s, with 7% fewer disk bytes. That did not
[recur](#the-slow-runs-on-zen-3). On Zen 5 the new
version is faster (6.4, 6.4 and 7.2 s against 7.2, 7.4 and 7.5 s), also with the slower cipher of OpenSSL (6.3 to 6.4 s against 7.8 s), and
adding threads earlier did not help there.

On that Zen 3, `exchange_benchmark --members 5 --tls --cpus 4` on 20 cores moved 1,364, 1,257 and 1,323 MB/s each way.

## The slow runs on Zen 3

The hypothesis was that a network thread that shares 4 busy cores never reaches `max_shard_load` = 0.8, so that no second one
starts. We alternated four binaries on an idle 32-core Zen 3:

```sh
bench/sort_benchmark.py fullspeed --nodes 4 --input-mb 2000 --memory-mb 1280 --cores 4 --tls --warm --directory /dev/shm --binary ...
```

| Binary | Seconds | Core-seconds per GB | Disks busy | Disk bytes per byte |
| --- | --- | --- | --- | --- |
| 0.2.0 | 9.28, 9.42, 9.27 | 4.77, 5.06, 5.18 | 94% to 96% | 3.27 |
| 3b6c48a, `max_shard_load` = 0.8 | 7.97, 7.91, 7.90 | 3.75, 3.95, 4.20 | 95% to 96% | 2.76 |
| 0.5 | 7.97, 7.93, 7.97 | 3.80, 4.30, 4.46 | 95% to 96% | 2.76 |
| 0.3 | 7.86, 7.86, 7.86 | 4.01, 4.39, 4.07 | 96% to 97% | 2.76 |

The hypothesis is not supported. The unchanged code is disk-bound, 15% faster than 0.2.0, and within 3% of its prediction of 7.75 s.
A threshold of 0.3 gains under 1%, so 0.8 stays.

The slow runs moved 7% fewer disk bytes than 0.2.0, and these move 16% fewer and spill no run. So the slow build probably had
another plan, or spilled. We did not bisect, and cannot exclude the other machine as the cause.

## Each change by itself

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| [TLS records in place, without the payload CRC](tls-record-layer.md) | Whole job, three alternating runs | 3.71, 3.26, 3.39 | 3.32, 3.16, 3.24 |
| | Network threads, the same runs | 1.61, 1.55, 1.62 | 1.50, 1.43, 1.50 |
| | Whole job, one run on each of two other machines | 3.48, 3.44 | 3.25, 3.26 |
| One network thread instead of four | Network threads, two machines | 1.20, 1.37 | 1.08, 1.17 |
| | Their sleeps per GB | 6,521, 5,662 | 1,929, 1,886 |
| A further thread at 80% of a CPU instead of 50%, cipher of OpenSSL | Network threads, alternating | 1.45, 1.66, 1.67 | 1.24, 1.49, 1.44 |
| No BBR (measured with Reno; CUBIC was chosen for [its goodput](exchange-flow-control.md)) | Network threads | 1.08, 1.17 | 0.97, 1.06 |
| Prefetch 3 KiB of plain text ahead of the cipher | AES-GCM, three machines | 0.33, 0.34, 0.18 | 0.22, 0.23, 0.12 |
| Select the records to send without a branch | `partition_kernel`, half withheld, 8 ranges, ns; within the noise | 26, 30, 21 | 37, 29, 13 |
| No CRC of a reread chunk whose blocks are verified | Not measured; 1.4 cached CRCs per byte are about 0.04 | | |

The record layer gained 5%, half of what the profile promised: most of the copies' time was the first access to a page, which
the cipher then paid. Only the prefetching, which needs direct access to the buffers, removed that. The gains add up to about 0.6, and the
result shows 0.3 to 0.4.

**Threads.** [Sharding](event-loop-shards.md) moved every connection for good as soon as the first thread was half busy, which the
firm's rate always causes. Now a connection's shard is its number modulo a count, which rises when a thread is saturated and falls when
the others have room.

## Tried and removed

| Idea | Result |
| --- | --- |
| The network thread wakes at most every 0.5 or 1 ms while pages flow, like a network card's interrupt moderation | 0.02 to 0.12 less in a sort, and no gain in `exchange_benchmark`, which it slowed by up to 23% with few pages. It would also bunch the grants that the link credit spaces |
| Build packed blocks in the cache, and write them with non-temporal stores | Packing 0.20 to 0.32 without, 0.19 to 0.23 with it; on the fast machine 0.09 without, and 0.11 to 0.13 with it |
| Prefetch records 64, 96 or 160 ahead instead of 32, and their destination 4 or 6 KiB | Within the noise, although 96 gained 28% in a loop that only reads |
| Check the output, or partition, in steps of 4 KiB instead of 32, so that computing overlaps with the misses | Within the noise |
| Prefetch a whole slice of the merge while its entries are built | Gather 0.21 and 0.24 against 0.27, but the merge 0.75 and 0.81 against 0.82; no difference in `merge_rate` |

## What remains

A profile with most of the changes, 3 nodes, 2.8 in all:

| Part | Core-seconds per GB |
| --- | --- |
| Three copies of each record: to a page, into a run, into a stripe | 0.60 |
| First reads of the input with its block CRCs, of the received keys, and of the packed fields | 0.35 |
| Record CRCs and the order check, which are the proof | 0.15 |
| Sorting entries twice, cutting slices, finding ranges | about 0.50 |
| AES-GCM | 0.22 |
| The kernel: TCP on loopback, wake-ups, disk requests | 0.75 |

The bottleneck is the memory system. The same gather takes 0.12 alone and 0.22 in a sort, and the sum of the prototypes, 2.8 to 3.4
with the cipher of OpenSSL, has been reached. Rereading adds 0.1 to 0.25 to partitioning, and removes a spill of 0.23, so it is no gain in CPU time.

Cures that were left, and are tried in [the next entry](cpu-limits.md):

- **One sort instead of two.** Receivers would scatter into small key ranges, each sorted once in the cache on its way out. That
  removes the batch sort and the cutting, perhaps 0.35, but needs an open page for each of thousands of ranges, and replaces the run store.
- **AES-GCM with 256-bit VAES** for Zen 3, perhaps 0.3. Debian 12's libraries have none.
- **`MSG_ZEROCOPY` or kernel TLS.** Neither gains on loopback, where the receiver's softirq and copy are charged to the workers too.

## The largest node

`fullspeed --nodes 1 --input-mb 50000 --memory-mb 32000 --tls --threads 8` on a fresh 32-core Zen 3, with two of the four disks on tmpfs,
and a compiler running at the start. One verified run: 179.5 s, or 0.72 x T2 (0.2.0: 190 s on another machine), with the disks 99% busy and
a peak of 30,342 MiB. The model predicted 163 s; the job spilled one run, and moved 2.79 bytes per byte. Why it spilled was not examined.

The merge and the proof took 0.79 per GB, as at [the firm's fan-in](packed-blocks.md). The sort threads were busy for 113 s (0.2.0: 136 s), against
about 25 s in warm memory. The rest fits the first touch of 32 GB at 2.3 to 2.4 s per GB. The whole job took 5.2, tmpfs included.
