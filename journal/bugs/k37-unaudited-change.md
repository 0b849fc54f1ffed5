# K37: A crash loses the audit event of a change

**Found by.** It was known from the journal and the manual.

**Symptom.** A leader that was killed during a commit had logged nothing of the request. A submission that was denied by
role was logged without its datasets.

**Cause.** The only event followed the commit, and the body was parsed after the role had been checked.

**Fix.** An `audit_attempt` event precedes each change. The body's fields are added before the authorization.

**Cost.** One more log line for each change.

**Test.** `test_audit_log.py`.
