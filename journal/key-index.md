# The key index

## Problem

A lookup was a binary search over a partition: about 17 dependent reads, each with a seek and a wait in a disk's queue.

## Where the index lives

| Option | Why not, or why |
| --- | --- |
| In the manifest | One key for each stripe of 33 MB would be 12 MB for a night, four times the compressed manifest, and would still leave eight reads |
| Beside the checksums of each data file | Stripes of four files interleave, so a lookup reads four indexes. Every scan would load the keys too |
| Workers search, and return only the records | A second read path, with its own permissions, audit and rebuilding |
| **Files of the dataset, searched by the client** | Checksums, signatures, leases and deletion apply unchanged. The manifest gains 3,200 entries beside 38,400 files |

Only the last was built.

- **Two levels.** One level would be 12 MB for each lookup at full scale. A root of at most 41 KB for 10-byte keys, a leaf of 4 KB and 10 KB of records are three small reads.
- **Eight indexes for each partition.** All but the last are written and synced during the merge, and eight workers share their repair.
- **One replica and no parity.** A second replica would put a remote write at the end of each sort. A lost index only makes lookups slower, and repair derives it from the
  records. That reads the lost partition once, where rebuilding it has read fourteen times as much.
- **The index is only a hint.** The last read includes the records of both enclosing keys, and the result is computed from the records alone.

## Measurements

`bench/lookup_benchmark.py fortieth`: 8 workers on one machine, TLS, output with parity. A batch has 10,000 distinct keys, of which a tenth are absent and five have a record in every
megabyte, on unthrottled disks. Times include the start of the client. Every answer was checked.

| Data, machine | Program | Keys per second, three batches | One lookup on emulated disks: median, worst of 100 |
| --- | --- | --- | --- |
| 7.2 GB, 4 cores | Release 0.3.0 | | 0.327 s, 0.385 s |
| 7.2 GB, 4 cores | With the index | 5,925, 5,628, 6,051 | 0.124 s, 0.141 s |
| 20 GB, 32 busy cores | With the index | 6,147, 6,857, 6,854 | 0.129 s, 0.168 s |

`bench/sort_benchmark.py ratio --nodes 8 --parity`, alternating with a build that writes no index:

| | Seconds | Seeks for each disk |
| --- | --- | --- |
| Without | 68.66, 68.55, 68.35 | 215 to 218 |
| With | 68.64, 68.53, 68.61 | 222 to 223 |

That is 1.001 x. A first series, with 16 workers on a virtual disk, was abandoned after its first run, without the index, took 81 s instead of 66.

## What went wrong

A sort that lost a worker published indexes that no longer existed. The next round deletes the files that are not finished output, and its list came from
`list_files()`, which leaves indexes out. All answers were still right, so only the test that counts a lookup's disk bytes found it. The confirmation before
a commit, and that of a repair, now cover index files too.

## Limits

Three reads are three requests. The first read of a file also loads its checksum file. A key at the border of two indexes takes five reads.
