# E-7: small imports starved `export --replace`

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** The export stayed queued at any priority while imports overlapped each other.

**Cause.** A job that a running job excluded did not keep later ones from starting.

**Fix.** While only an exclusion keeps a job from starting, it keeps its turn: the jobs behind it wait if it excludes
them, or if both need the main pool. Giving it that precedence from its submission was rejected, because an export that
waits for a large sort would then stop all imports. The first version never ended that precedence, and an independent
check showed the same delay.

**Cost.** An import or a large job can wait for such an export, and for the imports that are running.

**Tests.** `test_queue_waits.py`: `test_imports_do_not_overtake_a_job_that_an_import_excludes`,
`test_import_does_not_wait_for_an_export_that_waits_for_memory`.
