# Writing Parquet

## The problem

Analytics tools cannot read fixed-size records. Debian 12 has no Arrow, and conda-forge's brings 130 shared libraries, among them its own
protobuf, which cannot share a process with ours.

## The split between the two programs

| Option | Verdict |
| --- | --- |
| The helper gets records and the schema | It would need a second copy of the code for packed, zoned and EBCDIC fields, because it cannot link ours |
| The helper gets CSV | Printing and parsing every number, and binary fields as hex |
| Arrow's IPC format on the pipe | pipesort would have to write flatbuffers without Arrow |
| Typed columns in a framing of five plain structs | Kept. The batches and threads are those of the CSV sink, and the helper takes the place of a compressor |

The helper writes to a pipe, not to the file, so directories, objects and standard output need nothing new.

## Sort order

Readers may trust `sorting_columns`, so a wrong one is a wrong answer. Numbers and bytes keep their order. Text loses its padding: `"a\t"`
precedes `"a "` in the records, and follows `"a"` in Parquet. Never declaring text would leave out the most common key, so each batch says whether its
key text has a byte below the blank. Arrow has one list for the whole file, but reads it when a row group is closed; the helper shortens it through
a `const_cast`, and a test would notice if that stopped working.

## Memory

The helper's anonymous memory, for row groups of 16 MiB:

| Allocator | Transactions | Random bytes |
| --- | --- | --- |
| Arrow's default | 63 MB | Not measured |
| glibc | 27 MB | **222 MB** after 300 MB of records |
| glibc, with a fixed `M_MMAP_THRESHOLD` of 256 KiB | 16 MB | 25 MB |
| Plain `malloc` with alignment by hand (kept) | Not measured | 30 MB with a threshold of 1 MiB, and 43 MB with 8 MiB |

The second row looked like a cure until other records were tried. The third paid with page faults for each row group.

## Speed

The target is 250 MB/s of records for each core. All figures are CPU time of both programs, on a Xeon with 2.8 GHz and a load of 50 or
more on 32 cores, where CSV was parsed at 240 to 300 MB/s instead of 400 to 570. Runs differed by 20%.

| State | MB/s for each core |
| --- | --- |
| Before | 64 to 74 |
| Reused memory, batches of 128 KiB on one thread, and inline copies of short values, measured together | 78 to 98. The helper's share in the kernel fell from 17% to 5% of the profile |
| The same without dictionaries | 98 against 98 in a simultaneous run, so they stay |

Four fifths of the time were then in the helper: Snappy 16%, and about 40% in Arrow's dictionaries and statistics of strings, which call
`memcmp` for each value. Arrow's column writer takes no statistics from outside.

### Own pages

Encoding the pages in pipesort would need Snappy, Thrift and a second path for whole rows. But Arrow's `PageWriter` and its builders of the
metadata are public, so the helper now encodes values, levels and dictionaries itself, and leaves headers, checksums, the page index and the footer to Arrow.

- A value of up to 8 bytes is its own key in the dictionary, without `memcmp`.
- Only the first occurrence of a dictionary value in a page reaches the statistics. Plain strings are compared by their first 8 bytes, and
  Arrow gets the two bounds of each batch, so it still decides about NaN, signs and decimals.

| State, with a load of 25 to 50 | MB/s for each CPU second, and the old helper at the same time |
| --- | --- |
| Own pages alone | 140 against 101 |
| Also integers and packed numbers read as words, two copies of each batch less, and no dictionary in 7 of 8 row groups for a column that has filled it with distinct values, measured together | 186 against 117; then 186, 195 and 169 against 103, 103 and 107 |

The file is 1% smaller, and the helper's peak memory fell from 54 to 46 MB. With zstd, the helper alone takes 2.0 instead of 3.5 s for 400 MB.

The target is still missed. Snappy is now 27% of the profile, and the kernel 30%, mostly for the two pipes. The guess was that Snappy gains little on the columns
of digits, and could be skipped. It halves them, so it stays. A shared buffer instead of the pipes was not tried.
