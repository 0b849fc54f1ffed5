# CSV, gzip and zstd at the edges

**Problem.** A compressed feed had to be piped through `zstd -d | pipesort put -`, where a truncated archive ends the
pipe early and is published. CSV needed one's own converter.

## One chain for all commands

`record::ByteSource` is any sequence of bytes: a descriptor, ranges of imported files, or ranges of objects.
`RecordSource` stacks decompression, header and trailer, and either the record checks or CSV on it. `create_file_sink`
is the reverse. The stream checks moved out of `InputReader` into that chain, so workers and clients share them.

The name selects the compression. Recognizing gzip on stdin by its content was built first, and removed: 0.5.0 promises
to refuse such a stream, and a guess would differ between streams and files. `--decompress` replaces it.

## gzip and zstd

- ISA-L inflates, and zlib parses each header, since it checks all fields across buffers. Unit tests cut a file at each
  byte and flip each bit.
- The output is one member, from batches that threads deflate independently and end at a byte boundary. With a member for
  each batch, a reader could not see a cut between two.
- The fuzzer's first finding was my wrong assumption that ISA-L gives equal bytes for equal input. It does not always.
- A zstd window can have 2 GiB, so the decoder reads each frame header first and asks its owner for the memory.

## The CSV parser

| Option | One core, rows of 100 bytes with 12 columns |
| --- | --- |
| libcsv 3.0.3, callbacks that do nothing | 420 MB/s |
| A PEGTL grammar with one vectorized rule for runs of characters, with all conversions | 400 to 570 MB/s |

The machine had a load of about 130 on 32 cores, so these vary. libcsv would leave about 1 ns a byte for the conversions
at the target of 300 MB/s, and PEGTL was a dependency already.

Threads convert chunks of whole rows, so one thread must find a row's end. Counting quotes is wrong for `5" disk` in an
unquoted value. Going from quote to quote is exact, but took 172 ms of 320 ms for 125 MB with all values quoted, which
capped all threads at about 700 MB/s. A single quote after an ordinary character leaves the parser outside of quotes
whichever state it had, so the search now starts at such a quote in the last 8 KiB: 29 ms of 200 ms.

Variants of a small file, as people and spreadsheets save it, showed one silent misread: the blank in `a, b` became part
of the text. It now belongs to the separator if the header has it too. Empty rows of spreadsheets and exact exponents had
been refused. An extra column is still refused, because dropping it would lose data silently.

## Sorting CSV without a schema

Formatting rows again would change `7` to `7.00`, the quotes and the separator. So a first pass finds the widths and
types of the key columns, and each record carries its row as written. At first one `n/a` made a whole column text, so that
100 preceded 30. A mixed column now has a text field and a number field, as a spreadsheet sorts it. The cost is that one
long row pads all. 3 million rows of 298 MB took 3.6 s with both passes, and matched `sort -s`.

## Saved files, and the loop over the fields

71 variants of a CSV file, as spreadsheets and people save them, showed no misread value with a schema. Without one, `1e-05` sorted as text, and now
sorts as a number. A row of only separators stays a record if the schema allows blanks in all fields, because other programs write a row of nulls so.
Of 168 public copybooks, 136 were accepted, and the 11 that state their record size agree with it. The others have `OCCURS DEPENDING ON`, procedure code,
usages that depend on the compiler, or irregular syntax.

The conversion called a lambda for each cell, and reloaded its members after each write to the record. With the usual case in the loop itself,
simultaneous runs gave 361, 372, 436 and 409 MB/s against 305, 336, 386 and 320. Forcing the short copy inline gained CSV 4% more, but cost the writing of
Parquet 12%, and was taken back.
