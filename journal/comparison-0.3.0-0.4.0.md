# Healthy sorts on 0.3.0 and 0.4.0

## Problem

Release 0.4.0 adds disk classes and a key index, and no longer uses libgcrypt. A healthy sort with `heavy-keys` and
parity must take at most 1.02 times as long as on 0.3.0.

## Method

Commits de27841 (0.3.0) and 301a4b2 (a development build of 0.4.0) ran alternately, three times each, on a virtual
machine with 32 AMD EPYC cores that ran nothing else. Each used its own script, without cgroups:

```sh
bench/sort_benchmark.py ARGUMENTS --tls --directory /dev/shm
```

The four throttled cases ran **at the same time**, 50 workers in all, which inflates their CPU times. The unthrottled
case ran alone. Every sort had a new seed, and every output was verified.

## Throttled sorts

The ratio is the median of 0.4.0 divided by that of 0.3.0.

| Arguments | 0.3.0, s | 0.4.0, s | Ratio |
| --- | --- | --- | --- |
| `ratio --nodes 32 --distribution heavy-keys --parity --input-parity` | 68.5, 69.3, 67.8 | 67.0, 66.6, 66.6 | 0.972 |
| `ratio --nodes 8` | 59.9, 59.8, 59.8 | 59.9, 59.9, 59.9 | 1.001 |
| `ratio --nodes 8 --distribution payments` | 47.4, 47.5, 47.2 | 47.3, 47.3, 47.5 | 0.998 |
| `standin --nodes 2` | 102.6, 102.4, 102.3 | 101.2, 101.4, 101.3 | 0.988 |

The target is met. In the first row, the disk bytes per input byte fell from between 3.04 and 3.09 to 3.02.

**The median CPU time rose by 14% to 17%.** The table gives core-seconds per GB.

| Case | 0.3.0 | 0.4.0 | Ratio |
| --- | --- | --- | --- |
| `ratio` with parity | 14.99, 12.67, 12.08 | 15.65, 14.83, 14.71 | 1.17 |
| `ratio` | 9.66, 6.63, 6.25 | 7.81, 7.73, 7.52 | 1.17 |
| `payments` | 11.85, 6.93, 6.57 | 7.94, 8.00, 7.66 | 1.15 |
| `standin` | 8.27, 4.75, 4.58 | 5.54, 5.41, 5.28 | 1.14 |

The ranges overlap because of the first run of 0.3.0. It was the machine's first, and probably paid for the host's page
faults. The increase was not profiled, so its cause is unknown. [libgcrypt](cpu-limits.md) had saved about 5% on Zen 3.

## Unthrottled sorts

`unthrottled --nodes 4 --cores 2 --warm` sorts 4 GB, and is limited by the CPU. Semicolons separate the alternations.

| Machine | 0.3.0, s | 0.4.0, s | Ratio |
| --- | --- | --- | --- |
| The same as above | 2.41, 2.75; 2.66, 2.64; 2.43, 2.27 | 2.86, 3.08; 2.85, 2.48; 2.97, 2.33 | 1.13 |
| Another one, a Zen 3 | 2.75, 2.41, 2.59; 3.03, 3.04, 3.19; 2.85, 2.86, 2.67 | 2.73, 3.10, 2.86; 2.64, 2.44, 2.47; 2.60, 2.39, 2.69 | 0.93 |

The first series looked like a regression, but the second did not reproduce it. The medians of all 15 runs are 2.67 s
and 2.69 s, a ratio of 1.01. Runs of one version differ by up to 40%, so these series cannot detect a change of 5%.

In the second series, the whole script, with the cluster's start, the input and the verification, took about 1.2 s
longer per cluster on 0.4.0. That version measures the links when a cluster starts, but this was not timed separately.

## A first profile

de27841 and 63dadce ran `ratio --nodes 8 --distribution heavy-keys --parity --input-parity --tls` once each, at the same
time, under `perf record -F 499` on a shared virtual machine with AVX-512. They reported 14.28 and 16.38 core-seconds per
GB, a ratio of 1.15. The samples cover the whole script, including the generation of the input and the verification.

| Samples | 0.3.0 | 63dadce |
| --- | --- | --- |
| All | 37,541 | 40,543 |
| Disk threads | 9,253 | 10,523 |
| Network threads | 13,241 | 13,660 |
| Sort threads | 2,147 | 2,536 |
| Parity threads | 1,360 | 1,670 |
| Disk monitor and link emulator | | 277 |
| libipsec-mb, in any thread | 1,268 | 1,233 |
| `_raw_spin_unlock_irqrestore`, `_raw_spin_unlock_irq` and `finish_task_switch`, in any thread | 12,796 | 13,637 |

- libgcrypt is not the cause on this processor, where both versions encrypt with libipsec-mb.
- The disk threads have 42% of the increase. The suspect is the division of requests into pieces of 50 ms: for each piece,
  an emulated disk reads its emulation file and sleeps. That was not isolated, and a real disk does not read that file.
- The three kernel functions, which are typical of wake-ups and context switches, take a third of all samples in both versions.

Nothing was changed as a result.
