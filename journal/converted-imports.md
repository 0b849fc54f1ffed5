# Importing files whose record count is unknown

**Problem.** `import --parity` cuts the input by ordinals, and each disk pulls its ranges. A gzip or CSV file has no
record count, and gzip cannot be entered in the middle.

## Options

| Option | Why not |
| --- | --- |
| Count first, then copy as before | It decodes twice, and ranges of a gzip file still cannot be read |
| `StripedPartitionWriter`, as in a sort | It picks disks as it goes, so no reservation for each disk bounds it |
| Grant space while a task runs | A new kind of message, and state in a stream that a failover loses anyway |

## The design

A *batch* is consecutive small files, one large file, or a part of an uncompressed one. The coordinator gives it
*segments* with a maximum size and fixed files, for twice the estimate from a sample. Each segment becomes a striped
partition, so one stream keeps all disks of its worker busy, and ordinals follow from the order of the segments.

A stream that runs out of segments goes on counting. The next attempt has the exact count, reserves for it or fails with
exit code 3, and writes only the missing segments. The same path repeats lost segments, and counts first if the estimate
does not fit. So no estimate can refuse an import, and no data file exceeds its reservation.

A worker with more than its share does not push records. Another one pulls the undecoded bytes, which are fewer. Only a
single file above any share is spread from its reader, over 16 disks at a time.

A large CSV file is cut after the first LF behind fixed offsets. If that LF is inside quotes, the part before it ends
without its closing quote. So parts that all succeed are right, and any error falls back to one read of the whole file,
which also gives the line number.

## What went wrong on the way

- The sample of CSV read several chunks ahead on its threads, and estimated 55% of the records. It now has one thread, and
  takes its counts just before the decoder fetches more.
- With an estimate thousands of times too high, the segments stayed that large after the count, and one disk was to take all.
- Segments of one size gave a single huge file 384 small files on 6 workers, whose partial units made the parity 0.79 of
  the data, and the import 21.7 s. Spread segments are now 16 times larger: 0.52 of at least 0.5, and 18.3 s.
- Leaving out disks that are 1.5 times slower left out healthy ones, whose rates after a pause are noise. The limit is 3.
- In a test with nearly full disks the parity took more than its reservation, and filled one. Rows that close incomplete
  cost extra parity in any encoding. Readers now compute parity only if the worst case fits, but the later pass can still
  exceed its estimate, and then publishes with less protection.

## Results

docs/formats.md has the table. Its bound, like that of the plain import, lets each disk write an equal share. If a
few disks hold all files, sparing them the writes would be faster: 8.4 s instead of the bound of 11.7 s with one holder of
8. That was not done, because the uneven dataset would slow down each later sort.

Small imports miss the target of 1.25, mostly with `--compress`, where a disk seeks about 130 times in 5 s. My guess was
that the stripes are too small, but stripes of twice the size changed nothing (1.56 against 1.45).

Not built: moving the stripes of a disk that slows down during the copy, pacing the streams for the parity rows, and
preferring readers and disks in the holder's rack.
