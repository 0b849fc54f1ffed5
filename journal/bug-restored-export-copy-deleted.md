# A returning worker deletes a restored copy of an export

## Found by

Independent testing by a model, of the fix for [D-1](bug-d-1-deferred-cleanup.md).

## How it showed

A user copied `night` to `backup` on every machine, ran `unexport night` while one worker process was stopped, and moved
the copies back. That worker deleted its part when it returned.

## Cause

A copy has the marker of its original, and so its export ID and part ID.

## Fix

`_SUCCESS` stores a fingerprint of the inode number and birth time of its directory and files, and of the files' mtimes.
A removal deletes a directory that differs only if its job has inspected that very directory. An import need not wait
for a removal if the directory has another birth time.

The inode number alone was rejected, because a file system reuses it. So was the ctime, which `chown` and a backup change.

## Cost

One `statx` and about 22 bytes of the marker for each file. `unexport` of a copy needs all workers. An original whose
files were touched stays on a worker that has missed its removal. An export of 0.4.1 has no stored identity, and counts
as an original. So do files that `cp -p` has overwritten in place.

An independent tester of the connectors, which is a model, showed the touched and the overwritten files. It also showed
that the catalog keeps the holders of an export that a user has deleted, and forgets them after the `unexport` of a copy
under the original's name. No fix was tried. Each has an expected failure in `test_export_checks.py`.

## Tests

`test_export_ownership.py`: `test_returning_worker_keeps_a_restored_copy_in_its_own_root`,
`test_copy_of_the_directory_of_a_down_worker_can_be_imported`,
`test_copy_of_an_export_is_removed_only_if_all_workers_inspect_it`.
