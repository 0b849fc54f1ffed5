# What limits the CPU time of a sort

## Problem

[The last entry](cpu-at-full-rates.md) missed 0.70 times the CPU time of 0.2.0, and left three cures untried. This one tries them, and
whatever else the profile suggested. **The target is still missed.** Three changes were kept.

Figures are nanoseconds per 100-byte record, so 100 ns is one core-second per GB. They come from `fullspeed --nodes 4 --tls --warm`, reduced to
2 GB per node in 1,280 MB with `--cores 4` on an idle Zen 3, and to 900 MB in 576 MB on a busy Zen 5. Four nodes send 0.8 bytes per input byte.

## Result

Core-seconds per GB on two 8-core Zen 5 machines, alternating and verified. Other changes of the same days fall between the last two columns too.

```sh
bench/sort_benchmark.py fullspeed --nodes 4 --input-mb 1500 --memory-mb 960 --tls --threads 4 --warm --runs 3 --binary ...
```

| Machine | 0.2.0 | Before | After (b3794b6) | Ratio of the means to 0.2.0 |
| --- | --- | --- | --- | --- |
| First | 2.95, 3.54, 3.10 | 3.53, 3.34, 2.94 | 2.74, 3.35, 3.02 | 1.02 before, 0.95 after |
| Second | 2.97, 3.06, 2.95 | 2.78, 3.37, 2.74 | 2.59, 2.54, 2.85 | 0.99 before, 0.89 after |

On an idle Zen 3, the three changes alone took 2.98 and 3.23 to 2.83 and 2.89, or 8% less. Those runs were under `perf` and had only the online proof. That would bring
the earlier 0.78 to 0.92 down to 0.72 to 0.85, but 0.2.0 was not run beside them.

## The passes over each byte

One run of each version under `perf`, idle Zen 3, before the changes below:

| Pass | Reads or writes memory that is not cached | 0.2.0 | e2ad416 |
| --- | --- | --- | --- |
| Read the input with its block CRC, 1.76 times with rereading | Reads | 7 | 16 |
| Record CRCs of the input, and finding ranges | | 13 | 17 |
| Copy to a page | Writes | 12 | 11 |
| Encrypt and decrypt | Both | 58 | 58 |
| Copies and CRC around the cipher; the copy of a node's own pages | | 32 | 5 |
| TCP on loopback, with its two copies and wake-ups; the event loop | Both | 79 | 74 |
| Read the keys of a batch | Reads | 17 | 12 |
| Sort them | | 20 | 19 |
| Copy into a run | Both | 30 | 26 |
| Spill | Both | 22 | 0 |
| Cut and sort slices | Reads | 23 | 31 |
| Copy into a stripe | Both | 9 | 28 |
| Proof and block CRCs of the output | 0.2.0 reads its runs here | 21 | 16 |
| The rest | | 21 | 22 |
| All | | 364 | 335 |

The target is 255. **The floor of this design** is about 230: the cipher at its rate in the cache (31), loopback TCP by itself (50 to 68 on
Zen 5), three copies at 12 each, two first reads at 5, the CRCs (33), finding ranges (7), two sorts of entries with their encoding (35), and
the rest (22). It assumes that no cache miss costs more than in a loop that does nothing else, and that no thread ever sleeps.

## Kept

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| CUBIC before the connection starts | Zen 5: the pacing timer within `send` | 9 | 0 |
| | Zen 5: `send` and `recv`; sleeping in `epoll_wait` | 64; 5.5 | 56; 8.5 |
| | Zen 3: the kernel in network threads | 46, 53 | 46, 47 |
| AES-GCM of libgcrypt, with VAES and without AVX-512 | Zen 3: the cipher | 60, 65, 56, 70 | 46, 46, 46, 51 |
| Record CRCs prefetch 64 KiB ahead instead of 4 | Zen 5: the first read of a chunk | 26.5 | 24.3 |
| | Zen 5: merge and proof, at 32 KiB | 42.8 | 41.1 |
| | Zen 3: the copy into a stripe; block CRCs of the input | 14.4, 14.7; 6.3, 6.9 | 11.3, 12.3; 5.1, 5.1 |

The Zen 3 machine's disk was slow in these runs, so most of them spilled. A third series was dropped, because its virtual CPUs waited for the host.

- **Pacing.** The profile showed `tcp_write_xmit` arming a timer, although the connections had changed to CUBIC. BBR had turned pacing on
  when they were established, and the change does not turn it off. Only hosts whose default is BBR gain. All services now get CUBIC, because
  a listener does not know what a connection will be for.
- **256-bit VAES.** The last entry said that Debian 12 has no such AES-GCM. That was wrong: libgcrypt 1.10 has it for the counter mode, though
  not for GHASH. In the cache, on Zen 3, it takes 5.1 to 5.2 GB/s, OpenSSL 3.0 3.9 to 4.1, and libipsec-mb's AVX2 code 3.9 to 4.2. It is a third
  library for 5% of the job. Without VAES it was not measured, and OpenSSL stays. It also stays in libgcrypt's FIPS mode, which refuses to encrypt with
  the caller's nonce; the first version missed that. **Removed in 0.4.0:** 5% on one processor family did not justify a third
  cryptographic library with its own FIPS rules. Commit de27841 has the code.

## Tried without a gain

Each thread chose its variant at random for every chunk, batch, slice or frame, and logged the time. That resolves about 1 ns in one sort on a busy
machine, where whole runs differ by 30. The table has trimmed means on Zen 5, unless it says otherwise.

| Stage | Variant | Without | With |
| --- | --- | --- | --- |
| Partition | Zero each page first with `rep stosb`, so that it need not be read; no prefetch of the page | 24.1 | 26.1; 25.9 |
| | Block CRC with finer prefetching; with none | 24.8 | 25.8; 25.5 |
| | Prefetch the next block while finding ranges | 25.4 | 25.4 |
| | Find ranges in one loop instead of two | 26.5 | 25.9, and 0.5 slower on second reads |
| Cipher | Steps of 768, 1,536 or 6,144 bytes instead of 3,072; none | 12.6 | 13.6, 12.6, 14.1; 16.7 |
| | Zen 3, libgcrypt, steps of 1,024 | 46, 46 | 46, 51 |
| Batch | `rep stosb` first; a staging buffer and `rep movsb`; non-temporal stores | 43.8 | 44.0; 44.5; 44.7 |
| | Prefetch keys by address, 4 or 8 KiB ahead; not at all | 42.7 | 43.7, 42.7; 49.6 |
| | The radix sort with AVX-512 too | 42.8 | 46.2 |
| Merge | `rep stosb` first; a staging buffer | 41.0 | 42.3; 42.6 |
| | Prefetch the slice while building its entries; during the radix passes | 41.4 | 41.7; 42.7 |
| | Prefetch 64 records ahead instead of 32 | 42.2 | 41.7, and in another run -0.9 here and +1.1 in batches |
| | Slices of twice the size, the cut included | 66.4 | 66.4 |
| Exchange | Zen 3, pages of 512 KiB: the kernel in network threads | 46, 47 | 43, 50 |

**Block CRCs derived from record CRCs** could save at most what a second block CRC of the cached output added: 2.5, and as much on the input. That
is under 2% before the multiplication per record, for one more kernel per instruction set. It was not built.

**Sending without a copy.** Two threads moved 1 GB over loopback through cold buffers, five times each. Core-seconds per GB, both ends:

| Sender | `send` | `vmsplice` | `MSG_ZEROCOPY` |
| --- | --- | --- | --- |
| Plain | 0.64 to 0.85 | 0.37 to 0.57 | |
| AES-GCM | 0.62 to 0.89 | 0.76 to 1.01 | 1.11 to 1.41 |

With a cipher the gain is gone, probably because the cipher text then needs a ring of 4 MiB instead of one cached buffer. `vmsplice` also does not
tell when a buffer is free. `MSG_ZEROCOPY` copies on loopback, and could be judged only with a real network card.

**Page faults** do not appear in the profile of a warm worker. In a first sort they take 3 ns on Zen 3, as in 0.2.0.

## One sort instead of two

A throwaway prototype scattered 480 MB of tagged records into key ranges, and sorted each with `RecordSorter` on its way to a stripe. It found ranges by
one multiplication, which only uniform keys allow, and did not pack. It alternated with the real batch sort and merge on one core of the busy Zen 5, without the proof.

| Design | First stage | Second stage | Sum |
| --- | --- | --- | --- |
| Two sorts, 120 runs of 4 MB | 56, 54, 46 | 40, 38, 37 | 96, 92, 83 |
| One sort, 500 ranges of 1 MB | 28, 23, 31 | 33, 34, 37 | 62, 57, 68 |
| The same with the 58,000 open ranges of the firm | 39, 36, 45 | As above | 72, 70, 82 |
| One sort, ranges of 20 MB, of which the firm would have 3,000 | 28, 22, 28 | 64, 59, 72 | 92, 81, 100 |

So it gains 15 to 35 ns, or 5% to 12% of the job, if ranges fit in the L2 cache. The firm's batches of 32 MB take 67 to 81 instead of 46 to 56, so it may gain more there.
It was not built, because it costs what the job is short of:

- Unsorted records cannot store gaps, and each of 58,000 ranges wastes half a page. That is at least 0.9 bytes per record, and 1% of memory with pages of
  20 KiB. Each 1% of memory costs 0.4% of the job's time, which the disks set, and CPU time does not.
- A sample of 48,000 keys per node cannot cut a node's range into 58,000 even parts, so ranges would have to split as they grow.
- Spills, compression and the merge of presorted input need sorted runs, so both engines would stay.

Sorting only the keys of a batch, and leaving its records in their pages, would save the copy into a run. But no page would then be free before the
end of the merge, and rereading needs them early.

## Slow disks and links

`ratio --nodes 8 --tls` took 639 against 593 for 0.2.0 (idle Zen 3, one run each, before the changes above). Its reads have 256 KiB instead of the
firm's 8 MiB, so wake-ups dominate: the disk and read threads took 92 against 46, and the network threads 277 against 314. We suspected the link's emulation, whose
turns have 62 KB. But with `--nodes 4 --link-mb 1250`, after the changes, two cold Zen 5 machines took 764 and 869 against 650 and 518, one pair each, first touch included.
So **on `ratio` this version takes more CPU time than 0.2.0**. That is 6% of a core per node. Larger reads would take the memory for which rereading ends 10 s sooner.

## The cost model

Busy time of the stages on a Zen 5, `fullspeed --nodes 2` reduced as above, one run each, in nanoseconds per byte. Then the model's cost, before and after.

| Stage | 16-byte records | 100 | 1,000 |
| --- | --- | --- | --- |
| Batch sort | 2.74; 2.23, 2.54 | 0.56; 0.65, 0.65 | 0.34; 0.38, 0.33 |
| Merge | 1.99; 1.55, 1.76 | 0.50; 0.60, 0.60 | 0.49; 0.44, 0.40 |
| One scan | 0.73; 1.29 | 0.29; 0.50 | 0.29; 0.37 |
| Proof | 0.42; 0.35 | 0.16; 0.35 | 0.14; 0.35 |
| The whole job | 7.8; 7.4, 8.0 | 3.03; 3.2, 3.2 | 2.7; 2.5, 2.5 |

Sort and merge now cost more per record and less per byte. Scan and proof keep their surplus, which stands for wake-ups and the disks' threads: the sums agree, and five CPU-bound
configurations of `plan_benchmark.py` were already predicted 5% to 43% too low. TLS keeps 0.6 per byte sent, because Zen 3 now takes 0.58, and Zen 5 0.3. Sockets keep 0.8, and take 0.77.
