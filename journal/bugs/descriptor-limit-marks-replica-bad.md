# A brief lack of descriptors marks intact input as bad

**Found by.** An independent tester of the fixes for sorts, which is a model.

**Symptom.** One worker had no free descriptor for 0.3 s during a sort. An input with one copy was then `unavailable`, and the
next sort failed. With two replicas it was `degraded`. A repair cleared that, and nothing was lost.

**Cause.** `rethrow_as_replica_error` turns a `ResourceLimitError` into a `BadReplicaError`, for which the coordinator marks the replica.

**Failed attempt.** With that error passed on unchanged, the task failed with a transient cause. A second tester found that its retries
went to the same worker, so `verify`, `repair` and `nodes retire` failed although another replica was readable, and a dataset with
parity stayed degraded. That is no better than the bug, so the change was undone.

**Test.** `test_descriptor_limit_marks_no_replica_as_bad` is an expected failure.
