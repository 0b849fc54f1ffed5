# The ordinary night on 0.4.0 and 0.4.1

## Problem

The changes for [saturated uplinks](saturated-uplinks.md) were measured with one run each, on the seed that they were developed with.
This comparison alternates the two versions on new seeds.

## Method

Commits a3b746e (0.4.0) and 2fd5221 (a development build of 0.4.1) ran alternately, 0.4.0 first, on a virtual machine with 32 AMD EPYC cores,
128 GiB and Linux 6.18 that ran nothing else. Its host had other tenants. Both used the newer commit's script, and each seed ran once per version
on a new cluster. All times are measured under emulated disks and links. No run was repeated or omitted.

## 200 workers behind uplinks that the kernel limits

```sh
sudo bench/night_benchmark.py --binary BINARY --nodes 200 --mtu 9000 --memory-mb 140 --seed SEED --directory /dev/shm
```

| Seed | Version | Seconds | Dry run, s | Recovery rounds | Healthy members removed | `straggler_detected` | Workers' CPU, s | Peak RSS, MiB | Wait for host CPUs, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 411 | 0.4.0 | 149.8 | 74.0 | 2 | 1 | 42 | 1,627 | 126 | 132 |
| 411 | 0.4.1 | 121.1 | 74.1 | 1 | 0 | 3 | 1,110 | 123 | 26 |
| 412 | 0.4.0 | 177.5 | 75.2 | 2 | 6 | 19 | 1,547 | 126 | 7 |
| 412 | 0.4.1 | 116.6 | 74.9 | 1 | 0 | 3 | 1,156 | 125 | 263 |
| 413 | 0.4.0 | 161.0 | 82.1 | 2 | 1 | 38 | 1,853 | 127 | 1,554 |
| 413 | 0.4.1 | 114.6 | 72.5 | 1 | 0 | 3 | 1,358 | 124 | 660 |

**The median fell from 161.0 s to 116.6 s, a ratio of 0.72.** All six outputs were verified. T2 is 84 s, so 0.4.1 still takes 1.39 times T2.

Both versions removed the worker with the slow link after 10 to 15 s. Release 0.4.0 then removed healthy members after 40 to 47 s on every seed, for link rates
of 0.0 to 0.1 MB/s, and needed a second recovery round. Version 0.4.1 removed none, and detected three stragglers, which is the number of injected slow parts.
The gain is mostly in `recovery_exchange`, which fell from between 80 and 109 s to between 49 and 60 s. The merge took 42 to 46 s on both.
All runs but seed 411 on 0.4.1 counted `parity_reduced`.

The last column is the sum over all 32 virtual CPUs for the whole script, including the import and the verification. The host was busy during seed 413, more so for 0.4.0,
so that pair may overstate the gain. Seed 412 had the opposite bias, and the largest gain.

## The default night on 64 workers

The newer commit was d0e6905, which has the same `src/` as 2fd5221. The time sufficed for six seeds.

```sh
bench/night_benchmark.py --binary BINARY --seed SEED --directory /dev/shm
```

Cells with two values give 0.4.0 and then 0.4.1.

| Seed | 0.4.0, s | 0.4.1, s | Ratio | Dry run, s | `recovery_exchange`, s | `recovery_merge`, s | `bytes_reread`, GB | `parity_bytes`, GB | `output_offloaded` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 511 | 116.8 | 124.6 | 1.07 | 76.4, 84.9 | 48.4, 57.6 | 51.4, 49.0 | 4.69, 5.35 | 2.70, 2.95 | 4, 13 |
| 512 | 108.8 | 125.1 | 1.15 | 76.5, 79.2 | 43.2, 55.8 | 48.2, 51.3 | 4.70, 5.41 | 2.69, 2.85 | 5, 12 |
| 513 | 117.4 | 129.9 | 1.11 | 76.5, 79.3 | 54.1, 61.8 | 45.9, 49.9 | 4.70, 5.41 | 2.68, 2.93 | 4, 15 |
| 514 | 122.7 | 116.2 | 0.95 | 76.5, 84.0 | 54.8, 48.0 | 49.8, 49.3 | 4.70, 5.41 | 2.68, 3.04 | 4, 13 |
| 515 | 131.6 | 151.1 | 1.15 | 76.5, 83.5 | 66.9, 79.1 | 48.4, 55.4 | 4.69, 5.34 | 2.69, 2.95 | 5, 13 |
| 516 | 116.3 | 132.2 | 1.14 | 76.4, 82.1 | 50.6, 63.6 | 48.8, 50.7 | 4.70, 5.41 | 2.75, 2.99 | 6, 13 |

**This is a regression: 0.4.1 was slower on five of six seeds, and the median rose from 117.1 s to 127.5 s, a ratio of 1.09.** The mean difference is 10.9 s, of which
8.0 s are in `recovery_exchange` and 2.2 s in the merge. All twelve outputs were verified. Each sort removed only the worker with the slow link, and had one recovery round.
The workers' CPU time was 325 to 371 s on 0.4.0 and 329 to 355 s on 0.4.1. The peak RSS was 117 to 119 MiB and 114 to 116 MiB.

**The cause was not isolated.** On every seed, 0.4.1 already predicted 3 to 9 s more in the dry run, reread 14% to 15% more, and offloaded output at least twice as often.
The adaptation to [spread disk rates](spread-disk-rates.md) should be inactive, because about 250 disks exceed its limit of 200. Untested hypotheses are the larger memory reserves
(0792a46 and 1b2e337), which leave less of the 127 MB for records, and the changed placement of an import (5eedd4b and c2fc757).

Neither comparison includes later commits, such as 9201ebd, which changes the memory budget again, and c60d99d, which rebuilds the last input of a healthy disk.

## Twenty seeds after the benchmark was corrected

Most of the regression on 64 workers came from [the way the benchmark loaded its input](uneven-input.md). With that corrected, a3b746e and d40b86f (0.4.1) ran seeds 801 to 820 in alternating batches of four
concurrent clusters, on a machine of the same kind. All outputs were verified.

| Seeds | 0.4.0, s | 0.4.1, s |
| --- | --- | --- |
| 801 to 804 | 109.2, 106.1, 110.0, 107.5 | 110.2, 114.8, 109.2, 110.8 |
| 805 to 808 | 110.5, 109.8, 114.0, 110.5 | 137.6, 161.6, 161.9, 141.5 |
| 809 to 812 | 139.1, 135.7, 134.9, 132.8 | 113.5, 115.2, 112.1, 132.3 |
| 813 to 816 | 372.8, 390.5, 356.8, 342.9 | 114.5, 110.1, 118.2, 111.8 |
| 817 to 820 | 110.4, 136.7, 108.4, 112.9 | 108.7, 125.5, 109.2, 113.3 |
| Median | 113.4 | 114.0 |

The medians are equal. Running four clusters at once was a mistake: in three batches all four slowed together, so the machine was probably the cause, and the worst times compare nothing.
Its memory is the first suspect, but was not recorded. Version 0.4.1 still rereads 10% more, 5.15 GB against 4.69 GB. Its arena is about 4 MiB smaller, which fits that difference on workers of 127 MB, and is negligible on real ones.

## 200 workers on the final code

The first comparison was repeated with e1db86e and the corrected benchmark, alternately and with one cluster at a time. All outputs were verified.

| Seed | 0.4.0, s | 0.4.1, s | `recovery_exchange`, s | Members removed besides the slow link | `straggler_detected` |
| --- | --- | --- | --- | --- | --- |
| 901 | 148.4 | 107.3 | 79.7, 38.0 | 1, 0 | 48, 3 |
| 902 | 140.2 | 107.9 | 72.3, 40.6 | 1, 0 | 58, 3 |
| 903 | 142.9 | 106.6 | 70.5, 40.5 | 2, 0 | 51, 3 |

The ratio of the medians is 0.75. The merge took 41 to 43 s on both, and the dry run predicted 73 to 75 s. The night takes 1.28 times T2, where the target for 400 machines is 0.87.
