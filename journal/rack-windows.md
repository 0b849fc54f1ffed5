# Rack windows, failed connections and slow links

All figures but those of the [night on 400 machines](grouped-nights-on-400-machines.md) come from `bench/network_rig.py`, in which the kernel limits the links. They are
single runs of `-O1` builds, at a load of 50 to 400 on 32 cores. Differences of a few percent in time mean nothing there; the counts of dropped packets do.

## The uplinks dropped a tenth of all bytes

That network gives each machine one queue for each other rack, with 1.49 MB/s and room for 210 kB, or three packets of 60 kB. A sender had 25 connections with
unacknowledged data and 2.8 MB in its sockets. No congestion control helps, because each connection keeps at least one packet in flight.

| Option | Verdict |
| --- | --- |
| Smaller grants | Receivers do not know what else a sender has under way, and parity and rebuilds have no grants |
| A pacer for each rack | It needs the rate, which changes with the number of busy machines. An [earlier one](saturated-uplinks.md#a-pacer-for-uplinks-which-was-removed) throttled idle workers |
| A window that shrinks on retransmissions | Not built. Most retransmissions in the rig's runs with a window were spurious loss probes |
| A window of what the path delivers in a fixed time | Kept. It clocks itself, and at 60 MB/s for each rack it allows 5 MB, which limits nothing |

The kernel signals no acknowledgements, so the window asks each socket for `SIOCOUTQ`. It does so only when it seems full, and then every 8 ms.

```sh
sudo bench/uplink_benchmark.py --members 48 --racks 3 --share-mb 2.98 --input-mb 120 --input-spread 0.15 --source-factor 2.5 --slice-mb 1.5 \
  --page-size 65536 --send-pages 128 --receive-pages 256 --held-pages 0 --mtu 60000 --queue-ms 300 --sender-queue-kb 210
```

The runs below used variants of that benchmark in which a queue could not borrow the rate of idle ones (*fixed* shares), and in which the receivers' credit was a parameter. A
factor of 1 is a receiver's mean share. The windows had 100 ms, and 70 ms with two packets; the product has 80 ms.

| Shares and input | Window | Credit factor | Dropped packets | Utilization |
| --- | --- | --- | --- | --- |
| Borrowed, 120 MB over 15% | None | 1 | 19,427 | 0.95 |
| | 3 packets | 1 | 2,348 | 0.97 |
| | 3 packets | 1.33 | 918 | 0.96 |
| | 3 packets | 2 | 877 | 0.95 |
| Fixed, 60 MB | None | 0.67 | 13,179 | 0.78 |
| | 3 packets | 0.67 | 625 | 0.79 |
| | 2 packets | 0.67 | 117 | 0.80 |
| Fixed, 140 MB | 3 packets | 1 | 736 | 0.88 |
| | 3 packets | 2 | 537 | 0.92 |
| | 2 packets | 2 | 70 | 0.91 |

**The window removes about 90% of the drops, and by itself gains no throughput in the rig.** Two packets dropped even fewer, but leave no slack for a late event loop.

**I expected the window to be what left queues empty. It was the receivers.** Their credit was limited to the mean share, to protect the uplinks, so a receiver that had been
idle could never catch up. With the window that protection is needless, but unlimited grants no longer make the senders finish together: the first ended 15% before the last
instead of 4%. A distribution round now has the factor 1.5.

## The merge filled the uplinks to 82%

A member sent no data to its predecessor in the ring, whose Q it stores, and sent its own Q to its successor. All rings of a layout have the same order of half racks. So the 25
members of a half rack all sent three units of each row to one rack, and only one to another. That pair of racks carried 125 units where the mean is 100, which allows 80%.

Partners are now mutual, so each member sends one unit of a row to each of the other 15. The price is that a lost worker's partner is a source of all of its rows, instead of
96% of them. The cause and the gain are calculated; no run has isolated them.

## Healthy links were convicted

Three workers were dropped for links of 3.4 to 7.4 MB/s. The two whose counters were kept had no stolen CPU time, and retransmitted 120 to 180 segments per second. A link behind an uplink is
now probed inside its rack before it is marked. That delays a true conviction by 2 to 5 s. Only the simulation tests it.

## One receiver waited 86 s for a slow sender

`night_benchmark.py --seed 31 --exchange grouped --mtu 60000` showed this in a run of 252 s. I suspected TCP's backoff, but the sender's kernel had given the connection up
(`TCPAbortOnTimeout`). Its own queue of two packets had refused one connection's attempts up to 17 times in a row. The pages in that socket were lost, and the receiver reported that at once.
The coordinator took the report for silence, and waits 90 s for a silent link that has a congested end.

Lost pages now end the round at once. Nobody is evicted, since the members have just connected again. In the next run the slow sender lost pages twice, and the rounds ended without a
wait, the second with its eviction. That run took 221 s, at a load of up to 450.

## A slow link before the first round

| Option | Verdict |
| --- | --- |
| A probe beside the sample | It costs a change of rounds whenever it finds a link, and competes with hundreds of handshakes for one core |
| A check before the round that stops at a sufficient rate | Kept |

In two nights the slow link was marked after 1.8 and 2.2 s instead of 12.7, and no other was. Processors are not checked: those that were slow on 400 machines were slow in episodes.

The sample of 10 to 17 s did not return on 400 machines with 40 TB, so its cause is still unknown. Each worker now logs `sample_taken` with its times.

## A starved receiver overflowed its sockets

A grant expires after a quarter of a second without a byte, so that a slow sender cannot hold the window. On [400 machines](grouped-nights-on-400-machines.md#the-fifth-night-40-tb-in-750-s), one
receiver had a core that was never idle, and a third of it stolen. It let 6,500 grants expire in four minutes, and issued a new one for each, so that hundreds of senders could have a grant at once. Its kernel reached the limit of
TCP's memory five times and dropped 2,355 segments. Two connections stalled, and the machine was evicted.

Grants now expire only while less than four windows of expired pages are outstanding. In the next night the same machine was as starved, and had no memory pressure and no dropped segment in its first three minutes.
**A connection still stalled after a minute.** The network thread got 6% of the core, and needed 49 s for its 398 handshakes, so the overflow was not the only cause.
