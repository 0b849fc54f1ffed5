# K18: Each failover restarted a scrub

**Found by.** The chaos test `large_sorts`; see [the check of 0.4.0](independent-check-0.4.0.md).

**Symptom.** A scrub began again with its first dataset after each failover, and jobs queued behind it. The test was
loosened after nine failures.

**Cause.** A scrub stored no progress.

**Fix.** The job's record lists the datasets that it has checked.

This is a partial fix. The current dataset still starts over, workers without a memory reserve still run one job at a
time, and a higher priority still starves a lower one. The earlier workload of `large_sorts` was therefore not restored.

That workload was run once with the fix, with corrupt replicas as its first fault. The scrub succeeded after 132 s, in
spite of five failovers, two preemptions and one interruption. It, a load and two merges exceeded the limit of 120 s.

**Cost.** Eight bytes in the job's record for each dataset.

**Tests.** `test_new_leader_continues_a_scrub_after_its_finished_datasets` in test_repair_progress.py.
`test_new_leader_continues_a_scrub_inside_a_dataset` is an expected failure.
