# B-7: Missing files and a dead ext4 disk stayed healthy

**Found by.** Independent testers of storage and of the operator's tools, which are models.

**Symptom.** Reads got around a deleted file or a file system that had shut down, but `ls` showed `healthy`, and no
repair started. A failover cleared what `verify` had found.

**Cause.** Only a failed checksum entered the damage log. After a failed open, the worker kept listing the file in its
inventory.

**Fix.** A failed open of a listed file is damage of the whole file, unless the process lacks descriptors or memory.
`EIO` first probes the disk, and fails the disk if that does not answer. Confirmations record damage as reads do.

**Cost.** None known.

**Tests.** `test_damage_that_get_has_met_outlasts_a_restart_of_all_processes` and
`test_read_of_a_dead_ext4_disk_marks_it_as_failed` in test_known_damage.py.
