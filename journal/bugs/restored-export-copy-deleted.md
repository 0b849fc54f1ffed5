# A returning worker deletes a restored copy of an export

## Found by

Independent testing by a model, of the fix for [D-1](d-1-deferred-cleanup.md).

## How it showed

A user copied `night` to `backup` on every machine, ran `unexport night` while one worker process was stopped, and moved
the copies back. That worker deleted its part when it returned.

## Cause

A copy has the marker of its original, and so its export ID and part ID.

## Fix

`_SUCCESS` stores a fingerprint of the inode number and birth time of its directory and files. A removal deletes a
directory that differs only if its job has inspected that very directory. An import need not wait for a removal if the
directory has another birth time. The inode number alone was rejected, because a file system reuses it.

The first version also hashed the files' mtimes, and took an export of 0.4.1, which has no identity, for an original. An
independent tester of the connectors, which is a model, showed what that missed:

| Symptom | Fix |
| --- | --- |
| `cp -a` over the directory preserves inodes and mtimes, so the copy was deleted | A cleanup keeps an export whose `_SUCCESS` has a ctime after the job's start |
| A `touch` made an original stay | The identity has no mtimes |
| A copy of an export of 0.4.1 was deleted | Such an export counts as a copy |
| `unexport` of a copy under the original's former name made `nodes remove` forget the original | Only the inspection of an original drops the record of the holders |
| That record outlived an export that a user had deleted | If `unexport` has not located a recorded export, it searches all roots, and drops the record if no worker has it |
| A repeated `export` refused files that tar had restored with whole seconds | `_SUCCESS` also stores the fingerprint of the truncated mtimes |

A restore that skips equal files, as rsync does, changes nothing on the down worker. So before a deferred removal, the
ledger inspects one worker that has removed its part, and leaves out each export that is back there.

An independent tester of these fixes, which is a model, found more faults:

| Symptom | Fix |
| --- | --- |
| The inspected worker had never had one of the job's exports, or a failover left none to inspect, so a restored part was deleted | The ledger stores such workers for each export, before the removal begins |
| A new `export` overtook the delayed removal, and was refused | It replaces an unchanged original whose `unexport DIRECTORY` is pending |
| One copied directory kept the record of a replaced export's holders | Any inspected original drops the record |
| Any export's pending cleanup turned the comparison of the ctime off | Only that of a replacement of the same export does |
| `chown -R`, or the rollback of a later replacement, keeps an original | Open, with expected failures. They change only the ctime, exactly as `cp -a` does |

A stored ctime was rejected, because any earlier `chown` or backup of hard links would keep the export. For an export of
0.4.1, the ctime alone was rejected, because the rename of a parent directory changes none.

A second such tester found faults in those fixes:

| Symptom | State |
| --- | --- |
| A restored part was deleted, because each of the three reference workers had an unusable root, and so was not asked | Fixed: the job's end adds holders that have completed their removal. The next section covers the case that there is none. `test_restored_export_stays_although_three_workers_had_an_unusable_root` |
| After a failover, an `export` that replaces a part with a pending removal is refused by the ctime of its own `_SUCCESS` | Fixed: only the ctime of a confirmed `_SUCCESS` counts. `MarkerOfAnUnsuccessfulAttemptDoesNotCountAsARestore`, `test_export_that_replaces_a_pending_removal_survives_a_failover` |
| An `export` without `--replace` overwrote a restored part that its worker had kept, while another worker's removal was pending | Fixed: each worker may replace only what its own pending removal lists. `test_export_does_not_replace_a_restored_part_whose_removal_has_ended` |
| The removal of all exports of a job waits for the reference workers of any one | Open, no fix tried. It needs a removal for each export; without the wait, a restored part is lost. `test_deferred_removal_does_not_wait_for_the_holder_of_another_export` |
| An `export` is still refused if the pending `unexport` had another spelling, or selected by age | Open, no fix tried. Such an `export` asks no reference worker, so it would overwrite a restored part in more cases. `test_export_replaces_a_part_whose_removal_is_pending_under_another_path` |

## Restores that neither the ctime nor a reference worker revealed

These were found by reading the code, and then reproduced. In each, the returning worker deleted its restored part.

| Case | Fix |
| --- | --- |
| A restore in place followed the job by less than the leader's clock was ahead | The limit is no longer the job's time, but the latest ctime of a `_SUCCESS` that the worker has itself reported: at its last export, its last rollback or the job's inspection. A worker that has reported none keeps the export |
| The cleanup of a `--replace` was pending, which turned the comparison off | It is never off. A removal waits for the worker's running rollback, whose report raises only the limit of jobs that begin after it |
| No reference worker had completed its removal, so nobody was asked | All live ones are then asked for a copy that the job has not inspected, and up to three other workers that have completed theirs for the export |

The leader's clock can only lower the limit, which protects a worker whose own clock was ahead at its last export.

| Rejected | Why |
| --- | --- |
| The exact ctime of each directory | A job for 100 exports on 400 workers with 12 roots would exceed the size of an etcd value |
| Comparing the ctime with the mtime of the directory | Each claim of the worker changes that mtime |
| Measuring the worker's offset at its return | The job's leader may be gone or corrected by then |

## A second link, and failing inspections

These were also found by reading the code, and then reproduced. In each, the returning worker deleted a part of a restored export.

| Case | State | Test in test_export_restores.py |
| --- | --- | --- |
| `_SUCCESS` had a second hard link, as in a snapshot by `cp -al`, which turned the comparison of its ctime off | Fixed: [only the link of a backup](restore-beside-staging-directory.md) does. A link to an original now leaves it until the next `unexport` | `test_restore_in_place_survives_a_removal_if_the_marker_has_a_second_link` |
| The fourth failed inspection of a reference worker counted as "not restored" | Fixed for a worker that has completed its removal: the ledger retries, and the part stays meanwhile | `test_removal_waits_for_a_reference_worker_with_an_unusable_root[False]` |
| The same, if the reference worker's own cleanup is pending | Open. One failed disk keeps that cleanup pending and fails each inspection, so a wait would stop the removal from all other roots for good. Tried and undone: with unlimited retries, a healthy worker's removal did not begin within 60 s in `test_restored_export_stays_although_three_workers_had_an_unusable_root[4]` and `test_restore_on_a_worker_that_is_no_reference_survives_a_cancelled_removal`. A failed disk and a root that hides a restore give the same report | The case `True`, an expected failure |
| The restore skipped the returning worker's equal files, and reached only a worker that is not asked | Narrowed: [all live reference workers](lost-root-blocks-deferred-removal.md) are asked, which are three holders. Open for any further holder: asking all needs up to 400 tasks for each returning worker. No complete fix exists without a wait for each holder that is down, which ends deferred removal while one machine is dead | `test_restore_on_one_other_holder_keeps_the_missed_part`, whose case `3` is an expected failure |
| The worker's clock was set back before a restore in place, which so got an earlier ctime than the limit | Narrowed: a worker keeps a marker whose ctime precedes its birth time, and any marker while its clock is behind the limit. Open if the restore is dated between the marker's birth and the worker's last export, and the clock has passed the limit at its return. Those times equal the ones after a reported rollback, so it needs the exact ctime of each directory, which is rejected above for the catalog, and would otherwise be a new file on each worker. The test shifts the clocks with libfaketime | `test_restore_in_place_survives_a_removal_after_the_worker_clock_is_set_back`, whose case `True` is an expected failure, and `DeferredRemovalTest` |

The integration tests of the fixes failed without them.

## A rollback that raised the limit, and leftovers

An independent tester of the ctime limit, which is a model, found that a returning worker deleted a restore in place if it
also rolled back a cancelled `--replace`, of another export or in another root. The rollback's report raised the pending
removal's limit to the time of the return, and that one limit covers all of the worker's directories. A report now changes no
pending cleanup. `test_rollback_of_another_export_does_not_delete_a_restore_in_place` failed without the fix.

In these cases, a worker that has missed an `unexport` keeps an untouched part until the next one. The first is the cost
of that fix, and the tester found the others, which the limit has introduced. They stay open without an attempt, because a higher
limit deletes restored parts, as above. Each has an expected failure `test_returning_worker_*` in test_export_restores.py.

| Case | Cause | Test |
| --- | --- | --- |
| The worker rolls back an earlier `--replace` on its return | The rollback changes the ctime | `removes_an_export_after_its_own_rollback` |
| A rollback met a failover, or its worker was paused until it was lost | The repeated revocation changes nothing, and so reports no ctime | `removes_an_export_after_a_rollback_without_a_report` |
| A `chmod -R` preceded the job | It changes the ctime as `cp -a` does | `removes_an_export_after_a_chmod_before_the_job` |
| The worker shares a root with one that stays down | Only the last writer of `_SUCCESS` has reported its final ctime | `clears_a_root_that_it_shares_with_a_dead_worker` |
| The worker died after its backup in a `--replace` that succeeded, and a later export was cancelled | That export's revocation restores the backup, with a new ctime | `removes_its_backup_after_a_later_cancelled_export` |

## Cost

One `statx` and about 22 bytes of the marker for each file, and about 25 bytes of the ledger for each worker and each of
its pending cleanups. `unexport` of a copy, or of an export of 0.4.1, needs all workers. A worker that misses a removal
keeps an original until the next `unexport` if its `_SUCCESS` had a `chmod` after the worker's last export, or if the
catalog lacks the report of that export or of a rollback. The last two were reproduced, and have the expected failures
`test_returning_worker_removes_an_export_after_a_catalog_restore` and `..._after_a_rollback_without_a_report`. No fix was tried,
since any would delete by a ctime that nobody has confirmed. A worker whose clock is behind its last export keeps
its parts too. A deferred removal takes about three more tasks, or up to nine if no reference worker has completed its
own, and waits while the workers that it may inspect are down.

## Open: the holder of an export of 0.4.1

The catalog has no record of such an export, and a dead worker cannot be asked, so `nodes remove` does not guard it. The
command deletes no file. The expected failure is `test_holder_of_an_export_without_a_record_is_removed_only_by_force`.

| Remedy | Result |
| --- | --- |
| List the exports of every live worker after each export job, as for a draining one | Tried. After the worker's death, `unexport` could not update its listing, so `nodes remove` was refused for an export that was gone. The expected failure stayed, because its files appear after the listing |
| Require `--force` for every dead worker of an upgraded catalog | Not built. `--force` also skips the check for unavailable datasets |
| Create the missing records at each worker's first registration | Not built. Such an export counts as a copy, whose replacement drops no record, so the refusals would outlast it |

No remedy covers a worker that was down before the upgrade, since no other has a record of its files.

## Tests

`test_export_ownership.py`: `test_returning_worker_keeps_a_restored_copy_in_its_own_root`,
`test_copy_of_the_directory_of_a_down_worker_can_be_imported`,
`test_copy_of_an_export_is_removed_only_if_all_workers_inspect_it`.

`test_export_checks.py`: the tests with `returning_worker`, `holder`, `identity` or `tar` in their names.

`test_export_restores.py`, and `ExportLedgerTest`.

**Open regression.** An independent tester, which is a model, found a further cost of the rollback that raises no limit. After a
cancelled `--replace` and its successful retry, a returning worker keeps its part of the old export. The new export is whole.
The change stays, because the loss was worse. `test_returning_worker_removes_its_old_part_after_a_retried_replacement` is an
expected failure.
