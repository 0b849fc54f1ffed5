# A default `put` kept one copy for good

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With one of two workers down, `put` and `generate` wrote one copy. After its return, the dataset was
`healthy`, and no repair added another.

**Cause.** The default replica count, which the manifest stores, counted only the domains that accepted data.

**Fix.** It counts the domains of all workers that are not draining.

**Cost.** During such an outage, `put --replace` cannot replace a dataset that still has more protection.

**Tests.** `test_default_replica_count_includes_a_worker_that_is_down` in test_replica_spread.py.
