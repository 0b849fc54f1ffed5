# Packed blocks, and the merge at the firm's fan-in

## Problem

A 100-byte record took 106 bytes in a run, and each 1% of memory is worth 0.4% of the job. The aim was 100.
**It reached 101.4 to 101.9**, at about the CPU cost of raw blocks.

## Format

Sorting a batch of n records on one of N nodes makes log2(N * n) bits of each key redundant, less 1.4. An ordinal needs log2 of the
input's record count. Each block stores key prefixes as gaps, and ordinals relative to its lowest, in the bits that its largest
value needs. So the format has no parameters, and heavy keys, sorted input and single files gain more by themselves.

Bytes per record, measured on one generated batch of uniform keys and random ordinals:

| Batch of | Short ordinals save | Key gaps save | Record | With page ends | Store memory / capacity |
| --- | --- | --- | --- | --- | --- |
| `ratio`, 16 nodes | 2.75 | 1.88 | 101.38 | 101.76 | 105.1 |
| `tenth`, 8 nodes | 2.25 | 2.13 | 101.63 | 101.77 | 102.7 |
| `ledger`, 400 nodes | 1.13 | 2.96 | 101.91 | 102.08 | 102.5 |
| A spilled run of `standin`, 8 nodes | 2.50 | 2.59 | 100.91 | 101.33 | |
| `sort-file` | 4.13 | 1.43 | 100.45 | 100.89 | |

Options that were only calculated:

| Option | Against the format built | Why not |
| --- | --- | --- |
| A common prefix for each block | 0.9 bytes more | Larger |
| Elias-Fano instead of gaps of one width | 0.15 bytes less | A select operation for every search |
| A table of ordinal ranges for each batch | 0.75 to 1.35 bytes less; 0.4 for spilled runs | A hash lookup per record when packing, and a cache miss in one of 3,000 tables when merging, for 0.4% of the job. It is the way to 100.5 |

Compression is now judged against a packed block. Otherwise LZ4 would be chosen for 16-byte records, which packing shrinks more.

A wrong turn: the longer trailer made the page search choose 40 KiB instead of 20. It ignored that every run wastes a page, and now
counts that.

## The merge

1. **Unpack each slice into a buffer**, and sort that as before. It was expected to cost nothing, because the copy is sequential
   and the sort then finds its keys in the cache. With its pivots it cost 13 ns per record on a busy machine. Spills, and slices in which a quarter of the prefixes tie, still do this.
2. **Pivots by prefix.** The first version unpacked every pivot, a cache miss in the serial part. The tree now compares
   prefixes, and unpacks only on ties.
3. **Sort while packed.** Entries come from the bit fields alone, which are dense, and each body is read once, on its way to the stripe.

GCC 12 deleted the first two versions of the prefetching without a warning: a function that only prefetches counts as pure. The function
was missing from the profile, and the misses were still there. Such functions are now always inlined.

`merge_rate /dev/shm` on an idle Zen 3 (no AVX-512), three alternating runs. CPU seconds per GB of merge and proof, and for two threads GB/s.
3,000 runs are `--input 3900MB --memory 60GB --run-size 1300KB`, which has the firm's pages and slices.

| Case | Raw blocks | Steps 1 and 2 | Step 3 | Step 3, 24 instead of 64 records per run and slice |
| --- | --- | --- | --- | --- |
| 3,000 runs | 0.78, 0.74, 0.84 | 0.81, 0.83, 0.87 | 0.71, 0.74, 0.73 | 0.77, 0.79, 0.94 |
| 250 runs | 0.45, 0.43, 0.49 | 0.51, 0.62, 0.50 | 0.44, 0.47, 0.49 | 0.65, 0.51, 0.50 |
| 250 runs, `heavy-keys` | 0.47, 0.49, 0.48 | | 0.51, 0.53, 0.54 | |
| 3,000 runs, two threads, GB/s | 2.26, 2.59, 2.19 | 2.34, 1.97, 2.24 | 2.68, 2.16, 2.47 | 2.16, 2.47, 2.03 |
| The same, `payments` compressed | 1.52, 1.59, 1.33 | | 1.70, 1.48, 1.52 | |

Packing a batch took 0.37, 0.40 and 0.40 s per GB against 0.34, 0.30 and 0.34, and a spill 0.41, 0.46 and 0.45 against 0.30, 0.29 and 0.33.

The profile then showed a call for each unpacked record on processors without AVX-512. With it inlined, and then with the copy
kernels also compiled for AVX2 (five alternating runs each, on another idle Zen 3):

| Case | Inlined | And AVX2 |
| --- | --- | --- |
| 3,000 runs | 0.64, 0.66, 0.78, 0.71, 0.83 | 0.61, 0.65, 0.65, 0.62, 0.66 |
| 250 runs | 0.48, 0.49, 0.51, 0.68, 0.49 | 0.43, 0.51, 0.48, 0.42, 0.43 |

One thread now merges 3,000 runs at 1.52 to 1.63 GB/s. The firm needs 0.8, and gets two threads.

## Suspects that needed no change

- **Batches of 32 MiB.** Larger ones would lower the fan-in, but the firm's five batch buffers of 256 MiB would take 2% of memory, to save 0.2 CPU seconds per GB.
- **The mutex of the cut** still covers decompression, and the checksums and waits of runs on disk. Rereading leaves the firm almost no runs on disk.
  With 3,000 compressed runs two threads reach 1.5 GB/s, nearly twice the need. Decompressing ahead would take three more pages for each run.
- **Sort threads busy for 136 s on a 32 GB node** are explained by the first touch. The same batches, with compression off, took 2.3 to 2.4 s per GB in
  the first process on a fresh virtual machine, and 0.22 to 0.39 in the later ones; on a busy machine up to 4.7. `perf` puts the difference in the kernel.
  That node was not run again.

## The whole job

The target of 0.70 times the CPU of 0.2.0 **is missed**. `sort_benchmark.py fullspeed --nodes 4 --tls --cores 4`, with the profile reduced to 2.5 GB and 1.6 GB
of memory per node, idle Zen 3, alternating, before the inlining and AVX2: 4.09, 4.03 and 3.96 core-seconds per GB against 4.27, 4.22 and 3.86. One more run of each under `perf`:

| Threads | 0.2.0 | Now |
| --- | --- | --- |
| Network | 1.96 | 1.66 |
| Partition, with the second reads | 0.39 | 0.56 |
| Sort | 0.76 | 0.54 |
| Spill | 0.20 | 0 |
| Merge and proof | 0.59 | 0.72 |
| Disk | 0.12 | 0.11 |

The target needs 1.1 less, and sort and merge together take 1.26.

## The table of ordinals, measured

A throwaway prototype replaced the high bits of each ordinal by an index into a table of its batch. On `ratio --nodes 16`, with 12
or 13 low bits, memory held 2,034,000 records instead of 2,012,500: 100.3 bytes per record instead of 101.4. Disk bytes per input byte fell from 2.785 to
2.771, which is worth 0.3 s of 60. Two pairs of runs gave 60.8 against 60.7 s and 61.5 against 62.2 s, and its CPU cost was below the noise too.

It was not kept. A batch of 16 senders has about 200 ranges of ordinals. One of 400 senders, with four disks each, has over 1,000 by calculation, so
the firm's merge would look up every record in 24 MB of tables, on a node that is short of CPU time. A badly chosen split lost 0.1% of the capacity.

**100 cannot be reached by a stable sort.** Sorting n records from N nodes saves log2(N n) - 1.4 bits of each key, and telling which of
their N n / f input positions it had costs log2(N n / f) bits, if senders send the fraction f. That leaves 100.3 bytes. [Extents](extents.md)
gained more: 2.9% more records on `ratio`.
