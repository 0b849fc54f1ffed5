# One worker that could not create threads failed every sort

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With a limit on one of six workers, a sort of protected data failed at once with "Resource temporarily unavailable".

**Cause.** A task reported any exception that is not an `Error` as permanent.

**Fix.** A failure to create a thread, to allocate or to map memory is transient, so the job goes on without that worker. A
call queue without any thread fails the call. Elsewhere such a failure can still end the worker, which jobs tolerate as a crash.

**Cost.** A job that meets the limit on all workers fails only after its retries.

**Test.** `test_job_survives_a_worker_that_cannot_create_threads`. Its cases `sort` and `generate` fail on 0.4.1.

## A holder that could not confirm its files failed the commit

**Found by.** CI on a loaded machine, in the case `put` of the test above.

**Symptom.** The commit of a put failed after 8 attempts within 50 ms, each with "Resource temporarily unavailable" from
the same worker, although every file had a second replica.

**Cause.** An upload needs no new thread while earlier ones are idle, so the worker stored its files. The confirmation is
a task, which needs one. `PreCommit` replaced only the replicas of holders that were down or had reported them as bad, so
it asked the same holder each time. Sort, generate and import commit through the same code.

**Fix.** After a holder's third failed confirmation, `PreCommit` removes its replicas and restores them on other workers.
If that would lose a file, a job that can write the file again evicts the holder. A put with parity then uses its second
replicas. The first attempt lacked the eviction, and still failed a put with parity, whose files had no parity yet.

**Cost.** A holder that would have answered a fourth attempt has its files copied needlessly.

**Not covered.** The job still fails if such a holder has the only copy of a file that the job cannot write again, or an
imported replica. So does a put with parity of more than 64 GiB, whose check of the file sizes has its own retries.

**Test.** `PreCommitTest.ReplacesLiveHolderWhoseConfirmationsKeepFailing` and
`PreCommitTest.EvictsTheOnlyHolderOfAFileIfItCannotConfirmIt` are deterministic.
`test_put_survives_a_worker_that_cannot_create_threads_after_the_upload` failed in 6 of 8 runs without the fix. The limit
can also end the worker, which jobs already tolerated.

**Open.** An independent tester of the fixes, which is a model, found this; no fix was tried.
If `send_unit` throws, `~ParitySender` waits for ever for units that `send_units` has counted but never sent. And if a put
needs every failure domain, its commit copies the files to the failing holder again.
Expected failure: `test_sort_with_parity_survives_a_brief_thread_limit` and
`test_put_on_two_workers_survives_a_holder_without_threads` in test_open_fault_limits.py.
