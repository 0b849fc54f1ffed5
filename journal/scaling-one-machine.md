# 1,000 workers on one machine

## Problem

No sort had run on 1,000 real workers, and 400 workers with TLS on one-core machines had been evicted without a fault.

## First runs

`bench/scale_benchmark.py`; the figures are in [measurements-0.2.0.md](measurements-0.2.0.md). The expectation was that 499,500 connections would fail
first. They did not: with and without TLS, 1,000 workers sorted correctly with no eviction, on 32 busy cores. All-to-all
connections cost 21 MiB per worker with TLS, and about one core-second per worker, once. Two-hop routing was therefore
not built.

The nearest limit was `kernel.pid_max` = 32,768. In a 10-node cluster a sorting worker with four disks had up to 32
threads, so the benchmark uses one disk. 1,000 workers with four disks were not tried.

## False failure detection under CPU overload

It appeared with 200 members on one core:

```sh
taskset -c 0 build/exchange_benchmark --members 200 --tls --bytes-per-sender 200000 --page-size 16384
```

Each member ran 16 handshakes at a time. 3,200 handshakes shared one core, and all advanced together, so many reached the
10 s handshake timeout, discarded their work, and left the peer counted as silent.

| Concurrent handshakes per member | Members that reported a live peer | Seconds to connect |
| --- | --- | --- |
| 16 | 102 of 200 | 74 |
| 2 to 16, starting at 4; +1 after a handshake under 1 s, halved after a slower one | 0 | 53 |

One run each, with other work on the same core, so the times are rough. A longer timeout was not tried, because it would
also delay the detection of a real partition. The minimum of 2 moves the limit by up to a factor of 8, and does not remove
it. Whether this was the cause on the one-core machines is not established.

Reading the code for this change showed a second defect. A failed attempt is repeated from the end of the queue, and time
in the queue reset the peer's silence. With more silent peers than concurrent attempts, as in a partition before the
first round, none might ever be reported. The count is now kept while the attempt is queued.

## The coordinator's backlog

The first runs were not enough evidence. The second run of 1,000 workers with TLS, beside another benchmark, lost 230 live
workers during the first sort; a recovery round still gave a verified output. The kernel gives each of 1,000 busy processes
the same share, so the coordinator had about 3% of a core. The log showed about ten `worker_lost` lines per second, in name
order, for 17 s: one pass of the failure detector, in which each close waited 100 ms for the event loop. The thread that
handles heartbeats waited in the same way for each connection that a worker had closed. The timeout clock ignored long gaps
between inputs, but not a steady backlog.

- Before each tick, a marker passes through the event loop and the event queue. Its delay is subtracted from every worker's
  silence. The cost is that an overloaded coordinator notices a real loss later.
- A connection that the worker closed is released on the event loop itself.

The two changes were measured only together. The failure had appeared in one of two runs, so the following is weak evidence:
the next run lost no worker, and its output was identical to NumPy's stable sort.

The cure is incomplete. A harder run, with the whole cluster on 16 cores (`taskset -c 0-15`), still lost 34 live workers,
76 s into the first sort; the output verified after a recovery round. The coordinator had logged handshakes that workers
abandoned for 35 s before that. The likely cause is that a worker gives up on a silent leader after 5 s, and allows its
new handshake only the same 5 s, so it never gets back in. A longer limit for that handshake would slow the failover from a
paused leader, and was not tried.

## With parity

Outputs now have parity by default, which adds connections and buffers to every worker. One run at 3b6c48a, on an idle 32-core
Zen 3 with `ulimit -n 20000`:

```sh
bench/scale_benchmark.py --nodes 1000 --tls --compare --distributions heavy-keys --directory /dev/shm
```

The cluster started in 6.0 s. Both outputs tolerate two losses, were verified, and equal NumPy's stable sort. No worker was lost.

| | 1,000 records | 2 GB of `heavy-keys` | The latter on [0.2.0](measurements-0.2.0.md) |
| --- | --- | --- | --- |
| Seconds | 8.3 | 13.7 | 4.8 |
| Of which sampling, exchange and sync | 1.8, 5.2, 0.9 | 3.0, 8.8, 1.4 | |
| Largest worker's peak RSS, MiB | 43 | 66 | 58 |
| Coordinator's peak RSS, MiB | 65 | 99 | 114 |
| Coordinator CPU, s | 3.4 | 5.5 | |
| Sockets of worker 0 | 89 | 89 | 87 |
| Manifest as JSON, kB | 706 | 1,084 | |
| Largest partition / mean | 1.000 | 1.012 | |

The sort took nearly three times as long as on 0.2.0. That run had no parity and another machine, and this machine's CPUs waited
169 s for their host during 809 s of CPU time. We have not separated these causes. 2 MB per worker does not fill its 256 MiB.
