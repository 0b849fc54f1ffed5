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
