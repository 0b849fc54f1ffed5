# A merge that waited forever for its stripe buffers

## Problem

One seeded format test hung in the merge when 16 tests ran in parallel: 399 records of 300,001 bytes, 2 nodes with one
disk each, 2 output replicas. Repeating that sort on 12 clusters at once hung 3 of them within 30 s. All three stacks
showed a buffer pool of the merge waiting for the arena, with nothing left to release memory.

The budget had enough bytes, but only about 2 MiB of slack. The pools of the exchange are allocated concurrently with
the run store, so they can leave several separate free ranges, and 1 MiB stripe buffers cannot use the end of any of
them. This explanation comes from the stacks and the arithmetic; the arena's free ranges were not dumped.

## Change

The budget now allows one unusable stripe buffer, and one record, for each of four free ranges. The stripe allowance
costs memory only where it exceeds the reserves for the exchange and for replicas. With it, none of 18 clusters hung in
30 s.

An allocation that can never succeed still waits until the job's no-progress timeout.

## Slack was not the cure

The same hang had appeared an hour earlier with 100-byte records (a pool waited for a 1 MiB slab), and came back under
concurrent uploads, whose borrowed buffers leave holes anywhere. Each allowance fixed one layout. The arena now trades
free ranges that are large enough only together for one fresh mapping, and returns their pages to the kernel. An
allocation therefore succeeds whenever the bytes are free. Both allowances are gone, which gives 1 MiB back to retained
runs.
