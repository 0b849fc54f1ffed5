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

## Left open

Without `--count`, the proof does not notice a missing key whose sums are all zero. The presence of a key is not linear
in its records, so no sum over the input can stand for it. The remedy is a hidden count in each partial total, which the
output would drop. The sorted records and the output then differ in size, which the merge does not provide for.

`get --equals` and `--keys-from` still pad only with blanks, so they find no record of a key that is padded with zero bytes.
