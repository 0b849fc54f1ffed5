# K29: A new leader does not know workers that have just registered

**Found by.** It was known from the journal and the manual.

**Symptom.** `nodes` listed a new worker, the leader was killed, and its successor knew no worker.

**Cause.** Worker records were committed only with the next tick or job.

**Fix.** The record of an unknown worker is committed with its registration.

**Cost.** One commit for each new worker.

**Test.** `test_new_leader_knows_a_worker_that_has_just_been_listed` in `test_worker_identity.py`.
