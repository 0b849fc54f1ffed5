# An empty catalog revived revoked tokens

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** etcd restarted without its data, and the coordinator began an empty catalog. A revoked token then removed a confirmed export, and an
`import` omitted the files of a worker that was down.

**Cause.** A new catalog has no revocations and no workers, and took that for a new cluster, although the workers knew an earlier catalog.

**Fix.** If the first worker of a catalog has had only other ones, the leader revokes all tokens, as a restore does. The workers do not take it for the successor
of their previous catalog, so that a mistyped `catalog_prefix` does not lock them out.

**Cost.** A new cluster on the disks of an old one needs new tokens after its first start.

**Open.** Until that worker registers, or if the first one has new disks, nothing tells the catalog from that of a new cluster, whose tokens are valid.
A second start under the same mistyped prefix accepts the tokens that were created and revoked since the first, because that catalog
revokes all tokens only once. An independent tester of the store, which is a model, removed an export that way. No fix was tried.

**Failed attempt.** Adopting the reported workers, as after a restore, made the `import` fail as it should. But a cluster that is deliberately begun again on fewer machines then lists
the others as down, and `test_backup_of_a_new_catalog_adopts_no_worker_of_the_previous_one` failed. The two cases have the same messages, so the omission stays open.

**Tests.** test_lost_catalog.py, with three expected failures.

**Open regression.** An independent tester of the fix, which is a model, found that `commit_new_workers` also takes a catalog for new
after `nodes remove` of every worker. A first worker with another cluster's `leader.json` then revokes all tokens. No fix was tried.
The fix stays, because a revived token is worse. `test_token_survives_the_replacement_of_the_only_worker` is an expected failure.
