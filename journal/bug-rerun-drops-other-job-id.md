# A rerun under the ID of an attempt dropped the requested ID

**Found by.** An independent tester of the fix for forgotten merges, which is a model.

**Symptom.** A sort with the ID `night` succeeded as `night.2`, was forgotten, and was repeated as `night.2`. After a later merge into its
output, the same command as `night` exited with 0 and deleted the merged records. The opposite order of the IDs did too.

**Cause.** The repetition may replace its own result, but the new manifest listed only the ID that the repetition had used.

**Fix.** A repetition of the command that has written the output keeps that output's entries for its base ID and its attempts. Either ID
may still repeat the sort until another job writes the dataset.

**Test.** `test_rerun_under_one_id_of_a_sort_keeps_its_other_id` fails on the old code after a merge. The tester's script passes.

**Cost.** A manifest keeps one short entry for each attempt number that has written its name.
