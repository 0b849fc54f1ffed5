# Headline figures on the final code of 0.3.0

## Problem

The figures of the manual came from builds of different ages, and merging had run at `standin` size on only two nodes.

## Method

Run 1 is of a17d482, and runs 2 to 4 of 439bbeb, which has the same code. Each group had its own 32-core Zen 3 with 125 GiB.
The four sorts and the `ratio` mount ran **at the same time**, 64 workers in all, so CPU times are inflated. All used TLS, and all sorts
were verified and had no recovery round. The two `ratio` sorts shared one virtual disk and used `--cgroup`. The rest ran on tmpfs without
cgroups, which would be charged for the files.

## Sorts

`bench/sort_benchmark.py ARGUMENTS --tls`:

| Arguments | Seconds | x T2 | Predicted, s | Disk bytes per byte | Core-seconds per GB |
| --- | --- | --- | --- | --- | --- |
| `ratio --nodes 16` | 60.2, 60.4, 61.7, 60.9 | 0.72 to 0.73 | 61.0 to 61.7 | 2.79 | 9.1, 10.3, 8.1, 8.4 |
| The same with `--parity` | 65.1, 65.5, **69.2**, 65.0 | 0.77 to 0.82 | 65.4 to 67.1 | 2.98 | 13.6, 15.9, 12.5, 12.9 |
| `standin --nodes 8` | 103.3, 103.4, 103.0, 103.7 | 1.03 to 1.04 | 103.7 to 103.8 | 3.89 | 9.7, 11.1, 6.3, 6.5 |
| The same with `--history 0.9` | 57.4, 57.5, 57.3, 57.1 | 0.57 to 0.575 | 56.7 to 56.8 | 2.14 | 5.7, 6.0, 3.2, 3.3 |

Disks were 97% to 99% busy, and no worker exceeded 248 MiB. Merging meets its target of 0.60.

Both `ratio` sorts were slowest in run 3, with the same disk bytes as in the others, while the sorts on tmpfs were not. That points at
the shared virtual disk. Three more sorts with `--parity`, at the same time on tmpfs, took 65.6, 65.1 and 65.0 s.

## Mount

`bench/handover_benchmark.py ARGUMENTS --tls --mount-only`. The fraction is that of the slowest node; semicolons separate clusters.

| Arguments | Sort with default protection, s | Fraction of the disks' rate | `layout_bound` |
| --- | --- | --- | --- |
| `ratio --nodes 16` | 65.0, 65.0, 65.3, 64.9 | 0.934; 0.932; 0.939; 0.937 | 0.98 to 0.99 |
| `fullspeed --nodes 1 --input-mb 2000`, alone | 5.5 in all four | 0.865, 0.866, 0.865; 0.862, 0.866, 0.855; 0.856, 0.862, 0.866; 0.871, 0.866, 0.874 | 0.97 to 0.98 |
| `fullspeed --nodes 1`, 6.25 GB, while the other clusters ended | 21.7, 21.7, 21.6 | 0.801, 0.808; 0.793, 0.788; 0.814, 0.809 | 0.98 |
| The same alone, on a third machine | 21.7 | 0.795, 0.792 | 0.98 |

The target of 90% is met on `ratio`, and **missed at full rates**, at 630 to 700 of 800 MB/s. We expected the longer read to amortize its
start, but it was slower, and neither load nor layout explains that. It was not profiled.

The runs at full rates are in [cpu-at-full-rates.md](cpu-at-full-rates.md#the-slow-runs-on-zen-3), and those of 1,000 workers in
[scaling-one-machine.md](scaling-one-machine.md#with-parity).

## `sorted-runs`

`bench/sort_benchmark.py ratio --nodes 16 --tls --distribution D`, on tmpfs without cgroups, four clusters at once on an otherwise
idle 32-core machine. All outputs were verified. The target is 1.10 x the uniform time.

| D | Seconds | x uniform | Sample, s | Merge, s | Largest partition / mean | Most runs on a node |
| --- | --- | --- | --- | --- | --- | --- |
| `uniform` | 60.2 | | 0.7 | 38.1 | 1.006 | 0 |
| `sorted-runs` | 64.4, 64.6, **66.6** | 1.07, 1.07, **1.106** | 3.3 | 38.7, 38.8, 40.7 | 1.029, 1.041, 1.043 | 7 to 8 |

An earlier build took 64.2 and 66.6 s, so two of five runs miss. The extended sample costs 2.6 s, and still leaves ranges up to 4%
too large, with some spilling. The cures are in [sampling-ordered-runs.md](sampling-ordered-runs.md).

## After the last changes to the data path (c5fb828)

Small stripe buffers, designed rings, pacing and the evenly spaced sample all touch the nightly job, so it ran again. One worker on each
two-core machine, TLS, memory cgroups, emulated disks and links, new seeds, verified outputs, one run each.

| Job | Seconds | Sample | Pass 1 | Pass 2 | Sync | Before |
| --- | --- | --- | --- | --- | --- | --- |
| `tenth`, 16 machines, `heavy-keys`, parity in and out | 346.3 | 1.9 | 125.1 | 217.7 | 1.7 | 344.5 |
| `tenth`, 16 machines, one copy | 321.2 | 1.0 | 125.0 | 193.8 | 1.4 | 320.7 to 321.2 on 8 |
| `tenth`, 8 machines, a quarter of the link | 379.0 | 1.0 | 138.9 | 238.0 | 1.1 | 391.2 |
| `standin`, 8 machines | 105.0 | 0.5 | 50.5 | 53.4 | 0.6 | 103.0 to 103.7 on one machine |

The last row looked like a regression, but alternating on one idle machine the earlier build (e2ad416) took 103.4, 103.2 and 102.9 s, and this one
103.3, 103.0 and 102.6 s. The first job's parity took 0.146 bytes per byte. From second 48 on, its predicted end was 337 to 343 s, so at most 2.7% early.

`ratio --nodes 16 --tls` on tmpfs without cgroups, four or five clusters at once on an idle 32-core machine, alternating with 0.2.0 (70.1, 69.8, 70.0 s):

| Options | Seconds |
| --- | --- |
| None | 60.1, 59.9, 60.1 |
| `sorted`; `sorted-runs`; `payments` | 55.6, 55.8, 55.7; 63.3, 63.0, 63.4; 47.1, 47.2, 47.4 |
| `--parity` | 64.9, 64.8, 64.8 |
| Two input replicas: `destroy` at 6 s; at 30 s; `slow-disk` | 82.2, 82.3, 82.4; 99.8, 99.9, 99.5; 64.2, 64.1, 64.3 |
| One input replica: `restart` at 42 s | 91.6, 91.2, 91.1 |
