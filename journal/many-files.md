# A worker with 200,000 files

## Problem

A worker's arena takes its memory limit less about 28 MiB, and stays resident after the first sort. A task's list of files
lay on the heap beside it, in up to three copies, with a `std::filesystem::path` or a reader for each file. With 200,000
files, 0.2.0 reached 483 MiB on a worker of 256 MiB, and then refused the listing as too large.

## Options

| Option | Outcome |
| --- | --- |
| Lower the documented limit | 4 MiB of spare heap hold only about 5,000 files |
| Return the arena's pages after each task | Every job would pay for touching them again, and a sort needs both at once |
| Withhold arena memory when the task starts | Too late: by then the message has been received and parsed, while the previous round may still hold its buffers |
| **Announce a large task; send it when the worker has withheld the memory** | Chosen. One more round trip, for specs above 512 KiB only |
| **Send long lists in batches of 2,000** | Chosen for confirm, copy and scan. By the sizes of its messages, a scan of 200,000 files would not have fitted |

The task plans with the memory that is left, and the coordinator refuses one that would leave less than 48 MiB. A listing
withholds memory as it grows, and stays serialized. Specs are moved instead of copied, and imported or small files get a
reader only while they are read. The first three options were rejected without being built.

## Measurements

Peak RSS in MiB (`VmHWM`, reset before each job) of a worker of 256 MiB, after a sort has made its arena resident. It has
200,000 files of 2,000 bytes with paths of 60 bytes. One run each, on a heavily loaded machine.

| | Ordinary sort | `import` | `sort` | `verify` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 241 | 483, refused | | |
| First estimate: 1.25 x `SpaceUsedLong()` + 2 x the serialized size | 243 | 244 | 255 | 161 |
| With 128 more bytes for each file of a round, and fixed thresholds for malloc | 248 | 249 | 218 | 95 |

The estimate for that sort is 160 MiB, and 183 MiB with paths of 96 bytes; the most that such a worker accepts is 200 MiB.
An `export` with the first estimate peaked at 223 MiB before it was cancelled at 14%: it syncs one file for each input file.

A wrong guess: that `malloc_trim()` at the end of the task returns everything. With 20,000 files on 80 MiB, the next
ordinary sort reached 87 MiB. glibc raises its trim threshold after it has freed a large mapping, and `malloc_trim()` leaves
the top of a second arena alone. With fixed thresholds it reached 78 MiB.

## Left

- The index of managed files, about 64 bytes each, is not accounted for.
- A large task waits for a running sort's memory. Only the check of a repeated `import` can meet that.
- The coordinator took about 530 MiB for this dataset.
