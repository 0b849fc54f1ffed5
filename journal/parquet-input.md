# Reading Parquet

## The problem

A Parquet file is read from its footer, and then by columns, but every source so far was a stream. The file may be on
another worker or in a bucket, whose credentials the helper must not get. A row group may be larger than a worker's memory.

## Who reads the bytes

| Option | Verdict |
| --- | --- |
| The helper opens the file | It would need its own S3 client, path checks, change detection and disk scheduling |
| pipesort spools the file to a local disk | Each byte is written and read once more, and a huge file cannot be divided |
| pipesort pushes whole row groups | Spark's have 128 MB, which is all that a small worker gives a task |
| The helper asks for ranges on its pipe | Kept. pipesort knows the chunks from the footer, so it reads ahead across row groups if they fit, and otherwise serves each column in steps |

One helper serves all files of a stream, because it loads 130 libraries. Files of up to 2 MiB go through the sequential
reader of the batch, which reads ahead across files. Values are converted in pipesort, by the encoder that CSV uses.

## Memory

The footer has no page sizes. pyarrow writes pages of 1 MB, and DuckDB one page for a whole chunk. An upper bound from the
chunk sizes would let only one stream run. So a stream starts with an equal share, and the helper's pool enforces it. If an
allocation fails, the stream releases its share, waits for twice as much, and skips the rows that it has already returned.
Nobody waits while holding memory, so streams cannot deadlock. On workers with 256 MiB, a worker and its three helpers had at most
180 MB of anonymous memory together, of which a helper had 7 to 18 MB.

## Dividing a file

Cutting by byte offsets, as Hadoop does, gives each piece either no row group or a whole one, so the estimates would be
wrong and the pieces read twice. The sample instead returns the row count of each row group, and the pieces are exact.

## Types

- A timestamp in a numeric field is seconds, with the field's scale. The raw integer would mix pandas' nanoseconds with
  Spark's microseconds in one key, without an error.
- A derived schema has no dates and no null strings. For `sort-file` from Parquet to Parquet that would change the user's
  types, so there the records hold the physical values and definition levels, and the first footer is the output's template.
- pyarrow copies a file's metadata when it rewrites the file with other columns. The embedded schema therefore counts only
  if it is the only entry.

## What went wrong on the way

- Overriding `ReadAt` of Arrow's file missed one of its overloads, which only the buffered stream uses. `Seek` and `Read` cover all.
- A small export to Parquet on a large worker ran in the memory reserve, and was refused instead of moving to the main pool.
- The documented installation linked the helper into /usr/bin, where the packaged program does not look.

docs/parquet.md has the timings. Imports miss 1.25 times the bound on workers with 256 MiB, where the helpers leave room for
three streams with small stripes.

## Other writers' files

85 files of apache/parquet-testing went through `sort-file` without a schema. Two had empty data pages, which Arrow reports
like the end of a column, and which pyarrow 25 reads as a table without rows; the helper now continues behind them. Null keys
needed `blanks-first`. The others that are refused are corrupt on purpose, have lists, or have types such as FLOAT16 or newer than Arrow 25.
One has a row count of zero in its footer, beside row groups with rows. Of 299 single flipped bits in a file with page checksums, each
gave exit code 2 or the right output.
