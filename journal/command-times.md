# The time of every command

## Problem

The benchmarks had used records of 100 bytes, keys of one field and plain files. `bench/command_benchmark.py` runs each command once on
other input: 61 bytes, accounts that follow Zipf's law, and a key of a text and an integer. Its six local workers have TLS, parity and
256 MiB each, on tmpfs. **It found three gaps of a factor of 1.5 to 4, all in ordinary uses.** Its figures are in the [final comparison](comparison-0.5.0-0.6.0.md).

## `put` of a stream

A pipe of 1 GB took 5.2 s, and the same file 1.0 s. We first blamed the decoders, because CSV and zstd were as slow. But a stream gets its
files one at a time, at first of 4 MiB, and each of those 234 requests opened a TLS connection, on the thread that also decoded and hashed.

The upload now keeps its connection while requests follow each other, and a `ReadAheadSource` decodes up to 8 MiB ahead. The two changes were not
timed separately. Of the client's 2.8 to 3.2 s of user time for a pipe, 1.6 s remain, although the second change adds a copy. Requesting several files at once was rejected, because
the coordinator sizes each file, and checks the space for it, by the bytes that have arrived.

## Keys of several fields

Two fifths of a sort's CPU time went into sort keys. A group of ties was encoded again at the same depth, found to be equal, searched for its common
prefix with `memcmp`, and then encoded through a loop over the fields with 128-bit shifts.

- A `WindowLoader` turns the window at one depth into a few loads, rotations and masks, for text and integers.
- Ties continue at the first byte that their entries did not cover, unless the window already reaches the ordinal's end. So keys of up to 10 bytes take the same path as before.
- The common prefix is searched only if more than one further window of the key remains.

The three were timed together, as the user time of `sort-file` on 1 GB:

| Machine and options | Before, s | After, s |
| --- | --- | --- |
| Idle AMD EPYC, `--key account --key time`, 256 MiB | 7.54, 9.22 | 6.02, 7.53 |
| The same with 512 MiB, 1 GiB and 4 GiB | 7.55, 7.64, 9.17 | 6.11, 5.87, 6.80 |
| Loaded Xeon, the same key, 256 MiB | 9.45 | 5.94 |
| Loaded Xeon, `--key region --key amount:desc` | 6.95 | 4.78 |

The wall time on the idle machine changed by less than 8%, because this command leaves most of its 32 cores idle.

## Rows that waited for a member without further output

`--unique last` took 1.8 s where the plain sort took 1.0 s, and totals 1.4 s. With `--replicas 1` their merges took 0.12 to 0.31 s, and with parity 1.1 to 1.7 s including the sync.
Their partitions are very unequal. An accumulator with a full window waits 0.5 s for a silent column, and the windows filled one after the other.

A member now tells its accumulators when its output is complete. The notice can only end a wait, so a lost or wrong one costs no protection.

| Merge and sync, on a loaded Xeon | Before, s | After, s | Parity before and after, MB |
| --- | --- | --- | --- |
| `--unique last` | 1.36, 1.73 | 0.61, 0.52 | 335, 338; 339, 337 |
| `--sum amount --count` | 1.14, 1.24 | 0.26, 0.26 | 129, 125; 132, 125 |

A shorter wait for short jobs was rejected, because it would cost space whenever the scheduler delays a sender. Plans with several layouts send no notice: each
member would need hundreds. The same notice at the end of a join gained nothing (0.69 to 0.79 s against 0.59 s), and was not kept.

## `put` of a file

With one worker and four disks, the client's four threads were each busy for 1 s per GB, with the read, the content hash and the CRCs. Several files for each disk
had been [tried and removed](mount.md#many-cores-and-the-other-commands). In three alternating runs of 4 GB on 16 idle cores, the same change gave 3.80, 3.47 and 3.82 GB/s
against 2.71, 2.64 and 2.88, so it has returned. We do not know why the first comparison missed that. The number of files follows the calibrated rate, and was 12 or 16.

## A regression that had already ended

A sort of 2 GB on one worker had taken 0.76 s at 4a371d07, and 1.1 s at the later 1a1ec0a5. `bench/cpu_benchmark.py --case memory --input-gb 2`, alternating, on a Xeon with a load of 3 to 30:

| Commit | GB/s | Merge, s |
| --- | --- | --- |
| 4a371d07 | 2.27, 2.22, 2.27 | 0.40, 0.42, 0.39 |
| 1a1ec0a5 | 1.71, 1.56, 2.10 | 0.63, 0.79, 0.46 |
| e9b9c269 | 2.39, 2.45, 2.29 | 0.39, 0.39, 0.39 |

The loss is in the merge. At 1a1ec0a5 a worker's files had huge pages, which 0f50ad60 [removed](buckets-in-memory.md#tried-and-removed) for that reason, together with two other changes.

## Gaps that remain

- **`sort-file` with its default of 256 MiB** takes 2.2 to 2.7 s for 1 GB, and 0.7 s with 4 GiB. That memory allows four merge threads, and the second pass used about two cores.
  Spilling instead of rereading changed little (2.0 to 2.8 s against 2.3 to 3.5 s, under load). The default stays, because scripts that run several sorts at once rely on it.
- **Each command takes 20 ms to start**, about a third of it in the dynamic loader and a seventh in Highway's timer calibration. Each API request adds a TLS handshake of about 10 ms.
- **`import --parity` of a single file** reads it on one worker, and first hashes it for 0.5 s per GB.
