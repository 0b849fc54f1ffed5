# Exchange flow control

## Problem

Any of 1,000 senders may have pages for one receiver. The receiver has a few MiB for them, and its switch port has a
buffer of about 100 KiB. Flow control must bound both, must not deadlock on ordered input, and must not mistake
back-pressure for failure.

## Design

- One connection per pair, not per direction: it halves sockets and TLS state. Control frames overtake queued data, and a
  granted frame always has buffers, so the receiver keeps reading.
- Every header carries the whole cumulative state. That made reordering harmless and resumption nearly free: a new
  connection continues if both ends agree on the page count. Lost pages are not resent by the exchange, because that would
  hold each page until it is acknowledged, and a round already recovers from the loss of a member.
- A grant cannot be revoked without a round trip to a peer that is stalled. So expiry only releases the reservation, and a
  late frame pauses its own connection until buffers are free.
- Pages for the member itself are copied. Passing them on would let the receive queue hold the whole send pool while a
  consumer waits for a larger batch. The copy costs 1/N of the data.

## How many grantees

`bench/net/incast.py`: 400 sender processes, TLS, 32 KiB pages, 1.5 MB each, through `tc tbf` at 1 Gb/s with a 128 KiB
buffer; BBR. One run each, on a 32-core machine that other work kept at a load of 10 to 25. Goodput is the payload's fraction of the
link, of which TCP can reach 0.956, and includes the start and end of the round.

| Grantees | Window | Goodput | Drops | Retransmits | Timeouts |
| --- | --- | --- | --- | --- | --- |
| 16 | 4 MiB | 0.767 | 22,381 | 82,749 | 211 |
| 16 | 1 MiB | 0.811 | 13,078 | 37,830 | 86 |
| 16 | 256 KiB | 0.854 | 47 | 15,478 | 0 |
| 4 | 4 MiB | 0.831 | 631 | 24,491 | 1 |
| 4 | 1 MiB | 0.856 | 763 | 21,080 | 0 |
| 4 | 128 KiB | 0.871 | 0 | 10,732 | 0 |

The first guess, 16 grantees and 4 MiB, was wrong: at 3 MB per sender and a load of about 40 its goodput (0.741) was no
better than without limits (0.739), though it dropped 57,198 packets instead of 204,524.

Either a small window or few flows avoids drops. A small window would cap a 10 Gb/s link, and few grantees would leave a
1,000-node cluster, whose grants are single 16 KiB pages, waiting for round trips. The default combines the two good
cases: four grantees, or any number below 256 KiB in flight.

There were 10,732 retransmits with no drop at all. Reordering between cores on the veth devices is the likely cause, but
that was not checked.

## With and without limits

The same benchmark with 3 MB per sender and the default limits. "Unlimited" grants each announced page at once.

| Mode | Machine load | Goodput | Drops | Retransmits | Timeouts | Receiver's peak RSS |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 25 | 0.862 | 1,784 | 36,678 | 1 | 23 MB |
| Unlimited, three runs side by side | 21 | 0.774, 0.663, 0.196 | 216,134 to 222,216 | about 300,000 | 4,698 to 5,159 | 118 to 121 MB |
| Default | 95 | 0.428 | 32 | 13,815 | 0 | 25 MB |
| Unlimited | 95 | 0.534 | 165,400 | 243,608 | 2,909 | 119 MB |
| Default, 250 Mb/s, 1.2 MB per sender | 50 to 70 | 0.707 | 13,246 | 17,822 | 4 | 25 MB |

No completed run reported a false failure. The target of 0.90 was not reached, and no run had an idle machine. When the
processes wait for a core, four grantees leave the link idle, and the unlimited mode is faster despite its drops.

The unlimited mode has a long tail. In the 0.196 run one connection still had unsent bytes after 35 s, and two further
runs were stopped after more than 30 s. A collapsed BBR pacing rate is the likely cause, but that was not checked.

## Where the rest of the link goes

The target of 0.90 is still not reached, and the grant limits are unchanged. One run each, 3 MB per sender, with 20 to 110
runnable threads of other work on the 32 cores, and the benchmark at a raised scheduling priority. Rows that share a group
ran side by side. From group 2 on, netfilter was off on the bridge. "Steering" is receive packet steering on both veth
hops, which keeps each flow on one core. These were temporary changes to the benchmark.

| Group | Congestion control | Steering | Grantees, window | Goodput | Drops | Retransmits |
| --- | --- | --- | --- | --- | --- | --- |
| Alone | BBR | No | Default | 0.837 | 482 | 34,407 |
| Alone | BBR | No | 8, 1 MiB | 0.848 | 11,311 | 61,163 |
| 2 | BBR | No | Default | 0.786 | 72 | 27,552 |
| 2 | BBR | Yes | Default | 0.782 | 175 | 329 |
| 2 | CUBIC | No | Default | 0.814 | 138 | 41,160 |
| 2 | CUBIC | Yes | Default | 0.881 | 3,076 | 3,214 |
| 3 | CUBIC | Yes | Default | 0.814 | 3,561 | 3,651 |
| 3 | CUBIC | Yes | 6, 4 MiB | 0.854 | 5,615 | 5,720 |
| 3 | CUBIC | Yes | 8, 1 MiB | 0.822 | 5,709 | 5,841 |
| 3 | BBR | Yes | 8, 4 MiB | 0.822 | 13,059 | 13,283 |

- The retransmits without drops, 3% to 5% of all packets, come from reordering in the test network: with steering,
  retransmits nearly equal drops. Steering at the receiver alone did not remove them, and they are not loss probes (130).
- The test network is short of CPU. Without segmentation offload the processes use 13 to 30 core-seconds per GB, and a
  single sender, with no incast at all, reached only 0.26 and 0.46.
- Two runs of one configuration differ by 0.07, more than any grant setting does. A decision needs an idle machine or a
  real switch.

## A test network that keeps order, and has a delay

The kernel of the test machine has no `netem`, and the bridge reordered packets between cores. `bench/net/packet_switch.cpp`
replaces it: one thread per direction between two TUN devices, at MTU 1,500. It models each sender's own link too, which the
bridge did not: there a single sender could overflow the port with one burst. To stay far from its CPU limit, it runs at
250 Mb/s, with the round trip scaled up to keep the bandwidth-delay product: 40 ms stands for 1 ms at 10 Gb/s. TCP's timers
do not scale, so the idle time between two grants to a sender always exceeds the retransmission timeout, and CUBIC always
restarts slow start. That is the worst case for 400 peers.

## Four grantees cannot fill a long link

With hundreds of peers a sender has only one or two pages for a receiver. A grant of 256 KiB takes one round trip, and five
more in slow start, so four grantees move about 1 MiB in six round trips: 14% of a bandwidth-delay product of 1.25 MB.
Measured: 16%. The size of the window was not the limit, as had been assumed; the number of grantees was.

| Option | Why not |
| --- | --- |
| More grantees, always | 16 lost 6 points of goodput with 35 times the drops, in the first table above |
| In flight = measured rate x round trip x 2 | Slow start needs a factor of 6, which is far too much without slow start |
| Reduce the window when grants take longer | A buffer of 128 KiB is 0.1 ms at 10 Gb/s, and slow start delays a grant more than any queue |
| `net.ipv4.tcp_slow_start_after_idle=0` | It has no socket option, and the BBR rows below show that it would cure less than half |

None of these four was built. Chosen: *link credit*. A receiver earns credit at 95% of its calibrated link rate, and every grant
uses some. While credit remains, grants may exceed the four grantees and the 4 MiB, up to 16 MiB. Further grants thus leave
at the link's pace, whatever makes the earlier ones slow, and a saturated link has no credit. The window settles at the rate
times the real duration of a grant. An uncalibrated link has no credit, and behaves as before.

`bench/net/incast.py --mode grants`, emulated, TLS, on an idle 32-core AMD EPYC. One run each, 4 to 12 side by side. Goodput is
the payload's fraction of the link, of which TCP can reach 0.956. It includes the start and the end of the round, which
is about 10 round trips, or 0.4 s of 5 s, in the rows with 40 ms. `--calibration-factor` 0 turns the credit off.

| Senders, pages each, round trip, buffer | TCP | No credit | Credit | Credit, calibration 20% too high | Drops: no credit, credit |
| --- | --- | --- | --- | --- | --- |
| 60, 1 x 256 KiB, 40 ms, 1.25 MB | CUBIC | 0.163 | 0.813 | | 0, 0.4% |
| | BBR | 0.371 | 0.848 | | 0, 2.8% |
| 60, 2 x 256 KiB, 40 ms, 1.25 MB | CUBIC | 0.266 | 0.784 | 0.746 | 0, 0.7% |
| | BBR | 0.483 | 0.730 | 0.602 | 0, 8.6% |
| 60, 2 x 256 KiB, 40 ms, 128 KiB | CUBIC | 0.253 | 0.624 | 0.685 | 0, 4.6% |
| | BBR | 0.403 | 0.646 | 0.550 | 7.8%, 17% |
| 100, 2 x 256 KiB, 4 ms, 128 KiB | CUBIC | 0.886 | 0.906 | | 1.0%, 1.0% |
| | BBR | 0.842 | 0.909 | | 15%, 17% |
| 400, 16 x 32 KiB, 0.4 ms, 128 KiB | CUBIC | 0.931 | 0.931 | | 1.0%, 2.5% |
| | BBR | 0.877 | 0.854 | | 14%, 17% |

- Retransmits now equal drops, so the reordering was the test network's.
- Incast passes 0.90 with CUBIC, which is Debian's default, and not with BBR, which does not slow down for drops.
- The credit is not free where it is not needed: in the last two rows it raises timeouts from 6 to 148 and from 177 to 622.
  Probably the round's start and each stall leave credit, which admits a burst of senders; that was not checked.
- The rows with 40 ms stay below 0.90. A longer run would show how much of that is the tail; it was not made.

## The two remaining misses

**The long link was a fault of the benchmark.** Its runs lasted 125 round trips, and the slow start of the first grants and the
last stragglers took 10 to 40 of them. A pass of the firm lasts 100,000. The benchmark now also reports the *sustained* goodput,
between 10% and 90% of the bytes, and can scale TCP's lowest retransmission timeout with the round trip. With 8 s for 200 ms, an idle
connection keeps its window, as it does at the firm: 400 pages of 256 KiB take 84 ms there.

`incast.py --mode grants --senders 60 --page-size 262144 --send-pages 2 --round-trip-ms 40 --bytes-per-sender 10000000`, emulated,
one run each, four side by side on an 8-core virtual machine. Sustained goodput, and in parentheses that of the whole run:

| Buffer, lowest timeout | CUBIC | BBR | Reno | CUBIC, paced at the link rate |
| --- | --- | --- | --- | --- |
| 1.25 MB, 200 ms | 0.917 (0.893) | 0.922 (0.899) | 0.911 (0.874) | 0.917 (0.896) |
| 128 KiB, 200 ms | 0.919 (0.845) | 0.925 (0.902) | 0.892 (0.851) | 0.919 (0.838) |
| 1.25 MB, 8 s | 0.918 (0.893) | 0.921 (0.896) | 0.915 (0.886) | 0.921 (0.899) |
| 128 KiB, 8 s | 0.922 (0.797) | 0.926 (0.867) | 0.891 (0.845) | 0.920 (0.800) |

The limit is the credit's own 95% of 0.956. Nothing was changed for this case.

**Incast with BBR was real.** `incast.py --mode grants`, 400 senders, one run each:

| Senders use | Whole run | Sustained | Drops | Timeouts |
| --- | --- | --- | --- | --- |
| BBR | 0.838 | 0.909 | 17% | 661 |
| BBR, paced at a quarter of the link | 0.928 | 0.928 | 1.9% | 7 |
| Reno | 0.928 | 0.930 | 3.1% | 17 |
| CUBIC | 0.931 | 0.953 | 1.6% | 19 |
| CUBIC, paced at the link rate | 0.944 | 0.949 | 1.2% | 2 |

Each BBR sender remembers the whole link's rate from a moment when it was alone. A pacing limit cures that, but would also cap the
single sender of ordered input. So an exchange connection whose system default is BBR asks for CUBIC, which also takes
[less CPU time](cpu-at-full-rates.md). Any other default stays, because DCTCP would be the better choice where it is deployed.

With that change, three runs each on another such machine. The long link has the lowest timeout of 8 s.

| Case, system default | Sustained | Whole run |
| --- | --- | --- |
| Incast, CUBIC | 0.951, 0.957, 0.954 | 0.925, 0.899, 0.934 |
| Incast, BBR | 0.945, 0.938, 0.941 | 0.883, 0.906, 0.906 |
| Long link, 1.25 MB buffer, CUBIC | 0.918, 0.921, 0.920 | 0.893, 0.890, 0.896 |
| The same, BBR | 0.917, 0.913, 0.915 | 0.893, 0.896, 0.899 |
| Long link, 128 KiB buffer, CUBIC | 0.907, 0.927 | 0.787, 0.838 |
| The same, BBR | 0.899, 0.902, 0.895 | 0.838, 0.816, 0.810 |

The last row lost 2.5 points against BBR itself, for 2% of drops instead of 5%. The third run of the row above it gave no result, because
the benchmark printed a log line, which was not kept. Presumably a timeout of 8 s, doubled, outlasted the failure timeout of 10 s, which is not scaled.
Whole runs of the incast still fall below 0.90 at times, and those are the runs with the most timeouts.

## Pacing, and a window for 200 senders

**60 senders had hidden a slow start of the whole round.** Behind a buffer of a tenth of the bandwidth-delay product, 1% to 4% of the packets are lost, and
by TCP's square-root law a connection then has a window of about 10 packets. The link needs 830 in flight. The 16 MiB admitted only 32 senders at a time, and each
began its grant with a burst. With 200 senders, short runs sustained 0.55 to 0.73.

At 250 Mb/s, one configuration gave 0.64 to 0.87 on idle virtual machines, probably because the buffer lasts only 4 ms. So these runs are slower by
2.5, and the switch has a real-time priority. One run each, 15 side by side on a loaded 32-core machine, with the settings in a prototype:

```sh
bench/net/incast.py --mode grants --senders 200 --page-size 262144 --send-pages 2 --bytes-per-sender 4200000 \
  --megabits-per-second 100 --round-trip-ms 100 --min-timeout-ms 20000 --buffer-bytes 131072
```

| Change | Sustained | Whole run | Drops | Timeouts |
| --- | --- | --- | --- | --- |
| None | 0.730 | 0.616 | 4.4% | 31 |
| Pacing | 0.832 | 0.664 | 2.5% | 6 |
| Up to 64 MiB with credit | 0.818 | 0.720 | 6.0% | 135 |
| Pacing, and 32 MiB (kept) | 0.868 | 0.824 | 3.0% | 13 |
| Pacing, and 64 MiB | 0.875 | 0.808 | 2.8% | 5 |
| The same with credit at 98% of the link (kept) | 0.895 | 0.768 | 3.3% | 11 |
| The same at 95%, paced at an eighth of the link | 0.861 | 0.696 | 2.7% | 0 |
| The same, with the least served sender first instead | 0.858 | 0.712 | 3.1% | 9 |
| One page per grant; with pacing | 0.725; 0.809 | 0.600; 0.656 | 4.4%; 1.7% | 52; 7 |
| A buffer of 1.25 MB: none | 0.904 | 0.872 | 1.3% | 12 |
| Credit at 98% | 0.935 | 0.888 | 1.3% | 8 |
| And pacing, with 64 MiB | 0.936 | 0.896 | 1.2% | 0 |

These runs last 0.7 s of the firm's time, so one timeout near the end takes a fifth of a whole run.

- **The limit of `SO_MAX_PACING_RATE` does not matter.** Any finite value turns on TCP's own pacing, at a rate from its window and round trip. So it needs no
  calibration, and cannot cap the single sender of ordered input. Its timers cost about [0.09 core-seconds per GB](cpu-at-full-rates.md), so a connection starts
  it only after 8 retransmissions.
- **The window is the credit's**, which follows the measured duration of the grants. Only its ceiling was too low. Ceilings of 6 and 8 MiB, nearer to the
  bandwidth-delay product, sustained 0.80 with 60 senders, against 0.88.
- **A wrong guess:** that serving the least served sender first would shorten the tail. It did in the first three runs with 60 senders (0.85 to 0.87
  against 0.72 to 0.77), and not in the slower ones (0.78 to 0.83 against 0.82 to 0.84), so that was the machine.
- **Credit at 98%** leaves less room for a calibration that is too high. With one 20% too high, incast had 11% of drops, and still sustained 0.95.

### The finished code

The same command with 12 MB per sender, which is 2 s of the firm's time, eight runs side by side on the loaded machine:

| Buffer | Sustained: before | Now | Whole run: before | Now |
| --- | --- | --- | --- | --- |
| 1.25 MB | 0.910 | 0.941, 0.943, 0.943 | 0.904 | 0.936, 0.936, 0.936 |
| 128 KiB | 0.912 | 0.943, 0.942, 0.939 | 0.872 | 0.920, 0.888, 0.856 |

I had taken the short runs for a lasting collapse, but the old code also recovers within a tenth of this run. The lasting gain is the 3 points of the credit. What a
whole run still loses behind the small buffer is 4 to 18 s, or less than one retransmission timeout of 20 s; at the firm that is 0.2 s of a pass.

`incast.py --mode grants`, 400 senders, three runs on each of three idle four-core virtual machines:

| Machine | Whole run | Sustained | Timeouts |
| --- | --- | --- | --- |
| 1 | 0.899, 0.947, 0.944 | 0.947, 0.949, 0.948 | 5, 16, 18 |
| 2 | 0.912, 0.934, 0.877 | 0.944, 0.938, 0.888 | 156, 17, 1,196 |
| 3 | 0.928, 0.931, 0.912 | 0.945, 0.940, 0.948 | 27, 12, 78 |

**Two of nine miss 0.90.** One lost its time outside the middle, in the first run of a fresh machine. The other had 9% of drops throughout, as ten runs on a loaded
machine had, with either credit and with pacing (0.83 to 0.88). Probably stalled senders leave credit, which admits more of them; that was not checked.
Untried: no credit where the measured round trip needs none.

## The service user

Without `CAP_NET_ADMIN`, a process may select only the algorithms in `net.ipv4.tcp_allowed_congestion_control`, which on the test machines are Reno and the
default, BBR. The request for CUBIC failed without a word, so the packaged worker kept BBR. The benchmark could not show that: it ran as root, and named an algorithm on its routes.

A connection now asks for CUBIC, then for Reno, and logs one warning if both are refused. Giving the unit `CAP_NET_ADMIN`, or changing the sysctl from the package, would
buy about one point of goodput with a privilege or a system-wide setting, so neither was built. The benchmark runs its members as `nobody`, and leaves the algorithm to them.

`bench/net/incast.py --mode grants`, 400 senders, on one four-core virtual machine whose default is BBR. The variants ran alternately.

| Variant | Goodput of each whole run | Drops |
| --- | --- | --- |
| `nobody`, and so Reno | 0.851, 0.906, 0.934, 0.931, 0.912, 0.938, 0.922, 0.918, 0.941, 0.938 | 2.8% to 4.3%; 13% in the first |
| `--user root`, and so CUBIC | 0.947, 0.934, 0.922 | 0.7% to 4.2% |
| Reno without link credit | 0.934, 0.906, 0.867 | 3.9% to 4.3% |
| Reno, paced from the first packet (not kept) | 0.938, 0.934, 0.912, 0.938, 0.938, 0.938 | 2.5% to 3.0%; 11% once |

Nine of ten runs pass 0.90. The miss was again the first run on a fresh machine. I suspected the link credit, as the previous section does, but runs without it are no better.
Pacing from the start gains about one point, which is within the noise, and would cost CPU time on networks without losses. One run with `--congestion-control bbr` had not ended after 216 s, and
was stopped; the cause was not examined.
