# A standby exited if it won an election while its credential files were being replaced

**Found by.** A lead from a model that read the code. The test below reproduced it.

**Symptom.** It logged `cannot load certificate` and never became the leader.

**Cause.** Each term creates clients of etcd, which read the certificate and the key again. A mismatch counted as a
fatal error of the configuration.

**Fix.** After its start, a coordinator logs that error, gives up the leadership and campaigns again.

**Cost.** Files that stay broken show only as `campaign_failed` in the log, and as a missing leader if no other
coordinator runs.

**Test.** `test_standby_survives_an_election_while_its_key_does_not_match_its_certificate` in
test_credential_replacement.py.
