# Where the time goes in release 0.5.0

Measured on 95dafdd4, on 2027-01-10, on separate virtual machines under emulated disks and links.

The questions: does the ordinary night finish on 400 machines, which it never had? And how far is 100 TB from the window?

400 one-core virtual machines in 8 racks ran `bench/start_host.py fortieth`, with TLS and default settings. One more ran the coordinators. The
network capped each pair of racks at 595 Mb/s, which is a third of the links. The input was `generate --parity --distribution heavy-keys`, and the
100 TB were two such datasets. A `calibrate` and a sort of 4 GB came first. Sizes below are the firm's; the machines had a fortieth, and the same times.

An **ordinary night** is that of `bench/faults.py`: disk rates spread over 15%, one machine down and repaired, one link at a tenth, one disk 3 times
slower, and one that turns 10 times slower during the sort. These machines also differed in CPU speed by themselves. Each column is one run, with
its status sampled every 3 s. `verify --input` passed on both outputs.

| | 40 TB | 100 TB, a machine destroyed at 1,435 s |
| --- | --- | --- |
| **Time** | **957 s** (545 predicted) | **2,677 s** (1,341 predicted) |
| **Limit:** the uplinks carry 7/8 of the data for the exchange, and all of it for parity | 450 s, so **2.1 x** | 1,125 s, so **2.4 x**. The disks need about as long |
| Rounds that were thrown away, to drop one slow link and then one slow CPU | 0 to 134 s | 0 to 141 s |
| First pass: first machine, half, 90%, last | 338, 423, 474, 503 s | 677, 837, 897, 1,019 s; the last receiver at 1,115 s |
| Up to the 90%: disks, links, CPU busy | 59%, 30%, 7% | 77%, 30%, 9% |
| Merge: half, 90%, last | 789, 799, 943 s | 1,855, 1,875, 2,094 s |
| Up to the 90%: disks, links, CPU busy | 73%, 30%, 7% | 80%, 29%, 6% |
| Second scan for two lost ranges: start, half, 90%, last | | 2,108, 2,499, 2,535, 2,561 s; disks 80% busy |
| From there to the commit | 14 s | 116 s, with 27 s of rebuilding and 54 s of encoding on disks 8% busy |
| Bytes per input byte: disks, links, stored parity | 3.75, 2.86, 0.189 | 5.12, 2.75, 0.198 |

A link at 33% means a full uplink. **Machines mostly waited, for the uplinks or for one another.** At 40 TB the median sender waited 336 s
for grants and 52 s for its disks, and the median merge 277 s for its output to be taken and 1 s for its input. While all machines worked, the
uplinks were about 87 to 91% full in the first pass and 81 to 89% in the merge, as estimated from the links' bytes.

Why the last ones were last:

- **Senders share full uplinks unevenly.** Between 141 and 320 s of the first night, they sent from 20% to 94% of their input. The late ones were then limited by their own
  disks, while the uplinks were a third full or less.
- **At 40 TB, three workers merged alone for up to 144 s.** The last had runs on the disk that had slowed down. The other two had idle disks and links; the second night named their CPUs as slow.
- **At 100 TB, one worker held up all others for about 200 s** as the last sender and then the last receiver. Another merged for 220 s after the 90%, limited by its own link,
  because it had offloaded nearly all of its output.
- **Much work moved away from workers without an injected fault**, although only a few were lastingly slow. At 100 TB several workers that scanned their input got no range, and the median range was 1.08 times an equal share. The nights had 92 and 90
  `output_offloaded` events. The 4 GB sort had a recovery round both times, and before the first night it left two workers marked as slow.
- **A worker that is left out is treated as dead.** Its input is rebuilt from parity through the uplinks, again in each round.
- **The slow disk's runs and the destroyed machine cost one scan of all input.**
- Each sample of 100 TB took 10 to 17 s instead of 1.5, and was repeated in every round.

## What follows from it

Machines mostly waited, so the coordination has to change, and not the work of each machine. One more scan of 100 TB takes 312 s, and the window leaves
375 s above the limit, so a fault must not cost a scan. The tails need fair shares of the uplinks. The CPUs are idle, so compression is free time.
