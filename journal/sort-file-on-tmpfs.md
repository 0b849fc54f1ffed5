# `sort-file` on tmpfs

## Problem

With input and output on tmpfs, 1.5 GB took 4.1 to 4.4 s against 2.8 to 3.1 s in 0.2.0. No benchmark showed it, because they all
use a real disk, which is the limit there.

All figures are measured on a shared 32-core virtual machine with a load average of 40 to 95. Only alternating runs can be compared.

## Cause

Phases, from the first and last `perf` sample of each thread name, with default options, in seconds:

| Version | Before the first read | First pass | Merge | CPU of the merge threads |
| --- | --- | --- | --- | --- |
| 0.2.0 | 0.94, 1.05, 1.13 | 2.49, 1.84, 1.52 | 1.97, 1.32, 0.70 | 0.97, 1.00, 1.13 |
| Before this change | 1.13, 0.93, 1.09 | 2.37, 1.81, 1.52 | 3.34, 3.16, 2.90 | 2.61, 3.45, 3.61 |

The slice buffers of all merge threads share 1/192 of the run store. A worker has at most one merge thread per 128 MiB, but `sort-file` had eight in 256 MiB.
An average slice then had about 75 KB, by calculation. Each slice takes the mutex of the cut, waits until all earlier slices are sorted, and wakes
all other threads. So the merge spent most of its time in context switches, and stopped whenever one of its threads was preempted.

Two wrong guesses:

- **Packed blocks.** They add 0.1 to 0.2 CPU seconds each to the sort and spill threads. With large slices, the merge costs no more than in 0.2.0.
- **`rwsem_spin_on_owner` in the disk threads.** It was 0.75% of the samples.

## Options

Two runs each, without other changes:

| Merge threads | Slice memory | Merge, s | Its CPU, s |
| --- | --- | --- | --- |
| 0.2.0 | | 0.67, 1.53 | 1.04, 1.09 |
| 1 | 1/192 | 1.01, 1.46 | 0.86, 0.90 |
| 2 | 1/64 | 1.37, 1.02 | 0.98, 0.92 |
| 4 | 1/32 | 1.17, 1.38 | 1.05, 0.96 |
| 8 | 1/16 | 1.34, 1.71 | 1.11, 1.24 |

Any slice of about 1 MiB removes the regression. One thread would be limited by its CPU time, since it also does the work of 0.2.0's check thread.
`sort-file` now gives slices up to 1/40 of the store, and starts one merge thread per 52 MiB. That costs up to 2% of the retained records. A divisor of 32
would not fit in the one spare page of the smallest store. Workers keep 1/192, and their settings are unchanged.

The second before the first read was `fallocate` of the output, which allocates every page on tmpfs. It now runs beside the first pass. By itself that
shortens the start from 0.88 to 1.09 s to 0.03 to 0.05 s, which is the whole gain over 0.2.0.

## Result

`pipesort sort-file IN OUT --quiet` on random bytes, wall-clock seconds, alternating. For 100 MB, medians of 5 runs; for 1 MB, of 15.

| Input | Options | tmpfs, 0.2.0 | tmpfs, now | Disk, 0.2.0 | Disk, now |
| --- | --- | --- | --- | --- | --- |
| 1.5 GB | | 4.22, 4.85, 3.31 | 2.87, 3.14, 2.07 | 4.46, 5.13, 5.47; 6.13, 5.34, 5.67 | 5.43, 4.15, 5.76; 5.49, 5.44, 5.35 |
| 1.5 GB | `--threads 1` | 3.77, 3.56, 3.41 | 2.11, 2.70, 2.39 | 4.96, 4.53, 5.02; 5.80, 5.02, 5.12 | 5.57, 5.32, 4.95; 5.30, 4.48, 4.86 |
| 1.5 GB | `--memory 512MiB` | 3.08, 3.01, 3.06 | 1.81, 1.85, 1.81 | 4.56, 4.61, 4.25 | 4.14, 4.36, 4.41 |
| 100 MB | | 0.334 | 0.275 | 0.218 | 0.208 |
| 100 MB | `--threads 1` | 0.375 | 0.345 | 0.223 | 0.232 |
| 100 MB | `--memory 512MiB` | 0.315 | 0.263 | 0.210 | 0.212 |
| 100 MB | `--memory 64MiB` | 0.484; 0.398 | 0.495; 0.327 | 0.374; 0.491; 0.409 | 0.419; 0.640; 0.416 |
| 1 MB | | 0.049; 0.041 | 0.058; 0.044 | 0.047; 0.051 | 0.066; 0.062 |
| 1 MB | `--threads 1` | 0.048; 0.036 | 0.078; 0.044 | 0.072; 0.066 | 0.082; 0.075 |

Semicolons separate series. The last series with `--memory 64MiB` on disk had 11 runs, and the code before this change took 1.373 s in it.

**1 MB is still 3 to 30 ms slower** under this load. Both versions take the same CPU time, and the sort itself reports 7.5 and 8.6 ms against 10.0 and 8.3 ms.
The rest is outside the sort, or scheduling delay; the program now loads one more library and starts more threads. It was not measured on an idle machine.

## The cluster

A worker's slices are large, so it cannot have this regression. `sort_benchmark.py unthrottled --nodes 2 --input-mb 600 --directory /dev/shm/...`, alternating:

| Version | Seconds |
| --- | --- |
| 0.2.0 | 1.01, 1.03, 1.09; 0.84, 1.00, 2.78, 2.38; 2.56, 2.45, 2.64, 1.29, 1.05, 1.71 |
| Now | 1.16, 1.35, 2.68; 1.13, 0.91, 2.67, 2.52; 3.18, 2.85, 2.16, 1.29, 0.93, 2.32 |
| Now, `--exchange direct` | Not run; 0.93, 2.60, 2.70, 2.10; 2.57, 2.18, 1.18, 1.01, 0.83, 1.52 |

The load changed the times by a factor of three. In the median pair, the default takes 1.15 times as long as 0.2.0; 8 of 13 pairs are slower.
The likely cause is rereading: the planner predicts a gain of 19% from it, but `--exchange direct` was faster than the default in 8 of 10 pairs, and faster
than 0.2.0 in 7. Two default runs reported no reread bytes, and were slow too. The planner was left unchanged, for lack of a measurement on an idle machine.

## Both regressions on an idle machine

**1 MB.** The sort started seven sort threads and four merge threads for one chunk, and sampled keys for cuts that it could not need. It now starts at most one thread for each chunk, and
samples only if it may run out of memory. Under load, medians of 60 alternating runs, on tmpfs and on disk: 0.2.0 39.9 and 44.1 ms, before 43.5 and 53.8, now 39.3 and 45.5.
On an idle 32-core machine, three such series: 19.8 to 20.4 ms against 21.0 to 22.2 on tmpfs, and 20.9 to 22.0 against 22.9 to 23.9 on disk.

The remaining 1 to 2 ms are in the start of the process: `--version` shows the same gap, and `perf` puts it in the dynamic loader and its mappings, for more libraries, and in the larger command tree and schema. Two experiments, under load:

| Change | Median, ms | Kept |
| --- | --- | --- |
| Buffers no larger than the input, to touch fewer huge pages | 44.5 against 45.5 (0.2.0: 41.5) | No: within noise |
| protobuf linked statically | 49.3 against 55.9 (0.2.0: 51.1) | No: the package would miss Debian's security updates of a parser of network input |

**The cluster.** Two workers on tmpfs of that idle machine, three series of five alternating sorts, or of three with pinned cores. Median seconds:

| Input and memory of a worker | Cores | 0.2.0 | Rereading | `--exchange direct` |
| --- | --- | --- | --- | --- |
| 600 MB, 256 MiB | All | 0.76 | 0.82 | 0.75 |
| The same | 2 | 1.06 | 1.07 | 1.04 |
| The same | 1 | 1.85 | Not chosen | 1.81 |
| 3 GB, 2 GiB | All | 3.19 | 2.62 | 2.91 |

So "never reread when the processor is the limit" would be wrong: it would lose 10% in the last row. In the first, a worker has one merge thread, and pass 2 grew from 0.32 to 0.49 s, although the model expected
no change. Memory is full, so second reads wait for pages, and the merge then waits for their step. The model now adds their CPU time to that of the merge thread, and chooses the faster plan in both rows.
After that change, on a loaded machine, nine alternating sorts of the first row had medians of 0.99 s, without second reads, and 1.01 s for 0.2.0.
