# A command exited with 3 although it had taken effect

**Found by.** An independent tester of the clients, which is a model.

**Symptom.** The response to an `rm` or a submission was lost, and the token was revoked before the retry. The exit code
was 3, which promises that nothing has changed.

**Cause.** The client reported the denial of the retry as the outcome of both attempts.

**Fix.** If an earlier attempt of a change got no answer from a leader, a refusal of the token gives exit code 5.

**Cost.** A client with a revoked token also gets 5 if its first attempt meets a failover.

**Tests.** `test_denied_retry_after_a_lost_response_has_an_unknown_outcome` fails without the fix.
