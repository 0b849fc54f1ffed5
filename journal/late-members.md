# Slow, late and returning members

## The problem

The nights on 400 machines lost hundreds of seconds to a few workers, and merge groups had not run on an ordinary night at all. The first local nights
(`bench/night_benchmark.py --nodes 32 --input-mb 55 --memory-mb 90 --exchange grouped`) took 149 s in one group and 184 s in 8 racks, against 102 s in one group without the
slow parts. The breakdowns named these causes, in order:

1. The slow link's input was rebuilt as if its worker were dead. In 8 racks, its range also stayed in its group, whose other three members then merged 27 s longer.
2. The disk that turned slow cost its worker's buckets, and 12 to 26 s for their distribution.
3. The disk that was slow from the start delayed the sample by 4 s.

A test with pauses, as on overcommitted virtual machines, then showed that noise moved much work.

## Measurements

Emulated disks and links, `-O1` builds, and a load average of 50 to 600 on 32 cores. Every figure is one run, and every output was verified. Builds were not
alternated. "0.5.0" marks a figure from [that release's measurements](time-breakdown-0.5.0.md) or their scenarios.

| Change | Case | Before, s | After, s |
| --- | --- | --- | --- |
| A direct round drops a member whose disks are all very slow | 16 workers, `slow-node:factor=100@33` | 512, 708 (0.5.0) | 122; 125 if it is destroyed instead |
| | `--input-mb 117 --memory-mb 90`, `factor=10@50` | 199, 201 (0.5.0) | 158; 160 if it is destroyed instead |
| A round ends for a worker that returns | 16 workers, direct, a pause of 15 s | 125 (0.5.0) | 110 |
| A round ends for workers that join | Four join twelve at 10 s, direct | 92 (0.5.0) | 87 |
| Mean disk rates, and no rate from one paused request | 32 workers that are paused for a tenth of the time, every eighth one for a third | 147 | 119; 102 without pauses |
| Rebalancing for a mild slowdown | 8 workers, `--input-mb 60 --memory-mb 76 --disk-mb 0.3`, `slow-node:factor=1.45@12` | 352 | 343; 234 are predicted without the fault |
| New groups after an early removal, and a slow sender | The night in 8 racks | 184 | 158 |
| A slow sender, and mean disk rates | The night in one group | 149 | 135 |

The last two rows have two changes each, which were not measured apart. In both, the slow worker sent one of its four files. By calculation, its sending saves 4 s
on 400 machines for a link at a tenth, and up to 18 s for a processor at half of the needed speed.

The nights remain far above the healthy sort plus the missing capacity, which is about 108 s in one group. Of the 33 s over the healthy sort, the sample and the detection of the link take about
5, the rebuilding 16, and the slow disk's buckets 10. The first and the last hardly grow with the input, and the rebuilding falls with the number of workers.

## Decisions

**A slow worker only sends.** Keeping it as a holder with a smaller weight was the alternative. But it would still accumulate a full share of parity, which no weight reduces, and a
fiftieth of one group is worth little. Rebuilding its input costs 14 reads and 14 transfers through the uplinks for each byte, so that is the part worth saving. It sends whole files,
which needs no change in the worker. Grants go to the sender with the most left, so a slow sender, which has little, asks to be served first.

**Tails are cut by progress, not by cause.** The last workers of the real nights had idle disks and links, and a third rule for a third cause would not have been the last. A
lone late merger holds up nobody until the end, so waiting for the end loses nothing, and its whole group then shares the rest. That needed a way to stop a merge where it is: a
truncated member used to merge all that it had received. No run here had such a tail, because the other rules acted first. The simulation covers the rule, but its gain is not measured.

**A slow disk must be busy, and cost absolute time.** On 250 workers with tmpfs and few cores, 101 members had left one sort because their disks had "1% of the median rate". Those
were single requests whose threads had waited for a core. 64 workers on one core did not reproduce that.

**Offloading needs disks that are 90% busy, and stops where the link would limit.** Rates spread over 15% give a fifth of 400 members over 4% more disk time than the median, which
would explain about 80 of the real nights' 90 events. Their disks were 73 to 80% busy behind full uplinks, so no offload could help. Only unit tests cover this change.

**Merge groups allow eight removals instead of two, after half of the evidence.** A wrong removal costs no scan there. The needed link rate of a merge round was also capped by the
uplinks, although half of its traffic stays in the rack, so a link at a quarter would not have been blamed. Both follow from calculation.

## Failures and wrong guesses

- **The higher of two requests did not protect against a pause.** The code fell back to the disk's estimate whenever that was lower, to notice overdue requests, and the estimate is
  nearly the last request. Six of 31 members then got 55 to 82% of an equal range. Nothing corrects a rate that is too low, whereas a later check finds one that is too high.
- **Direct sorts without parity also dropped very slow members at first.** Two tests of offloading failed, and rightly so: such a member can pass on all of its output.
- **Rebalancing for a mild slowdown gains little on small clusters.** The member still reads its own input, and in the run above most of the second round's segments went to two of each holder's four
  disks, which were 68% busy on average. That cause is not found. Segments go to the disks with the fewest reads left, which may be wrong while grants limit the reads.
- **That run also cut a tail of 3 s, at a cost of about 7.** A stripe took longer there than the one second that the rule allows for unreported progress.
- **Links of 500 kB/s from the start of a cluster show no wait for grants, and that is right.** The calibration knows that rate, so the links are 100% busy and nothing is idle. Only a link
  that is slower than calibrated leaves idle time to explain.

## What is left

- A lost range is still shared only within its group. That costs 2% of the merge with 50 members, and a third with four.
- Moved ranges still cost reads: 64 s instead of 53 for the merge of 16 workers, after one had given up half of its range. A member that keeps the stored steps gains nothing from fewer
  buckets, so only the first choice of the ranges balances for free.
- A link or processor with more than two thirds of the needed rate still paces its group.
- With all of these changes, a night of 64 workers in 8 racks (`--seed 2`) took 146 s, against 92 predicted for a healthy one. One group ended 24 s late, because it waited for the buckets on the
  disk that had slowed down, which its holder priced below their replacement. That price falls with the size of the group, but no night with groups of 50 and racks has run.
