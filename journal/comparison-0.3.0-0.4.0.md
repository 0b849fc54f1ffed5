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

## A profile of the sort alone

`perf record -F 999` was attached to the workers only while they sorted, and a second instance counted context switches.
0.3.0 and a build shortly after 0.4.0 ran `ratio --nodes 8 --tls` at the same time on a shared virtual machine, and reported 9.45
and 11.32 core-seconds per GB. A sample is about a millisecond.

| Threads | Samples, 0.3.0 | Samples, later build | Context switches, 0.3.0 | Context switches, later build |
| --- | --- | --- | --- | --- |
| Disk | 6,361 | 8,874 | 16,000 | 40,200 |
| Disk monitor, link emulator, watchdog and heartbeats | 339 | 1,223 | 1,100 | 8,500 |
| Network, with the link monitor | 9,430 | 9,746 | 87,300 | 90,800 |
| Read, partition, sort and merge, without the sort threads' page faults | 7,778 | 7,907 | 33,600 | 32,400 |
| Those page faults | 3,427 | 4,625 | | |

- **The work per byte has not grown. The number of wake-ups per second has**, and each costs about 0.1 ms on the test machine.
  A busy disk completes a piece every 50 ms at any rate, and the monitors run 4 to 10 times per second.
- The page faults zero the same number of huge pages in both versions. Their time probably depends on the host.
- Reading the emulation file for each piece took about 650 of the disk threads' 2,500 further samples. The later pieces of a
  request now reuse the settings for up to 0.5 s. In a second pair of profiles, with parity, `openat` in the disk threads then
  had 462 samples against 417 on 0.3.0, instead of 759 against 287. That is a gain of about 2%, which is less than the spread of the runs.

## Result

de27841 and the build with that change ran alternately on a machine that ran nothing else, after one warm-up run each.
The table gives core-seconds per GB.

| Arguments, with `--distribution heavy-keys --tls` | 0.3.0 | Later build | Ratio of the medians |
| --- | --- | --- | --- |
| `ratio --nodes 8 --parity --input-parity`, 5 MB/s per disk | 10.92, 11.95, 11.14 | 12.90, 13.69, 13.89 | 1.23 |
| `fullspeed --nodes 3`, 200 MB/s per disk | 4.08, 3.99, 4.72 | 4.17, 4.60, 4.68 | 1.13 |

**The increase remains.** On `ratio` it is 1.5% of one core per worker. That profile moves 40 times fewer bytes per second
than the real machines, so a cost per second weighs 40 times more in it. On `fullspeed`, 1.5% of a core would be 0.05
core-seconds per GB. The ranges of that row overlap, and three runs can neither confirm nor exclude an increase there.

Two ways to remove the wake-ups were rejected without a trial. Longer pieces would delay lookups, small jobs and the
detection of a stalled disk. An emulated disk that slept once per request would no longer behave like a real one.
