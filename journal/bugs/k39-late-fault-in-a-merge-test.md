# K39: `test_merged_output_is_kept[first]` failed if its fault came late

**Found by.** A review of [flaky tests](../flaky-tests.md), which delayed the fault on purpose.

**Symptom.** The sort rightly succeeded in one round, and the test waited for a second: in 3 of 3 runs with the fault
delayed by 1.3 to 2 s, and in none of 5 with up to 1 s.

**Cause.** The test assumed that the slowed disk still had runs to read, which holds for about a second.

**Fix.** After the fault, the test measures the unread runs in the worker's open files. Below 5 MB it starts over with a
new cluster. That decision precedes any reaction of the system, and the assertions are unchanged. In the case `first`
the heavy key also begins later, so that a prompt fault meets 7.7 to 8.4 MB instead of 5.8 to 7.5 MB. The worker's
quarter of the records still ends inside that key, which covers 19% to 49% of them.

With random delays of up to 1.5 s, all 30 runs of the four slow cases passed, after 49 starts.

**Cost.** A late fault costs the test about 8 s.

## A fault that comes early

**Symptom.** The case `failed-parity` failed once in a whole run, with the event `finished_ranges_lost`. With the fault 0.03 to 0.3 s
after the start of the merge, 1 of 34 runs had that event too. The output was always right.

**Cause.** The test was wrong. A partition of which more than half would have to be rebuilt is sorted again, as
docs/fault-tolerance.md says. Stripes go to the disk with the least work, so one of three disks had up to 69% of the first 6 MB. A faulty
disk that is faster than the others gets most stripes, and gave the event in 3 of 3 runs. The slow cases with parity had the same defect, since the files of
a stalled disk are rebuilt too.

**Fix.** With parity, the test waits for 50,000 merged records, and injects the fault into the disk that has the least of that worker's
output. The cases with a failed or hung disk now also start over if less than 5 MB of runs are unread; they had about 1.5 s for their fault.
The assertions are unchanged.
