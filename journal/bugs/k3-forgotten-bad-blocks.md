# K3: A worker's restart erased its bad blocks

**Found by.** It was a limit in the manual.

**Symptom.** After a restart within `repair_delay`, a damaged dataset was `healthy`, and no repair came.

**Cause.** The damage log existed only in memory.

**Fix.** The worker stores each entry in a `.bad` file beside the data, so that it moves with the disk and outlasts a
restore of the catalog. A full or read-only disk cannot store it, so the leader also stores bad blocks in the worker's
record in the catalog. The first fix kept them only in the leader's memory, which a failover erased. A restart was the only way to clear a wrong mark; [a repair does that](b-14-intact-replicas-marked.md).

**Cost.** Two syncs for each new range. The leader rewrites the worker's record with its next tick. A restore
drops the catalog's marks of stored damage. At first it kept them all, and a tester found repaired files marked
(`test_restore_does_not_mark_a_replica_that_was_repaired_after_the_backup`).

**Residue.** That tester also showed that a restarted worker with a read-only disk erased the first bad block of a file from
the catalog by reporting a second. The leader now merges the reported ranges into the stored ones
(`test_second_bad_block_on_a_read_only_disk_keeps_the_first_known`).

Dropping them all forgot the bad blocks of a full or read-only disk whose worker had restarted. A worker now reports that it has failed
to store a mark (`DamagedFile.is_unstored`), and a restore keeps only those marks. If such a file was rewritten in place after the backup,
it counts as bad until the next repair has read it.

**Open.** A bad block that is found after the backup, on such a disk, exists only in the lost catalog and in the worker's memory. After that
worker's restart, only reading the file finds it again. It is the expected failure of
`test_restore_keeps_the_bad_block_of_a_read_only_disk_whose_worker_has_restarted`.

**Tests.** `test_damage_that_get_has_met_outlasts_a_restart_of_all_processes`,
`test_bad_block_on_a_read_only_disk_stays_known` and `test_rm_deletes_the_damage_file` in test_known_damage.py.

**Open regression.** An independent tester, which is a model, found that a restore keeps the `is_unstored` blocks of its backup by
file ID, even if the replica has been repaired since. `ls` then shows too little protection until a repair finds the replica
intact. No fix was tried. The fix stays, because a corrupt replica that counts as intact is worse.
`test_restore_does_not_mark_a_repaired_replica` is an expected failure.
