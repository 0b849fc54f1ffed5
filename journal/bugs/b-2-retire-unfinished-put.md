# B-2: `nodes retire` ignored an unfinished `put`

**Found by.** Independent testers of histories and of the operator's tools, which are models.

**Symptom.** The command exited with 0 while an upload had files on the worker. The upload was then confirmed with those
files, and the rest of the runbook lost them.

**Cause.** `drained` depended only on published datasets, exports and tasks. An upload is none of these, nor is the
finished output of a preempted sort.

**Fix.** A worker is not drained until every job has ended that had begun to write a dataset when the drain began
(`remaining_jobs`). A put's allocations do not survive a failover, so a new leader waits for all such jobs that it
finds. The command repairs again after each of them.

The command also exited with 3 if it polled a new leader before the worker had registered. A worker that the leader
still awaits is listed as `draining`.

An independent tester of the operator's tools later found the same for a running repair, whose tasks on other workers write
to the retired one. A repair now counts until its current writing step has ended, and has listed its files
(`test_retirement_waits_for_a_repair_that_writes_to_the_worker`). Waiting for the whole job would have included a scrub.

**Cost.** A retirement also waits for an earlier job that has no file on the worker.

**Tests.** `test_retirement_waits_for_an_unfinished_put` and `test_retirement_does_not_wait_for_a_later_put` in
test_drained_state.py.
