# Transport: CPU per byte, and several threads

## Problem

1. Without TLS, the network thread took about 1.4 of the 4.8 core-seconds per GB of `unthrottled`. The aim was 0.6.
   **That was not reached: the cost without TLS is unchanged.**
2. With TLS on one-core machines whose network is a user-space tunnel, the exchange ran at 47 MB/s, and plain TCP at 100.
3. One thread carried about 550 MB/s each way with TLS, and a 10 Gb/s link needs 1,250.

Machine A is a 32-core AMD EPYC virtual machine with AVX-512, which other work kept busy. Machine B is one without
AVX-512, which ran nothing else, but whose host was often short of CPU. Unless a row says otherwise, figures are from
`build/exchange_benchmark`. Its rates and its CPU seconds per GB count a member's own pages, so with 6 members the rate on
the wire is 5/6 of the rate given. Its CPU time covers both ends, and filling the pages.

## Packets were not the problem

The guess was that small writes and control frames multiply the packets, which cost the tunnel 50 microseconds each.
`bench/net/count_packets.py` passes loopback traffic through a TUN device with an MTU of 60,000. Packets per MB:

| Traffic | Data | Acknowledgements | Control frames | Total |
| --- | --- | --- | --- | --- |
| Full segments, and one acknowledgement for two (computed) | 16.7 | 8.3 | | 25.0 |
| 6 members, TLS, before | 18.0 | 7.8 | 1.0 | 26.9 |
| 6 members, TLS, after all changes | 18.2 | 7.9 | 1.1 | 27.2 |
| A whole benchmark run of 8 one-core workers, TLS, before | 19.1 | 7.0 | 3.7 | 29.8 |

A page of 256 KiB needs five segments whether it is written at once or in TLS chunks of 112 KiB, so larger writes and
`MSG_MORE` were not built. Packets explain at most a fifth of the gap, if the real tunnel behaves like this one.

## TLS: the cipher and the copies

AES-GCM was 34% of the profile, and `memmove` 9%. GB/s on one core of machine A, in 16 KiB records:

| Implementation | GB/s |
| --- | --- |
| OpenSSL 3.0, AES-128-GCM (2.2 in messages of 256 KiB) | 2.1 |
| OpenSSL 3.0, ChaCha20-Poly1305 | 3.1 |
| libgcrypt 1.10, AES-128-GCM | 3.3 |
| libipsec-mb 1.3, AES-128-GCM, AVX2 code | 2.4 |
| libipsec-mb 1.3, AES-128-GCM, VAES and AVX-512 | 10.4 |

A record layer of our own would also remove four copies per byte (13% of the profile after the changes) and most of the
21 KiB per peer. It was rejected, because it is cryptographic protocol code. Instead an OpenSSL provider of one cipher
calls libipsec-mb, so OpenSSL keeps the handshake, the nonces and the records, and the wire format is unchanged. It costs
a dependency on x86-64, and does nothing without AVX-512. With an OpenSSL whose own cipher uses VAES, remove it.

OpenSSL's read-ahead moves all buffered bytes to the front of its buffer for each record. A BIO now serves records from a
144 KiB buffer of the thread, and a connection keeps only what is left over. The write buffer also belongs to the thread,
because freeing it made `malloc` return pages to the kernel (`madvise` and faults: 2% to 6% of the network thread).

One thread, TLS, core-seconds per GB. Each row adds to the one above.

| Change | Machine A, 5 members, one run | The same, 8 KiB pages | Machine B, 6 members, three runs |
| --- | --- | --- | --- |
| Before | 1.50 | 2.09 | 2.00, 2.12, 2.31 |
| Read buffer and provider | 1.08 | 1.46 | |
| Checksums next to the copies, write buffer not yet included on A | 1.04 | 1.40 | 1.71, 2.04, 2.18 |

The provider is inactive on machine B, so that column is the gain of the buffers and checksums alone: 4% to 15%. System
calls per MB on the wire fell from 66 to 40 with TLS, and from 35 to 30 without.

Pages of 8 KiB, which large clusters use, had a record each. Copying two into one record saves 6%: 2.11, 2.07, 1.93, 1.85,
1.81 against 2.20, 2.11, 1.97, 2.08, 2.03 (machine A at a load above 1,000, alternating runs). The other figures for such
pages are from before that change.

Replacing `SSL_MODE_RELEASE_BUFFERS`, which allocates per record, by one `SSL_free_buffers()` per call gave 1.06 instead
of 1.10, and 1.44 instead of 1.57 with 8 KiB pages (one run, together with the write buffer). It was removed: older
OpenSSL 3.0 releases can free a buffer that is in use in that call (CVE-2024-4741).

## Without TLS: nothing paid

In a sort on machine A the thread's time is flat: wake-ups and context switches 20%, copies 14%, CRC 10%, zeroing socket
pages 6%, and the rest spread over TCP. Two processes that only call `send` and `recv` with 256 KiB take 0.53 to 0.58
core-seconds per GB if they reuse one buffer without a pause, and 0.81 to 0.98 at a sort's pace through 64 MiB of buffers.
So 0.6 is below what loopback TCP costs here.

| Tried | Result | Kept |
| --- | --- | --- |
| `SO_RCVLOWAT` at the missing payload size | No gain on loopback or on one core. Through the tunnel at MTU 9,000: 40% fewer context switches, 40% more acknowledgements, the same CPU time. | No |
| Pages of 1 MiB instead of 256 KiB, whole sort | Network thread 1.43, 1.41, 1.31 against 1.36, 1.24, 1.19 | No |
| Reno instead of BBR | Saturated exchange: 0.65 to 0.83 against 0.84 to 0.93, better in six pairs of six. Whole sort: 1.40, 1.45, 1.08 against 1.36, 1.24, 1.19. | No |
| `TCP_NOTSENT_LOWAT` of 2 MiB, machine B | 0.97, 1.06, 1.22 against 1.04, 1.12, 1.24 | No: it costs memory per peer, and delays grants |
| No frame CRC, machine B | Plain: 0.95, 0.89, 1.33 against 1.04, 1.12, 1.24. TLS: 1.74, 1.58, 2.09 against 1.71, 2.04, 2.18. | No |

The CRC runs at 32 GB/s in the cache. Most of its share is the first read of a page, which the copy would pay instead.
Unix sockets or shared memory between local workers would improve the benchmark and no real cluster, and were not tried.

## Threads

The exchange's logic stays on one thread, and only socket I/O, encryption and checksums move. Two designs were built.
MB/s with TLS, and in parentheses core-seconds per GB; machine A, one run each.

| Design | Members | Loop alone | 2 threads | 3 threads | 4 threads |
| --- | --- | --- | --- | --- | --- |
| Fork and join; the loop is one of the threads | 4 | 1,061 (0.97) | 1,410 (1.12) | 1,371 (1.13) | 1,065 (1.13) |
| The same, spinning for 300 microseconds before sleeping | 4 | | 1,552 (1.25) | 1,555 (1.61) | |
| Pool beside the loop | 4 | 1,155 (0.97) | 1,854 (1.27) | 1,911 (1.40) | 1,657 (1.45) |
| Pool beside the loop | 6 | 1,003 (1.10) | 1,589 (1.43) | 1,839 (1.44) | 1,626 (1.52) |
| The same, 8 KiB pages | 6 | 728 (1.53) | 1,194 (2.02) | 1,399 (2.11) | 1,304 (2.23) |

Fork and join came first, because no handler runs beside a transfer, and so it needs no rules of ownership. But a batch
held only 2.5 connections and 400 microseconds of work, and waking one thread took 17 microseconds or more. It was
discarded before its first commit. With the pool, a connection lends its stream to one transfer at a time, and defers the
step of its other direction. Frames are released on the loop, so no buffer's owner runs on a pool thread, and `close()`
can wait for a transfer without a deadlock.

Three threads give 1,530 MB/s each way on the wire, or 1,170 with 8 KiB pages. With 4 threads, the 6 members had more
threads than the machine has cores. 400 peers at this rate do not fit one machine, and were not measured.

The pool costs 30% to 50% more CPU time per byte, so it is used only under load. The first rule, on at 80% of a CPU and
off at 40%, was wrong: on machine B it stayed on at a link rate of 400 MB/s, at 2.3 to 3.4 core-seconds per GB instead of
2.0 to 2.3. One threshold of 90% replaced it; the pool's own overhead is the hysteresis.

The pool needs cores that really run. In the first series on machine B, TLS reached 1,210 MB/s with it and 613 without
in the run whose virtual CPUs waited 43 s for the host, but **241 and 354 against 506 and 497** in the two runs with 215 s
of waiting. In that series an emulated 10 Gb/s link gave only 448 to 597 MB/s, which machine A did not reproduce.

## Result

Machine A with 2 to 22 runnable threads of other work, 6 members, alternating runs. MB/s, then core-seconds per GB.

| Options | Release 0.1.0 | Now, `--cpus 1` | Now, with the pool |
| --- | --- | --- | --- |
| `--tls` | 466, 517, 543; 1.83 to 2.01 | 879, 845, 968; 1.11 to 1.28 | 935, 1,020, 1,766; 1.49 to 1.62 |
| `--tls`, 8 KiB pages | 443, 432, 418; 2.36 to 2.49 | 731, 701, 673; 1.52 to 1.67 | 1,052, 1,101, 890; 2.00 to 2.17 |
| `--tls`, 10 Gb/s link | 547, 526, 545; 1.85 to 1.88 | 869, 923, 951; 1.09 to 1.18 | 1,377, 1,413, 1,437; 1.50 to 1.65 |
| `--tls`, 500 MB/s link | | 593, 586, 585; 1.28 to 1.35 | 590, 579, 587; 1.26 to 1.31 |
| Plain | 1,180, 1,236, 1,176; 0.88 to 0.91 | 1,265, 1,183, 1,235; 0.83 to 0.90 | 2,225, 1,845, 1,393; 1.17 to 1.29 |

Five more runs of the first row with the pool gave 1,416 to 1,798. The emulated 10 Gb/s link is 92% to 96% busy. With 8 KiB
pages the wire rate is 740 to 920 MB/s, which does not fill it. The pool's rate varies much more than one thread's.

`fullspeed --nodes 4 --cores 8 --input-mb 1500 --tls --directory /dev/shm` has an exchange phase of 2.44, 2.40 and 2.33 s
instead of 3.27, 3.11 and 3.01 s, for a disk bound of 1.9 s. That includes the changes to the other stages.

## Not changed

- A TLS connection still takes 2.4 ms of user time to open, both ends together, and 22 KB per end. That is half a second
  per node for 400 peers, once. A pre-shared key would be cheaper, but would replace the certificates' role.
- `bench/net/incast.py` with 1.2 MB per sender, busy machine: 0.85, 0.83, 0.86 of the link, against 0.85, 0.83, 0.83.
  One earlier pair, at a load above 900 and not pinned to free cores, gave 0.59 against 0.82.
- Traffic to a single peer uses one thread: 850 MB/s each way with TLS on machine A.

## Page size follows memory

The rates above are lowest with pages of 8 KiB, which every cluster of 256 or more members used, whatever its memory. The
open pages may now take 1/256 of the smallest member's memory, so 400 members of 64 GB get pages of 256 KiB. Workers of up to
512 MiB keep their page size. The gain was not measured in a sort: no test cluster has both that many members and that much
memory.

## The pool is gone

The sections above describe release 0.2.0. [event-loop-shards.md](event-loop-shards.md) has the design that replaced its pool.
[tls-record-layer.md](tls-record-layer.md) replaced its cipher provider.
