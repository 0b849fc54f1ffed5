# A returning worker deletes a restored copy of an export

## Found by

Independent testing by a model, of the fix for [D-1](bug-d-1-deferred-cleanup.md).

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
| A restored part was deleted, because each of the three reference workers had an unusable root, and so was not asked | Fixed: the job's end adds holders that have completed their removal. Open if there is none, or after a failover or `cancel` during the removal; a worker with a pending removal cannot tell a restore from its own original. `test_restored_export_stays_although_three_workers_had_an_unusable_root` |
| After a failover, an `export` that replaces a part with a pending removal is refused by the ctime of its own `_SUCCESS` | Open, no fix tried. `test_export_that_replaces_a_pending_removal_survives_a_failover` |
| An `export` without `--replace` overwrote a restored part that its worker had kept, while another worker's removal was pending | Fixed: each worker may replace only what its own pending removal lists. `test_export_does_not_replace_a_restored_part_whose_removal_has_ended` |
| The removal of all exports of a job waits for the reference workers of any one | Open, no fix tried. It needs a removal for each export; without the wait, a restored part is lost. `test_deferred_removal_does_not_wait_for_the_holder_of_another_export` |
| An `export` is still refused if the pending `unexport` had another spelling, or selected by age | Open, no fix tried. `test_export_replaces_a_part_whose_removal_by_age_is_pending` |

## Open: two restores in place that the ctime does not reveal

Both were found by reading the code. They need a restore that keeps the inodes and mtimes, and that is not also made on
the inspected worker. The returning worker then deletes the restored part. Neither remedy below was tried.

| Case | Remedy, and its obstacle | Expected failure |
| --- | --- | --- |
| The restore follows the job by less than the leader's clock is ahead | Use the worker's clock. It is down at the job's time, so its offset would have to be stored, and may change at its boot | `test_restore_in_place_survives_a_removal_by_a_leader_with_a_clock_offset` |
| The cleanup of a `--replace` of that export is pending | Always compare the ctime. The replacement's backup and rollback change it too, so a confirmed `unexport` would leave originals | `test_restore_in_place_survives_a_removal_after_a_failed_replacement` |

## Cost

One `statx` and about 22 bytes of the marker for each file. `unexport` of a copy, or of an export of 0.4.1, needs all
workers. An original whose `_SUCCESS` had a `chmod` after the job stays until the next `unexport`. The ctime is compared
with the leader's clock. It is not used while the cleanup of a replacement of that export is pending, or `_SUCCESS` has a second link, because a
replacement's backup changes it too. A deferred removal takes one more task, and waits while the three workers that it
may inspect are down.

The catalog has no record of an export of 0.4.1, and a dead worker cannot be asked, so `nodes remove` does not guard it.
That has an expected failure.

## Tests

`test_export_ownership.py`: `test_returning_worker_keeps_a_restored_copy_in_its_own_root`,
`test_copy_of_the_directory_of_a_down_worker_can_be_imported`,
`test_copy_of_an_export_is_removed_only_if_all_workers_inspect_it`.

`test_export_checks.py`: the tests with `returning_worker`, `holder`, `identity` or `tar` in their names.
