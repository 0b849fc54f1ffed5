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

The sort took nearly three times as long as on 0.2.0. That run had no parity and another machine, and this run's CPUs waited
169 s for their host during 809 s of CPU time. 2 MB per worker does not fill its 256 MiB.

### The causes, separated

A profile of 400 workers with TLS, on a loaded machine, showed that a repeated sort used 9 core-seconds with one copy and 54 with parity. Of the difference, 37
were the network threads in TLS handshakes, of about 3 ms each in OpenSSL 3.0. Each sort opened its own connections to 13 holders, and to as many again for
probes once a call waited for a second. That cost is the same on each worker at any cluster size, so separate machines pay it in parallel: about 0.1 s of one core.

| Change | By itself |
| --- | --- |
| Parity connections belong to the worker, and last 30 s beyond a job, like its other calls | Not measured alone. It helps only a job that follows another |
| The coordinator merges the sample's quantiles with the loser tree instead of a heap of strings | One merge: 0.26 to 0.12 s for 400 members, 0.73 to 0.43 s for 1,000 |
| It counts the records of ranges by binary search | Two merges instead of four in a round that rereads; 0.01 s for the counts of 400 members |

The last two are on the path of every sort, while all disks wait. By these figures they save 0.8 s on 400 members.

The command above, alternating on one idle 32-core machine, with `--replicas 1` for one copy. All were verified, and the last was compared with NumPy:

| | 0.2.0, one copy | Now, one copy | Now, parity |
| --- | --- | --- | --- |
| 1,000 records, which opens the connections, s | 4.5, 6.5, 4.0 | 4.4 | 8.6, 5.0 |
| 2 GB of `heavy-keys`, s | 3.6, 4.7, 3.3 | 2.3 | 6.0, 6.1 |
| Of which sampling | 1.7, 2.1, 1.6 | 0.5 | 0.5, 0.5 |
| CPU per worker, s | 0.06 to 0.08 | 0.05 | 0.15, 0.16 |
| Coordinator CPU, s | 3.1 to 3.8 | 2.0 | 3.9, 3.4 |
| Largest worker and coordinator, MiB | 62, 128 | 57, 103 | 66, 124 |

So one copy has not become slower. Parity takes 0.1 core-seconds per worker, mostly for first handshakes by the profile above, and 1,000 workers on 32 cores turn that into 3.7 s.
The first sort has too few units to reach the holders, so the second opens those connections. Cheaper handshakes would need pre-shared keys in place of
certificates, and were not tried.

With 400 workers that exchange directly and reread, the only other cost that grew with the member count was the exchange's scan of all peers
for its status: 12 ms per worker. It stays.
