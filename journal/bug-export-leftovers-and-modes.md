# A replaced export on down workers, and the modes of an export

**Found by.** An independent tester of the clients, which is a model.

| Symptom | Cause | State |
| --- | --- | --- |
| After `export --replace` or `unexport`, a returning worker keeps an export of which no live worker had a directory. Release 0.4.1 removed it | Since [D-1](bug-d-1-deferred-cleanup.md), a removal deletes only what its job has inspected | Open, but no longer silent: by the catalog's record of holders, `unexport DIRECTORY` exits with 1, and `export` has the event `export_kept`. Deleting by that record was rejected, because a user may have moved the export away before the job, and back after it |
| Under the umask 077, the group cannot read the directory or `_SUCCESS` | Only the files of records got an explicit mode | Fixed: markers, and the directories that an export creates, get the group's read permission |

**Tests.** `test_export_that_lies_only_on_a_down_worker_is_reported`, `test_group_can_read_an_export_under_any_umask`, and an
expected failure in `test_open_export_limits.py`.
