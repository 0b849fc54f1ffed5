# Recovery when the merge still needs input

## Problem

In release 0.2.0 a member needed no input after pass 1, so a [loss in pass 2](recovery-rounds.md) cost its range and nothing
else. With rereading, every merge needs every sender until about 83% of the job. Pass 1 has also shrunk from half of the job
to a third, which changes what a restart costs.

Times below are in scans (S, the time to read the input once; 21 s on `ratio`). m is the part of a range that memory holds,
0.47, and c is the part that the merges have output. Measurements are single runs of `bench/sort_benchmark.py ratio
--nodes 16` under emulated disks and links, with a failure timeout of 10 s.

## Another holder has the input: adopt or restart

| Option | Added time | Note |
| --- | --- | --- |
| Adopters send only what the lost member still owed | A little less than the next | Needs the lost member's cut for each chunk, which died with it |
| Adopters send the files whole; receivers drop what is below their limit; a recovery round sorts the lost range | 1.2 S + adoption | Chosen from about one scan on. It is the mechanism of 0.2.0 |
| Abandon the round | Time so far + 0.25 S | Chosen before that |

The coordinator asks the cost model for both, and restarts if that gains more than a second. A restart is only the removal of
all members from the committed plan, so it needed no new state for failover. By the same comparison, a recovery round that
loses a member nearly always restarts, which saves a scan. A round with a range overflow never does, because a new sample
could give the same range again.

| Destroyed at | Decision | One machine | Separate machines | `plan --lose-node-at` |
| --- | --- | --- | --- | --- |
| Never | | 62.6 s | 63.0 s | 62.0 s |
| 10% | Restart | 84.1 s | 84.0 s | 83.8 s |
| 30% | Adoption, with the first model | | 106.3 s | 96.2 s for a restart |
| 50% | Adoption | | 103.7 s | 101.5 s |
| 70% | Adoption | 102.2 s | 102.4 s | 101.5 s |
| 95% | All sealed | | 94.1 s | 93.8 s |

**Wrong guess.** The first model spread the adopted files evenly over the peers' disks: 1.5 s. Adoption really took 4 to 5 s
in pass 2, and 7.5 s in pass 1, so the loss at 30% was adopted although a restart was faster by 10 s. All members wait for the
disk that adopts most, and adopted files withhold nothing, so they spill. The model now has both terms, and takes the busiest
disk from the actual assignment.

## No other holder: truncate

| Option | Total, in S | Note |
| --- | --- | --- |
| Release 0.2.0 | 4.2 | Measured: 94.1 and 93.9 s, for restarts at 42 and 60 s |
| Restart the round | Up to 4.95 | |
| Survivors keep their state, and the restarted worker rejoins as a sender | About 4.8 | It scans its input alone while all wait, and its range still needs a recovery round. It needs a new kind of member |
| Survivors end their output at their last complete cut; the next round sorts the rest | 3 + ln(1/m) = 3.75 if balanced | Chosen. The recovery round has to scan everything anyway, and that refills memory |

Truncation needs one flag in the plan and one bound in a result. Survivors hold no memory while the job waits for the worker.

**It is not balanced.** A member's range lies inside one unfinished range. Each survivor's rest, 1 - c, takes one member. The
lost range joins its predecessor's rest, and two members share that: 1 - c/2 each. By calculation the total is then 4.0 S at
c = 0.25, and 4.4 S just before the seal, or 4.2 S with offload. If the first member is lost, its range has no predecessor, and
one member gets all of it.

| Restart at 44 s | Seconds |
| --- | --- |
| With the first [offload](offload-by-progress.md) signal | 95.5 |
| With the second | 92.5 |

Ideas that were rejected on paper:

- *Discard the neighbours' output, to spread the lost range.* Each neighbour adds one whole range and one member, so the load
  rises to 1 - c/(k + 2).
- *Leave the lost range for a third round.* It gains only above c = 0.47, and the seal is at 0.53.
- *Let a member's range span finished ranges.* That gives the balanced 3.75 S, about 8 s less on `ratio` at the worst moment.
  The merge would have to write several partitions, each with its own tally, files and parity. It is the next step if this
  case matters.

Discarding is faster in one case. If the next round has fewer receivers than there are rests, one member would get 2 - c, which is
slower than sorting everything again. That happens when the worker does not come back as a receiver, as with input that is
rebuilt from parity. The truncated ranges are then discarded.

## A slow disk

A disk became 3x slower at the end of pass 1.

| Input replicas | Seconds | Against |
| --- | --- | --- |
| 2 | 65.6 | 1.05 x fault-free; 32 second reads were stolen |
| 1 | 86.0 | 1.11 x release 0.2.0, which took 77.4 s |

With one replica nothing can help: the disk has to read 83% of its input again, which takes 52 s, and all merges wait for it.
Offload shortens only the rest: 88.5 s (separate machines), 87.1 s and 86.0 s with its three successive triggers.

## Remaining time

Progress still counts the first pass as one half, because it must never fall and the share of second reads is not known in
advance. The remaining time no longer extrapolates it, which would have promised 2 S at the barrier instead of 2.8 S. It uses
the predicted times of the two passes, scaled by the measured rate, and adds a recovery round as soon as a member is lost.
