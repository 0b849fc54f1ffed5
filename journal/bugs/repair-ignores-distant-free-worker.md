# A repair failed for space although workers had room

**Found by.** An independent tester of the core, which is a model.

**Symptom.** With 22 of 24 workers full, `repair` exited with 1 and left files with one replica.

**Cause.** Only the 16 successors of the source were candidates for a new replica.

**Fix.** If none of them has room, all successors are.

**Cost.** In that case a worker may send to more than 16 peers.

**Test.** `test_repair_uses_workers_with_space_beyond_the_peers_of_the_source` in test_repair_targets.py.
