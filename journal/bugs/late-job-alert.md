# A missed deadline fires no alert

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** A sort that ended seconds late fired no alert.

**Cause.** The only rule needed a job to be at risk for a minute.

**Fix.** `PipesortDeadlineMissed` fires for 15 minutes after a late job. It reads a new metric, because the next job
overwrites `pipesort_last_job_lateness_seconds`, possibly before a scrape.

**Cost.** Operators must load the new `alerts.yml`.

**Test.** `test_late_jobs.py`, and the case `DeadlineMissed` in `test_alerts.py`.
