# Sorts on small clusters before release 0.4.0

The manual's figures for small clusters were those of release 0.3.0, so they were measured again on commit 9550e03. The command was
`bench/sort_benchmark.py ARGUMENTS --tls`, with emulated disks and links, on tmpfs and without cgroups. The machine had 32 cores and ran
builds and tests meanwhile. Every run had a new seed, and was verified. They did not alternate with runs of 0.3.0.

| Arguments | Seconds | Predicted, s | Peak RSS, MiB |
| --- | --- | --- | --- |
| `ratio --nodes 16` | 60.0, 60.1, 59.9 | 61.2, 61.2, 61.2 | 250.1, 256.7, 250.0 |
| `ratio --nodes 16 --parity` | 64.7, 64.7, 64.7 | 65.4, 65.5, 65.5 | 250.4, 252.6, 251.9 |
| `ratio --nodes 16 --output-replicas 2` | 84.3, 84.6 | 85.4, 85.6 | 253.7, 253.6 |
| `ratio --nodes 16 --distribution heavy-keys` | 59.9, 60.4, 60.0 | 61.2, 61.2, 61.2 | 250.6, 253.3, 255.9 |
| `ratio --nodes 16 --distribution sorted` | 56.0, 56.2 | 61.2, 61.2 | 256.2, 250.2 |
| `ratio --nodes 16 --distribution sorted-runs` | 63.8, 63.7 | 61.2, 61.2 | 250.2, 253.6 |
| `ratio --nodes 16 --distribution payments` | 47.2, 47.2, 47.2 | 61.2, 61.2, 61.2 | 247.4, 252.6, 251.0 |
| `standin --nodes 8` | 103.3, 101.8 | 102.5, 102.5 | 250.4, 250.7 |
| `standin --nodes 8 --history 0.9` | 58.0, 57.3 | 57.3, 57.2 | 260.3, 260.1 |

The times are within about 1% of [those of 0.3.0](performance-0.3.0.md).

**In 4 of 22 runs, the peak resident size exceeded the `memory` setting of 256 MiB**, by up to 4.3 MiB. In
[the runs of 0.3.0](measurements-0.3.0.md), no worker had exceeded 248 MiB. The cause was not examined, and neither was whether a cgroup
would have killed the worker.

## Where the excess is

A later run of `standin --nodes 3 --history 0.9 --tls` on 63dadce reported a peak of 260.6 MiB. The workers' `/proc/PID/smaps` was read every
3 s, and the mappings were classified by name and size. One worker had this resident memory, in MiB, near the end of the run:

| Mappings | Resident | Budget |
| --- | --- | --- |
| The program and its libraries | 23.4 | 28 for this row and the next, with stacks and page tables |
| Heap | 6.0 | |
| The arena | 222.0 | 228 for this row and the next |
| Other anonymous mappings, 8.0 of them in huge pages; 0.8 in a worker early in the run | 10.9 | |

There were two excesses. The next section describes their fixes.

1. The arena and the mappings of `MemoryArena::replace_fragments` hold about 232 MiB instead of at most 228. That function discards free fragments with
   `MADV_DONTNEED`, and maps as many bytes elsewhere. The fragments keep `MADV_HUGEPAGE`, so probably a huge page fault or `khugepaged` makes
   them resident again. `withhold` discards pages in the same way. The untested fix is `MADV_NOHUGEPAGE` on a discarded range until it is released.
2. Code, heap and stacks take about 30 MiB instead of 28. The largest files are the program (6.9), libcrypto (4.0), libipsec-mb (3.4), libprotobuf (2.1) and
   libstdc++ (1.8). Release 0.3.0 had 23.6 MiB of such pages on the same machine, and reached 255.4 MiB in a sort with parity, so this part is not new.

## The fixes

**Huge pages.** The guess was right. In two unit tests, writing to a buffer made the adjacent withheld pages and replaced
fragments resident, as `mincore` showed. A discarded range now has `MADV_NOHUGEPAGE` until it is released. With this change
alone, `standin --nodes 3 --history 0.9 --tls` had a peak of 249.3 MiB instead of 260.6, in one run each.

**Process overhead.** The files of the program and its libraries have 21 to 22 MiB resident, and the budget had 20 MiB plus
1/32 of the memory. A worker of 64 MiB shows the excess in seconds: a sort of 300 MB on three such workers, with two
replicas and TLS, reached 64.6 to 66.1 MiB after the first fix.

| Attempt | Resident file pages, MiB | Peak of the three workers, MiB |
| --- | --- | --- |
| None | 20.9 to 21.6 | 64.6 to 66.1 |
| `MADV_DONTNEED` on the read-only data segments after the start | 20.0 | 64.4 to 64.5 |
| The same on the code segments too | 19.0 | 62.8 to 63.9 |

Those data segments had 6.6 MiB resident, but nearly all of it came back, presumably because a page fault also maps the
adjacent pages. Discarding code would also erase a debugger's breakpoints. Both attempts were dropped. The budget is now
23 MiB plus 1/40, which takes 3 MiB from the arena of a worker of 64 MiB, and 2 MiB from one of 256 MiB.

With both fixes, `ratio --nodes 8 --distribution heavy-keys --parity --input-parity --tls` had peaks of 244.6 to 247.0 MiB
in five runs, and 0.3.0 had 251.1 to 253.4. The times were 69.9 to 70.4 s and 69.8 to 70.8 s. `sort-file` has its own
budget, and stayed within it: 44.0, 59.4 and 249.5 MiB for settings of 48, 64 and 256 MiB.
