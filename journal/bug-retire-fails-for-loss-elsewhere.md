# `nodes retire` fails for a loss on another worker

**Found by.** An independent tester, which is a model, while checking the fixes of repair and retirement.

**Symptom.** The command exits with 1 although the worker becomes empty, if one of its datasets has lost a file
elsewhere. A repetition exits with 0.

**Cause.** It reports the outcome of its repair, which covers whole datasets.

**Fix.** None; the bug is open. Ignoring the failure if `remaining_datasets` is empty did not work, because that list
includes copies that only await their deletion. The API would have to tell these apart.

**Test.** `test_retirement_succeeds_although_another_worker_has_lost_a_file` in test_drained_state.py is an expected
failure.
