# An empty catalog revived revoked tokens

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** etcd restarted without its data, and the coordinator began an empty catalog. A revoked token then removed a confirmed export, and an
`import` omitted the files of a worker that was down.

**Cause.** A new catalog has no revocations and no workers, and took that for a new cluster, although the workers knew an earlier catalog.

**Fix.** If the first worker of a catalog has had only other ones, the leader revokes all tokens, as a restore does. The workers do not take it for the successor
of their previous catalog, so that a mistyped `catalog_prefix` does not lock them out.

**Cost.** A new cluster on the disks of an old one needs new tokens after its first start.

**Open.** Until that worker registers, or if the first one has new disks, nothing tells the catalog from that of a new cluster, whose tokens are valid.
With the fix in the next section, a later worker ends that for each name whose revocation it has stored.

**Failed attempt.** Adopting the reported workers, as after a restore, made the `import` fail as it should. But a cluster that is deliberately begun again on fewer machines then lists
the others as down, and `test_backup_of_a_new_catalog_adopts_no_worker_of_the_previous_one` failed. The two cases have the same messages, so the omission stays open.

**Tests.** test_lost_catalog.py, with two expected failures.

**Open regression.** An independent tester of the fix, which is a model, found that `commit_new_workers` also takes a catalog for new
after `nodes remove` of every worker. A first worker with another cluster's `leader.json` then revokes all tokens. No fix was tried.
The fix stays, because a revived token is worse. `test_token_survives_the_replacement_of_the_only_worker` is an expected failure.

## A second start under the same wrong prefix

**Found by.** An independent tester of the store, which is a model.

**Symptom.** A token that had been created and revoked since the first such start removed an export.

**Cause.** A new catalog revokes all tokens only once, and never learned of the later revocations in the right one.

**Fix.** Workers keep the latest revocation of each name in `leader.json`, and report it in each registration. The leader adds
those that its catalog lacks. A worker ignores the ones that were stored under another cluster's token, so a foreign disk revokes
nothing.

Revoking all tokens whenever the workers return from another catalog was rejected. The right catalog sees the same return after
the mistake has been corrected, and its tokens must stay valid.

**Cost.** New fields in `leader.json` and in the registration, with one entry for each revoked name. The restore of an earlier backup
no longer undoes a revocation that a wrong clock has dated in the future; use another name then.

**Open.** As in a new catalog, the token works until a worker that knows its revocation has registered. Nothing else can tell.

**Tests.** Both cases of `test_second_start_under_a_mistyped_prefix_revives_no_token`, and
`test_revocation_on_a_disk_of_another_cluster_revokes_no_token`.

## A restore does not end a revocation that is dated in the future

**Found by.** An independent tester of the fix above, which is a model. It is a regression of that fix.

**Symptom.** A name was revoked until 20 hours ahead. After the restore of an earlier backup, its new token was refused.

**Cause.** The workers report that revocation to the restored catalog.

**Why it stays.** Such a revocation covers the tokens that a fast clock has written before it. Once its date has come, one of
those equals a token that is created after the restore, byte for byte. So a restore that frees the name also revives that token, as it did
before the fix. A refused token has a workaround, another name, while a revived one can delete data.

**Tests.** `test_restore_revives_no_token_that_a_postdated_revocation_covers`, and the expected failure
`test_restore_frees_a_name_with_a_postdated_revocation`.
