# Sharding connections over threads

## Problem

Parity and rereading need about 750 MB/s each way with TLS, and a 10 Gb/s link has 1,250. One thread carries 410 to 630
without AVX-512. The transfer pool of 0.2.0 ([transport-cpu-and-threads.md](transport-cpu-and-threads.md)) handed each
read and write to another thread and back, and reached 800 to 870.

## Options

| Design | Wake-ups of another thread for a frame | Cost |
| --- | --- | --- |
| The pool | Two for each read and each write | Measured below |
| Protocol on one loop, sockets on others, messages between them | Three to receive (header, buffers, payload), one to send | `close()` could not release buffers at once, and an urgent frame would need a shared queue |
| Protocol state sharded too | None | Grants, receive pages and markers belong to a receiver, not to a connection |
| **One lock for all handlers, released during transfers** | One for a grant or a page that another thread queues | Contention |

Only the last was built. Each shard is a thread with an Asio context, and every handler takes the loop's lock, so no protocol
code changed. The thread that reads a header runs its handler, gets the buffers and reads on, with no hand-over.

- A transfer takes its connection's mutex before it releases the loop's lock, and frees it before it takes that lock again.
  `close()` on any thread can therefore wait for the transfer, and release all buffers before it returns.
- Asio cannot cancel a timer that has expired and is queued. With a lock in between, that is no longer rare, so `Timer` checks
  under the lock that its callback is still current.
- The emulated link was charged after a transfer. Parallel transfers now reserve it first and return the rest, which
  restores the bound on its rate that the pool had loosened.
- A connection moves with its first transfer of 32 KiB under load, in rotation for each service. Assignment at connection
  time was rejected: an RPC client's three connections, of which one is busy, would fall on the same shards in every peer.

## Result

`exchange_benchmark --members 5 --tls --cpus N`, each member pinned to N cores of its own, on an idle 32-core AMD EPYC virtual
machine without AVX-512. Alternating runs of 043e80a (pool) and 67422b6. Rates are MB/s each way on the wire, 4/5 of what the
benchmark prints. CPU is its core-seconds per GB.

| N, link | Pool: rate | CPU | Shards: rate | CPU |
| --- | --- | --- | --- | --- |
| 4, none | 799, 812, 868 | 2.39, 2.36, 2.18 | 1,190, 1,128, 1,231 | 2.12, 2.19, 1.98 |
| 4, 1,250 MB/s | 797, 776, 897 | 2.37, 2.45, 2.11 | 1,152, 1,119, 1,191 | 2.17, 2.19, 1.99 |
| 4, 300 MB/s | 288, 296, 296 | 1.91, 1.91, 1.79 | 287, 284, 286 | 2.07, 2.07, 1.86 |
| 2, none | 524, 442, 580 | 1.56, 1.87, 1.47 | 555, 531, 628 | 1.48, 1.53, 1.37 |
| 1, none | 604, 413, 489 | 1.29, 1.77, 1.33 | 508, 604, 631 | 1.40, 1.28, 1.26 |

The expectation that CPU time per byte would stay at that of one saturated thread, about 1.45, was wrong. It is 9% below the
pool's, and 40% above that figure. But one thread that waits for a link, in the third row, already takes 1.8 to 1.9. So most of the
rise seems to come from threads that sleep between frames, and not from the lock. It was not profiled.

The third row made sharding conditional. In 67422b6 every connection with a large transfer moved, which cost 4% to 9% at a rate that
one thread can carry. Now connections move only while the first thread uses half a CPU. They never move back. ([That changed](cpu-at-full-rates.md).)

With that rule (a4828ef, on another such machine, not pinned) 4 threads moved 1,356, 1,279 and 1,312 MB/s at 2.1 to 2.2 core-seconds
per GB. On a link of 125 MB/s they took 1.81, 1.97 and 1.79, against 1.95, 1.89 and 1.77 with `--cpus 1`.

## A whole sort at full rates

`sort_benchmark.py fullspeed --nodes 5 --tls --parity --cores 4 --directory /dev/shm` at a4828ef, without AVX-512, with the profile
reduced to 2.5 GB of input and 1.6 GB of memory per node. The last row has a tenth of the rates, with the same sizes and seek time.

| Run | Ratio to T2 | Disk bytes per input byte | Disks busy | Reread, of 12.5 GB |
| --- | --- | --- | --- | --- |
| Default; the first three with `--warm` | 1.116, 1.062, 1.060, 1.067 | 3.85 to 3.86 | 96% to 97% | None |
| `--exchange deferred` | 1.228, 1.086, 1.068 | 3.84, 3.70, 3.73 | 88% to 94% | 0.4, 3.4, 2.5 GB |
| A tenth of the rates, one run | 0.895 | 3.32 | 95% | 8.0 GB |

The target of 1.05 times the last row is missed: the median is 1.19 times. The network is not the limit, because the disks
are as busy as in the slow run. They move 1.16 times the bytes, because the fast job spills instead of rereading, and rereads
little even when forced. Requests that are large enough for 200 MB/s take much of the reduced memory: see [extents](extents.md).
