# The nightly script under faults

## Problem

The chaos test checked sorts, uploads and downloads. Nothing ran the script that operators run, and most faults of release
0.2.0 lay between its steps.

## The test

`test_nightly_faults.py` takes the script from the manual and gives each night one of 25 faults. Each fault lists the exit
codes and messages that it may cause. Exit code 0 needs the exact export at once and again after the fault has ended. One more
run must then succeed, and all export directories must converge to one export without leftovers. At the end no key may be
readable in etcd's files, the logs or the metrics. A night has one fault, so that a permitted error cannot hide another's;
the chaos test's two rerun clients meet overlapping faults.

```sh
PIPESORT_NIGHT_COUNT=50 PIPESORT_CHAOS_FIRST_SEED=5 /usr/bin/python3 -m pytest -s tests/integration/test_nightly_faults.py
```

Measured on one busy 32-core machine, with two emulated disks per worker and one shared export root. 50 nights take four
minutes. Every night that did not exit with 0 succeeded on its first retry.

| Seed | Workers | Exit code 0 | 1 | 2 | 6 | Script killed |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 4 (two replicas) | 30 | 8 | 9 | 1 | 2 |
| 3 | 4 | 34 | 5 | 8 | 2 | 1 |
| 4 | 4 | 34 | 5 | 7 | 2 | 2 |
| 5, third run | 5 (parity) | 29 | 6 | 11 | 2 | 2 |
| 6 | 5 | 32 | 8 | 7 | 0 | 3 |
| 7, second run | 5 | 32 | 7 | 8 | 1 | 2 |

## What failed

| Run | Cause | Change |
| --- | --- | --- |
| Seeds 0 and 1, before request limits existed | The absurd `put` request hung the coordinator, as in 0.2.0 | The limits |
| Seed 5, night 8 | A worker was killed between creating its export directory and writing `_INCOMPLETE`. The cleanup touched only directories with a marker, so this one stayed | The cleanup takes any directory without foreign files |
| Seed 7, night 19 | The disk was unmounted within milliseconds of the commit, with exported files on it. An export is one plain copy, so the test was wrong | It reads after the disk has returned. A directed test covers an export without the disk |
| Seed 5, night 34 | An etcd write timed out under load, and the leader stepped down. The test's own HTTP call did not repeat its request after 503 | It does now |

## Wrong guesses

- The first 50 nights passed, but proved less than they seemed to: faults came within 0.6 s of a step's start, while the sort took
  1.3 s and the export 0.9 s. No fault reached a commit or a marker. Delays now cover each step.
- After seed 7 we suspected that an export could write below the mount point of a disk whose loss the worker had not noticed yet,
  and added a check. The test for it passed without the check, because a worker looks at its disk markers before every report,
  and so between any two steps. We removed the check.
