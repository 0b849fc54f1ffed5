# The baseline, and what has changed since

Tag `baseline` is commit 4c7fd6a, the first that did the main job from start to finish. An earlier commit, abdf201, sorted
small inputs, but could hang at the start of the merge.

It already had retention, compression and the tuned kernels, so the disk-bound headline has barely moved. `ratio`, 16
nodes on one four-core machine, cgroups on, alternating runs (`bench/sort_benchmark.py --binary A --binary B`):

| Version | Seconds | Peak RSS, MiB |
| --- | --- | --- |
| `baseline` | 70.6, 70.7, 70.7 | 249 |
| d35e2bb | 70.2, 70.4, 69.9 | 243 |

Smaller checksum blocks gained about 1 s, and a wider memory margin gave half of that back (both estimated
from runs on other machines). The later work went into the
cases that the baseline handled badly: replicated output, ordered input, stragglers (stragglers.md), hundreds of nodes
(scaling-separate-machines.md) and faults (chaos-testing.md).

## Against Spark on capped machines

Eight one-core machines, 6 GB each, bound 114 s. Tuned Spark took 231 s (map 78 s, reduce 152 s), in one run.

| Version | Seconds | Exchange | Merge |
| --- | --- | --- | --- |
| 3.4 GB of memory, self-calibration | abandoned | half done after 95 s | |
| 640 MiB, `calibrate` | 222 | 129 | 93 |
| Offload limited by calibration | 210, 207 | 134, 128 | 76, 79 |
| Offload only after real lag | 200 | 127 | 72 |

The cap lets short measurements burst, so self-calibration read 70 MB/s on one machine and 4.4 GB/s on another. More memory
bought nothing, because reads and writes are capped separately, and touching it cost CPU.

The limit is the one core, which the tunnel, TLS and the sort share: 47 MB/s. Spark moves its data during its second pass,
where the network overlaps the disks. A push exchange puts the network before the barrier and the output after it, so on
a network slower than the disks their times add up. Reaching 126 s here would need a mode that writes runs locally and
exchanges during the merge. The firm's link is 1.6 x faster than its disks, so that mode was not built. Four workers still
offloaded in the last run, and the largest range was 1.12 x the mean; both are worth another look.
