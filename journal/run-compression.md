# Run compression

## Problem

Compressing runs 2x lets the firm's data almost fit in memory. It must cost next to nothing on random data, follow data
whose compressibility changes, and stay off when the CPU is the bottleneck.

## Design

Byte-transposed LZ4, which the prototypes had shown to be three times as fast as zstd at a ratio of 2.0 against 2.6.

Compressed blocks vary in size, but the pool has one page size. Letting blocks span pages would need a copy before each
decompression and a second unit of allocation. Instead a block takes as many records as the recent ratio predicts will
fill 98.5% of a page, and is compressed again with fewer if they do not fit. One page stays one block with one checksum,
and raw and compressed blocks mix freely. The alternative was not built.

While compression does not pay, one block in 128 is compressed as a probe. Speed is measured in wall time, so competition
for the CPU turns compression off.

## Results

`sort_kernels --benchmark_filter=form_runs`, ns per record, three runs on a busy machine:

| Case | ns | Ratio, page waste included |
| --- | --- | --- |
| Random, compression off | 27, 42, 27 | |
| Random, probing | 28, 40, 32 | |
| `payments`, compressed | 76, 117, 78 | 1.94 |

The noise hides the cost of probing. By calculation it is at most 50 ns / 128 = 0.4 ns per record and pass.

On `ratio` (2 nodes, emulated disks, one run each) `payments` takes 48.0 s and `uniform` 71.5 s.

## The CPU rule was too strict

The first rule allowed compression a quarter of one thread at the rate of the node's disks. That turned it off at the
firm's 800 MB/s, although several threads sort there. Now each sort thread has that budget. The single spill thread keeps
its own, so at such rates runs are compressed in memory and mostly raw on disk.

One node, 4 emulated disks of 200 MB/s, 1 GB of memory, 1.5 GB of `payments`, no TLS, T2 = 7.5 s. The versions ran one
after the other, not alternately.

| Budget | Seconds | Spilled MB | CPU seconds (the first run also touches the memory) |
| --- | --- | --- | --- |
| One thread | 6.45, 6.47, 6.37 | 794, 801, 741 | 8.2, 4.6, 4.4 |
| Each of the 2 sort threads | 4.86, 4.99, 4.93 | 199, 248, 199 | 6.5, 5.1, 5.6 |
