# Typed keys

## Problem

Signed, little-endian, packed, zoned and floating-point fields sorted in byte order. Equal values can have several
spellings, which must tie and reach the output unchanged, and the proof must not depend on the sorter's encoding.

## Where to encode

| Option | For | Against |
| --- | --- | --- |
| Rewrite the field at the sender, and restore it in the output | The engine sees bytes only | Not reversible: `12C` and `12F`, `+012.50` and `12.5`, NaN payloads. Fields may overlap |
| Append the encoded key to each record | Encodes once | 8 to 10 more bytes in memory and on the wire, and a second record size in every layer |
| **Encode on demand in `SortKeyFormat`** | No other layer changes, and no byte is added | About five evaluations for each record, and no packed blocks |

Only the third was built; the other two were rejected on paper. The engine already read keys through 16-byte windows,
so a type is one function from (field, start) to a window. Three paths that load the first field directly (the range
table's cells, the sorter's 8-byte entries, packed blocks) are guarded by `get_plain_length()`.

| Type | Encoding |
| --- | --- |
| Integers | Big-endian, with the sign bit inverted |
| Floating point | 2^63 plus or minus the magnitude's bits, so both zeros agree. NaN is all ones, above infinity, as in Spark and PostgreSQL |
| `packed`, `zoned` | A half byte of sign, then the digits, inverted if the value is below zero |
| `decimal` | A byte of sign and exponent, then the significant digits. The exponent byte limits a field to 63 characters |
| `ebcdic` | A table of codes |

The encoder never fails, because the sampler runs before any check. It classifies 8 characters at a time without
branches on the data.

## The proof

`key_values.cpp` parses raw fields and compares values: native `double` comparisons, digit strings, and a collating
sequence instead of a table of codes. The order check, the validation and the lookups use only that file.

The order checker used to build boundary sort keys itself, and the coordinator compared those with the range bounds. With
types that would have needed a second encoder with identical output. Now the coordinator compares the raw last and first
keys of adjacent partitions, and then their ordinals. Before the validation was connected, a test with one invalid
`decimal` failed with "out of order", which showed that the two sides do disagree on garbage.

Fields are validated where a chunk is tallied, while it is in the cache. The worker reports only the ordinal, and the
coordinator names the file: the worker may be reading a managed copy, or one piece of an imported file. A dataset from
`put` does not record which file held which records, so there the error names the dataset and the record's index in it.

## Sign rules

IBM's "DFSORT data formats" page treats even half bytes 0 to 8 as plus and odd ones as minus when it sorts, but calls
them a data exception when it sums. We take the strict rule: under the lenient one, a packed field of EBCDIC blanks
is the number 4040404. Leading blanks in a zoned field count as zeros, as on that page. `p` to `y` is what GnuCOBOL
writes for a negative ASCII digit by default, and collides with nothing. `ebcdic` refuses bytes from 0x80, because the
likely cause is data that is EBCDIC already, which would silently be misordered. Trailing signs, exponents and
separators in `decimal` are refused; accepting them later breaks nobody.

Checks: a Python oracle (`struct`, `decimal`, `cp037`) in the tests, a property test of encoder against comparator at every
window offset, and a fuzzer. Once, outside the tests: GnuCOBOL 3.1.2 wrote 100,000 records and sorted them `WITH DUPLICATES
IN ORDER` by COMP-3, signed DISPLAY (with `-fsign=ASCII` and `-fsign=EBCDIC`), COMP, COMP-2 and an EBCDIC collating sequence.
All ten outputs equalled ours byte for byte.

## Measured

`bench/sort_benchmark.py ratio --nodes 5 --directory /dev/shm --distribution D --key K`, emulated disks and links, nine
such clusters at once on 32 cores, three runs with new seeds:

| D, K | Seconds | Disk bytes per byte | CPU s/GB, quietest run |
| --- | --- | --- | --- |
| `uniform`, `0:10` | 61.7, 61.5, 61.3 | 2.81 | 5.2 |
| `uniform`, `0:8:int-le` | 62.7, 62.6, 62.4 | 2.86 | 6.5 |
| `amounts`, `40:10` | 61.5, 61.4, 61.2 | 2.81 | 5.4 |
| `amounts`, `0:6:packed` | 59.1, 59.0, 59.0 | 2.70 | 7.5 |
| `amounts`, `6:11:zoned` | 59.4, 59.2, 59.0 | 2.70 | 7.8 |
| `amounts`, `17:13:decimal` | 59.5, 59.0, 59.0 | 2.70 | 9.6 |

Incompressible records take 1.02 x, which is the price of raw blocks (106 bytes against 101.5). `amounts` is faster with a
typed key; the likely cause is that its three number fields compress once sorted. So the `int-le` row is the honest one.
Packing integer keys, whose encoding is reversible, could recover those 2%, and was not tried.

The plain case: `sort-file` of 50 MB on one thread took 426.2 million instructions before and 427.6 million after (cachegrind; other
changes lie between the two builds). User time for 2 GB was 1.86 to 2.15 s before, and 1.90 to 2.68 s after, but the
latter ran right after the cluster runs, and its quietest round had 1.90 to 2.07 s.

`bench/key_benchmark.py --records 1000 10000000 --directory /dev/shm`, no throttles, ranges of three runs. With 1,000 records
every command took 17 to 51 ms, whatever the key. With 1 GB, in seconds:

| Key | `sort-file` | `sort` | API | `verify` |
| --- | --- | --- | --- | --- |
| bytes | 1.14 to 1.23 | 0.40 to 0.47 | 0.35 to 0.38 | 0.11 to 0.12 |
| `int-le` | 1.26 to 1.46 | 0.41 to 0.45 | 0.40 to 0.43 | 0.12 to 0.17 |
| `float-le` | 1.33 to 1.46 | 0.40 to 0.44 | 0.39 to 0.44 | 0.12 to 0.14 |
| `packed` | 1.30 to 1.47 | 0.41 to 0.44 | 0.39 to 0.44 | 0.14 to 0.17 |
| `zoned` | 1.31 to 1.38 | 0.43 to 0.45 | 0.41 to 0.44 | 0.16 to 0.19 |
| `decimal` | 1.39 to 1.54 | 0.53 to 0.54 | 0.53 to 0.60 | 0.23 to 0.31 |
| `ebcdic` | 1.55 to 1.62 | 0.53 to 0.55 | 0.50 to 0.54 | 0.16 to 0.22 |
| bytes, `--unique first`, none dropped | 1.00 to 1.14 | 0.39 to 0.41 | 0.39 to 0.41 | 0.11 to 0.12 |
| 2 bytes, `--unique last`, 99% dropped | 1.34 to 1.55 | 0.43 to 0.45 | 0.40 to 0.43 | 0.03 to 0.04 |

The cost model does not know that typed keys cost more CPU, or that `--unique` writes less.

## Lookups

A bound is compared as a value with the raw field, and never encoded into it, so `--from 12.5` works on an integer, and
a bound may exceed the field's range. `--equals` fixes leading fields and the range applies to the next, which is "this
card, these dates". The hex options of 0.2.0 are split into the same values, so there is one search.

A lookup in 1 GB took 0.19 to 0.23 s, against 0.04 s in a tiny dataset: each of about 23 probes waits several
milliseconds for the worker, even on tmpfs. The two searches now share their probes, and end with one fetch of up to 128 KiB,
which saves about ten.

## Readers of 0.2.0

A manifest with types has format version 2, and a coordinator of 0.2.0 cannot open the catalog at all. But its client
ignores both the version and unknown fields. Workers refuse its protocol, which I first took to be enough. It is not:
`get --from-key 7f` of 0.2.0 on a `decimal` key decided from the manifest's first and last keys that nothing matched,
contacted no worker, and succeeded with an empty file. So a lease on a dataset with a typed key now needs
`format_version=2` in the request. The layout has `format_version` too, but is not withheld, so the `manifest`
command of 0.2.0 still prints such a key without its type.

## Mistakes

`__builtin_bswap128` does not exist in Clang 14. And once `encode()` was built on `load_window()`, the test that compared
the two could no longer fail; it now has a reference of its own.

## Separate signs and blank fields

`005-` was refused by both `zoned` and `decimal`, which are the two types that a user would try. Two new types, like DFSORT's `CSL` and `CST`, would have left
those errors in place, so `zoned` now recognizes the form of each value. The only ambiguous byte is `4E`, which is EBCDIC's plus sign and ASCII's overpunch `N`.
The preceding digit decides it. The sorter rewrites a value into the overpunched form and encodes that, while the proof compares the digits in place, so they still share no code.
The cost of the added branches was not measured.

Blank and low-values fields could have counted as zero, as blanks do in DFSORT's `ZD`. Under `--unique` that would merge missing values with real zeros. With `:blanks-first` they are one key of their own.
The option belongs to the key field, so that it is stored in the manifest, and later merges, `verify` and lookups inherit it.

IBM's notes on the SORT statement confirm that -0 precedes +0 under `SZERO`, and equals it under `NOSZERO`. No IBM page on the shipped default was found. All three
published job logs that were found show `SZERO=Y`, so the cookbook calls it the usual setting, and says how to check.
