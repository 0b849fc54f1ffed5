# C-6: a merge ran twice, and a failover forgot the latest job

Independent testers, which are models, found it in release 0.4.1 (parts: jobs).

**Symptom.** A repeated merge with an ID of `sort-` and 16 hex digits added its feed again. After a failover, a long job
that had just finished was the first to be forgotten.

**Cause.** `contained_job_ids` omitted IDs that looked generated, although a client prints them for a repetition. A new
leader restored the history in the order of submission.

**Fix.** Every sort's ID is listed. A finished job stores its position in the order of finishing.

A later tester, which is a model, repeated a forgotten merge under its printed ID, `merge.2`, and it ran again. The list now
also has the ID of each such attempt, with the fingerprint of its command, so that other commands may still use that ID
(`test_forgotten_merge_is_refused_under_the_id_of_its_attempt`).

Another tester did the same with a merge of release 0.4.1, whose list has neither kind of ID. The header has that of the latest sort,
which now counts as listed, and is passed on to later merges (`MergeOfRelease041Test`).

A further tester, which is a model, retried a merge under the ID of a cancelled attempt, `merge.2`. It succeeded as `merge.3`, and
ran again once `merge.2` was forgotten, because only the job history had mapped that ID to `merge`. A sort now stores the numbers of
the remembered attempts of its command at its submission, and lists all their IDs
(`test_forgotten_merge_is_refused_under_the_id_of_a_cancelled_attempt`). Listing only the submitted ID would miss a client that has attached to
the job. Under such an ID, a sort that is no merge may still replace its own result, but no later merge
(`test_sort_under_the_id_of_a_cancelled_attempt_replaces_only_its_own_result`). Each listed attempt costs its ID and about 20 bytes in the manifest.

**Open.** No manifest of 0.4.1 has these IDs of earlier merges. Nothing at all shows a generated one once its job is forgotten.
That test has an expected failure.

**Failed attempt.** Refusing `ID.N` for N below 100 if `ID` is listed ended that failure, and spared IDs such as `history.20270108` of bug C-5. But it also refused a
merge of another feed under the ID `merge.2`, so `test_forgotten_merge_is_refused_under_the_id_of_its_attempt` failed. The list of 0.4.1 has no fingerprint that tells the two
commands apart, and does not say which release has added an entry.

**Cost.** A history's manifest grows by up to 24 bytes for each merge without `--job-id`.

**Tests.** `test_job_identity.py`: `test_merge_with_a_generated_id_does_not_run_twice`,
`test_new_leader_forgets_jobs_in_the_order_of_their_end`.
