# Input checks: refuse what is not a finished set of records, and never binary data

## Problem

Release 0.2.0 checked one thing about a file, that its size is a multiple of the record size. One file in a hundred
passes that by chance, and a round number of lines always does. Operators' trials got exit code 0 and garbage from text
with a 2-byte character in every tenth line, CRLF lines, gzip, UTF-16 and RDW records. Ordinary files were refused
instead: 55 of 104 public NACHA files lack only their last newline. The one warning looked at the first file only.

The difficulty is the other direction. A night has 1,600 files, and one false refusal stops it, so a test that is wrong
once in a million files fires every two years. Real records are not random either: they are mostly ASCII with a few
binary fields, or arrays of small integers.

## Recognizing text

| Test on the first 16 KiB | Verdict |
| --- | --- |
| All lines have one size (0.2.0) | Misses every file with one odd line |
| Share of printable bytes, or a likelihood ratio against uniform bytes | Rejected on paper: gensort's binary records and `payments` are mostly ASCII, and their keys contain line feeds |
| No control character but tab, LF, FF and CR | The basis. A binary field has 29 other control values for each LF, so each LF without one is worth 4.9 bits, whatever the rest of the record is |

That alone is weak for tiny files: one record of 10 random and 90 ASCII bytes has an LF and no control character about
once in 75 files. So 12 lines prove text in any ASCII-based encoding, with one stray control character in 16 lines, and
fewer lines need valid UTF-8 and at least 40 bytes. Below four lines the file must also end with a terminator, or have
one at the end of every record. What remains is a file of two or three records that really is well-formed text with
lines. The error then names `--record-format binary`.

The head only selects the format. Each record's last byte is checked where it is read, in `PendingRead`, `UploadReader`
and `FileScanner`, so no job can bypass it. Chunks are read out of order, and the first failure is usually far behind
the line that caused it. A bisection over the file, on the error path only, finds a record that lacks its terminator
although its predecessor has one.

Cost, as user seconds of `sort-file --threads 1 --memory 1GiB` on 400 MB in tmpfs, five alternating runs on a machine
with a load average of 66, so indicative only:

| Input | Runs |
| --- | --- |
| Random, 0.2.0 | 0.276 0.286 0.332 0.345 0.353 |
| Random, with the checks | 0.242 0.325 0.339 0.339 0.374 |
| Lines, `--record-format binary` | 0.261 0.327 0.334 0.354 0.358 |
| Lines, checked | 0.340 0.357 0.366 0.368 0.369 |

Binary input pays one 16 KiB read per file and no work per record. That read is a seek per file at `import`, which
`--record-format binary` saves. With 20,000 cached files on one worker, `import` took 2.54 and 2.34 s, against 1.97 and
2.26 s with `binary`.

## Other formats

- **Magic numbers** are too short alone: gzip's 24 bits would refuse one night in 10,000. A gzip head must also inflate
  (ISA-L). The others are extended by their fixed header bits to at least 36 bits.
- **RDW.** "A chain of valid descriptor words" is not enough. Every little-endian integer below 128 is a valid word whose
  length keeps the chain aligned. So each step counts only by how rare valid words are at the other offsets that the
  chain could have reached. This also lets files pass in which each record starts with its own word.
- **UTF-16** without a mark and without line breaks is a valid array of 16-bit integers, and passes.
- Not recognized: EBCDIC lines (0x15), and text whose first line is longer than the head.

## The missing last newline

The options were to accept a short last record, or to supply the terminator. A short record would reach the engine, and
could be sorted into the middle of the output, so the readers append it. The manifest holds the terminator, and a
replica is a complete copy. A file that is one byte short but ends with a newline has a short line, and is refused.

## A file's identity

Size, mtime and inode missed a rewrite in place followed by `touch -r`, as `rsync --inplace -t` and `cp -p` do: 4 of 5
such sorts gave a mix. No program can set ctime, so it is now compared after each read. The price is that `chmod`, `chown`
and a new hard link also count as changes. Pinning ctime per job instead of at the import would forgive those, but the
original could then differ from the replica copied at import, and one sort reads both.

A changed file used to fail the job even if it had a replica. It is now a bad replica like any other, which removed an
error type. Since nobody tells the service about such changes, `ImportMonitor` has the workers confirm their imported
files: every minute, after a restart, and on demand for `ls`. A periodic check alone would leave `ls` wrong for up to a
minute, exactly when an operator looks. `ls` took 0.6 s with 20,000 imported files on one worker.

## Mirrors

`--mirrored` compared sizes only, and a sort reads different parts of a file from different mirrors. Reading one mirror
per file would still mix them after a failover. Comparing samples proves little. So the import reads all mirrors once,
and compares the order-sensitive hash that the sort's proof uses. It costs what `--replicas 2` costs without the
writes, and ctime keeps the result valid afterwards. `--shared` had the same hole if workers had separate files at one
path, and now requires equal mtime and ctime.

## Space for the runs of `sort-file`

Whether runs compress is unknown at the start, so the check assumes that they do not. It refuses some sorts that would
have fitted, which is the documented trade for never running out half-way.
