# An ordinary night

## The problem

Each fault had been measured alone. On a real night they occur together: limited uplinks, unequal disks, two slow disks, a slow link
and a machine that is down. `bench/night_benchmark.py` draws such a night from a seed, and runs it on a local cluster.

## The size of the benchmark

| Option | Result | Verdict |
| --- | --- | --- |
| 32 workers in 8 racks, without a repair of the machine that is down | 149.5 s, limited by the uplinks | Two missing machines of 32 say little about two of 400. The benchmark uses 64 workers, and repairs first |
| 102 MB of memory for 105 MB of input | 167 to 184 s. The members spill, and the disk at a tenth paces the merge because it holds runs | The nightly job does not spill. The default is 127 MB, which retains a similar fraction |
| Sorting directly after the unthrottled import | The estimates of the disks' rates are those of the import | A sort that is cancelled after 6 s refreshes them |

## Results

Seeds 101 to 120 ran on machines with four cores. T2 is 84 s, and all outputs were verified. Release 0.3.0 has no racks, so its nights have
neither limited uplinks nor the slow link. Its run of seed 120 was interrupted, and was not repeated.

| Version | Nights | Best, s | Median, s | Second worst, s | Worst, s |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 19 | 170.7 | 195.1 | 229.8 | 231.9 |
| 0.4.0, before rebuilding avoided slow disks | 20 | 114.2 | 124.9 | 176.7 | 418.7 |

In 19 nights, the member with the slow link left the round after about 9 s. The next round's first pass took 46 s or more, against about 30 s predicted for the
first round, because it rebuilds that member's input. A few holders of its parity rows send up to 150 MB more than the others. The merge took 46 to 57 s.
It writes 0.40 of parity, because the parity stays inside racks of eight.

In about half of the nights, a slow disk ended that first pass alone. Two of them were repeated on a machine with eight cores after rebuilding
had learned to avoid slow disks: seed 117 took 113.4 s instead of 176.7 s, and seed 105 took 118.2 s instead of 142.1 s.

With `--destroy`, seed 101 took 227.9 s instead of 127.7 s on the earlier build. Its third round rebuilt the input of two members, and scanned for about 100 s.
That is the only such run.

## A measured uplink rate that is too low

Seed 119 took 418.7 s. Its plan predicted 209 s for the first pass instead of 30 s, limited by the uplinks, and the status showed a full
uplink while the links were at 7%. So the stored rate of an uplink was several times too low, probably because it was measured while
64 workers started on four cores. The status does not contain the rate itself. `find_uplink_limit` caps the rate that a link
needs by that value. The slow link was therefore reported as "0.2 MB/s, needs 0.4 MB/s" instead of "needs 3.0 MB/s", and its member stayed in the round.

Both symptoms give the same error: 209 / 30 and 3.0 / 0.4 are about seven.

The coordinator now raises the rate to what a rack has sustained for 3 s. It takes the lower of the two directions, because the counters include clients inside the rack.
The test measures one of three uplinks at 0.4 MB/s, restores its 12 MB/s, and limits one link of 12 to 0.2 MB/s.

| Version | Result |
| --- | --- |
| Without a correction | The member was still in the round after 60 s |
| The rate is raised | The rate was 7.2 MB/s after 8 s, and the worker was marked as slow after 16 s. But it was still in the round after 60 s, because the next round was priced with the old prediction of 244 s |
| The decision to remove a member also scales that prediction | The member is removed |

The corrected rate is only a lower bound, and the running round keeps its plan. Seed 119 was not repeated.
