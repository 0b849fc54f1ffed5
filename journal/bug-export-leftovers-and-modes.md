# Open: a replaced export on down workers, and the modes of an export

**Found by.** An independent tester of the clients, which is a model.

| Symptom | Cause | State |
| --- | --- | --- |
| After `export --replace` or `unexport`, a returning worker keeps an export of which no live worker had a directory. Release 0.4.1 removed it | Since [D-1](bug-d-1-deferred-cleanup.md), a removal deletes only what its job has inspected | Not tried. The catalog's record of holders names such an export, but does not show whether a user has moved it since. Undoing D-1 would lose data |
| Under the umask 077, the group cannot read the directory or `_SUCCESS` | Only the files of records get an explicit mode | Not tried |

**Tests.** Expected failures in `test_open_export_limits.py`.
