# B-9: Two replicas in one failure domain counted as healthy

**Found by.** Independent testers of storage and of the operator's tools, which are models.

**Symptom.** After a worker had moved to the machine of another, `ls` showed `healthy` with `SURVIVES` 0, and no repair
started.

**Cause.** Health and the deletion of surplus files counted replicas, while a repair counted domains.

**Fix.** All of them use `ReplicaSpread`, which counts domains and racks. A repair removes the replica that the new copy
has made redundant.

**Cost.** None known.

**Tests.** `test_replicas_in_one_failure_domain_are_degraded_and_repaired` in test_replica_spread.py.
