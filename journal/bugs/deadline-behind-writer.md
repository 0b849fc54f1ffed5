# A deadline did not preempt while its job waited for a name

An independent tester, which is a model, noted it as a lead in release 0.4.1.

**Symptom.** An urgent sort of a history waited for a queued merge, and that waited for a sort of low priority.

**Cause.** The merge inherited the priority, but only a job that could start preempted.

**Fix.** A job that would be late preempts for the first queued job that it waits for.

**Cost.** None.

**Tests.** `JobSchedulerTest.DeadlinePreemptsForTheWriterOfItsInput`.
