# One worker that could not create threads failed every sort

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With a limit on one of six workers, a sort of protected data failed at once with "Resource temporarily unavailable".

**Cause.** A task reported any exception that is not an `Error` as permanent.

**Fix.** A failure to create a thread, to allocate or to map memory is transient, so the job goes on without that worker. A
call queue without any thread fails the call. Elsewhere such a failure can still end the worker, which jobs tolerate as a crash.

**Cost.** A job that meets the limit on all workers fails only after its retries.

**Test.** `test_job_survives_a_worker_that_cannot_create_threads`. Its cases `sort` and `generate` fail on 0.4.1.
