# A drain lowered the protection of new datasets

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With one of two workers draining, `sort --replace --replicas 2` replaced two copies by one. A default `put`
kept one copy, as `healthy`, after the drain was undone.

**Cause.** The comparison with the old dataset, and the default replica count, both left out draining workers.

**Fix.** Both count them.

**Cost.** Such a replacement fails until the drain is undone, unless it asks for `--replicas 1`.

**Tests.** `test_merge_during_a_drain_does_not_leave_one_copy` and
`test_default_put_during_a_drain_gets_its_second_replica_afterwards` in test_replacement_racks.py.
