# An overloaded worker counts as down after a failover from a paused leader

**Found by.** An independent tester, which is a model, once, at a load average above 100. This bug is open.

**Symptom.** Four of six healthy workers had not registered with the new leader within `failure_timeout` of 3 s, so it refused a
`put --replicas 3`.

**Cause.** A worker leaves a silent leader after half its timeout, which its own delay and the cluster's extend up to tenfold. So
workers can find the new leader 4.5 times `failure_timeout` apart. That leader awaits them for one timeout from the first
registration, and extends it only by the delays of the workers that have registered. A worker that is stopped for 1 s at a time
reproduced the refusal in 3 of 3 runs. That the tester's run had this cause is inferred from the code.

**Failed attempt.** Awaiting workers for five more timeouts let that put start in 2 of 2 runs. But every failover with a dead worker
then stops all jobs for 60 s instead of 10 s, as after the loss of the leader's machine or rack, and
`WorkerThatMissesAFailoverIsLostOnlyAfterItsTimeout` failed. That is more common than this refusal, which loses nothing.

Without the extension at the worker, an overloaded leader would get new connections from all workers at once. A complete fix lets
a worker ask the other coordinators while it keeps its silent connection. That needs a new message and a second connection in
`ControlLink`, and was not tried.

**Test.** `test_stalling_worker_is_awaited_after_a_failover_from_a_paused_leader` is the expected failure. It is not strict, because
load on the machine also extends the timeouts of the other workers.
