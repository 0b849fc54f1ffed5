# A second check of imports, exports and their libraries

## Promises

- `_SUCCESS` stands only beside one complete export, and an S3 `--replace` never loses both exports.
- An import has the records of its files in input order, or publishes nothing.
- No value is cut or rounded, and an absent number is never taken for zero.
- The statistics of a Parquet file are those of its values.

## Method

All runs with a store used the mock on loopback.

| Check | Size | Result |
| --- | --- | --- |
| `export --replace` of compressed, filtered, summed, joined and empty datasets, as CSV and Parquet, to S3 and to disks. Cancellations, killed and paused workers and failovers were aimed at seven kinds of request, before or after their effect. Python computed the expected rows, and checked the prefix after each deletion and completion | 311 exports | All rows correct, and always one complete export. Two lacked `_SUCCESS` (below) |
| Import of plain, gzip and zstd CSV with nullable fields, under those faults, with throttled and truncated responses | 44 imports of 600,000 rows | Equal to the input, or cancelled and absent |
| Random Parquet files through both paths of `sort-file`, read by pyarrow and DuckDB: 11 types, up to 300 columns, NaN, empty values, runs of nulls, full dictionaries. Also structs, INT96, half floats, values of 9,000 bytes and seven row groups | 78 files | Equal values. The statistics of the column chunks, where compared, were exact, or absent for the long values |
| Numbers with exponents in CSV without a schema, against Python's `decimal` | 40 files | In order, up to the 63 characters that the manual now states |
| libcurl 7.88.1 with a server that answers 307, 400, 403 or 503 during an upload, and closes the connection or drains it | 5 exports | The status is reported, or the request is repeated |
| `put` of an idle pipe that is cancelled or interrupted while it reads ahead | 3 | It exits at once |
| The options of libcurl, the calls of zstd, and the flags of all system calls, by reading | | Only `TCP_RTO_MAX_MS` is newer than Linux 6.1. It is optional and documented. `O_DIRECT` on tmpfs has its fallback |

## Fixed

- **A returning worker could delete a published S3 export.** If a first export is cancelled, or loses its leader, between `_SUCCESS` and
  the commit, every worker has to clean it up, and only `_SUCCESS` protects its objects. A worker that returned while a later
  `--replace` had removed that marker deleted them. If that job then failed, its rollback restored a `_SUCCESS` without any object.
  A job that finds the marker now erases that generation from the catalog, as its commit would have.
- **`sort --omit-keys-from` dropped absent binary numbers as the key 0**, because only kept records were checked. It now fails as any such sort does.
- **Lookups returned absent numbers for 0** in a dataset that was sorted by the number and then by its presence byte. That byte
  must now come first, which also replaces the join's separate check of `--key-prefix`.
- **`sort-file --omit-keys-from` dropped nothing** for a nullable float of Parquet, because it compared the lines with the presence byte that it had
  added to the key. It now adds none, and refuses nulls unless `--where` drops them.
- `--count` refused a presence byte without a name as a key, which is the form that the sort's own error suggests.

## Not fixed

- A cancellation while the `DELETE` of the old `_SUCCESS` is on its way leaves the old objects without a marker. The manual says so.
- A cleanup that is already running when a `--replace` inspects the prefix can still delete such an export, if it stalls until that job has removed
  the marker. Both are lost only if that job then fails too. The [check of the last fixes](second-check-of-fixes.md) has ended that.
- A field with `hex` is text to conditions and lookups, so uppercase digits match nothing. CSV prints an empty value and a null alike.

## Tests

The tests of this area that changed after the first check are as strict as before. The one that was removed was an expected failure, and its
successor checks the export's records.

## Not checked

AWS itself, a running Linux 6.1, TLS to the store under faults, failing disks during an export, and the contents of the page index.
