# A check of the last fixes and of the faster paths

## Promises

- An S3 `--replace` never loses both exports, and the old one gets its `_SUCCESS` back if the job ends early.
- An absent number is never taken for the key 0.
- A sort has one correct output, which is stable, for any record size and key.

## Method

All runs with a store used the mock on loopback.

| Check | Size | Result |
| --- | --- | --- |
| `sort-file` against Python's stable sort: 22 record sizes from 1 to 1,001 bytes, up to 12 text, integer and float fields, ascending and descending, often at the record's end, with long common prefixes, duplicates and `--unique first`. From 0 to 30,000 records | 2,103 sorts | Equal bytes |
| The same with packed, zoned and decimal fields between text and integers, up to 8,000 records | 630 sorts | Equal bytes |
| The inputs of the first row with up to 150,000 records on five workers: `put` of files and of gzip streams, sorts with parity, compression or groups, `get` and `verify` | 31 sorts, 8 of them also read with a worker killed | Equal bytes |
| The window loader, the read-ahead of `put`, the notice to parity accumulators and the conversion of CSV cells, by reading | | No defect. Each load of the window loader ends within the tagged record |
| The five fixes of the [second check of imports and exports](second-check-of-libraries.md), by reading | | Correct. The one for S3 was incomplete, as that check says |
| Each step of an S3 export, for a stall between a read and the deletion or abort that depends on it | | Two defects, both reproduced |

## Fixed

- **A stalled cleanup deleted a published S3 export.** A first export was cancelled after its `_SUCCESS`. Its cleanups read that marker only
  when a later `--replace` had removed it, and deleted the objects. The rollback of that job then restored a `_SUCCESS` without any object.
  The names were already unique to the attempt: the stale part was the decision. A first export now keeps an empty upload open until its
  publication or its first cleanup has ended, and a cleanup deletes only if that upload is open after it has read the marker.
  That costs an export two requests.
- **A stalled publication aborted the uploads of a later `--replace`,** including its rollback, so the old objects stayed without `_SUCCESS`.
  It checked that its own upload was open, and then listed the others. It now lists them first.

| Rejected option for the cleanup | Why |
| --- | --- |
| Staging first exports as replacements are | An export that is cancelled in its last step would be published, and one whose marker is refused would leave its objects |
| Deleting only if the abort of the marker's upload succeeds | Only one worker gets that response, and may crash after it |
| Deleting nothing while another upload of `_SUCCESS` is open | An upload whose response was lost would block the cleanup |

## Tests

`test_absent_binary_number_is_never_the_key_zero` no longer expects the join to refuse a dataset that is sorted by a number and then by
`matched`. It expects the sort of that dataset to fail, which is as strict, because only sorts and joins give a dataset a key.

Two tests counted the requests for one upload of `_SUCCESS` per attempt. They now count those for two.

## Not checked

AWS itself. The comparisons ran without sanitizers, and had no EBCDIC keys.
