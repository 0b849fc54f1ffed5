# K3: A worker's restart erased its bad blocks

**Found by.** It was a limit in the manual.

**Symptom.** After a restart within `repair_delay`, a damaged dataset was `healthy`, and no repair came.

**Cause.** The damage log existed only in memory.

**Fix.** The worker stores each entry in a `.bad` file beside the data, so that it moves with the disk and outlasts a
restore of the catalog. A full or read-only disk cannot store it, so the leader also stores bad blocks in the worker's
record in the catalog. The first fix kept them only in the leader's memory, which a failover erased. A restart was the only way to clear a wrong mark; [a repair does that](bug-b-14-intact-replicas-marked.md).

**Cost.** Two syncs for each new range. The leader rewrites the worker's record with its next tick. A restore
drops the catalog's marks, so it forgets the bad blocks of a full or read-only disk whose worker has restarted. At first it
kept them, and a tester found repaired files marked (`test_restore_does_not_mark_a_replica_that_was_repaired_after_the_backup`).

**Residue.** That tester also showed that a restarted worker with a read-only disk erased the first bad block of a file from
the catalog by reporting a second. The leader now merges the reported ranges into the stored ones
(`test_second_bad_block_on_a_read_only_disk_keeps_the_first_known`).

**Open.** The cost of a restore above. Keeping the marks was the first attempt. A mark in a backup does not say which
incarnation of the file it describes, because a repair rewrites a file under the same ID. Keeping marks until a repair has read
the file would make repaired datasets look `unavailable` after a restore; that variant was not tried. The expected failure is
`test_restore_keeps_the_bad_block_of_a_read_only_disk_whose_worker_has_restarted`.

**Tests.** `test_damage_that_get_has_met_outlasts_a_restart_of_all_processes`,
`test_bad_block_on_a_read_only_disk_stays_known` and `test_rm_deletes_the_damage_file` in test_known_damage.py.
