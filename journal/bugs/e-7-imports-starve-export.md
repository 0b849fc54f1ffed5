# E-7: small imports starved `export --replace`

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** The export stayed queued at any priority while imports overlapped each other.

**Cause.** A job that a running job excluded did not keep later ones from starting.

**Fix.** While only an exclusion keeps a job from starting, it keeps its turn: the jobs behind it wait if it excludes
them. Giving it that precedence from its submission was rejected, because an export that
waits for a large sort would then stop all imports. The first version never ended that precedence, and an independent
check showed the same delay.

The second version also reserved the main pool for the export. An independent tester, which is a model, showed that one
hung import root then stopped unrelated sorts, and that a sort behind the export could not preempt an import. That
reservation was removed.

In the third version, new imports started while a later job had the main pool, so large jobs and imports that kept
overlapping still starved the export. It now also keeps its turn while the pool's holder was submitted after it, and has
no higher priority. Only finitely many jobs were submitted before it, so its wait ends.

**Cost.** An import can wait for such an export, for the imports that are running, and for a large job that has
overtaken the export. After a sort has preempted the import, an earlier export of the same priority runs first.
On disks of 1 MB/s, the sort then missed a deadline of 10 s.

**Tests.** `test_queue_waits.py`: `test_imports_do_not_overtake_a_job_that_an_import_excludes`,
`test_import_does_not_wait_for_an_export_that_waits_for_memory`. `test_queued_job_interference.py`:
`test_sort_runs_while_an_export_waits_for_a_hung_import`,
`test_sort_preempts_an_import_that_excludes_an_earlier_export`,
`test_import_does_not_overtake_an_export_after_a_large_job_has`.
