# E-5: A leader that reaches no worker never steps down

**Found by.** An independent tester, which is a model, in the part `leads`.

**Symptom.** A firewall cut the leader off from all workers, but not from etcd. It declared them down and failed the
sort, although the standby reached everything.

**Cause.** Only a failed lease or commit ended a term.

**Fix.** After a quarter of `failure_timeout` without any worker's message, the leader opens a query in etcd. A standby
answers it when an authenticated worker connects. If the silence lasts after the answer, the leader ends its term.

**Rejected.** Stepping down on silence alone. If all workers are down, the coordinators would take turns forever, and
each term would restart the jobs' timeouts.

**Cost.** None while the leader hears a worker. A leader that even one worker reaches does not step down.

**Test.** `test_isolated_leader.py`.

**Second fix.** An independent tester of the core, which is a model, paused the workers briefly after the cut. That extended their
wait for the silent leader, which declared them lost and failed puts. While a leader hears no worker, it now keeps those that
have an open connection and know a standby, for up to ten times `failure_timeout`. The cost is that a power loss of all workers
is reported that much later. The test's case with a stall shows it.
