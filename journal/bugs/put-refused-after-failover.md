# A failover refused a running put while a worker was down

Independent testers, which are models, found it in release 0.4.1 (parts: clients, core).

**Symptom.** `put --replicas 3` on three workers exited with 3 midway.

**Cause.** The new leader repeated the admission check of the replica count.

**Fix.** A resumed put keeps its requested count. The default count does not depend on the workers that are up.

**Cost.** None.

**Tests.** `test_put_faults.py`: `test_new_leader_continues_a_put_although_a_target_is_down`.
