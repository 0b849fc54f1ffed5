# K18: Each failover restarted a scrub

**Found by.** The chaos test `large_sorts`; see [the check of 0.4.0](independent-check-0.4.0.md).

**Symptom.** A scrub began again with its first dataset after each failover, and jobs queued behind it. The test was
loosened after nine failures.

**Cause.** A scrub stored no progress.

**Fix.** The job's record lists the datasets that it has checked. That alone let the current dataset start over, and the
earlier workload still failed. Each worker now also remembers, in its `ScrubLog`, the files, parity groups and partitions
that have passed in the latest scrub. Storing those in the job's record would take 800 kB for 100,000 files.

`large_sorts` has its earlier limit of 120 s, its earlier rate of failovers and its earlier slow disk again. With five
faults, seeds 0 and 1 both failed before the `ScrubLog`, and both passed once with it. The longest command took 117 s.

**Open.** Its sorts still have no priorities. With them, both seeds fail: one client submits urgent sorts of 15 to 35 s
with gaps of up to 6 s, on workers without a reserve, so other jobs wait for over 120 s. That is the documented order of
priorities, and only aging, which would delay urgent jobs, could end it. That was not tried. Jobs without a deadline also
still queue behind a scrub on such workers, as behind any job.

Urgent sorts also preempted a repair without end. A repair without `--scrub` is now preempted only once, so a second urgent
job can be late (`test_deadlines_preempt_a_repair_only_once`). With priorities, seed 0 still fails. The same limit for every
job was tried and rejected: it makes more urgent jobs late, and although seed 1 passed, seed 0 failed.

`test_new_leader_continues_the_record_check_of_a_scrub` failed in 7 of 36 runs under load, through its own fault. It derived the
start of the record check from `bytes_read` of an earlier scrub, which omits the reads that a worker serves after its last
report, and so failed over during the parity check. It now waits for the tasks of that step, and its limit is half as high.

**Cost.** Eight bytes in the job's record for each dataset, and about 50 bytes of a worker's memory for each file.

**Tests.** The three `test_new_leader_continues_*` in test_repair_progress.py. Expected failures:
`test_job_overtakes_a_scrub_without_a_memory_reserve` without a deadline, and
`test_large_sorts_with_priorities_starve_no_job`.
