# Compression from end to end

**Problem.** Sorts wait for disks and uplinks, and card transactions compress well, but only runs were compressed, with LZ4. On such records Spark with
compressed input and output was as fast as release 0.5.0.

All figures are from one 32-core machine that other builds and tests kept at a load of 25 to 130. Each is one run, unless two are given.

## The codec

20 MB of each kind of record, 100 bytes each, in frames of 640 records, on one core. Ratios include the index. *Transactions* came from the program
that the distribution `transactions` imitates. *Encrypted* has 48 random bytes in each. *CSV* is lines that are padded to 100 bytes.

| Layout and codec | Unsorted | Sorted | Encrypted | As text | CSV | MB/s on unsorted: encode, decode |
| --- | --- | --- | --- | --- | --- | --- |
| Rows, LZ4 | 1.64 | 1.87 | 1.10 | 1.57 | 1.49 | 449, 2,517 |
| Columns, LZ4 | 1.82 | 1.90 | 1.20 | 1.73 | 1.52 | 564, 2,211 |
| Rows, zstd -1 | 1.77 | 2.02 | | | | 393, 1,796 |
| Rows, zstd 1 | 2.25 | 2.65 | 1.20 | 2.69 | 2.46 | 326, 1,403 |
| Rows, zstd 3 | 2.25 | 2.68 | | | | 186, 1,119 |
| Columns, zstd 1 | 2.29 | 2.50 | 1.15 | 2.85 | 2.46 | 618, 1,341 |
| Columns, zstd 3 | 2.30 | 2.56 | | | | 255, 1,023 |
| Random and constant columns apart, the rest as rows, zstd 1 | 2.63 | 2.82 | 1.35 | 2.87 | 2.68 | 415, 1,740 |
| Columns in 2 classes, zstd 1 | 2.49 | 2.68 | 1.34 | 2.85 | 2.45 | 603, 1,870 |
| Columns in 3 classes | 2.59 | 2.79 | 1.35 | 3.00 | 2.53 | 551, 1,772 |
| **Columns in 4 classes** | **2.68** | **2.92** | **1.36** | **3.14** | 2.53 | 688, 1,787 |

- No ordinary layout brought unsorted transactions to the goal of 42% of their size. zstd has one Huffman table for a block, and the random bytes of a token
  spoil it for the digits. So columns are grouped by the number of distinct values among 64 of their bytes, and each group is compressed alone.
- I expected to keep LZ4 for workers with little CPU. It encodes no faster here, so it is gone, also from the runs.
- Frames of 256 records lose 2 to 3% against 640, and 1,280 gain 1%. A minimum match of 7 loses 1%.
- Rows stay as a second encoding, because columns cannot find a long value that repeats, such as a merchant's name. One frame in 64 tries both. The choice
  depends on the frame's number alone, so that each holder of a generated file gets the same bytes, whatever its buffers and threads.
- Random records pass the rows encoder at 4 GB/s, and are not decoded.

## The file

A frame has no header with sizes. The index has them, and a frame that is as large as its records is plain. So stored bytes never exceed their records'
buffer, frames are compressed in place, and a reader of incompressible records reads only the records that it needs.

The index has fixed entries, so a reader fetches the slice for its range. `PartitionReader` does that for 512 MiB of records at a time, one window ahead:
the whole indexes of a partition of 250 GB would take 40 MB for each of up to 64 streams. A sort loads whole indexes, each with one read that its own CRC
verifies, so that the disk's callback can start the waiting reads. The price is a fourth read for a lookup.

A first design chose a frame size that divides the stripe. A stripe of odd records can have a prime count, which would have given frames of one record, so the
compressor carries the rest of a stripe over to the file's next one.

Parity units are cut from the stored bytes, so each open file keeps up to a unit. Holding a stripe buffer for that could starve the merge. It is on the
heap instead, and the sort gives up as much of its stripe pool.

The proof ends at the CRCs of the plain blocks. The compressor decodes each frame, and combines the CRCs of what it has decoded, of the frames, and of the
bytes that it returns. Both chains must agree when the file ends.

Another version of zstd may give other bytes. `generate` therefore keeps only the replicas that equal the first, and an import that copies a file again gives
it a new ID, since the parity of the first attempt may exist.

## The exchange

A page is compressed in place, and its size tells it from a plain one, so the exchange itself is unchanged. Two signals decide, and each alone is wrong:

- *The sender has waited for pages.* That also happens when the receivers are short of CPU, and every worker is both.
- *The network is at least 70% busy.* A worker with barely enough CPU for its link would then fall to that rate.

So both must hold, and a second of waiting buys 16 seconds of compression. Grants still count pages, so a window holds fewer bytes. That was not measured on
links with a long round trip.

## What each change gains

`bench/scenario_benchmark.py --distribution transactions --protection "--parity --compress"`, against `--distribution uniform --protection=--parity`: 16
workers with emulated disks and links, in seconds. "3.9 times" adds `--input-mb 117 --memory-mb 90`, and "uplinks" `--racks 8`. Every output was verified.

| | 1.6 times the memory | 3.9 times | 1.6 times, uplinks | 3.9 times, uplinks |
| --- | --- | --- | --- | --- |
| Incompressible records | 61.8 | 85.3, 85.7 | 87.1, 86.3 | 89.9 |
| Compressed input, output and parity | 25.7 | 41.2 | 56.3 | |
| Also runs as frames, and a compressed exchange | 20.2 | 32.3 | 32.2 | 35.3 |
| Only those two, with plain datasets | 48.2 | | | |

The last two changes were measured together. At 3.9 times, spills fell from 0.33 to 0.22 of the input, and rereads by half. Behind uplinks, the links
carried 0.75 instead of 1.36 bytes for each input byte, and the exchange took 15.9 instead of 39.1 s.

`transactions-encrypted` came within 1.02 times, and `transactions-mixed` within 1.14 times, the time of incompressible records divided by their ratio.
Incompressible records with `--compress` took 1% longer than without.

Where the CPU is the limit, readers pay for it. These are seconds for 1 GB of transactions with parity, on six workers whose disks are a tmpfs, twice each.
The input took 37.6% of its size, and the sorted output 34.5%.

| | Plain | Compressed |
| --- | --- | --- |
| `put` | 2.7, 1.7 | 2.3, 1.9 |
| `sort` | 2.5, 2.2 | 2.8, 2.0 |
| `get` | 0.81, 0.65 | 1.35, 1.09 |
| `get` without one worker's files | 1.93, 0.84 | 1.43, 0.81 |
| 2,000 lookups | 0.41, 0.42 | 1.02, 0.54 |
| `verify` | 0.16, 0.14 | 0.58, 0.54 |
| `export` | 0.36, 0.25 | 0.52, 0.35 |
| `repair --scrub` | 1.9, 1.8 | 1.4, 1.0 |
| `repair` of one worker's files | 0.97, 0.73 | 0.67, 0.53 |

## Packed columns

**Problem.** With zstd, a sort that was short of CPU took 1.3 to 1.55 times as long as a plain one, the firm's machines needed 9 cores, and a sort
on modelled hard disks took 30 to 41 s depending on the machine's load. The figures of this section are from a loaded Xeon at 2.8 GHz, unless they say otherwise.

Timing each class of columns showed that zstd spent most of its time on searching digits for matches that they do not have, and that most
columns are nearly uniform over a small alphabet. A Huffman code gains nothing there over a fixed number of bits. These are nanoseconds per byte of
card records, in frames of 512:

| Option | Size, unsorted | Sorted | Encode | Decode |
| --- | --- | --- | --- | --- |
| Columns in 4 classes, zstd 1 | 37.6% | 34.5% | 3.5 | 1.1 |
| The same with a match search of step 16, without the transposition | 38.8% | 38.6% | 2.0 | 0.8 |
| Packed: pairs of digits, dictionaries and runs, with SSE2 and scalar tables | 36.4% | 30.9% | 0.45 to 0.68 | 0.27 to 0.43 |
| **The same with byte shuffles, and tiles of 32 columns for the transposition** | 36.4% | 30.9% | 0.35 to 0.47 | 0.17 to 0.21 |

- Two digits share a code, so a decimal digit takes 3.5 bits. With 4, the size would be about 38.4%. Three digits in 10 bits do not divide a frame.
- Sorted records repeat their keys. A bitmap of the changes is shorter than zstd's matches.
- zstd stays for skewed bytes and for repeated values. It has to save a twelfth: on `transactions-mixed` it saves 4.6% on average, for six times the time.
- A choice of the encoding now takes as long as 20 frames, and one thread makes it while the others wait. Files therefore choose every 256 frames instead of 64.
- The model's costs fell from 1.5 and 0.6 ns to 0.4 and 0.22. That is less than the measured factors of 5 and 4 from columns with zstd in `frame_benchmark`. It then needs 5 cores instead of 9.

**A wrong guess.** The codec was blamed for all of the readers' time. After it had become fast, a third of `verify` and `get` was left in
`FramedPartitionReader::read_next`: GCC 12 compiles `std::ranges::copy` from constant bytes to a loop over single bytes. The exchange's pages and the
compressor had the same copy. Frames now decode directly into the reader's buffer, and a client decodes the frames of one buffer on up to six threads.

`bench/compression_cpu_benchmark.py` on an idle AMD EPYC, with the versions alternating. Each figure is the compressed dataset's time divided by the plain one's.
The changes were measured together, with a choice every 64 frames.

| | Before | After |
| --- | --- | --- |
| Six workers with parity on two cores: `sort` | 1.48, 1.31, 1.55 | 0.89, 0.82, 0.68 |
| `verify` | 2.74, 2.95, 2.70 | 1.16, 0.93, 0.85 |
| `get` | 1.33, 1.23, 1.20 | 0.80, 0.70, 0.68 |
| One worker with 16 cores: `sort` | 2.79, 2.72 | 1.62, 1.73 |
| `verify` | 1.90, 2.14 | 1.13, 1.27 |
| `get` | 3.33, 3.23 | 1.12, 1.17 |

On 16 cores a sort is still slower, probably because the stripes are compressed one after the other, each with a serial compaction and CRC.
With a choice every 256 frames and a later sort engine, it took 1.09 to 1.18 s instead of 1.23 to 1.30. The ratio then was 0.97 to 1.15, but mostly because the plain sort
took 1.03 to 1.13 s instead of 0.76, on another machine of that kind. The cause was [huge pages for the worker's files](command-times.md#a-regression-that-had-already-ended).

**The modelled hard disks.** The disks were busy for 23.4 s in each run, so the rest was time in which they waited for the CPU. The sort took 31.0 s with
67 CPU seconds with the first packed codec at a load of 54, and 29.3 s with 55 CPU seconds without the slow copies, at a load of 81. Two later runs took 29.1 and 36.6 s
at loads of 88 and 105, with the same disk work. On an idle machine it took 23.8, 23.7 and 23.7 s, with 30 to 33 CPU seconds.

## Not built

- A lookup still reads a slice of the frame index beside the leaf. The offsets could lie in the leaf, but the key index is written before the frames exist, and a
  repair derives it from the records alone. It would save one request for each leaf, and no waiting time.

- Stored frames stay compressed when the CPU is the limit. Storing them plain would make a dataset's size depend on the load, and holders disagree.
- The planner does not know the ratio. It reserves space for plain records, which is safe, and predicts their time.
