# A leader whose log blocked stopped the cluster

**Found by.** An independent tester of the core, which is a model. 0.4.1 has it too.

**Symptom.** The reader of a leader's stderr was paused. Once the pipe was full, every submission exited with 5, and the standby never
led. A worker in that state stayed `up`, and its sort failed after `no_progress_timeout`.

**Cause.** A thread that logs can hold the leader's mutex or a worker's task. The lease and the heartbeats were renewed by other threads,
which proved only their own progress.

**Fix.** Those threads first wait for the writes to the log, so the process looks paused. An asynchronous log was not tried, because it
would have to drop audit events. With only that change, the blocked leader still answered `/readyz` with 200, so `is_leader` now also checks the lease.

**Test.** Both tests of `test_blocked_logs.py` fail on the old code. The tester's script passes for both roles, after a delay of 10 s.

**Cost.** One uncontended lock and an empty flush for each heartbeat, which was not timed. A log that stalls for `election_timeout` now
causes a failover, and one that stalls for `failure_timeout` the loss of its worker.
A tester of the fix, which is a model, found that a log which is read at only 1.5 to 2.5 kB/s does too, during an `expire` of 600 datasets. At 4 kB/s no term ended.
