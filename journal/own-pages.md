# A member's own pages

## Problem

A worker's pages for itself pass through the exchange like any others, so that they take turns with the other senders and obey the
same back-pressure. `ExchangeSession::send_frame` copied each into a receive page, on the network thread and under the event loop's
lock. With 400 workers that is a 400th of the data. With one it is all of it, on one core, and a profile of 16 threads named it as the
second bottleneck.

## Options

| Option | Verdict |
| --- | --- |
| Hand the send page to the receiver | Not built. A single worker has about 20 send pages, and its sort threads wait for batches of up to 128. The partitioners would wait for pages that the sorters hold until more arrive. The send pool would have to grow by the whole receive pool |
| Copy on the partition threads | Not built. The copy needs a granted page, so those threads would wait for the event loop, and the memory traffic stays |
| Swap the memory of the full page and of a free receive page | Kept. Each handle returns to its own pool, so both pools keep their sizes, and grants and memory budgets are unchanged |

After a swap, each pool uses memory of the other, so neither may return to the arena before both have ended. That is harmless for a
round's send and receive pools, but would leak if it happened to a pool that outlives the round. So only pools from
`Exchange::create_send_pool` swap. Other buffers are still copied.

## Measurement

One worker with 16 threads and 5 GB of memory sorted 3 GB of `heavy-keys` on tmpfs, without emulation. The two builds differed only in
this change, and ran alternately, with six timed sorts each. The last output of each cluster was verified. Other work kept the 32 cores at a
load of 70 to 110.

| | Copy | Swap |
| --- | --- | --- |
| CPU seconds of the network threads | 0.21 to 0.27 | 0.06 to 0.08 |
| First pass, seconds | 2.1 to 3.8 | 1.9 to 2.7 |
| Whole sort, GB/s | 0.37 to 0.53 | 0.47 to 0.56 |

Only the first row is reliable at that load. It raises the rate at which this one thread would saturate from about 13 to about 43 GB/s.
An earlier series at a load of 15 to 30 gave 0.8 to 2.1 GB/s for the copy and 0.9 to 1.3 for the swap, which was noise too. The gain in
wall time on an idle machine has not been measured for this change alone.
