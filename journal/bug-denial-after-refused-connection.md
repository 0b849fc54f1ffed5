# A denial after a refused connection exits with 5

**Found by.** An independent tester of the fixes, which is a model. No release has it.

**Symptom.** A reader's `sort` during a restart of the coordinator exits with 5 instead of 3, although no job can be running.

**Cause.** `LeaderConnection::send` sets `may_have_been_applied` for every failure, also that of `connect`.

**Fix.** Open; none was tried.

**Test.** An expected failure in `test_submission_errors.py`.
