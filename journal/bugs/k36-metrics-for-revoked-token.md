# K36: A standby without a leader serves its metrics to a revoked token

**Found by.** It was known from the journal and the manual.

**Symptom.** `/metrics` answered a revoked token with 200.

**Cause.** An unknown answer of the leader counted as consent, so that alerts would work without a leader.

**Fix.** The standby then reads the revocations from etcd, which also works while etcd is full. If etcd does not answer
either, the status is 503.

**Cost.** Without a quorum of etcd, only the cluster's token gets metrics. `PipesortNoLeader` fires on their absence.

**Test.** `test_standby_without_a_leader_refuses_its_metrics_to_a_revoked_token` in `test_revocation.py`.
`test_monitor_sees_a_slow_catalog_and_no_leader_without_a_quorum` shows that a monitor's scrapes still give the inputs on
which `test_alerts.py` sees `PipesortSlowCatalog` and `PipesortNoLeader` fire.
