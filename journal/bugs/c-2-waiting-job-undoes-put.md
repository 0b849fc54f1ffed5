# C-2: a waiting job overwrote a later put

Independent testers, which are models, found it in release 0.4.1 (parts: jobs, history).

**Symptom.** Of two queued sorts into one name, a later put refused only the first. The second replaced the put's
records.

**Cause.** When its wait ended, a job adopted whichever generation the name had.

**Fix.** The rule of [C-1](c-1-put-undoes-later-jobs.md): the end of a wait binds nothing. That also keeps a waiting
merge from undoing a later `rm`.

**Cost.** None beyond that of C-1.

**Tests.** `test_name_order.py`: `test_waiting_job_does_not_undo_a_later_put`,
`test_waiting_merge_does_not_undo_a_later_removal`.
