# A dry run ignores a token's write prefix and priority

**Found by.** An independent tester, which is a model, as a lead.

**Symptom.** `sort --dry-run` succeeded for a sort that the token could not submit.

**Cause.** Planning is open to monitors, so it checked only the inputs.

**Fix.** A writer's plan gets all checks of a submission.

**Cost.** None.

**Test.** `test_dry_run_is_refused_like_its_sort` in `test_untrusted_input.py`.
