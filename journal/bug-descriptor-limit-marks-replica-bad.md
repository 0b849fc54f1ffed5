# A brief lack of descriptors marked intact input as bad

**Found by.** An independent tester of the fixes for sorts, which is a model.

**Symptom.** One worker had no free descriptor for 0.3 s during a sort. An input with one copy was then `unavailable`, and the
next sort failed. With two replicas it was `degraded`. A repair cleared that, and nothing was lost.

**Cause.** `rethrow_as_replica_error` turned a `ResourceLimitError` into a `BadReplicaError`, for which the coordinator marks the replica.

**Fix.** That error passes unchanged, so the task fails with a transient cause. A partition reader still tries the other sources.

**Cost.** A sort's member that cannot open an input file ends the round, where it could fetch that file from another replica.
A repair does not replace the replicas of a worker that stays at its limit.

**Test.** Both cases of `test_descriptor_limit_marks_no_replica_as_bad` fail without the fix.
