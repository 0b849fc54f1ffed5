# An etcd member that was down during a restore brought back the old catalog

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** Two of three members were started empty for a restore. The third later booted with its old data. After a
restart of the others, `ls` showed the old catalog, without the datasets that had been confirmed since.

**Cause.** The runbook kept `initial-cluster-token`, so the new cluster had the old cluster ID and member IDs. The old member
joined it, and won an election with its higher term.

**Fix.** The runbook and the packaged `etcd.yaml` require a new token for an empty cluster. etcd then rejects the old member.
`catalog restore` cannot see the token, so it is refused while a member has never started in the cluster. A member that has started
empty has no old data, and etcd rejects one that has been removed.

The same tester restored under a new `catalog_prefix`, and started a coordinator with the old one. The workers moved to it at the next
failover. A worker now stores the prefix of a restored catalog with the earlier catalogs, whose leaders refuse it unless they have that prefix.

An independent tester of that fix, which is a model, restored twice, added a worker, and started a coordinator once with the first
restore's prefix. The worker took that unknown catalog for the successor, and the current one refused it permanently. A worker now stores the
time of each restore, and marks no catalog that was restored later (`test_new_worker_returns_from_an_earlier_restored_catalog`).

Another tester restored on a host whose clock was an hour fast, and then with the right clock. The workers did not mark the first catalog. A restore
is now dated after the last restore that its backup has had (`test_old_prefix_is_refused_after_a_restore_with_a_slower_clock`). The revocation of
the tokens keeps the host's time, so a restore still ends the effect of an earlier wrong clock on new tokens.

The coordinator with the old prefix also answered an administrator from the old catalog. It now answers 503 once it has refused a worker for
its prefix, unless another has registered (`test_leader_with_the_prefix_before_a_restore_lists_nothing`). That costs each request of an administrator
one more call into the leader's thread.

**Open.** A current catalog that began empty has no such time, so it still refuses that worker until it is backed up and restored (the
expected failure of that test). No fix was tried. The times come from the clocks of the restoring hosts. If a restore is dated before the
previous one, and its backup lacks that one, the workers do not mark the previous catalog, and so neither avoid its prefix nor reveal its snapshot by the mark.
etcd's revisions cannot order the two instead, because an empty cluster or a snapshot sets them back.

The coordinator with the old prefix accepts workers that have missed the restore, and answers an administrator until a worker that has left it
connects. Until then it has the same state as a leader whose workers are down, which an administrator must be able to use. Marking the old prefix in etcd would let a trial restore stop the live cluster.

**Cost.** A return to the old prefix takes a backup and a restore. One more step in a restore, and `member remove` for a host that is still down. The restore of an etcd snapshot does not
involve pipesort, so only the new token protects it.

**Tests.** `test_restore_etcd_members.py`, `test_workers_do_not_return_to_the_prefix_before_a_restore`, and the two tests after it.
