# Spilled runs on a slow disk

This entry is a diagnosis. No code was changed.

## The problem

On `standin`, a disk that became ten times slower during the merge raised the time from 116.6 s to 208.2 s, which is 1.79 times as long.
The worker abandons its range, and another round sorts it again; see [reading-around-slow-disks](reading-around-slow-disks.md).

## Where the time goes

```sh
bench/sort_benchmark.py standin --nodes 6 --input-mb 800 --memory-mb 135 --distribution heavy-keys \
  --parity --input-parity --fault slow-disk:factor=10@24
```

One verified run of 63dadce, with emulated disks and links on a busy machine with 32 cores, took 87.5 s. No healthy run was made.
The predicted healthy time is 49.4 s, so the ratio is 1.77, and this small configuration reproduces the problem.

| Part | Measured, s | Calculated from the disk rates, s |
| --- | --- | --- |
| The first round | 50.5 | 49.4 (the prediction) |
| The recovery round's sample | 1.6 | |
| Its scan | 14.9 | 10.4 |
| Its merge and sync | 6.1 | 2.6 |
| Encoding parity again before the commit | 14.4 | 0 |
| Total | 87.5 | 62.4 |

The calculation divides 4.8 GB of input, and 1.2 GB for one range with its parity, by the 462 MB/s of all disks. It ignores seeks and
second reads. So sorting the range again after the round costs at least about 1.26 times the healthy time.

- **Detection is not on the critical path.** The range was abandoned 5.1 s after the fault, and the other members merged for 21 s more.
- **Encoding is the largest avoidable part.** It covered 2.08 GB, or 43% of the output. The probable cause is that the units which the
  worker had already written become erasures in their rows. Parity files on the slow disk may contribute; the two were not separated.
  The output was still published with `parity_reduced`, and the repair took 12.2 s more.
- **Abandoning was the better choice, but by less than the detector assumes.** The disk held 144 MB of runs, so waiting would have ended at
  about 101 s. `SlowRunDetector` estimates another round at 13 s here, and it cost 37 s. With a later or milder fault it can therefore
  abandon a range when waiting is faster.

## A design that was not built

A slow disk still answers, so the merge could end after its current slice and keep its output as a truncated range. `RunMerger` already
stores the bound of the last slice, and the coordinator already continues truncated ranges. No unit would become an erasure, and the next
round would sort less. If that removes all encoding, this run would take about 73 s, or 1.48 times the healthy time.
Under `--unique`, the cut must keep the guarantee about bounds inside a key; see [one-recovery-rule](one-recovery-rule.md).
