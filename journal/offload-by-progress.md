# Offload: which member is slow, if all merges move together?

## Problem

Release 0.2.0 offloaded a member's output if its disks' live rate estimate predicted a late finish. Estimates are noisy, so
[six guards](stragglers.md) had accumulated around them. With rereading, one of those also stopped working: a member had to
be 4% behind the median, but steps keep all merges at the same position. The state was in the leader's memory, so a failover
disabled offload for the round.

The new rule uses no rate estimate, and its result is part of the committed plan. Finding the right signal took three tries.
Figures are single runs of `bench/sort_benchmark.py ratio --nodes 16`, under emulated disks and links.

| Signal | Result |
| --- | --- |
| The merge's time less its waits for a step, per merged fraction | Wrong both ways. On `heavy-keys`, small spills made 8 of 16 healthy members offload: 68.6 s instead of about 64. A worker with all disks throttled to 15% did not offload until it had sealed, because it also waits for steps: for its own second reads |
| Busy time of the member's average disk, per merged fraction | Finds the slow worker at once: its directed test fell from 36 to 13 s. But `zipf` had 24 events, and took 70.2 s instead of 64.6. Second reads follow the steps and not the member's own output, so a member whose cuts lie a little lower seemed slower |
| Busy time so far, plus the rest of the range at the median member's rate | Chosen. No event on `zipf`, 64.3 s. The sum does not depend on where the cuts lie |

In a round that spills, all disks are busy, and the sum differs by the progress, as the old rule did.

Three conditions remain. The lag exceeds 5% of the merge and 1 s; as much work is left; and the member's disks are at least
half busy, because otherwise something else limits it. That last limit was first 70%, which by calculation a member with
one of four disks 3x slower only just reaches.

## A quota

**Wrong guess** from 0.2.0: that offload needs no quota. The writer takes the shortest queue, and one of eight peers nearly
always has a shorter one than the local disk, especially since a peer's reported backlog decays to zero between writes. The
false laggards on `heavy-keys` wrote 150 to 350 MB of their 420 MB, and their peers 550 MB.

A member may now offload a sixth of its stripes, and another sixth for each further third of the minimum lag. The lag stops
growing once the quota is large enough, so this is a proportional controller without state. A worker that is 3x slower
reaches the full quota after 13% of a healthy merge's time has been lost. A false alarm among 400 workers costs each of its 16
peers 1% of their remaining writes.

Not tried: withdrawing an offload when the lag has gone.

## A lower threshold for slow disks

With one of four disks slow and two input replicas, the offload began after about 30 of the merge's 40 s, and all merges had lost the 2.6 s of lag by then.
Halving the minimum lag for a load 15% above the median changed nothing, probably because thieves take that disk's second reads, which
lowers the load. It is now halved if the sum of the member's disk rates is that much lower.
With the more even stealing of [extents](extents.md), a disk that is slow from 10, 22 or 30 s then cost 3% to 5%, instead of 5% to 7%.
