# F-14: The audit log lacks a killed worker's reads, and denied connections

**Found by.** An independent tester, which is a model, in the part `guards`.

**Symptom.** A client had received 9 MB from a worker that was then killed, and no log showed a read. A worker with a
wrong token caused no audit event.

**Cause.** A worker logged a lease's total only when the lease ended. A failed handshake was an ordinary connection
error.

**Fix.** A worker also logs `serve_reads` every 10 s, and before it serves a read that doubles the total, in steps of 4
MiB to 1 GiB. Each event has the bytes since the previous one. A server audits each handshake that fails for its token
or in TLS.

**Cost.** A lease can have several events, which must be added up. A crash still loses the bytes since the last one.

**Test.** `test_reads_from_a_killed_worker_are_logged` in `test_audit_log.py`, and
`test_connection_with_a_wrong_token_is_audited` in `test_anonymous_peers.py`.
