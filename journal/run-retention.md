# Run formation and retention

## Problem

At the firm's ratio memory holds about half of a node's data, and every megabyte that stays in memory across the barrier
saves a write and a read: 0.1 s of the 84 s of `ratio`. The classic scheme (fill a buffer, sort it, write it while a
second one fills) retains at most one buffer, and makes runs of half the memory.

## Design

Only this design was built. Batches of about 1/64 of memory are sorted on arrival into small pages (20 KiB for 100-byte
records). When free pages run short, a thread merges all batches into one run, a slice at a time, and pauses as soon as
enough pages are free. At the barrier the run simply ends; what the merge has not reached stays in memory as sorted runs.

- Writes are queued ahead of demand, but never for more input than is still expected.
- Before the final merge more is spilled only to make room for prefetching. With S pages on disk in R runs and a seek
  worth s pages, `2p + S * s * R / (2p)` is smallest at `p = sqrt(S * s * R / 4)`.
- A batch takes all its pages at once, and only beyond a reserve that lets the spill proceed. No stage can then hold
  pages while it waits for more.

Replacement selection (new batches join the run that is being written) would halve the run count. It was not built,
because `standin` makes 13 runs and seeks take under 4% of its disks' time.

## Results

Emulated disks, `generate --replicas 1` input, no memory cgroup, one run each, on a machine busy with other work.

| Profile | Nodes | Data | Seconds | x T2 | Runs, spilled MB (first node) | Peak RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `ratio` | 2 | `uniform` | 71.5 | 0.85 | 2, 245 of 446 | 257 |
| `ratio` | 2 | `payments` | 48.0 | 0.57 | 1, 31 | 258 |
| `standin` | 1 | `uniform` | 104.4 | 1.04 | 13, 1,966 of 2,120 | 253 |

On `standin` each disk made about 470 seeks (3.8 s) and was busy for 102 to 104 s.

## What went wrong

- The spill thread evaluated its wake-up condition twice, once to wake and once to choose between spilling and ending.
  Pages are freed without its lock, so the second answer could differ, and the thread ended while batches still waited.
  The first run of the property test hung on it. After the fix 1,200 seeds passed.
- The first retention test expected too little spilling. Every batch wastes half a page at its end and, during a spill,
  half a page at its start. That is about 1% with real sizes, but over 10% with the test's batches of seven pages.
- `sort-file` gave its last writes the merge's stop token, which is requested when the merge ends. A correct sort then
  failed as cancelled. The sink's contract now says so.

## The block index was not budgeted

20 GB on one 256 MiB worker (ten times `standin`, 183 runs, unthrottled) finished in 59.6 s inside its cgroup, but with a
peak RSS of 256.8 MiB against 245 MiB at 2 GB. The difference is the runs' block index, about one byte per 1,600 bytes of
data. The plan now takes it out of the arena, up to a third of it.
