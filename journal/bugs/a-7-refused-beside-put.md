# A-7: A sort was refused during an upload instead of queued

**Found by.** An independent tester of jobs, which is a model.

**Symptom.** A sort that would fit after a running `put` had ended was refused with exit code 3.

**Cause.** A job waited for reserved space only if some job had a memory budget. A `put` has a reservation, but no
budget.

**Fix.** A job waits whenever it would fit without the reservations of others. While no job has a budget, it does not
block the jobs behind it, because an upload may never end, and a preempted sort needs a budget to end.

**Cost.** None.

**Tests.** `test_sort_waits_for_the_reservation_of_an_upload` in test_sort_reservations.py, which fails on 0.4.1.
