# Fair grants

## Problem

On [400 machines](time-breakdown-0.5.0.md), senders behind full uplinks sent from 20% to 94% of their input in the same three minutes. The late
ones then finished alone, limited by their disks, while the uplinks were a third full. Receivers gave their grants in turns.

## Reproduction

`bench/uplink_benchmark.py` runs the exchange alone, with a network namespace for each member and links that the kernel limits. By default it
has 64 members in 8 racks, 2 MB/s of uplink and 40 MB for each, and queues of 20 ms. Sources have 1.8 times that rate, spread over 15%. Other work
kept the 32 cores at a load of 5 to 190 during all runs of this entry.

**My first guess was wrong.** I expected TCP to share a full queue unevenly. But with equal inputs, turns were fair in every variant:

| Variant, one run each | First sender, s | Last |
| --- | --- | --- |
| Default | 19.3 | 19.8 |
| MTU 60,000 and queues of 2 ms, 30 MB | 15.9 | 16.7 |
| The same, with four times the window | 15.1 | 16.3 |
| 200 members, queues of 5 ms, 0.6 MB/s and 20 MB each | 34.2 | 35.9 |

A sender's rate is its pages divided by their wait, and all have the same pages and wait in the same queues. **Equal rates are the fault, when
inputs are unequal.** A real sort showed that. After the repair of one dead machine, 31 workers had 0.7 to 1.7 times the mean input. When
half of all was sent, they had sent 32% to 75% of their own, and their scans ended between 32 and 66 s. The 400 machines had such a repair too, but
that this was their only cause is not confirmed.

## Designs

Each header now has the sender's remaining bytes.

| Design | The next grant goes to |
| --- | --- |
| Turns | The sender that has waited longest |
| Strict | The sender with the most remaining bytes |
| Rack first | The rack with the fewest pages in flight, and there as in *strict* |
| Rack cap | As in *strict*, but a rack with twice its share of the pages in flight goes last |

Seconds until the first and the last sender had delivered everything, one run each. *Uneven* inputs are spread over 30%. With *holders*, a sender uses
one receiver in each rack at a time, as in a distribution round of merge groups. The limit is the busiest uplink's time.

| Traffic | Limit | Turns | Strict | Rack first | Rack cap |
| --- | --- | --- | --- | --- | --- |
| Even | 17.5 | 19.3, 19.8 | 19.5, 19.9 | 19.1, **19.6** | |
| Uneven | 18.9 | 14.1, 21.7 | 20.4, 21.2 | 19.4, **20.3** | |
| Uneven, 8 times the window | 14.2 | 10.5, 15.6 | 14.8, **15.3** | 14.0, 15.4 | |
| Even, holders | 17.5 | 18.4, 19.7 | 19.2, 19.5 | 18.7, **19.3** | |
| Uneven, holders | 14.2 | 10.0, 15.8 | 14.8, 15.3 | 14.1, **15.2** | 14.7, 15.7 |
| Uneven, holders, 8 times the window | 14.2 | 10.0, 15.1 | 13.9, 15.5 | 13.4, **15.0** | |
| One rack has 1.3 times the input | 17.1 | 14.9, 19.2 | 18.0, 19.2 | 15.0, **18.7** | |
| Two links at 0.8 times their share of the uplink | | 16.7, **22.2** | 15.9, 24.5 | 18.4, 24.9 | |

*Strict* ends most evenly, but mostly by delaying the first. While the senders that are behind share a rack, they take all windows and the other uplinks
idle. *Rack first* was kept. Its loss with slow links did not repeat below.

I expected receivers to have too little choice with holders, where each sees about one sender of each rack. But a sender needs all of its holders, so the one
that ranks it last limits it. These options for the sender were therefore not built:

| Option | Risk |
| --- | --- |
| Pause a sender that is ahead of its rack | All would wait for one that is paused or has a slow disk, on an idle uplink |
| Pace each sender at its part of the uplink's rate | It depends on the calibration, and on how many of the bytes cross racks |
| Announce fewer pages while ahead | It needs the progress of peers from which a sender may hear nothing |

The finished code also ranks the earliest step first. Otherwise a sender that has just begun step k + 1, and so has many remaining bytes, would
overtake those for which all merges wait.

## The finished code

Turns and the finished code ran alternately, on new seeds. The utilization is the busiest uplink's limit divided by the time of the last sender. It
counts only pages, and includes the round's start and end. Uneven runs have `--input-spread 0.3 --source-factor 1.5`.

| Traffic | Last sender, s: turns | Now | From the 90% to the last: turns | Now | Utilization: turns | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Uneven | 22.3, 21.6, 22.5 | 21.4, 20.4, 20.8 | 0.9, 0.9, 1.5 | 0.5, 0.5, 0.9 | 0.88, 0.86, 0.82 | 0.91, 0.92, 0.88 |
| Uneven, holders (`--slice-mb 4`) | 22.1, 22.8, 22.1 | 20.7, 21.2, 20.5 | 0.8, 1.4, 1.6 | 0.3, 0.1, 0.2 | 0.90, 0.86, 0.85 | 0.95, 0.93, 0.92 |
| Even | 20.7, 21.0, 20.0 | 20.3, 20.1, 19.6 | 0.2, 0.2, 0.0 | 0.2, 0.1, 0.2 | 0.85, 0.84, 0.88 | 0.86, 0.87, 0.90 |
| `--slow-links 2 --input-mb 30` | 24.3, 24.3 | 24.7, 23.5 | 0.3, 0.4 | 0.4, 0.4 | 0.54, 0.54 | 0.53, 0.56 |
| `--lossy-links 8` | 24.1, 24.0 | 24.5, 23.0 | 1.1, 0.9 | 1.1, 0.3 | 0.73, 0.73 | 0.71, 0.76 |

The uneven run at 0.88 was limited by a source, and ended 3% after that limit. **Even traffic, which fills all 16 directions at once, stays at or below 0.90.**
The order of grants does not help against slow or lossy links.

Whole sorts ran with the command below, and their status was sampled every second. All were verified. The repair places its files differently in each
run, so the inputs differ even for one seed.

```sh
sudo bench/night_benchmark.py --nodes 32 --input-mb 70 --memory-mb 160 --mtu 9000 --without slow-link --without slow-disk --seed 4101
```

| Seed | Build | Input over the mean | Scans end, s: first, half, 90%, last | First pass | Sort |
| --- | --- | --- | --- | --- | --- |
| 4101 | 0.5.0 | 0.73 to 1.70 | 32, 42, 64, 66 | 61.8 | 113.9 |
| 4101 | Now | 0.48 to 1.94 | 41, 43, 51, 54 | 51.1 | 103.0 |
| 4102 | 0.5.0 | 0.97 to 1.94 | 35, 41, 43, 56 | 53.0 | 103.2 |
| 4102 | Now | 0.73 to 1.94 | 40, 43, 45, 50 | 47.2 | 96.6 |
| 4101 | Now, with the busiest disk first (not kept) | 0.97 to 1.94 | 40, 43, 44, 49 | 47.2 | 97.5 |

## What is left

- On [400 machines](grouped-nights-on-400-machines.md#the-fourth-night-100-tb-of-compressed-transactions), 80% of the senders stayed within 4% of each other. No run there has isolated the order of grants.
- The remaining tail belongs to workers with nearly twice the input, whose disks need over 40 s, and probably to those with a repaired file on one disk. For the latter
  I tried counting the busiest disk's bytes for every disk, and partitioning that disk's chunks first. Its one run, the last row,
  was no faster than the row above it.
- Parity and output cross the uplinks by RPC, without grants, so none of this evens out the merge.
