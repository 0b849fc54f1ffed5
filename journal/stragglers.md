# Stragglers and ordered input

All runs: `bench/sort_benchmark.py standin --nodes 8`, workers on 4 machines, emulated disks and links, one run each.
Fault-free: 105.8 s. These are the figures of the first versions; measurements-0.2.0.md has later ones.

## Four mechanisms

| Mechanism | Acts in | Helps with |
| --- | --- | --- |
| Writes go to the disk that finishes first | Both passes | A slow disk writes nothing while it still has to read |
| Chunk stealing | Exchange | Its input is read from replicas |
| Smaller range | From the start | Slowness that the first chunks reveal |
| Output offload | Merge | Slowness that appears later, or is too small for the planner to trust |

| Fault | Seconds | x fault-free | What acted |
| --- | --- | --- | --- |
| Slow disk from the start, 1 replica | 132.0 | 1.25 | Exchange 76 s, against the 75 s that the disk needs for its input |
| The same, 2 replicas | 109.5 | 1.03 | 101 chunks stolen |
| Slow disk after 5 s | 128.3 | 1.21 | Offload |
| Slow disk after 50 s | 128.5 | 1.21 | Merge 74 s: a quarter of the node's runs lie on that disk |
| Slow node after 50 s | 144.1 | 1.36 | Offload; merge 88 s, where reading its runs alone needs 72 s and no offload would need 147 s |

Offload has no quota. A late node may send away more than it needs to, but spread over 7 peers the excess costs each
under 2 s, and a quota would need a feedback loop.

**Wrong guess.** The first trigger compared remaining times only. Near the end of every fault-free merge some node was
12% + 1 s behind, so 1 to 9 nodes offloaded for no gain, which made their partitions depend on more machines. The lag
must now also exceed 5% of the whole merge.

## Reversed input: one sender per receiver

`reversed` took 135 s. The partitioner waited 66 s for send pages while the sorter never waited for memory, so the network
was the limit. A sender got at most a quarter of the window, 0.9 MB, and with two emulated links and a tunnel in the round
trip that is 28 MB/s. A sender without competitors now gets three quarters: exchange 74.6 -> 53.8 s, job 116.2 s.

## Replicated output: too few stripes

Two output replicas on `ratio`, 16 nodes, took 1.20 and 1.23 x T2, with disks 87% busy. A stripe buffer is held until
the peer's disk has also written it, so six buffers could not feed eight streams. With 18 buffers: 1.118 x T2, disks 97%
busy. They displace 7 MB of retained runs, about 0.7 s.

## Offload on machines with burstable disks

On eight machines whose disks were capped from outside at 100 MiB/s, seven of eight workers were told to offload within
four seconds of the barrier. The cap lets an idle disk burst, so live estimates had a median of 285 MB/s, and whichever
worker had used up its burst looked slow. Each then sent up to 3.8 GB through a network that costs a whole core. The
estimate is now limited by the calibrated rate, and at most half of the members may offload.

## A slow node's range was too large

With a whole node 3x slower from the start, the exchange took 92 s where its scan needs 75 s. The planner had been given
12.6 MB/s for its 6.7 MB/s disks: after one slow chunk, the estimate was still dominated by the fast requests of the
previous job. History now also decays with the duration of each request, so one long request is enough.

Four of eight still offloaded, and the merge took 76 s instead of 93 s. A member must now also have fallen 4% of its range
behind the median, which a noisy estimate cannot fake.
