# An etcd member that was down during a restore brought back the old catalog

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** Two of three members were started empty for a restore. The third later booted with its old data. After a
restart of the others, `ls` showed the old catalog, without the datasets that had been confirmed since.

**Cause.** The runbook kept `initial-cluster-token`, so the new cluster had the old cluster ID and member IDs. The old member
joined it, and won an election with its higher term.

**Fix.** The runbook and the packaged `etcd.yaml` require a new token for an empty cluster. etcd then rejects the old member.
`catalog restore` does not check that: a backup does not record etcd's cluster ID, and adding it was not tried.

**Cost.** One more step in a restore.

**Test.** None in this repository. The tester's scenario loses the datasets with the old token, and keeps them with a new one.
