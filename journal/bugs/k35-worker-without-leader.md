# K35: A worker that is cut off honours revoked tokens and ended leases

**Found by.** It was known from the journal and the manual.

**Symptom.** A worker served a named client for as long as it had no leader.

**Cause.** It learns of revocations only from a leader, and took silence for their absence.

**Fix.** It refuses the reads of named clients once it has heard no leader for `read_lease_ttl` plus `failure_timeout`.

**Cost.** A worker cannot tell its own isolation from an outage of all coordinators. After 70 s of either by default,
named clients' downloads and open files in mounts cannot read from it until a leader is back. Administrators can.

**Test.** `test_worker_without_a_leader_stops_serving_named_clients` in `test_revocation.py`.
