# B-5: After an etcd snapshot, finished jobs ran again and deleted their results

**Found by.** Independent testers of the operator's tools and of the clients' history, which are models.

**Symptom.** A snapshot from the middle of an export or a sort was restored after that job's success. The export ran
again, failed, and deleted its files. The sort ran again under the same dataset ID, and the published files were deleted
as surplus.

**Cause.** A leader noticed a snapshot only if the workers had seen a later leader, and then renewed only the catalog's
ID and the tokens. Unlike `catalog restore`, it kept the unfinished jobs and their cleanups.

**Fix.** The catalog's header has a version, which grows with each success and each revocation. Messages to workers
carry the committed version, and workers keep it in `leader.json`, for every catalog ID that they have seen. A leader
that hears of a higher one applies the function of `catalog restore` to etcd, and ends its term. This also closes the
part of K35 in which a snapshot revived a token.

The first attempt broadcast the version after every success, which exceeded the message bound of `ScaleTest`. A
publication already sends each worker a message, so only other jobs broadcast now.

A tester of this fix found two gaps. A job that had been cancelled after the snapshot ran again, so every end of a job
now counts. And a new leader abandoned the output of `import` and `generate` before any worker had registered. That
deleted files on a worker that had missed the publication, and let a backup be overwritten, since any tombstone counted
as a removal. The leader now waits for the workers first.

A second tester then let a snapshot catch up by cancelling jobs before any worker had registered. Such ends do not count.

A third tester showed that the renewal kept what the leader had done before the first registration. A revived export that
ended then had its confirmed files deleted, and a revived token removed a dataset. The renewal now drops the cleanup of such a
job, and until a worker has registered, named clients get 503 for every change (`test_restore_before_workers.py`).

A fourth tester let a worker register first that was new, or had missed the later commits. Waiting until the awaited workers had
timed out only narrowed that. Now the catalog counts as confirmed once a majority has registered, and the missing workers count under
later leaders too. Until then a named client's removal or replacement keeps the old dataset, which a renewal lists again, and it
cannot delete an export. A renewal also drops the tombstones and cleanups of every leader that the revealing worker has not seen.
The header has the version at the start of recent terms, so a snapshot cannot catch up across a second failover. That replaced
an attempt to defer the increments, which a failover would have lost.

A fifth tester revoked a token before any worker had registered, and in a catalog that had been restored since the snapshot. A
revocation now always increments the version, and a worker that meets a restored catalog marks the earlier ones
(`test_snapshot_revives_no_token_that_another_leader_has_revoked`).

A tester of the majority rule found that it also restricted an administrator's jobs, counted workers that had long been down after a
complete outage, blocked `nodes remove` for a removed dataset, and let a backup list such a dataset again
(`test_unconfirmed_catalog.py`). It also missed the retry of an export, and a leader that only the lost history had. The header now
lists every recent leader, so a worker that knows another one reveals the snapshot.

That mark was at first an increment of the stored version. An independent tester of the restore, which is a model, took a snapshot after a
job had ended while all workers were down. It already had that version, so it went unnoticed with all workers up, and a revoked
token removed a dataset. The leader now takes the worker's `successor_prefix` as the proof, whatever the versions are
(`test_workers_reveal_a_snapshot_from_before_a_restore_whose_version_they_lack`).

A restore into an empty etcd kept the revisions of the earlier cluster in its tombstones and cleanups. A later renewal took them for those of the
snapshot's leaders, and dropped them, so a returning worker kept removed files. A restore now clears them (`SnapshotKeepsTheDeletionsFromAnEarlierEtcdCluster`).

Only the operator knows for certain that a snapshot was restored. The runbook therefore runs `catalog backup` and `catalog restore` on it before
a coordinator starts, which needs no worker's help. The tests with `follows_runbook` show that for a revoked token and for revived jobs.

**Open.** These remain if coordinators start directly on a snapshot. In each, the catalog and the running workers have the same state as after
a failover during the outage of the other workers, so any guard applies to that failover too. Each has an expected failure.

Workers that are down in the snapshot do not count as missing. Counting them was tried, and left a cluster that had shrunk
unconfirmed for good.

Three more guards were built for an unconfirmed catalog. Each prevented its loss, and was dropped for its effect on a failover with half of the workers down:

| Loss | Guard | Effect on that failover |
| --- | --- | --- |
| A queued `export --replace`, cancelled after the snapshot, runs | A replacement from an earlier leader waits | The export does not run |
| The same with an administrator's `sort --replace` | The retirement by a job from an earlier leader is provisional | The replaced generation keeps its space, which had made later merges fail |
| A revoked token retries an export whose job is forgotten | A named client's retry replaces no export | Such a retry exits with 3, also with a valid token |

`test_queued_replacement_completes_after_the_failover` fails with the first two. Not built: keeping a replaced export on the workers until the
confirmation, and giving up provisional files when space is short. Both would avoid the wait, but must reach every check of free space.

If most workers have missed a revocation, and only they register, every message is the same as in a failover during the outage
of the others. That cluster must free space, so the outdated workers delete their files. The other workers keep theirs, which a second
restore of the snapshot lists again. `test_revoked_token_deletes_no_dataset` has an expected failure for it.

An independent tester of the list of leaders, which is a model, upgraded, returned to 0.4.1, and upgraded again. A leader of 0.4.1 adds no
entry, so its term looks like lost history, and the renewal revokes all tokens (`test_upgrade_after_a_rollback_keeps_the_catalog_id`, an expected
failure). No fix was built. Ignoring leaders that announced no version would also hide a snapshot that lacks a term of 0.4.1, which can lose data.
Release 0.4.1 leaves no record of its term in etcd, so both histories give the same catalog and the same registrations. The changelog's upgrade steps say what to do.

**Cost.** One write at each election. One more key in the commit of a success, and one small synced write on each disk after it, in the background.
The network protocol version is 5. If all workers lose power before that write, and etcd is then restored, that last
success goes unnoticed. If half of the workers are lost together with the leader, named clients free no space and delete no export
until one of them returns or is removed. Without any worker, a new leader lists no datasets or jobs for them.

**Tests.** The three `test_etcd_snapshot_*` tests in test_catalog_integrity.py, which fail on 0.4.1, and
`test_snapshot_with_outdated_workers.py`.
