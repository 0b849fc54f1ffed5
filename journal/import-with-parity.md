# Importing with parity

## Problem

The nightly script imported its files in place, so the input had one copy, and one dead machine of 400 stopped the night. The benchmarks used `generate --parity`, which no user has.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| When parity is computed | Copy, and then encode as `generate` does; on the way | On the way: 2.14 disk bytes for each input byte instead of 3.14. `ParityEncoding` runs the copy tasks in place of its readers, so rings, racks and space follow one plan |
| The files of the copy | One for each input file; equal files | Equal files of whole units, as many for each disk as `generate` writes. A tiny file would take a whole unit of parity, and a huge one would be one disk's work in every sort |
| Where a file goes | Always local; an even share | An even share, because the sort runs at the pace of its fullest disk. Only the excess moves: within the worker, then within the rack. On 1,600 disks with sizes from 0 to twice the mean, 26% moves, and under 4% crosses racks |
| Keeping rows full when disks have unequal work | A barrier after each file; feedback through the coordinator; a common pace | A common pace, from the calibrated time of the busiest disk or link. A row waits at most 0.5 s for a late worker, so lightly loaded workers would otherwise fill rows alone. The files that leave a disk are spread evenly over the time |

Only the chosen options were built. The gain of the pace was not measured by itself: on `ratio` the open rows can hold almost the whole dataset, and at full scale they cannot.

A repeated import compares ctimes, and not the whole listing. Otherwise deleting some copied files, or losing a worker, would have outdated the copy, and a rerun could have replaced it with less.

## Measurements

`bench/import_benchmark.py ratio`, on one machine of 4 or 8 cores, with emulated disks and links. One run each, and each copy was compared with its files. The bound is that of the busiest disk
or uplink, with the least possible parity. The fullest disk had at most 1.003 x the mean.

| Workers | Input | Seconds | Bound | x bound |
| --- | --- | --- | --- | --- |
| 16 | One file on each disk | 46.5 | 45.0 | 1.03 |
| 24 | The same | 47.5 | 45.0 | 1.06 |
| 16 | Sizes from 0 to twice the mean | 67.4 | 66.5 | 1.01 |
| 16 | A quarter on one worker | 111.0 | 108.0 | 1.03 |
| 8 | 33,600 files of 100 kB | 64.5 | 57.4 | 1.12 |
| 8 | The same, unequally many on each disk | 102.9 | 92.9 | 1.11 |
| 16 in 8 racks at 4:1 | One file on each disk | 65.8 | 63.4, uplink | 1.04 |

Unequal files behind nearly saturated uplinks are the hard case, and the order of the moves matters. The rows above were measured with the first order. These runs have 16 workers, sizes from 0 to twice the mean, and one seed for each column:

| The files that change racks get | 8 racks at 3:1, disk bound 64.7 s | 4 racks at 4:1, uplink bound 72.3 s |
| --- | --- | --- |
| The last ranks | 79.1 s, 1.22 x | 82.8 s, 1.15 x |
| **Ranks spread over the time** | 73.6 s, 1.14 x | 89.5 s, 1.24 x |
| The first ranks | 77.2 s, 1.19 x | 85.9 s, 1.19 x |

No order meets 1.15 x in both. The second was kept, because it is the best on the firm's network. The last two rows ran on another machine, with a later build. The guess was that the pace holds back workers while
their uplink has room. The [opposite](#moved-files-starve-on-a-saturated-uplink) was true. The uplink bound first left out the records that must change racks, and showed 1.26 x for the run of 82.8 s.

Repairing one lost worker took 56.2 s on 16 workers and 17.3 s on 24, against 52.5 s and 15.7 s after `generate --parity`. The cause of those 7% and 10% was not isolated. The copy's files differ
by one unit, which is 4% there, and 2% at full scale.

## Moved files starve on a saturated uplink

A timeline of each uplink and disk, sampled every 2 s, showed the cause. With `--racks 4 --uplink-mb 26.5 --shape unequal --seed 1`, the import took 88.4 s for a bound of 68.2 s. The busiest uplinks were saturated until
65 s, and carried only 1% more bytes than the bound assumes. By then 96% of the input was copied. During the last 15 s, at most four disks worked, and the uplinks were almost idle.

Those disks pull their files from other racks. The likely mechanism is that an uplink is shared by connection, and a pull has one where a worker's parity has eleven. The pace came from the busiest disk, so the other streams ran as fast as the uplink
allowed, and the whole deficit fell on a few pulling streams. One disk had to catch up on five files, at the rate of one disk.

The pace now includes each uplink that carries moved files, at 90% of its rate. An uplink without moved files sets no pace, so an underestimated rate cannot delay an input of equal files.

| Pace | Seed | Seconds | x bound |
| --- | --- | --- | --- |
| Without uplinks | 1 | 88.4 | 1.30 |
| At 95% of the uplink | 1 | 79.4 | 1.17 |
| At 90% | 4 | 76.7 | 1.07 |

At 95%, the pace's lead of 5% used up the margin, and two streams still ended 8 s late.

The first guess, before the timeline, was that the moves cluster in time. They did, because the "spread" order sorted by a function of the rank, which keeps all files of one rank together. On 1,600 disks, the busiest rack
sent 0 to 40 files in each rank, and now sends 11 to 29. The last two rows include that change, and its gain was not measured by itself. It is kept because a pace near the uplink's rate cannot make up for an idle rank.

## A slow disk

A slow disk wrote its whole share of the copy, although only its own files must be read from it. The producer's writes are not seen, so a disk that has turned slow while it was idle is unknown when the import is planned.

| Option | Verdict |
| --- | --- |
| Leave out the slow disks when planning | Misses a disk that was idle, or that slows down later |
| Write to the worker's other disks | Gives three disks 4/3 of the mean, which delays the sort |
| Return the files to the coordinator for a second phase | The slow disk idles during the first: by calculation 1.22 x the bound |
| **A fallback target for each file, chosen by the worker after the file's first read** | Built. The parity is still computed on the way |

The fallback targets of one disk are distinct disks from the less loaded half of its rack. Threads whose own disk has finished take the slow disk's remaining files, because one stream that shares each target is too slow.

The bound is one read of the slow disk's files. For an average share at a tenth of the rate, that is 10 / 2.14 = 4.7 x a healthy import, or 1,250 s instead of 270 s for 40 TB. No design can avoid it.

| `--slow-factor 10`, and | Seconds | Bound | x bound | The slow disk |
| --- | --- | --- | --- | --- |
| `--rate-factor 2 --seed 21` | 105.8 | 105.0 | 1.01 | Read its 105 MB once, and wrote nothing |
| `--slow-disk-input 0 --seed 22` | 52.7 | 45.3 | 1.16 | Has no files |

Parity needed no change, because an accumulator already prefers its group on the faster disks. In the second row, a neighbouring disk got both a fallback file and extra parity, and set the time.

The fallback targets hold one file more: 1.13 x the mean on `ratio`, and by calculation 1.06 x at full scale. The effect of that on the following sort was not measured. A file that is open when its disk slows down is finished there.
A worker with one disk, or whose disks are all slow, redirects nothing.

The test with full fallback targets found an older bug: once a write had failed on every worker, the retry ignored which disks were full, and the job failed for lack of space.

## What went wrong

- The first version passed every test of its content, and read everything twice. A line that set the plan of the encoding's own tasks had replaced the copy tasks, which share a `oneof`. The retry
  then copied without parity, and the commit encoded it. Only the assertion on the bytes read showed it.
- Small files first took 1.62 x the bound, on 16 workers and a virtual disk. Listing took 18 s, because each worker inspected one file at a time. It now uses two threads for each disk. On that machine the
  listing is limited by CPU, so the gain (7 s for half as many files) is small.
- They also left one disk idle for 6 s. Cutting at whole units made its first file start with a few records from the neighbouring disk, which waited in that disk's deep queue. A file
  now ends where the input changes disks, if that is within half a unit. The copy went from 65.1 s to 59.8 s.

## The emulation flatters the listing

The listing reads the first 16 KiB of each file to recognize its format, and those reads bypass the emulated disks. On hard disks they cost a second seek for each file, which would add 0.15 x the bound
for files of 100 kB. `--record-format binary` skips them.
