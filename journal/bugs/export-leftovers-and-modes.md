# A replaced export on down workers, and the modes of an export

**Found by.** An independent tester of the clients, which is a model.

| Symptom | Cause | State |
| --- | --- | --- |
| After `export --replace` or `unexport`, a returning worker keeps an export of which no live worker had a directory. Release 0.4.1 removed it | Since [D-1](d-1-deferred-cleanup.md), a removal deletes only what its job has inspected | Open, but no longer silent: by the catalog's record of holders, `unexport DIRECTORY` exits with 1, and `export` has the event `export_kept`. Deleting by that record was rejected, because a user may have moved the export away before the job, and back after it |
| Under the umask 077, the group cannot read the directory or `_SUCCESS` | Only the files of records got an explicit mode | Fixed: markers, and the directories that an export creates, get the group's read permission |

**Tests.** `test_export_that_lies_only_on_a_down_worker_is_reported`, `test_group_can_read_an_export_under_any_umask`, and an
expected failure in `test_open_export_limits.py`.

**Regressions.** An independent tester of these fixes, which is a model, found two. Under the umask 077, the `chmod` of a
worker outside the root's group cleared the set-group-ID bit, so the files got the worker's group. A worker now clears the
group's read and search bits in its umask, and needs no such `chmod` (`test_export_inherits_the_group_of_its_root_under_any_umask`).
Its files without records, such as disk markers, thereby become readable for its group. The other regression is open:

| Symptom | Why the change stays | Expected failure |
| --- | --- | --- |
| `unexport` exits with 1 for an export that a consumer has deleted or renamed, while its only holder is down | That worker cannot be asked, and exit code 0 would hide an export that does remain | `test_unexport_ignores_an_earlier_export_that_a_consumer_has_deleted` |

The same tester found that a failover made `unexport` exit with 1 for an export that it had inspected before. It now takes the
inspected exports from the ledger (`test_unexport_remembers_the_export_of_a_down_holder_after_a_failover`).

Also open, without a fix tried: `unexport /PATH --older-than 0s` waits behind any export that waits for input, because the
path may be its root. Overtaking would leave that export in place. The expected failure is
`test_unexport_by_age_does_not_wait_for_an_export_into_another_directory`.
