# A check of file formats, converted imports and object storage

The promises of docs/formats.md, docs/object-storage.md and docs/parquet.md were compared with the code: the decoders, the
batches and segments of a converted import, the S3 client, the steps of an export, and the Parquet columns. All runs with a
store used the mock.

## Defects that were fixed

| Defect | Cause and fix |
| --- | --- |
| An import published a file of lines with 4,096 random bytes in it, which `put` refuses | Each part of a divided file chose between lines and binary records by its own first 16 KiB. Damage there ended all checks of the part. A later part now takes that choice from the start of the file |
| `sort-file` without a schema wrote `a,b1,y` | The first input was only a header without a line break, and the output repeated it unchanged |
| An object named `*.br` was imported as records | Brotli has no magic number, and only the listing of files checked the extension |
| `export --replace` deleted the old export, and then refused the prefix for an object that had appeared during the upload | The prefix is now also listed before the deletion |
| The cleanup of a failed `--replace` deleted the old objects, and left their `_SUCCESS` | A marker that could not be parsed counted as absent. The mock shortened it, with a matching `Content-Length`. Replaced objects now stay while any marker exists |

## Tried without a finding

- 150 seeded CSV files through `sort-file`: four separators, three line breaks, UTF-16, quoted line breaks, up to 3,000 gzip
  members, and truncations.
- Eight imports of divided CSV objects, with exceeded estimates, quoted line breaks, a lost worker or a failover. Each was
  read back after the loss of two more workers.
- A file that is overwritten, replaced or extended during its import, and a corrected archive before a repeated import.
- 25 rounds of three simultaneous exports to one prefix, with cancellations.
- The extreme values, statistics and declared order of about 55 Parquet columns, read by pyarrow.

## Open

- A cleanup that gets a corrupt `_SUCCESS` of its own generation would still delete that generation's objects. That needs a
  cancellation or failover directly after the marker, and a response that HTTP does not show to be truncated.
