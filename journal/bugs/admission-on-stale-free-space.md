# A job is admitted on the free space from before a put

**Found by.** A developer, while running the chaos tests with full disks.

**Symptom.** A job that starts right after the upload of a `put --parity` is admitted although it does not fit. It fills the
disks, and fails with exit code 3 instead of being refused at its start. In the test, the put succeeds.

**Cause.** That put ends its reservation when the client commits, but the workers report the written bytes only with their
next heartbeat. A put with replicas keeps its reservation until the holders have confirmed their files, which reports the space.

**Open.** No fix was tried. Keeping the reservation until the encoding would count the upload twice against a job that is
queued before that encoding, which then waits for a put that waits for it. The put would need a further round trip to all
holders before it ends the reservation, with its own handling of lost workers and failovers.

**Test.** test_stale_free_space.py, an expected failure. It is not strict, because any heartbeat during the upload's last
moments hides the bug.
