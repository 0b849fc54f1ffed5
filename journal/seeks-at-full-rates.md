# Seeks at full rates

## Problem

`fullspeed` on 5 nodes with parity took [1.20 times](extents.md#full-rates) the ratio to T2 that it has at a tenth of the
rates, against a target of 1.05. A seek takes 8 ms at both rates, so it costs ten times the bytes. On 5 nodes, parity is two
thirds of the output, so each disk alternates between three streams: second reads, stripes and a parity file.

## Each cure by itself

Seeks depend on bytes per seek relative to the data, and not on the rate. So the experiments had a 25th of the profile's size
and rates, which needs two cores, with the settings in temporary environment variables:

```sh
bench/sort_benchmark.py fullspeed --nodes 5 --parity --input-mb 250 --memory-mb 193 --disk-mb 8 --link-mb 50
```

One verified run each, emulated, on six two-core virtual machines. Runs of equal settings differ by about 0.003.

| Change | x T2 | Disk bytes per byte | Seeks per disk | Kept |
| --- | --- | --- | --- | --- |
| None | 0.908 | 3.40 | 183 | |
| Urgent reads wait for the time slice of writes | 0.901 | 3.40 | 163 | Yes |
| Ten stripes of one unit instead of six requests; 16 rows per turn | 0.904 | 3.38 | 195 | The stripes |
| Both | 0.892 | 3.36 | 172 | |
| And two segments instead of eight; rows wait 0.05 s (the base of the rest) | 0.884 | 3.37 | 139 | Four segments |
| Four rows per turn, as before | 0.888 | 3.37 | 154 | Yes |
| 8 or 14 stripes; or 6 of two units | 0.883, 0.885; 0.883 | 3.36 to 3.37 | 135 to 142 | No |
| Four rows on their way to the disks instead of two | 0.889 | 3.38 | 142 | No |
| The same with three open rows and two receive buffers | 0.888 | 3.38 | 144 | No |
| Extents two or three times as long | 0.892, 0.922 | 3.38 | 142, 128 | No |
| Two chunk buffers per disk instead of three | 0.883 | 3.35 | 154 | No |

In an earlier series, without the time slice, whose base took 0.896:

| Change | x T2 |
| --- | --- |
| The holder writes three rows at once | 0.901 |
| 16 stripes, and six rows on their way | 0.908 |
| Requests 1.5 times as large | 0.905 |
| 64 rows per turn | 0.893 |

- **Small stripes need the time slice.** Second reads are paced by the memory that the merge frees, so they arrive one chunk at a
  time, and each took the head away. A large stripe could not be interrupted; a small one lost in seeks what it saved in memory.
- **Parity needs no larger writes.** A trace of the requests showed that the queue already joins 5 to 10 rows per seek. The cost
  model charges a seek per row.
- **Segments were a fifth of all seeks.** Each file costs five: its checksums, three syncs, and the return to the next stream. With
  one ring, four segments still give each disk of four survivors one file to repair.
- **Longer turns** gain 0.4%, but leave the disks of a node with up to 5% different amounts of data, which every reader pays.
- **Longer extents** save seeks, but a step has only three to five of them per node, and all merges wait for the disk with most.
- **Buffers that grow in the last part of the merge**, where memory is free, were not built. The run with 16 stripes and six rows
  gives their gain: 84 instead of 118 seeks per node in that part, or 0.25% of the time.
- **A wrong guess:** that the last rows wait 0.5 s for a member that has finished. A limit of 0.05 s changed nothing (0.894
  against 0.892), and cost space. The 0.35 s of the sync phase are the same with one copy.

Stripes stay large where a time slice is shorter than a request, as on `tenth`. Their buffers are now whole units there too,
where up to half of each had been unused.

Other profiles, one run each, before and after the rule for urgent reads: `ratio --nodes 16` took 60.3 and 60.4 s, and
`standin --nodes 4 --exchange deferred` 102.5 and 102.7 s. `ratio --nodes 16 --parity` took 65.0 s, and 64.5 s with that
rule, ten small stripes and long turns. Samples do not wait for reads ahead, because the rule covers only writes.

## Result

`fullspeed --nodes 5 --tls --parity --cores 4 --directory /dev/shm`, now at the profile's full size, alternating on an idle 32-core machine without AVX-512:

| | x T2 | Disk bytes per byte | Seeks per disk | Disks busy |
| --- | --- | --- | --- | --- |
| Before (a9e471d) | 0.932, 0.925, 0.913 | 3.36 to 3.37 | 228 to 236 | 96% to 98% |
| After (b105905) | 0.930, 0.894, 0.899 | 3.33 | 220, 182, 181 | 95% to 98% |
| A tenth of the rates, one run | 0.833 | 3.27 | 481 | 99.5% |

In the first pair the machine's CPUs waited 72 and 181 s for their host. The last row ran on another machine, with a quarter of each size and rate
and 25 MB more memory for a worker's fixed part, which keeps the times.

**The quotient is 1.07, 1.08 and 1.12, so 1.05 is still missed.** The 1.20 came from a job of 40% of the size, where seeks weigh more; at the full size
the old code has 1.10 to 1.12. The 0.064 x T2 between the two good runs and the last row are:

| Part | x T2 |
| --- | --- |
| Seeks: 1.45 s of 28 s, against 3.8 s of 260 s | 0.034 |
| Bytes that larger buffers make the job read again | 0.016 |
| Idle disks: 0.6 s against 1.3 s | 0.016 |

Neither CPU nor network is the limit. Each setting above trades the first part for the second, or the third, at no gain. What is left is a different schedule: disks that
only read or only write for seconds, which needs the steps of rereading to be assigned by disk. It was not tried.
