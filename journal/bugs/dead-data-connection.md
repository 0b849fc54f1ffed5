# One dead connection hung a sort for 10 minutes

**Found by.** An independent tester of the core, which is a model.

**Symptom.** All packets of one TCP connection with replicas, parity or reads were dropped, while the others worked. The sort
stayed in `sync` without an event, and failed at `no_progress_timeout`. `put` and `get` hung too. 0.4.1 has the same bug.

**Cause.** `PeerClient` probes a silent peer over the connection for small calls, but records use two others. The probes
were answered, so only the call's timeout of 10 minutes ended it.

**Fix.** While calls are pending, their session asks `TCP_INFO` for the age of the peer's latest packet. If retransmissions
or keepalives have gone unanswered for ten times `failure_timeout`, it closes the connection, and the calls fail as after a reset.

A probe on the connection itself would queue behind a payload that a busy peer does not read yet, which may last minutes.
`TCP_USER_TIMEOUT` also ends a connection whose window stays closed for that long.

**Cost.** A connection that delivers no packet for 100 s is given up, although it might have recovered.

**Not covered.** If the peer's window was closed, Linux before 6.15 can take four minutes for the two probes that the check
needs. Without TLS, a changed `header_size` still makes the receiver wait for bytes that never come. Only connections over
loopback lack TLS. With one such byte, a `get` had not ended after 15 times `failure_timeout`, while a changed payload only cost a
retry. The prefix would need a checksum of its own, which was not tried. `test_get_outlasts_a_changed_byte_without_tls[header_size]`
is the expected failure.

**Test.** `test_job_outlasts_a_dead_connection_that_carries_records`, for both directions. Both hung without the fix.

**Only large packets.** An independent tester of this fix, which is a model, dropped only the large packets of a download, as an MTU
black hole does. `get` had not ended after 230 s, also before the fix, while uploads recovered. The reader has nothing
unacknowledged, and its small keepalives are answered. To the reader, such a peer looks like one with a slow disk, so the worker has to act.
At each heartbeat it asks `TCP_INFO` for the retransmissions of each caller's connection, and resets one that has made no progress for ten
times `failure_timeout`. An ordinary close would queue its FIN behind the lost segment. The test is
`test_read_outlasts_a_connection_that_loses_only_large_packets`.
