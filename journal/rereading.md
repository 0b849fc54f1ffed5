# Reading input again instead of spilling it

## Problem

Release 0.2.0 kept the disks 97% to 99% busy, and moved 3.19 disk bytes per input byte on `ratio` and 2.95 on `tenth`. Only
fewer bytes could make it faster. A spilled byte costs 2.12; reading a chunk again costs 1 / (the part of it that is still
needed). With m the part of a range that memory holds, that sums to 2 + ln(1/m).

Deferred runs, which used the link during the merge, were deleted in fb66815. Rereading does that too.

## What was built, and where it differs from the plan

| Plan | Built | Why |
| --- | --- | --- |
| Pages carry their step, and a full receiver grants only the earliest | A sender may send step k once its *own* receiver has completed step k - 2 | All receivers complete a step at about the same time, so that gate bounds how far a fast sender can run ahead. The grant scheduler and the page format stayed as they were |
| Senders choose steps from shares | A chunk's step is a function of the part R of its disk's input that is still unread: position = 1 - exp(-R) | The only decision left is the R at which withholding starts. It can change at any time, so late knowledge of compression costs nothing |
| An owner withholds its marker until a stolen chunk has arrived | A thief steals for step k before it sends its own marker k | That is the rule of pass 1, once per step. No new message |
| Resent records are flagged, and other late ones fail the job | Everything below the merge limit is dropped | A record that is dropped wrongly changes the tally, and the proof fails the job anyway |
| With one input replica, survivors wait and the restarted worker rejoins as a sender | Survivors end their output at their completed cut, and the next round sorts the rest | The lost range needs a whole scan anyway, and that scan refills memory: about 3 + ln(1/m) against 4.6 for rejoining |
| Rereading through relays | Two-hop rounds spill | They are chosen for small nodes, whose m is too small to gain |

One schedule covers three regimes. It has two parameters, the merge position at which second reads end and the bytes resent
per merged byte, and a grid search over a closed-form time picks them: memory-bound (ratio 1, end 1 - m), data many times
memory (ratio about e x m, the rest spilled), and link-bound (end beyond 1 - m).

## The state machine

The worker's round was flags and condition waits. It is now `SendMachine` and `RoundMachine`, without I/O, behind one mutex
that evaluates each waiter's predicate and wakes only those that can continue. Two defects went with the flags:

- A sealed adopter resent only after its own merge, because the merge had taken the scan's memory. Now one disk's chunk
  buffers and the open pages stay reserved, and it resends at once.
- Whether the merge or a new scan got that memory depended on `remove_members` reaching the event loop before the queue's
  update, which nothing guaranteed. Now both are transitions of the same machine.

## Measurements

`ratio --nodes 16 --cgroup --tls`, all workers on one four-core virtual machine, emulated disks and links, one run each.

| Step | Seconds | Disk bytes per input byte |
| --- | --- | --- |
| 0.2.0 | 70.5 | 3.19 |
| Withholding, but a merge that waits for the last step (by accident: the engine's first version) | 91.2 | 4.15 |
| Merge beside the exchange, and packed blocks | 62.1 | 2.83 |

The accident shows what flow control is worth: everything that was reread was then spilled too.

`heavy-keys` first took 68.6 s. There were two causes:

1. Each sender took the compression of its own range for that of all. The five ranges with a heavy key hold 10% more, so
   their senders withheld too little for the other receivers. Receivers now announce their capacity in the exchange's
   headers, and senders follow the lowest.
2. The small spills that followed made members look slow, and eight of them offloaded output to peers with equal disks.

With the first fixed and offload off it took 63.4 s with a memory margin of 1%, and 63.0 s with 3%, which costs uniform
input 0.4 s. The margin is 2%. An unplanned spill of under 1 MB stalls its merge, and so all merges, for about 0.25 s.

Layouts whose sample is poor (`clustered`, `periodic`, `sorted-runs`) took 68.1 to 68.4 s, against 73.3 s for `clustered`
in 0.2.0. Of the 6 s over uniform, 2.5 s are the longer sample, and the rest is a largest range of 1.03 to 1.06 x the mean.
Withholding more for that range would not help: it costs every sender 1/m per byte, and spilling costs that receiver 2.

## Tuning

All on `ratio --nodes 16`, one run each, against 62.6 s unless stated.

| Change | Seconds | Kept |
| --- | --- | --- |
| Memory margin 0.5% instead of 2% | 62.1 | 1%, after unplanned spills became cheaper |
| 128 steps instead of 64 | 63.0 | No: fewer bytes, but the disks idle at the barriers |
| Send reserve of half a request instead of two | 62.4 | Yes |
| Batches half as large | 62.2 | See the engine's entries |
| Five stripe buffers instead of six | 62.5 | No: within noise |
| Steps mixed through pass 1, with a quarter of the link | 72.7 instead of 75.0 (0.2.0: 81.5) | Yes |

The last row corrects a wrong assumption. Reading the chunks without a step first loads the link fully for half of pass 1, and
hardly at all at its end, while the model had used the mean. Only the first tenth now comes first.

Uniform input on `tenth` extended its sample, for 1.5 s and no gain: the variance estimate included that of independent keys,
which more blocks cannot lower, because the number of keys is fixed. It is now subtracted.

`payments` took 49.0 to 49.2 s, slightly more than in 0.2.0. Its runs compress about 2x, so a spilled byte costs 1.05 and a
reread one 1.03 to 1.25. The schedule now divides the cost of spilling by the announced capacity factor.

That alone made `payments` slower still, 50.0 s: it now spilled one half of the excess and reread the other. A round that
plans to do both keeps its disks only 93% to 96% busy, because each receiver's spills and prefetching stall the steps of all.

| Mixed round | Rereading and spilling | Spilling only |
| --- | --- | --- |
| `standin --nodes 4` (m = 0.1) | 109.6 s, 3.92 bytes per byte | 102.3 s, 3.89 |
| `ratio --nodes 8 --input-mb 700` (m = 0.27) | 127.0 s, 3.33 | 125.7 s, 3.47 |

So the design's gain below m = 1/e exists in bytes but not in time. The schedule charges mixed rounds 6%, and they are
chosen only on slow links or by `--exchange deferred`. Not tried: keeping the prefetch pages and the pages for second reads
in separate pools.

Charging every round with steps 1% made `payments` spill only: 49.1 and 49.4 s, against 48.4 to 49.2 s with rereading and 48.5 to
49.0 s in 0.2.0. That charge was removed again.

With one disk 3x slower from the start and one input replica, `ratio` took 107.9 s: the other nodes idled for 42 s of pass 1,
and then reread. When the sample shows such a disk, the round now has no steps, and they spill in that time.

## What 400 workers showed

400 workers of 512 MiB on 100 two-core machines (`ratio --nodes 400 --input-mb 600 --parity --distribution heavy-keys`) took
120 s against a predicted 85 s, and nearly every receiver spilled 32 MB. The first guess, a wrong capacity, was refuted by
logging it when the merge starts: the capacity was right, but the receivers held a whole step more than planned. The gate
let a sender send step 1 as soon as it had finished step 0 itself. The argument for the gate assumes that the merge frees
memory, and before step 0 is complete everywhere there is no merge. With 16 nodes all finish together and a step is 1.6% of
a range, which hid it. Step 1 now waits for the barrier.

A slow disk with two input replicas cost 8% to 11%. I guessed that it took one or two chunks of each step by reading ahead,
before the thieves asked, and made such a disk wait for the previous step. Thieves then took 70 chunks instead of 47, and
the time stayed at 68 to 69 s, so that was removed. The limit was the node's three other disks, which write all of its output.
Offload did not start, because it judged by the mean busy time of the disks, which the idle slow one lowered. It now takes the median.

With step 1 held back nothing was spilled, but pass 1 still took 46 s instead of 31: a few senders waited for pages, and at
the barrier each flushed 45 MB of held pages in 400 small batches. The send reserve, which had just been cut to 1 MiB, now
grows by 64 KiB for each member, up to 1/64 of memory.

## When the network is the limit

[Extents](extents.md) made mixed rounds efficient. `standin --nodes 4`, one run each, alternating on one machine:

| Link, MB/s | Now | 0.2.0 |
| --- | --- | --- |
| 31.25, a quarter | 104.5 s | 107.7 s |
| 20.8, a sixth | 124.9 s | 131.0 s |
| 17.9, on two machines | 133.7 s | 143.4 s |

**Wrong figure.** The loss of 21% at a sixth had compared two models. Measured, 0.2.0 did not start deferring on these links.

The capped one-core machines remain slower. Their disks are *duplex*: reads and writes have separate limits. `calibrate` now
times a read beside a write, and found that on all 24 machines. The schedule then knows that second reads and output overlap, and
spreads the resending over more of the merge. Sets of eight machines, 6 GB each:

| Set | Version | Seconds | Pass 1 | Pass 2 | Withheld |
| --- | --- | --- | --- | --- | --- |
| A | Duplex, planned for one node's link | 184.4 | 125.6 | 58.1 | 0 |
| A | 0.2.0 | 138.3 | 66.1 | 71.2 | 0.5, deferred |
| B | Duplex, planned for the median link | 186.0 | 107.8 | 77.3 | 0.33, and 0.21 spilled |
| B | 0.2.0 | 135.6 | 67.4 | 67.4 | 0.47, deferred |
| C | Duplex, planned for the slowest link (kept) | 175.5 | 84.8 | 89.8 | 0.54 |
| C | 0.2.0 | 153.2 | 80.1 | 72.3 | 0.48, deferred |
| D | As C | 175.9 | 85.7 | 89.5 | 0.47, and 0.07 spilled |
| D | 0.2.0 | 151.0 | 70.6 | 79.6 | 0.51, deferred |
| E | As C | 143.2 | 61.2 | 81.2 | Not logged |
| E | 0.2.0 | 141.7 | 70.1 | 70.9 | 0.38, deferred |

The loss was 24% before, on other machines, and is now 1% to 17%.

Knowing that spilling is free is dangerous if the link is overrated. Links calibrated at 21 to 145 MB/s, and the exchange ran at
35 to 44 MB/s, so the slowest link is the right one, less the slowest tenth in large clusters. On duplex disks the schedule also gives a weight of 0.15 to a link of half that rate.

The rest of the gap is inherent. A second read at merge position x sends only 1 - x of its chunk, so the link cannot stay busy
to the end: with a link that needs L scans, at least 1 / (2L) scans are lost, 12 s here. Second reads also take time from the one core that
tunnels the network. Capping the rate of second reads, instead of ending them, would gain 0.1 scans by calculation; see below. The
only full cure is to write withheld records to the sender's disk, by step. That is deferred runs again, which the design removes.

### Two more cures for the capped machines, both removed

- **A taper** (e590943). On duplex disks second reads go on to 90% of the merge, at the rate that its writes hide. By calculation that saves up to 0.2 scans.
- **No offload over saturated links** (1e2bbcc). Two to six members offloaded output in every sort, which adds to the traffic that limits them.

Both were removed in a5821fe. Eight capped one-core machines with 1.5 GB of data and 760 MB of memory each, TLS, a ninth for the coordinators, alternating. All sorts of a set gave the same checksum, and the last of G was verified.

| Set | Version | Seconds | Pass 1 | Pass 2 |
| --- | --- | --- | --- | --- |
| F | Unchanged | 39.6, 40.4, 40.8, 41.6 | 17.6 to 19.0 | 21.3 to 22.7 |
| F | Taper | 38.6, 39.7, 40.9, 41.1, 43.5 | 19.5 to 22.0 | 18.7 to 21.2 |
| F | 0.2.0, which did not defer | 49.4 | 33.5 | 15.5 |
| G | Unchanged | 39.3 (cold), 35.1, 36.5 | 15.9 to 19.0 | 19.0 to 20.1 |
| G | No offload | 35.6, 35.6, 35.7 | 16.1 to 16.2 | 19.2 to 19.3 |
| G | That and the taper, without the charge on mixed rounds | 34.6, 35.0, 35.3 | 15.7 to 15.9 | 18.5 to 19.1 |
| G | 0.2.0: not deferring and cold; deferring | 49.7; 35.1 | 27.1; 17.8 | 22.3; 17.0 |
| F, 3.6 GB and 1.75 GB | Unchanged | 112.0 | 49.9 | 61.3 |
| F, 3.6 GB and 1.75 GB | 0.2.0, deferring | 98.5 | 50.1 | 47.8 |

The taper only moves time between the passes, or gains 2%. The calculation took the link for a resource of its own, but here it is the core: in the last pair, the slowest machine was 96% to 100% busy in nearly every
6 s interval of both passes, and the others mostly 45% to 85%. On that core a second read displaces the tunnel, and the taper reads more. In that pair 0.2.0 also had unequal ranges, up to 1.16 x the mean, which probably relieved that machine,
while this version's calibration left them equal. In set G both had unequal ranges, and the same time. Sizing ranges by a smaller difference between measured links was not tried; links of equal machines calibrate within a factor of 2 only.

### A quarter of the link

`tenth` with a quarter of the link became slower: 391.2 s (0.78 x T2) instead of 381.6 s, one run each. I blamed that weight, which then applied to all
disks. Without it, at half the size, the job moved 2.86 instead of 2.96 bytes per byte, but took 0.78 x T2 too, with disks 93% busy. Urgent second
reads may load the link in bursts, I thought. The loss was in pass 1 instead.

A copy of that job at an eighth of the size has the same shape, with seeks of 1 ms: `tenth --nodes 3 --input-mb 1250 --memory-mb 830 --link-mb 23.8`, on tmpfs of a loaded machine, four at once.

| Change | Seconds | Pass 1 | Kept |
| --- | --- | --- | --- |
| None | 47.9, 47.9, 48.5 | 17.8 | |
| Extents a quarter as large | 48.1 | 17.7 | No |
| The steps of a node's disks staggered evenly | 48.0 | 17.8 | No |
| A send queue of 8 MiB instead of 1 | 47.7 | 17.5 | No |
| 3% of the input sent whole at the start, instead of 10% | 46.6 | 16.6 | |
| None of it | 46.5, 46.7 | 16.9, 16.2 | Yes |
| That, staggered | 46.4, 46.5 | 16.1, 15.9 | No |
| That, with the larger queue, staggered or not | 46.1, 46.2, 46.2 | 16.3 to 16.7 | No: under 1%, and the buffer sizes would need the link's rate |

The schedule withholds just enough that link and disks need the same time for pass 1. The first tenth, which teaches receivers the compression, needs 2.4 times its disk time on the link, and the
disks never catch up. A link slower than the disks now gets no such tenth. That gains 3%, which would be 11 s at full size; the full size was not run again. `ratio --nodes 16` with a quarter
of the link did not gain: 70.7 s on a loaded machine (`payments`: 70.4), against 70.4 s earlier on an idle one, and 64.5 s predicted. The first tenth is not what separated the two old runs, which both had it. The candidates for
that are the smaller buffers of extents (0.7%), and the 100 ms measurement of the link: it gave 23.5 to 25.7 MB/s here, and equal builds moved 2.87 to 2.91 bytes per byte and differed by 1.3%.

## Uneven input

`ratio --largest-file F` puts that part of the input in one file. The bound is the time to read that file, and then to merge.

| Nodes, F | Seconds | x bound | Predicted |
| --- | --- | --- | --- |
| 4, 0.47 | 198.0 (0.2.0: 199.7) | 1.06 | 197.1 (0.2.0: 68.8) |
| 8, 0.47 | 361.8 | 1.05 | 360.9 |
| 8, 0.08 | 90.1 | 1.09 | 89.1 |
