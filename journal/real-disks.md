# Real hard disks

**Problem.** The product's emulation charges a seek per request and knows one rate. It cannot show a drive's cache, its
inner tracks, the file system's extents, or the kernel's splitting of requests. No hard disk was available, so every
figure here is measured under a model, on a rig: ext4 or XFS on loop devices, which `bench/io/disk_server.cpp` serves
through FUSE.

## The rig

| Rule | Detail |
| --- | --- |
| One head | Seeks take half of `--seek-seconds`, rising with the square root of the distance to all of it at 1 GiB. A flush costs one seek. |
| Order | That of `mq-deadline`, with requests of at most 1 MiB. |
| Cache | Holds the last `--cache-bytes` that were read or written, and answers at 2.75 x the outer rate. Writes are acknowledged while there is room, and a flush waits for them. |
| Tracks | The rate falls with the radius, to `--inner-rate-fraction` at the end of the device. |
| Not modelled | Read-ahead, the drive's own reordering, shingled recording, and the network. |

`bench/disk_rig_validation.py` checks ten cases with `fio` at 20 MB/s, within 10%, and passes on both file systems. Its
first run read "inner" tracks at 15 instead of 10 MB/s, because ext4 keeps some blocks in reserve, which lie anywhere and
are used first. FUSE adds up to 1 ms per request, so a disk of 200 MB/s without a cache calibrates at 145 to 170 MB/s.
Runs of `ratio` have a cache of 12.8 MB, which is 512 MB scaled like the rate.

## Calibration behind a cache

Four disks of 200 MB/s with 8 ms seeks and a cache of 512 MB; three worker starts and one `calibrate` for each row.

| | Read, MB/s | Write, MB/s | Seek, ms | Worker start, s |
| --- | --- | --- | --- | --- |
| Before, ext4 and XFS | 529 to 567 | 329 to 404 | 0.2 to 0.4 | 0.24 to 0.32 |
| After, ext4 | 179 to 196 | the same | 8, assumed | 0.72 to 0.75 |
| After, XFS | 198 to 200 | the same | 8, assumed | 0.62 to 0.65 |

`calibrate` takes 7 s before and after. Options, of which only the last was built:

- *Overflow the cache.* Needs more than 512 MB per disk, so 3 to 6 s at each start, and the next drive has a larger cache.
- *Read cold data.* A new disk has none, and unwritten extents are read without I/O.
- *Trust `queue/rotational`.* The virtual flash disk of the development machine reports 1.
- *Time a sync.* Consumer flash also needs milliseconds.
- *All three signs together:* reported as rotational, at least 4 ms for a sync of one block, and at most 600 MB/s. The
  rate is that of a write and a sync, less the time of the small sync. Reads come from the same platters.

The seek time is not measured. Reads of the scratch file hit the cache, a drive reorders scattered writes, and 32 MiB span
only a few tracks. The error is cheap: request size goes with the square root of the seek time, so a factor of 2 adds 6% to
the cost of seeks and buffers, by the model. A controller whose cache ignores flushes is still taken for flash, and so is
Btrfs, which has no device number.

A stored calibration of 0.2.0 is read as it is, with the cache's rates if it timed those, until `calibrate` runs again.

## Preallocation and interleaving

`disk_rig_benchmark.py PROFILE --nodes 1`, in seconds. `fullspeed` has `--disks 1`, and requests of up to 32 MiB. Holes
have 1 MiB on `ratio` and 8 MiB on `fullspeed`. First each change alone, one run each, from a prototype:

| Case | File system | Neither | Preallocation | No interleaving |
| --- | --- | --- | --- | --- |
| `ratio`, 4 to 8 ms seeks | ext4 / XFS | 66.5 / 66.2 | 66.6 / 66.3 | 66.5 / 66.3 |
| `ratio`, 8 to 16 ms | ext4 / XFS | 68.1 / 67.6 | 68.3 / 67.6 | 68.1 / 67.4 |
| The same with holes | ext4 / XFS | 72.5 / 71.5 | 71.2 / 69.8 | 72.2 / 71.2 |
| `fullspeed`, 8 to 16 ms | ext4 / XFS | 28.6 / 27.9 | 27.6 / 27.4 | 27.8 / 26.9 |
| The same with holes | ext4 / XFS | 33.4 / 33.1 | 32.7 / 32.6 | 32.7 / 32.7 |

Then both, three alternating runs on an otherwise idle machine (8e01296 against 8d6b58a):

| Case | ext4 before | ext4 after | XFS before | XFS after |
| --- | --- | --- | --- | --- |
| `ratio`, 4 to 8 ms | 66.5 to 66.6 | 66.4 to 66.5 | 66.3 to 66.5 | 66.2 to 66.4 |
| `ratio`, 8 to 16 ms | 68.0 to 68.1 | 67.8 to 67.9 | 67.5 to 67.6 | 67.2 to 67.3 |
| The same with holes | 72.3 to 72.6 | 70.8 to 71.0 | 71.4 to 71.6 | 69.4 to 69.6 |
| `fullspeed`, 8 to 16 ms | 28.7 to 28.8 | 26.9 to 27.0 | 27.9 to 28.0 | 26.4 to 26.7 |
| The same with holes | 33.2 to 33.4 | 32.3 to 32.4 | 33.0 to 33.1 | 32.3 to 32.5 |
| The same with a 512 MB cache, no holes | 27.5 to 27.8 | 27.2 to 27.4 | 27.3 | 27.2 to 27.5 |

A write cache orders writes by itself, and takes most of the gain. With holes `ratio` still loses 6.6% on ext4 and 4.9% on
XFS against clean disks with short seeks, instead of 8.8% and 7.6%. About 2 points are the longer seeks. The rest is one
seek per hole, which no allocation avoids.

**Interleaving.** A queue depth of 2 hides the gap between requests, but the kernel alternates between the parts of two
large ones. Now only the continuation of a running request above 1 MiB may start beside it.

**Preallocation.** The sizes of output, parity and run files are unknown, because each write goes to the disk that will
finish first. So the disk's thread extends a file ahead of its writes: by its size or 8 requests, but at most 256 MiB and
1/64 of the free space. It is not done by the submitter, because `fallocate` waits for the file's running direct writes, and
the submitter can be the merge or a network thread. A commit already truncated the file, and everything else is anonymous.
After sorts with parity and with two replicas, 2.8 GB of files had 0.4 MB (ext4) and 0.3 MB (XFS) more blocks than bytes. A
sort that needed 102 MB per disk was refused with 100 MB free, and succeeded with 110 MB.

**Wrong guess.** We expected preallocation to reduce the extents in fragmented space. On ext4 their number stayed (398
against 409), and the seeks became shorter. On XFS the flushes per disk fell from 77 to 21.

## Inner tracks

`ratio --nodes 4 --inner-rate-fraction 0.5 --cache-bytes 12.8e6`, one run each.

| Case | Seconds | Offloads | Disks named as stragglers at some time |
| --- | --- | --- | --- |
| XFS places the files, before all changes | 69.7 | 0 | 16 of 16 |
| The same with a lower threshold alone | 73.3 | 0 | 16 of 16 |
| XFS / ext4 places the files, now | 67.2 / 69.2 | 0 | 0 |
| One node has only inner tracks (`--inner-disks 0 1 2 3`), now | 98.3 | 1 | 0 |
| The same without offload (prototype) | 114.6 | | |
| The same with ranges that follow the first reads (prototype) | 105.2 | 2 | |
| Three disks of two nodes have only inner tracks, now | 103.5 | 2 | 0 |

**Stragglers.** The wrong guess was that a threshold of 1/2.3 instead of 0.6 would do. The cache mattered more than the
tracks: the running estimate is the cache's rate during writes, and far too low for the reads behind them. A hard disk is
now judged by bytes per busy second over about 30 s, and at most by its calibrated rate.

**Ranges.** A scratch file and the first chunks each sample one zone, and say little about the zones of later files. Hard
disks within 2.3 x the median therefore count as equal. The price is that drives of two generations get equal ranges too.

**Offload stays.** It follows measured progress, and did not act where the file system placed the files. Where a node
really has only inner tracks, it is slow, and suppressing offload cost 9 to 16 s.

**Open.** A disk whose input lies on inner tracks limits both passes of a sort that rereads. With parity on 5 nodes and
three such disks, a run whose calibration had seen their rates spilled and took 117 s. One whose scratch files had landed on
outer tracks reread and took 141 s. Both predate the switch to spilling while a slow disk holds up the first pass.

## What fragmented space costs, with rereading

`disk_rig_benchmark.py ratio --nodes 1`, two runs each, six side by side on an 8-core virtual machine. A disk moves 277 MiB. Seeks are per
disk, by the rig's own counters.

| Case | ext4: seconds | Seeks | Seconds seeking | XFS: seconds | Seeks | Seconds seeking |
| --- | --- | --- | --- | --- | --- | --- |
| 4 to 8 ms | 61.0, 62.1 | 212 | 1.1 | 61.0, 60.9 | 216 | 1.1 |
| 8 to 16 ms | 62.4, 62.1 | 212 | 2.3 | 61.6, 61.6 | 217 | 2.2 |
| The same with holes of 1 MiB | 64.8, 64.7 | 462 | 5.0 | 63.7, 63.4 | 285 | 3.7 |

The loss is 3.2 s on ext4 (5.2%) and 2.6 s on XFS (4.2%), and the head seeks for 3.9 and 2.6 s longer. So all of it is seeks, and none is
idle time or further bytes. The output has 400 fragments on ext4, one per MiB, and 231 on XFS.

Even a single sequential stream needs a seek of 8 ms per hole, or 2.2 s for 277 of them. The 195 changes between streams come on top on ext4,
because requests do not end where holes do.

### Whether any of it is avoidable

The same command on ext4 with 8 to 16 ms, records of 128 bytes so that a request can be a whole number of holes, and the request size
set in a prototype. One run each, three side by side:

| Request | Seconds: clean, with holes | Seeks per disk: clean, with holes | Further seeks |
| --- | --- | --- | --- |
| 1 MiB | 62.9, 65.9 | 238, 479 | 241 |
| 1.25 MiB, the planner's | 63.5, 65.7 | 202, 443 | 241 |
| 2 MiB | 64.0, 65.9 | 143, 390 | 246 |

The holes alone cost 3.6%, and the same seeks at any request size, so the planner has nothing to adapt. We had expected requests of
1 MiB to end where holes do. They saved no seek; presumably files do not start at the start of a hole. A change of stream could share its seek with a hole
only if the program asked the file system for its extents:

- **Writes** are 80 of the changes, or 0.9 s. A stripe would be split at its last extent boundary, and its tail would wait for the disk's next
  turn. That holds one more buffer per disk, which displaces records for 0.5 s. The rest is 0.6%, by this estimate; it was not built.
- **Reads** cannot stop at a boundary, because the record and the checksum block that cross it need the next fragment.

So the cost stays. It is one seek per fragment, and only defragmenting the disk removes it.
