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
| glibc, with a fixed `M_MMAP_THRESHOLD` of 256 KiB (kept) | 16 MB | 25 MB |

The second row looked like a cure until other records were tried.
