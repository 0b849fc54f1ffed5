# A rerun under the ID of an attempt dropped the requested ID

**Found by.** An independent tester of the fix for forgotten merges, which is a model.

**Symptom.** A sort with the ID `night` succeeded as `night.2`, was forgotten, and was repeated as `night.2`. After a later merge into its
output, the same command as `night` exited with 0 and deleted the merged records. The opposite order of the IDs did too.

**Cause.** The repetition may replace its own result, but the new manifest listed only the ID that the repetition had used.

**Fix.** A repetition of the command that has written the output keeps that output's entries for its base ID and its attempts. Either ID
may still repeat the sort until another job writes the dataset.

**Failed attempt.** The first version compared the spelling of the IDs. A tester of it, which is a model, showed that `daily.20270109` then inherited
the unrelated ID `daily`, which refused a later merge, and that `night.2` still dropped `night.3`. Only the stored entries of attempts count now. The second version took all entries of the command, so
another tester could undo a merge with an unrelated job whose attempts the output had inherited from its input. The entries must now have the writer's base ID.

**Open.** No manifest lists an attempt that was cancelled after the last success. Once forgotten, its ID cannot be told from `daily.20270109`.
`test_rerun_under_a_later_cancelled_attempt_keeps_the_requested_id` is an expected failure.

**Test.** `test_rerun_under_one_id_of_a_sort_keeps_its_other_id` fails on the old code after a merge, and
`test_output_does_not_inherit_an_id_that_only_resembles_an_attempt` with the first version, and
`test_unrelated_retried_jobs_of_one_command_are_no_repetitions` with the second.

**Cost.** A manifest keeps one short entry for each attempt number that has written its name.
