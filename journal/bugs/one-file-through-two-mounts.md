# An import took one file twice through two mounts of one host

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** Two workers of one host had their own FUSE mounts of a volume. Without `--shared`, each record was imported twice.

**Cause.** On one host, files with equal inode, size and times counted as one only with equal device IDs.

**Fix.** On NFS, SMB, Ceph and FUSE, an equal name is enough, as it is between hosts. That rule for all file systems was
rejected, because files that are written at once to new local disks can agree in all of those.

**Cost.** One more `statfs` for each file that lies on no block device. An independent tester of this fix, a model,
showed that distinct files on two new FUSE volumes are now refused if they were written in one clock tick, as they already
were on two hosts. The fix stays, because the old bug doubled records silently. Comparing their content was not tried.
`test_open_export_limits.py` has an expected failure.

**Test.** `test_file_that_two_mounts_of_one_host_show_is_refused`.
