# The restore runbook fails after the replacement of two etcd members

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** The empty etcd cluster never started, and `catalog restore` exited with 5.

**Cause.** The replacement of a member leaves `initial-cluster-state: existing` in its `etcd.yaml`. With that line on two of three
hosts, no majority can found a cluster.

**Fix.** Step 2 of the restore in docs/catalog.md removes the line.

**Test.** None in the suite, since only the manual has changed. The tester's script passes if it follows the new step.
