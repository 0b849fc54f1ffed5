# Sampling input that consists of ascending runs

## Problem

`ratio --nodes 16 --distribution sorted-runs` took 64.2 to 66.6 s, against 60.2 s for uniform keys and a limit of 66.3 s. A block
from an ascending run is worth one key, so each member reads about 870 blocks in a second stage (2.5 s), and the largest range was
still up to 5% too large. Every run had 7 to 10 unplanned spills on some node, and each stalls all merges.

## Options, simulated

16 members of 420 MB. The figures are the excess of the largest range in percent: median / 95th percentile. *Equal* runs have 8 MiB,
*unequal* ones 4 to 12 MB.

**Shared offsets.** With an independent offset in each stratum, each edge of a range in each run is a Bernoulli trial. With evenly spaced blocks the two
edges share one trial, which halves the variance. About 960 blocks, 200 trials; with groups, members' block counts vary by 15%:

| Strata that share an offset | Equal runs | Unequal runs | `periodic` |
| --- | --- | --- | --- |
| 1 (before) | 3.1 / 4.9 | 3.2 / 5.1 | 3.9 / 6.7 |
| 4 | 2.3 / 3.5 | 2.5 / 3.8 | 3.7 / 6.1 |
| 16 (kept) | 2.0 / 3.2 | 2.3 / 3.6 | 3.4 / 5.5 |
| All | 1.5 / 3.3 | 2.2 / 3.3 | 1.7 / 7.3 |

**Using the order between blocks.** Between two blocks of one run lies a known number of records with keys between theirs, and a descent marks the
end of a run. Each member can reweight its blocks until they are consistent with those intervals (the EM algorithm for interval-censored data, here 10 iterations).
That needs no numeric key space. It gains little where its assumption holds, and ruins the ranges where runs differ. 25 trials:

| Runs | 870 blocks | Reweighted | 500 blocks | Reweighted |
| --- | --- | --- | --- | --- |
| Equal | 1.9 / 2.6 | 1.2 / 3.3 | 5.2 / 8.3 | 3.4 / 8.5 |
| Unequal | 2.6 / 3.8 | 1.9 / 2.3 | 5.0 / 8.8 | 3.5 / 4.8 |
| Each with its own skew | 2.7 / 3.8 | 17.0 / 18.3 | 3.9 / 5.3 | 23.4 / 26.0 |
| Each over 30% of the keys | 1.5 / 2.2 | 2.6 / 3.6 | 2.7 / 4.1 | 4.4 / 5.4 |

Finding the ends of the runs exactly costs a bisection for each of 50 runs, and says nothing about the keys between them without the same assumption.

**Scanning instead of sampling.** Memory is idle during the sample, but the disks are not, and the price of an independent key is a seek. So a
scan gains only if it *replaces* the second stage. With a quarter of the input read into memory, 40 trials:

| Piece | Equal runs | `periodic` | `clustered` | `sorted` |
| --- | --- | --- | --- | --- |
| 256 KiB | 5.1 / 7.5 | 6.0 / 7.7 | 3.7 / 5.7 | 0.1 / 0.2 |
| 1.3 MB, an extent | 9.7 / 15.4 | 5.7 / 10.7 | 12.4 / 16.0 | 0.6 / 0.8 |
| 26 MB, one for each disk | 1.7 / 2.5 | 1.2 / 1.8 | 15.1 / 23.2 | 11.2 / 16.7 |

The first row saves 1.7 s of seeks, and loses about 1.3 s to imbalance, at 0.4 s for each percent. The last suits two layouts and fails two. None was built.

## Measured

`sort_benchmark.py ratio --nodes 16 --tls`, emulated disks and links, verified, all workers on one two-core virtual machine. The settings rotated over eight machines.

| Layout | Group | Memory margin | Seconds |
| --- | --- | --- | --- |
| `sorted-runs` | 1 | 1% (before) | 63.9, 64.1, 64.1, 64.2, 65.2, 65.5, 66.3 |
| | 1 | 5% | 63.9, 64.0, 64.6, 65.2, 65.2, 65.3, 68.7 |
| | 16 | 1% | 63.6, 64.0, 64.1, 64.2, 64.4, 65.0, 66.0 |
| | 16 | 4% | 63.4, 63.5, 63.6, 64.1, 64.1, 64.2, 64.2 |
| | 16, and 700 blocks | 4% | 63.7, 63.9, 64.1, 64.1, 64.3, 64.5, 65.7 |
| | **Final** | | 63.5, 63.6, 63.6, 63.7, 63.9, 64.2, 64.4, 64.5 |
| `periodic` | 1 | 1% (before) | 63.9, 64.0, 64.1, 64.3, 64.4, 64.9, 66.5 |
| | 16 | 1% | 63.0, 63.2, 63.2, 63.4, 63.9, 64.3, 64.6 |
| | 16 | 5% | 63.5, 63.5, 63.6, 63.7, 63.9, 65.4, 66.5 |
| | **Final** | | 63.4, 63.6, 63.8, 64.0, 64.5, 65.1 |
| `uniform` | **Final** | | 60.1, 60.3 |

Neither change removes the slow runs by itself. Even exact ranges spill: an extent of an ascending run goes to two or three receivers, so what each
retains is a random sum. The final margin is 1% plus the estimated standard error of a range, at most 5%, which is nothing for uniform keys.

The final build also took 59.9 and 60.2 s for `clustered`, 57.5 for `reversed`, 59.1 for `all-equal`, 60.4 for `heavy-keys`, 62.2 for `zipf`, and 47.5 for `payments`.

## What went wrong

- **Aliasing.** The two slow `periodic` runs with groups had ranges 8% too large. In that experiment all members had the same stride, which is the likely cause. Each now takes up to a fifth
  fewer blocks, at random. The first stage keeps independent offsets, because aliasing would hide the variance that asks for the second.
- **68.7 s** was no sampling error: all input was read twice, and two links were reported at 3.5 and 6.1 MB/s instead of 31. That points at a stall in their 75 ms
  measurement at start, on a machine with 5% steal time. An emulated link is now measured twice, as disks are.
- On the same machine one `sorted` run took **67.3 s**, because the round spilled and had no steps. A disk that was underrated at start would explain it; the logs were gone. Two more runs elsewhere took 55.7 s.
