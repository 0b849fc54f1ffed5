# An independent check of joins, Parquet input and `export --replace` to S3

## Promises

- A join has the rows of SQL's, in key order and then in input order, whatever fails. Absent fields are null.
- A Parquet value is never cut or rounded, and a corrupt file is refused with exit code 2.
- A `--replace` that fails before it deletes the old objects leaves the old export.

## Method

| Check | Size | Result |
| --- | --- | --- |
| Random joins of DuckDB's Parquet files, compared with DuckDB row by row and in order: six types, seven kinds of keys, descending and blank keys, heavy keys on either side, `--key-prefix`, filters, compression, parity and replicas. Each is verified, and those with all fields also checked as CSV, by sums and by a lookup | 131 joins | Equal, except for absent text without `matched`, as documented |
| The same rows while a worker is killed, restarted or paused, a disk fails, or both coordinators restart | 39 joins | The same |
| Records of 1 to 500,000 bytes on workers with 64 MiB, and `zoned` keys in two encodings | 5 joins | Correct |
| Import of Parquet from SeaweedFS, a full join, exports as CSV and Parquet, job IDs, and a token's prefixes in `verify --input` | 405,008 rows | Equal to DuckDB |
| Types and extreme values from pyarrow 25 and DuckDB 1.5.1, through `sort-file` | 45 files | Correct or refused, except for binary values (below) |
| One changed byte in a page or the footer | 210 files | Exit code 0 or 2, without a crash or a hang. With page checksums, no CSV output changed |

## Fixed

- **A cancelled `--replace` could delete the old export.** The cleanup took a missing `_SUCCESS` as proof that the deletion
  of the old objects had begun, and finished it. But each worker cleans up when it can, and the marker is also missing if its
  `DELETE` arrives after the rollback was aborted, or while a later job replaces it. The cleanup now deletes no replaced
  object. The price is that a failure during their deletion leaves some, and that the next export then needs `--replace`.
- **A join could show absent fields as zeros.** If the left input was a join's output that was sorted by `matched`, an
  unmatched right record copied its key into that byte. A field has only one byte for its presence, so this is refused.

- **An absent binary number was the key zero.** A key field with its own presence byte would have changed the key index, lookups, the
  concatenated keys and the join. A sentinel such as the smallest integer only moves the collision. So the sort passes such keys through
  its filter, which refuses an absent one unless `matched` precedes it in the key, as it refuses a blank packed number. A check of the schema alone would
  also have refused inputs whose absent records an earlier `--where` has dropped.
- **Binary columns with nulls or several sizes lost trailing blanks and zero bytes** as `text`. They are now hex digits, which keep
  their order, and work in conditions, lookups and CSV without a new type. The price is twice the bytes.
- **Floating-point columns with nulls refused NaN** as `decimal`. They now have a presence byte, like the fields of a join. A special NaN
  for null would have grouped it with the real ones.
- A conflict at the completion of `_SUCCESS` [restarts its upload](object-storage.md#the-last-step-of-a-replacement).

## Not fixed

- After such a late `DELETE`, the old objects have no `_SUCCESS`. Fencing it needs a rollback that overwrites the marker
  with another ETag.
- The error for keys of different scales does not print the scales.

## Not checked

AWS itself, files that Spark has written, more than six workers, and the transport's use of libcurl.
