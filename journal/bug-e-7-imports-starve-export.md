# E-7: small imports starved `export --replace`

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** The export stayed queued at any priority while imports overlapped each other.

**Cause.** A job that a running job excluded did not keep later ones from starting.

**Fix.** Once only an exclusion keeps a job from starting, the jobs behind it that it excludes wait. Giving it that
precedence from its submission was rejected, because an export that waits for a large sort would then stop all imports.

**Cost.** An import can wait for such an export.

**Tests.** `test_queue_waits.py`: `test_imports_do_not_overtake_a_job_that_an_import_excludes`.
