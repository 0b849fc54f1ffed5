# `unexport --older-than` deleted a new export

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** After one export under a clock that was 30 days ahead, `--older-than 7d` deleted an export of the same minute.

**Cause.** The job took the next attempt number, which never decreases, for the current time.

**Fix.** It uses the clock. An age of 0 still selects every export.

**Cost.** Exports whose numbers are ahead of the clock begin to age only when it has reached them.

**Test.** `test_new_export_is_not_old_after_a_clock_correction` in test_export_checks.py.
