# A review of filters and totals

## What was read

Each promise of [the manual](../docs/filters.md), against the filter, the sums and their proof, the sample, the scan, the
interrupted merge, `verify`, the identity of jobs, and the places that hide literals.

## What was tried

| Experiment | Result |
| --- | --- |
| 1,224 random sorts on 2 to 5 workers against a model in Python, each followed by `verify`: filters, erasure, fields, sums, `--unique`, `--group-prefix`, `--partition-like`, sorted and `'night-*'` inputs, compression, all exchanges, empty results | All equal |
| 153 such sorts, without `--partition-like`, with one or two restarts of a worker or the leader at random times. 37 had a recovery round | All equal, and so were the counts of dropped records and unmatched keys |
| Sums of the extreme 8-byte integers, with keys of 1 to 70,000 bytes and 1 to 780,000 distinct keys | All equal |
| Blank, negative and differently spelled decimal numbers, and an empty input | As documented |
| Repeated job IDs, cancellation, a restored catalog, lookups and CSV exports | As documented |
| A search for literals in all files of a cluster and in a catalog backup | None found |

## Defects

- **An erased key survived if its records were padded with zero bytes.** `--where` and CSV output ignore that padding, but
  `--omit-keys-from` pads with blanks. If the key also had records with blanks, not even `unmatched_keys` showed it. Such
  a line is now refused. Dropping both would be wrong for binary keys, which are different keys to the sort.
- **One hex literal changed the meaning of the others in an `IN` list.** The whole list was compared as raw bytes, so
  `name NOT IN ('a', X'FFFF')` kept an `a` that was padded with a zero byte, and text in the wrong encoding gave no error.
  `verify` made the same mistake. The parser now turns such a list into an `OR` of two.

## A lost key whose sums are zero

Without `--count`, the proof did not notice a missing key whose sums are all zero. The presence of a key is not linear in its
records, so each partial total has to carry the number of its records.

| Where that count goes | Outcome |
| --- | --- |
| A further field, which the output drops | Rejected. The sorted records and the output would differ in size, and pages, buckets, stripes and parity units all take one size |
| Nowhere: each stage checks its own input and output | Rejected. It leaves the gaps between the stages, and a truncated round has no complete input |
| The ordinal of the partial total | Rejected. 40 TB leave 9 of its 48 bits |
| The output field of the first sum | Chosen. A partial total holds its sums in binary, which leaves at least two bytes of the packed field. The writer converts each total in place, before its checksums |

With s spare bytes, the count's factor in the weight is shifted by 128 - 8s bits, so the weight depends only on the stored bytes, and
stays linear. The proof then misses such a key only if its count is a multiple of 2^(8s), which is at least 65,536. Partial totals also no longer
pass through decimal digits each time that they are added. `verify` has no counts in the output, so it compares the sum of the input's key hashes with
the one that the sort has stored.

The sums keep six bytes for the carries of 2^48 records, which no input has. The cluster's sort knows its record count, and gives the bytes that
the carries do not need to the count. That is exact below 2^32 records, and has at least 24 bits below 2^40. An exact count for any input does not fit
the output's record. Reporting each wrap of the count to the proof would do without it, but through the combiner, the merge and truncated rounds,
where a mistake fails correct sorts. That was not built.

## Lookups of keys that are padded with zero bytes

`get --equals` and `--keys-from` padded only with blanks, and so missed records that `--where` finds and that CSV prints like the key.

| Option | Outcome |
| --- | --- |
| Refuse, as `--omit-keys-from` does | Rejected. That command deletes, so a doubt must stop it. A lookup can return both |
| A second search with zero bytes | Rejected. It adds a read to each lookup, needs 2^k searches for k fields, and misses a zero byte that blanks follow |
| One search from the lowest to the highest padding, narrowed by the first and the last key that it finds | Chosen. A result of up to 128 KiB is narrowed in memory, so the lookup still takes three reads. A larger one takes two more for each short field |
