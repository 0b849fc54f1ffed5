# Imported files did not follow their disks

**Found by.** An independent tester of the operator's tools, which is a model.

**Symptom.** After `disks` was reordered, the failure of another disk made an import `unavailable`. After two disks had
swapped their mount points, it was unreadable.

**Cause.** Only managed files were renumbered, and an imported file is known by its path.

**Fix.** At a registration, an imported file gets the index of the disk whose directory is the most similar to its path.

The second symptom is open. Finding a user's file under another path needs a search of the import roots, which was not
tried. The runbook says to keep the mount points.

**Cost.** None known.

**Tests.** `test_imported_file_follows_its_disk_to_another_index` in test_moved_disks.py.
`test_imported_file_follows_its_disk_to_another_mount_point` is an expected failure.
