# A sort behind a queued writer of its input is validated with the default key

**Found by.** An independent tester of the queue's fixes, which is a model.

**Symptom.** Behind a queued `sort day day --replace --key 20:8`, a valid `sort day aligned --partition-like accounts` exits with 2.

**Cause.** `validate_pending_request` uses an unsorted dataset for the pending input, and compares the default key.

**Fix.** Open; none was tried.

**Test.** An expected failure in `test_submission_errors.py`.
