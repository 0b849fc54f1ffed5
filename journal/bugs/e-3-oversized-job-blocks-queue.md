# E-3: a job that could never fit blocked the queue

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, guards).

**Symptom.** It stayed queued, with all jobs behind it, for as long as small puts arrived.

**Cause.** A job without space waited whenever any files were being deleted, without a limit.

**Fix.** A job that exceeds the total size of all disks is refused at once. Any other waits only for the deletions that
were under way when it first lacked space, for 2.5 to 60 s. The first version waited for any deletions for 60 s, so two
such jobs delayed a small sort by 121 s.

**Cost.** A job that needs the space of a slower or later deletion is refused.

**Tests.** `test_queue_waits.py`: `test_job_that_can_never_fit_is_refused_while_datasets_are_replaced`;
`JobQueueTest.JobThatLacksSpaceIsRefusedAlthoughDeletionsContinue`.
