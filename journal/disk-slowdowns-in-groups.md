# Disk slowdowns in a round of merge groups

## The problem

A round of merge groups divides its work by the disks' rates at its start. Offloading, the direct sort's cure for a later slowdown, is off there. So a worker
whose disks slowed down set the pace of its group until the round ended.

## The decision

A round of groups is cheap to end, so the cure is another round. The coordinator compares each member's present rate with the one that it planned for, and ends
the round if that delays it by more than two changes of rounds. The next round is planned for the new rates. Because the comparison is with the *planned* rate, a
disk that stays slow never triggers again, and no limit on such rounds is needed. A member with under an eighth of the median rate leaves instead, because its
share of the parity and its queued writes would still delay the job.

Enabling offloading was the alternative. It was not tried: on 400 machines it had moved work for noise, and had made one worker's link the bottleneck.

## Measurements

16 workers with 3.9 times their memory (`bench/scenario_benchmark.py --input-mb 117 --memory-mb 90`), `--exchange grouped`, emulated disks, an `-O1` build on a
loaded machine. Single runs, all verified. A healthy sort takes 99 s, and one with a machine destroyed at 60 s takes 136 s.

| All disks of one worker become slower | Before, s | After, s |
| --- | --- | --- |
| 10 times, at 20 s, in the distribution | 256 | 145 |
| 3 times, at 20 s | Not run | 138 |
| 10 times, at 60 s, in the merge | 152 | 128 |
| 100 times, at 60 s | Not run | 132 |

## Failures and wrong guesses

- **Severity was first judged against the planned rate too.** The measured rate takes seconds to fall, so a worker that had become 35 times slower ended the round while it
  seemed 3.5 times slower. The next round planned for its true rate, and then nothing counted as a slowdown. Severity is now relative to the median member.
- **The round still waited 50 s for the member that had left.** Its neighbour in the ring synced a Q file on it. The accumulators now drop the files on such a member. That
  took the last row from 181 to 132 s.
- **A truncated member merges all that it has received.** If a sort fits in memory, that can be its whole range, and ending the round gains nothing. Such sorts are direct
  unless groups are forced.

## What is left

After a move of ranges, the merge took 75 s instead of 53, with three times the seeks. A member merges its keys in ascending order, so those that get buckets before their
own range run some steps behind the others, and a moved bucket is a small part of each segment. A segment is then read in several parts. By calculation that costs at most
10 s at 100 TB, where a segment has over 100 MB, but that is not measured.
