# Spreading a rebuild over all survivors

## The problem

Repair took 2.3 times its bound on 24 nodes, and 3.6 times on 40. Its sources are the lost node's ring mates, and the rings of
the few layouts were random, so some node was in all of them. The same node set the cost of lost parity input: 0.31 scans on 400 nodes.

The bound is unchanged: all bytes of a repair, divided evenly among all surviving disks, without seeks. A unit of `ratio` has 410 KB,
so seeks alone add 9%. That leaves about 10% for imbalance, and 5% for the start and the end.

## Options

| Option | Verdict |
| --- | --- |
| Each holder has other columns, as translates of a difference set | Balanced with one layout. But a file's units are in 14 groups, whose union is the whole cluster, so no domain is left for the rebuilt file. On paper |
| The same with one group per file | Four open files load 4 of 14 holders at a time, beyond their links. On paper |
| Other rings for each unit, and a few nodes that never meet as targets | Needs two constructions, for few and for many rings, and neither fits racks. On paper |
| Algebraic layouts: Hadamard codes, affine planes | Exact, but only for ring counts that are prime powers, without racks, and 100 nodes need 49 layouts. On paper |
| Layouts by local search | Alone not enough (below). Kept |
| Each row skips one source | Alone not enough. Kept |

**A wrong guess: that a search would come near the designs.** Swapping members until no swap helps leaves the worst pair about two
rings above the mean, whatever the effort: 100 passes with restarts were no better than one, except that they sometimes find the Hadamard code for 24.
What closes the gap is that a row with one erasure has 15 columns left and needs 14. The spare one used to be P or Q in turn. Now it is the
column on the busiest disk. That removes a fifteenth of the reads exactly at the peaks, and the rebuilt files fill the valleys.

The busiest disk over the bound, by calculation, as the mean over the lost node:

| Nodes | Layouts | Random | Search | Skipping | Both | Both, with half the layouts |
| --- | --- | --- | --- | --- | --- | --- |
| 24 | 12 | 1.49 | 1.21 | 1.13 | 1.06 | 1.21 |
| 40 | 16 | 1.69 | 1.28 | 1.22 | 1.09 | 1.24 |
| 100 | 32 | 2.13 | 1.30 | 1.37 | 1.11 | 1.30 |
| 400 | 16 | 5.78 | 3.11 | 3.45 | 2.47 | 3.31 |

So a dataset gets six layouts per ring, at most 32, and at most 6,400 segments in all, which keeps the manifest below that of 1,000 nodes
with 8. A segment needs 16 MB and 32 units. The coordinator searches, one layout after another, and sends one byte per member and layout.
A swap needs two members of one domain, or two whose domains are not in the other ring, so racks need no other code.

With the real planner on synthetic manifests (`RebuildReadsTest`), the busiest worker over the mean is 1.05 on 17 nodes, 1.03 on 24, 1.09 on 32, 1.06 on 40,
1.08 on 5 racks of 8, 1.09 on 100, 2.3 on 400 and 2.6 on 20 racks of 20. On 400 nodes the busiest source reads 0.085 scans instead of 0.31. The model
now gives `ledger` 510 s instead of 603 for a loss at 60%, and 488 s instead of 534 at 93%. Two input replicas give 500 and 474 s.

## Each step

`bench/dataset_benchmark.py ratio --nodes N --input-mb 210 --parity-repair removed`, under emulation, one run each on a machine of its own with four
or eight cores. The bounds are 6.03 and 3.91 s.

| Build | 24: repair | Busiest disk | Space | 40: repair | Busiest disk | Space |
| --- | --- | --- | --- | --- | --- | --- |
| Before: 2 layouts | 14.4 s | 13.7 s | 1.204 | 14.0 s | 11.5 s | 1.182 |
| 12 and 13 searched layouts; each file skips one worker | 13.2 s | not reported | 1.236 | 6.7 s | 5.2 s | 1.204 |
| Remainders go to the same holders | 12.6 s | not reported | 1.209 | 6.2 s | 5.2 s | 1.183 |
| One target per column at a time | 8.1 s | 7.4 s | 1.209 | 6.3 s | 5.4 s | 1.186 |
| Each row skips one disk | 8.7 s | 7.1 s | 1.209 | 6.1 s | 5.1 s | 1.191 |

- **Remainders.** A layout of 42 units ends after 4.2 turns of the rotation, so every holder had a fifth row with two units. A sender now knows its
  unit count, and all senders give their remainders to the first holders of the ring.
- **A perfect design exposed the target choice.** On 24 nodes one node never meets the lost one. Files were sorted by size, so that node got the first file
  of every segment, and the others followed their column. It had no task, and so reported no disk time: all visible disks looked balanced.
- That node only writes, and its first bytes arrive after about a second, which probably explains the 8.7 s. Writes now count a fifth more.

## One ring

Without a free domain everything is encoded again. That took 1.31 times the bound on 5 nodes and 1.24 on 8, with 210 MB each.

- Encoding the lost parity during the rebuilding divided the units into two sets with unequal columns. There it now waits. The segments are also a multiple
  of the survivors, so that each disk gets equally many files. Together: 1.24 and 1.28.
- Targets were chosen by the reads of the rebuilding, but the encoding reads all data, so the least data is what counts: 1.15 and 1.19.

## The end of a repair

With 420 MB on 24 nodes the busiest disk had 13.7 s, but the repair took 15.2 to 15.9 s. My guess was the links of the workers that rebuild three files
instead of two. The finishing times showed something else: a file has 15 to 27 units, because stripes have three, and with equal read-ahead the largest
files ended 4 s after the smallest. One stored dataset was repaired five times, on a loaded machine:

| Read-ahead of a file | Seconds |
| --- | --- |
| Two rows | 15.2 |
| Two rows, times its size over the mean (kept) | 14.6 |
| The same, also times the rebuilder's load | 14.9 |
| Three rows, times its size and the root of that load | 14.5 |
| 1.3 rows, times both | 15.8 |

## Adoption with these layouts

Both series ran without a forced decision or layout, and every output was verified against its input. Nothing had to be fixed.

`bench/sort_benchmark.py ratio --nodes 48 --input-mb 130 --memory-mb 85 --disk-mb 2 --link-mb 12.5 --threads 1 --parity --input-parity --distribution heavy-keys
--fault destroy --fault-seconds T` has three rings and 8 layouts. One run each, on eight cores; the prediction without a fault is 66 s.

| Loss at | Decision | Total |
| --- | --- | --- |
| 10 s | Restart | 101.5 s |
| 18 s | Adoption, which adds about 5 s to the 10 s of detection | 115.6 s |
| 35 s, 50 s | All sealed | 103.0 s, 102.7 s |

A script on the integration harness ran 40 workers with 66 MB each and 4 layouts. It killed one worker after 0.1, 0.8, 1.05 and 1.5 passes, two at once,
and two in turn with a failover between them: all were adopted. A rack of 4 of 10 made the round restart. Each time a repair then restored input and output,
two more domains were killed, and the output was verified again. It takes 8 minutes, so it is not in the suite.

The recovery's scan on those 48 nodes takes 29 s, where its bytes need about 21. Shares come first and block their disk's thread, and each of their small pieces
waits for the slowest of 14 disks, some of which already have a scan's deep queue. Disks are 63% busy for 16 s. A thread of its own for the shares was not tried.

## What stays above the bound

The final figures are in docs/performance.md. Those for 24 and 40 nodes ran side by side on one idle 32-core machine, and the others once each on four cores. The
runs `5 removed`, `5 replaced` and `8 replaced` were stopped before their closing `verify` had ended.

- **40 nodes: 1.28.** Of the 10.0 s, 7.8 are the bound, 0.7 seeks, 0.55 the imbalance and the rest of the busiest disk, 0.6 the first and last rows, and 0.35 the two checks with their planning. The target is
  9.77 s. Untried: omitting the second check when no copy has failed, copying the manifest less often, and reading adjacent units of a source with one request.
- **One of three runs on 24 nodes took 1.35**, with the same busiest disk as the others. It was the first on a fresh machine, whose CPU time was half as large again; the cause is not confirmed.
- **Small datasets.** With 210 MB per node a repair lasts 6 to 8 s, of which the checks and the first and last rows take 0.7 s: 1.31 times the bound on 24 nodes, 1.37 on 32, and
  1.56 on 40 before the last change.
- **More than about 150 nodes**, by calculation. At the firm the bound is 5.4 s. Sixteen rings reach at most 240 of the 399 survivors, so the busiest disks need 12 s, and each of the
  64 files passes 22 GB through the link of one rebuilder in 17.5 s (before: 39 s and 35 s). Thirty-two layouts would give 9 s. But each segment costs 5 seeks per file, about 1 s for 16 more
  in every night, and the manifest would grow by half. The bound itself needs 25 algebraic layouts, and several rebuilders for one file. Neither was built.

## The price

- A sort of 210 MB per node took 26.4 instead of 25.8 s on 24 nodes, and 27.2 instead of 25.9 s on 40, probably for the syncs of the further files. One ring keeps its single layout:
  `ratio` on 16 nodes took 64.6 and 65.0 s, in 1.145 times the space.
- Three random losses on 400 nodes share a ring with a probability of 2.1% instead of 1.1%.
- The search takes the coordinator at most 75 ms, for 200 to 2,000 members, with and without racks.
