# Buckets in memory

## Problem

After [the first cures](many-cores.md), one worker with 16 cores sorted at a quarter of the rate of a parallel copy on tmpfs. The aim is
half. Each record was sorted twice, in its batch and in its slice, and every stage handed it to another core. `sort-file` wrote one file,
which tmpfs limits to 1.7 GB/s. **`sort-file` is now three times as fast as DuckDB and Polars. A worker gains about 15% in memory and 70% with short records, gains
nothing beyond its memory, and still misses its aims.**

All rates are GB/s, measured on 16 of the 32 virtual CPUs of otherwise idle Zen 3 machines. Three machines were used, so compare only
within a table. "Before" is ab9eb25a.

## Design

- `ResidentBuckets` takes quantiles of the first batch, and each thread copies records into fragments of 4 KiB, one open for each bucket.
  The merge takes a bucket as a slice, so the unique filter, the totals and the proof are those of runs, and there is no serial cut.
- Whatever does not suit buckets *drains* them into ordinary runs: an overflow, a merge limit, several ranges. Recovery thus has no new state.
- A thread that has filled a page for its own worker puts it into the buckets itself, while the page is in its cache.
- `RangeTable` searches 64-bit words of any key type, in cells. Its old cells decided only for evenly spread plain keys.

**It is not the `BucketStore` of merge groups.** That store scatters by step, orders segments by slot and frames them for the network and the
disk, which is three copies where this has one. The two share `RangeTable`, the sorter and the output path. Buckets that spill were not built.

## Result

`bench/cpu_benchmark.py`, alternating, with verified outputs: 8 GB, or 4 GB for the short records and typed keys. The copy reached 12.6 to 17.6.
"After" is c5c49ad5, which still had the three changes that were [then removed](#tried-and-removed).

| Case | Before | After | Core-seconds per GB, before and after | Aim |
| --- | --- | --- | --- | --- |
| `memory` | 3.37, 3.79, 3.53 | 4.13, 3.81, 4.29 | 3.6 to 4.2; 3.0 to 3.5 | Half of the copy; it has 0.22 to 0.32 |
| `memory --cores 32` | | 4.77, 4.73 | 3.6 | 1.6 times 16 cores; it has 1.2 |
| `memory-16-disks` | | 3.70, 3.60, 3.44 | 3.3 to 3.6 | As with 4 disks |
| `short-records` | 1.53 | 2.44, 2.59, 2.87 | 7.5; 4.7 to 5.8 | |
| `typed-keys` | 3.11 | 3.81, 3.66, 4.18 | 4.0; 2.7 to 3.2 | |
| `spill` | 2.24, 2.45, 2.08 | 1.99, 1.83, 1.88 | 5.4 to 6.4; 6.1 to 6.7 | A quarter of the copy; before, it had 0.13 to 0.17 |
| `four-workers-protected` | | 1.31 | 9.6 | 3.5 |

The loss in `spill` led to the removals. Its path is now that of "before" again, apart from `RangeTable`. The final state was not timed on an idle machine.

`sort-file` on 2 GB took 1.13, 1.03 and 0.99 s before, and 0.78, 0.85 and 0.76 s after. [Performance](../docs/performance.md) compares it with DuckDB and Polars.
With the keys as text instead of integers, DuckDB took 4.0 and 4.1 s, and Polars 10.1 and 10.3 s.

## What each change gains

One build could turn each change off. These are the second and third of consecutive sorts on one worker, which are faster than those of the benchmark.

| `memory` | Rate | Core-seconds per GB |
| --- | --- | --- |
| All changes | 4.97, 4.52 | 3.5, 3.6 |
| Without buckets, and so without the own pages | 3.73, 3.94 | 5.2, 5.1 |
| Own pages through the exchange | 4.13, 4.29 | 4.7, 4.6 |
| Without huge pages | 4.24, 4.02 | 3.0, 3.2 |
| Without the mutex for writes | 4.60, 4.94 | 4.0, 3.8 |

| `sort-file`, 4 GB in memory | Seconds | User time |
| --- | --- | --- |
| All changes | 1.45, 1.50 | 7.9, 8.2 |
| Without buckets | 1.61, 1.67 | 13.7, 15.1 |
| Without huge pages | 2.14, 2.21 | 8.3, 9.0 |

A filter that keeps a tenth of 4 GB in 2 GiB took 0.91 s while its few runs were compressed, and 0.45 s without that. Totals of 2 GB took 0.56 to 0.70 s with buckets sized for
the whole input: the threads take turns for each slice, at 0.2 ms each. With small buckets sorted together, and one prefetch of the hash table for each record instead of a burst, they take 0.27 to 0.30 s.
Those two changes were not timed separately.

**Huge pages.** One tmpfs file, 2 GiB, on a loaded Ice Lake: `pwrite` 1.7; after `fallocate` (2.7) 3.8; 16 threads through a mapping each 2.2, through one mapping 6.5 at four
times the CPU time; `pwrite` into pages from `MADV_COLLAPSE` 7.3. Each call of that waits for all CPUs, up to 13 ms under load, and maps its range, so extents have 16 MiB.

## Tried and removed

All three are in c5c49ad5.

| Change | Why it was removed |
| --- | --- |
| Huge pages for a worker's files | They gain 15% in consecutive sorts, as above. But the merge of `memory` in the benchmark took 1.1 to 1.3 s, that of 16 disks 1.4 to 1.5 s, and `spill` needed 0.9 more core-seconds per GB. They also exceeded the worker's memory setting. |
| A mutex for the writes to a tmpfs file | The kernel's spinning had been a fifth of all samples. The mutex saves CPU time but no wall time, and `spill` ran at 1.86 and 1.80 with it, and at 1.97 and 1.98 without. |
| One thread cuts slices ahead into a queue | The merge of `spill` on 16 threads took 2.4 to 2.5 s, against 2.2 to 2.3 s on another machine without it. The cut itself is the limit, not the change of threads. |

Other failures:

- The first buckets used `Partitioner`. Its state for each page, and a chain of fragments, missed the cache: 0.27 core-seconds per GB.
- Sixteen merge threads for runs are slower than seven (2.2 s against 1.3 to 1.5 s, on different machines), so only ranges in memory get them.
- Raw instead of packed blocks, for a cheaper cut: `spill` 1.80. Buckets of 1 instead of 2 MB: 5.23 and 5.18 against 5.20 and 5.10.
- The first measurement showed no gain from huge pages, because local clusters always use the emulated device, which did not have them.

## The roofline

`perf` on `memory` with all changes, one run at 4.5 GB/s. Cycles assume 3 GHz. The traffic is counted, not measured: a store that misses reads its line and writes it back.

| Pass | ns per byte | Cycles per byte | Bytes of memory traffic |
| --- | --- | --- | --- |
| Read from tmpfs, on a disk's thread | 0.30 | 0.9 | 2 to 3 |
| Block and record CRCs of the input, copy to a page | 0.35 | 1.0 | 1 |
| Find the bucket, copy into it | 0.50 | 1.5 | 2 |
| Read a bucket's keys, sort them | 0.48 | 1.4 | 1 |
| Copy to a stripe | 0.36 | 1.1 | 2 |
| CRCs, tally and order of the output | 0.45 | 1.3 | 0 |
| Page faults and allocation of the output, with its zeroing | 0.25 | 0.8 | 1 |
| Write to tmpfs, and the stripe's second CRC | 0.35 | 1.0 | 3 |
| Locks, wake-ups and the rest | 0.49 | 1.5 | |
| All | 3.53 | 10.6 | 12 to 13 |
| The parallel copy, at 14.7 | 1.09 | 3.3 | 3 |

The CRC rows divide shared symbols by estimate. The arena's page faults add 1.5 to 2 ns in a worker's first sort, and 0.7 to 1.3 with the output's in every `sort-file`. The 16 cores were busy throughout this run;
in the benchmark they are idle for 15% to 20% of the time.

## What stands in the way

- **Memory bandwidth, probably.** Thirteen bytes at 4.5 GB/s are 58 GB/s, more than the copy moves on 16 cores. With 32, each pass only takes more CPU time. Half of the copy needs
  about 7 bytes: the thread that scatters would have to read its chunk itself, and the thread that sorts would have to write its bucket. Both bypass the disks' queues, with their scheduling and deadlines.
- **One write at a time for each file.** Four files take about 7 GB/s, and the merge threads waited for them for half of their time.
- **Beyond the memory**, the first pass sorts each record twice and keeps all cores busy, and the serial cut limits the merge to 5 to 6 GB/s.
- **Four workers with TLS and parity** send 2.25 bytes for each sorted one. The cipher alone took 2.3 core-seconds per GB, and the network threads 5.2. The aim allows 4.6 for everything.
