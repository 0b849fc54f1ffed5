# A queued export undid a later export or unexport

Independent testers, which are models, found it in release 0.4.1 (parts: clients).

**Symptom.** An export that waited for a sort put the old records back after a later export of its directory had exited
with 0. An `unexport` could overtake it too.

**Cause.** Only running export jobs excluded others.

**Fix.** Jobs whose directories may overlap run in the order of submission, and the earlier inherits the priority of the
later. An independent check of this fix, by a model, found that paths can meet through a symbolic link, which only the
workers can see. They refuse to replace or remove the export of a job that was submitted later. They also refuse an export into a
directory that a later `unexport` has removed, and an `unexport` waits for exports with the same last path component. The check also found that a deadline did not preempt for the
export jobs ahead of it.

**Cost.** An export with an absolute directory also waits for earlier ones with any relative directory, and the other
way round.

**Tests.** `test_name_order.py`: `test_export_does_not_undo_a_later_export`,
`test_unexport_waits_only_for_an_earlier_export_of_its_directory`,
`test_export_does_not_undo_a_later_export_through_a_symbolic_link`; `test_queue_waits.py`:
`test_export_with_a_deadline_preempts_for_the_export_jobs_ahead_of_it`; `test_queued_job_interference.py`:
`test_export_does_not_undo_a_later_unexport_through_a_symbolic_link`.
