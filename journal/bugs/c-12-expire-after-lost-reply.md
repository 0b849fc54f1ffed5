# C-12: `expire` reported no removal after a lost reply

Independent testers, which are models, found it in release 0.4.1 (parts: history).

**Symptom.** The client sent its request again, and printed the empty result of the repetition.

**Cause.** The request had no identity.

**Fix.** `expire` and `rm` send a random request ID. `RemovalLog` stores the result in the same transaction as the
removal, so a new leader has it too.

**Cost.** Up to 1,000 small catalog entries.

**Tests.** `test_exit_codes.py`: `test_removal_reports_its_result_after_a_lost_response_and_a_failover`.
