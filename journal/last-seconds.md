# The last seconds at 400 machines

## The problem

Release 0.3.0 sorted `fortieth` on 400 one-core machines in 388.9 s, against 362.5 s predicted and a target of 372 s. The median disk was busy for 363 s.
Per input byte it reread 0.68, where all memory would allow 0.45, and wrote 0.18 of parity instead of 0.143. A hundredth of the input is 1.25 s of disk time, and
13 MB of memory save as much.

## How it was measured

400 machines are too expensive for experiments. These ran on 32 workers, two on each one-core virtual machine, with TLS, `heavy-keys`, parity
in and out, and emulated disks and links. Each had half of `fortieth`'s input and memory, which keeps the ratio of a step to a parity unit. A patch gave
them 16 layouts, and half of the send buffers of a 400-member round. All rows are single runs of the same input, and passed the online proof.

| Build | Seconds | Pass 1 | Pass 2 | Disks busy | Reread | Parity |
| --- | --- | --- | --- | --- | --- | --- |
| The buffers and parity of 0.3.0 | 191.4 | 65.0 | 124.0 | 186.7 | 0.709 | 0.213 |
| 9 holder rows instead of 6, a send queue of 5 MB instead of 12.5, and a probe of 3% | 187.3 | 64.9 | 119.7 | 183.4 | 0.702 | 0.172 |
| 8 rows, aligned segments, 6.5 MB of queue, and the smaller reserves below | 187.1 | 65.3 | 119.1 | 182.6 | 0.702 | 0.159 |
| And a send pool of 17 MB instead of 32, with frames of about 50 KB | 185.2 | 63.1 | 119.5 | 180.8 | 0.674 | 0.157 |

## Parity: drift between the merges

A row needs one unit from each of 14 merges, and a holder has four open rows. I had read that "a lag that stays constant costs nothing". That holds within a layout.
But each merge changed its layout after a fixed number of its own records. A leader then opens rows of the next layout, which close the open rows of the
old one. Each unit of a laggard then opens a row of its own. The price of the whole drift is paid again at each of the 16 changes.

The merges were 30 to 70 MB apart, or two to three steps, because the fastest wait at the cut and the slowest are held only by their memory. Four rows span 23 MB.
In a run in which members spilled unequal amounts, they were 160 MB apart, and parity was **0.299**. So slow disks would have cost far more than the 4 s of the healthy night.

| Option | Verdict |
| --- | --- |
| A larger window | 0.213 to 0.172, but memory buys only a fixed drift. Kept in part: the rows of a rereading round span 4% of a range |
| Leaders wait for the row | The steps couple the same merges by key, so waiting can close a cycle. On paper |
| The coordinator announces each segment | A report and an update take about a second, and a segment of `ratio` lasts two or three. On paper |
| Holders reply with the median position of their recent senders | Kept. A sender outside the window prolongs or shortens its segment, so a drift is paid for once |

`SegmentScheduleTest` simulates one holder. A constant lag of nine rows costs over 25% more rows without the replies, and under 8% with them.

## Rereading: where the memory went

Of 1,600 MB, 1,309 held records at 400 members. ln(2,500 / 1,309) is 0.647. The lookahead of the steps adds 0.024, and the margin for sampling errors 0.01.
The table is computed by `choose_pipeline_settings`, and the seconds are the model's.

| Use, in MB | 0.3.0 | Now | Gain | Change |
| --- | --- | --- | --- | --- |
| Pages held for batches | 47.5 | 14.7 | 3.1 s | Frames of 96 KiB instead of 256 |
| Pages that wait for grants | 25.0 | 13.1 | 1.1 s | 32 KiB for each member instead of 64 |
| Connections | 29.4 | 18.2 | 1.1 s | Those of a parity layout close 30 s after it, so they are not all counted |
| Rebuilding and fetching input | 25 | 21 | 0.4 s | No shares are adopted any more |
| Parity holder | 15.6 | 18.9 | -0.3 s | Two more rows |
| Reserve for small jobs | 0 | 15.7 | -1.5 s | New |
| Process, stripes, received batches, chunks, sort heap, open pages and service | 100 | 100 | | |
| Ordinals, and partly filled pages of runs | 47 | 48 | | |
| Records | 1,309 | 1,351 | 3.9 s | |

**Small frames were the risk.** The busiest of the 400 machines was 88% busy. With frames of 50 KB, a virtual machine with two workers used 102 s of CPU time instead of 92,
although its memory was no longer cold. That is 0.2 to 0.3 ms for each frame, or about 2% of a core at 96 KiB.

Rejected on paper:

- Lending the memory of stripes and parity to the records until the barrier would gain 2.9 s. The run store would have to return scattered pages to the arena.
- A lookahead of one step would gain 2 s. A step would then fit only when the merge has reached its cut, so every step would wait for the slowest member.
- Run pages of half the size would gain 0.8 s, and smaller requests for the output 0.15 s.

## Pass 1

- **The barrier.** A sender flushed its held pages after its last read, and no merge starts before they have arrived. The disks were idle for 1.0 s at half size, and for 0.2 s
  with small frames. At full size 47 MB need at least 1.6 s of the link.
- **The first tenth** withheld nothing, so that receivers could learn the compression. It needs 21 MB/s of the link instead of 11, just when the core also touches the
  memory for the first time. One batch tells the compression, so 3% are enough. The 32 workers did not gain from that, since they had CPU time to spare.

These account for only a part of the 10 s. The rest did not appear on 16 machines, and its cause is unknown.

## Sample, sync and commit

| Cause | Change | Gain |
| --- | --- | --- |
| The disks read 30 MB ahead, which is 1.5 s of a sample that takes almost 4 s among 400 | They also borrow as much of the run store as the send pages can take up without any receiver | 16 MB or 0.8 s, computed |
| The variance of a sample counted a frequent key, whose records follow their ordinals, as clustering. That extended the sample of `heavy-keys` on 100 machines, and added 0.2% to the memory margin | Equal keys share a bin | A second sample, and 0.25 s |
| The largest of 400 ranges was 1.017 x the mean. It ends 2.4 s after the others, and spills. The keys contributed an error of 0.35%, and the rounding to quantiles 0.32% | Twice the quantiles, and a number of keys that follows the input instead of the memory, which doubles it here | An error of 0.29% instead of 0.47%: about 1.5 s for 0.4 s of reads, computed |
| The coordinator took 1.9 s to commit 8,000 parity groups, on a loaded machine | One copy of the manifest and one pass over its units are gone | About 0.4 s, by the profile |

The commit still derives the protection twice, once for the encoding and once after the confirmations. The second is the check that the promise rests on.
