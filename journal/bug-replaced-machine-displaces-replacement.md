# A replaced machine displaces its live replacement

**Found by.** An independent tester, which is a model, in the part `operator`.

**Symptom.** A dead worker was replaced, and its old machine booted again. If the replacement had taken over its DNS
name or a copy of its disks, the old machine got the name. `import` then exited with 0 with 2,000 of 3,000 records.

**Cause.** The leader took every registration with the same address or disk ID for a restart, on the assumption that two
live processes cannot share either.

**Fix.** Such a registration is refused while the live worker's connection is open and has been heard within half of
`failure_timeout`. If the live worker then sends another heartbeat, both processes run together. The refused incarnation
is stored in the worker's record, so it stays refused across reconnections and failovers for as long as the name is
live.

Records of earlier releases have no disk IDs, so a worker that is awaited under such a record may have any address.

**Failed attempt.** Refusing for as long as the connection is open made a crashed and restarted machine wait until it
was declared lost. Seven simulation tests failed.

**Cost.** A restart whose old connection is not reset waits for up to half of `failure_timeout`. A second machine still
gets the name while the first is down, or if its very first registration precedes the first one's after a failover.

**Test.** `test_replaced_machine_does_not_displace_its_replacement` in `test_worker_identity.py`.
