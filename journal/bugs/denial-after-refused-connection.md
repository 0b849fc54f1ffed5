# A denial after a refused connection exits with 5

**Found by.** An independent tester of the fixes, which is a model. No release has it.

**Symptom.** A reader's `sort` during a restart of the coordinator exits with 5 instead of 3, although no job can be running.

**Cause.** `LeaderConnection::send` set `may_have_been_applied` for every failure, also that of `connect`.

**Fix.** A failure to resolve, connect or complete the TLS handshake does not count. Status 403 always gives exit code 3, because
the permissions of a token never change, so the earlier attempt was denied too.

**Cost.** None. A revoked token still gets 5 after a 503, which does not tell whether the request was applied.

**Tests.** The two `test_*_exits_with_3` in `test_submission_errors.py`.
