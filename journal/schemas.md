# Schemas, copybooks and CSV

## Problem

Records had no names. Each key was an offset that someone had counted by hand from a copybook, a lookup needed the stored
digits and bytes, and reading a result needed a program.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where names are resolved | In the client, or on the coordinator | The coordinator. The input of a queued sort may not exist yet, and the HTTP API gets names too |
| What the stored key remembers | Only offset, length and type, or also the name | The name. Two fields of a `REDEFINES` can have the same bytes and type but another scale, and a lookup by position would silently use the wrong one |
| Conflicting schemas | Merge them, or refuse | Refuse. `sort --schema` is the way out, since a stored schema cannot be edited. Inputs without one do not count, so old histories need no migration |
| The encoding of a copybook's records | Detect it, or take an option | `--encoding`. The client of an import never sees a record, and the EBCDIC blank is a valid ASCII `@`. Text that is not valid in the encoding is an error, so a forgotten option cannot make a condition match nothing |
| Groups and `REDEFINES` | Drop them, or print all | Overlays: they have names but no columns. Printing an alternative that a record does not use would fail on its invalid numbers |
| Qualified names | `GROUP.NAME`, `NAME(1,2)` | Hyphens. Commas separate `--fields`, and TOML files may have only 4,096 dots, because toml++ recurses on them |
| Text for spreadsheets | A leading apostrophe, or `="..."` | The formula, which keeps the text that is shown. It was not tried in a spreadsheet |

A copybook does not say whether its first six columns are code. Rules on column 7 fail on free-format lines such as
`  05  DATE PIC X(8).`, whose D is the mark of a debugging line, so the field would vanish without an error. The parser
instead reads the file in free, fixed and long fixed format, and takes the first that parses. Only a line with an
asterisk in columns 1 to 6 is known to make two readings differ, and that is refused.

The grammar and the pictures use PEGTL, and code pages come from iconv.

## Checks

- 25 random copybooks with tables, groups, signs, `SYNC` and all numeric usages were compiled by GnuCOBOL with
  `-fbinary-size=2-4-8`, and filled by its `MOVE`. All 892 values were read back exactly.
- Of 187 COBOL files from the public repositories of AWS CardDemo, cb2xml and Cobrix, 151 were accepted. The others were
  refused with a line: procedure code, `OCCURS DEPENDING ON`, `COMP-0`, `COMP-6`, `POINTER`, `SYNC` before 8 bytes, mixed
  source formats, and malformed entries. Files in EBCDIC showed two bugs: recognizing them by `PIC` missed lowercase, and
  carriage returns were replaced before the decoding.
- `cobc -std=ibm` compiled 114 of the 151, and 112 have the same record size. The other two have `PIC S99 COMP-5`, to
  which GnuCOBOL gives one byte and pipesort two.
- Two fuzzers ran for 90 s each, 330,000 and 480,000 inputs, without a finding.

## Speed

On a shared machine with a load of 30 to 55 on 32 cores, for records of 100 bytes:

| Measurement | Result |
| --- | --- |
| `filter_benchmark`, 7 numbers and 5 texts, one core | 224 ns for each record, 447 MB/s. For a spreadsheet 341 ns |
| `get --format csv` of 1 GB from three local workers, 7 numbers of which two exceed 64 bits, and 5 texts | 1.23 to 1.37 s on 8 threads, with 6 s of user time. Plain `get` takes 0.32 to 0.39 s |

Decimal digits are copied from the half bytes without a conversion to binary, so any length is exact. Integers are read
byte by byte through 128 bits, which is the obvious next step to make faster.
