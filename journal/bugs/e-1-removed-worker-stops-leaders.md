# E-1: `nodes remove` during a sort stopped every leader

**Found by.** Independent testers of the jobs and of the sort's core, which are models.

**Symptom.** A dead member was removed while its round was still open. The next request for parity groups threw
`std::out_of_range`, the leader stepped down, and the worker repeated the request to each successor.

**Cause.** Dozens of lookups assume that the workers in a job's plan are known. And any exception other than `Error`
discarded the whole state machine.

**Fix.** `nodes remove` is refused while a job from before the worker's loss runs; the runbook already repeats the
command until it succeeds. Any exception of a job's code other than `LeadershipLost` fails only that job. That covers
reports, ticks, resumption, predictions, status, and the building of specs and updates. A query that throws gets an
error. The changes of a success are staged under `stage_and_commit`, so the wider catch cannot store a success without
its dataset.

The first version returned the error by value, which lost its type, and with it the advice for a full disk.
`JobForecastTest` showed that.

**Cost.** `nodes remove` can be refused for as long as such a job runs. After a failover, that includes every resumed
sort.

**Tests.** `test_worker_is_removed_only_after_the_jobs_that_have_used_it` fails on 0.4.1.
`DamagedCatalogTest.ResumedSortThatThrowsALogicErrorFailsAlone` and `IncompleteChangeEndsTheTerm` cover the rest.
