# K18: Each failover restarted a scrub

**Found by.** The chaos test `large_sorts`; see [the check of 0.4.0](../independent-check-0.4.0.md).

**Symptom.** A scrub began again with its first dataset after each failover, and jobs queued behind it. The test was
loosened after nine failures.

**Cause.** A scrub stored no progress.

**Fix.** The job's record lists the datasets that it has checked. That alone let the current dataset start over, and the
earlier workload still failed. Each worker now also remembers, in its `ScrubLog`, the files, parity groups and partitions
that have passed in the latest scrub. Storing those in the job's record would take 800 kB for 100,000 files.

`large_sorts` has its earlier limit of 120 s, its earlier rate of failovers and its earlier slow disk again. With five
faults, seeds 0 and 1 both failed before the `ScrubLog`, and both passed once with it. The longest command took 117 s.

**Open.** Its sorts still have no priorities. With them, seed 0 fails, and seed 1 has both failed and passed. One client submits
urgent sorts of 15 to 35 s with gaps of up to 6 s, on workers without a reserve. A scrub gets only those gaps, and took 150 s with
five preemptions. Jobs without a deadline queue behind it on such workers, as behind any job.

**Failed attempt.** With aging, which gave the highest priority to every job that was older than 30 s, both seeds passed once. It
was discarded, because no deadline could then preempt a sort or a scrub that has run for 30 s, which breaks the promised order of
priorities. Any threshold that meets the limit of 120 s does so too.

**Second failed attempt.** In a later run of seed 0, a scrub over a slow disk took 143 s, and three small jobs waited behind it. Sorts of a higher priority held the
main pool for over 80 s of that. Two had a near deadline, and preempted it. Two others got the pool at a failover, after which the scrub queues again. So a scrub that was running
at a failover was put first. Seed 0 still failed: the scrub took 94 s, but the sort that had waited for it then overtook three loads, which exceeded 120 s. Seed 1 passed
with and without the change. It was discarded. The promised order of priorities lets this workload delay a job of priority 0 for any time.

**Not tried.** A scrub could yield to queued jobs of its own priority. That would delay the scrub itself, which exceeds the
limit already.

**Cost.** Eight bytes in the job's record for each dataset, and about 50 bytes of a worker's memory for each file.

**Tests.** The three `test_new_leader_continues_*` in test_repair_progress.py. Expected failures:
`test_job_overtakes_a_scrub_without_a_memory_reserve` without a deadline.
`test_history_is_exact_while_urgent_sorts_delay_other_jobs` has the priorities, and excuses only late jobs.
