# A restore in place was deleted beside a staging directory

**Found by.** An independent tester of the jobs, which is a model.

**Symptom.** `_SUCCESS` had a second hard link, as after `cp -al`, and its worker died during an `export --replace`. After an
`unexport` and a restore in place, the returning worker deleted the part in 3 of 20 runs.

**Cause.** The backup of a replacement links `_SUCCESS`, which changes its ctime. So `may_be_restored_since` ignored the ctime of any
marker with a second link beside any staging directory or backup, without checking whose link it was, or when it was made.

**Fix.** The ctime is ignored only if a backup has a link to that very inode, and the ctime is at most 0.1 s after the backup's
mtime, which that link has set. Comparing only the inodes was rejected: it would still miss a restore after a crash within the backup.

**Cost.** Two `statx` calls for each backup. A marker that had a `chmod` after such a crash stays until the next `unexport`.

**Tests.** `test_restore_in_place_survives_a_removal_if_the_marker_has_a_second_link[True]` in test_export_restores.py, and
`DeferredRemovalTest`.
