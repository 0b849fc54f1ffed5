# K3: A worker's restart erased its bad blocks

**Found by.** It was a limit in the manual.

**Symptom.** After a restart within `repair_delay`, a damaged dataset was `healthy`, and no repair came.

**Cause.** The damage log existed only in memory.

**Fix.** The worker stores each entry in a `.bad` file beside the data, so that it moves with the disk and outlasts a
restore of the catalog. A full or read-only disk cannot store it, so the leader also keeps bad blocks through a worker's
restart. A restart was the only way to clear a wrong mark; [a repair does that](bug-b-14-intact-replicas-marked.md).

**Cost.** Two syncs for each new range. On a full or read-only disk, damage is still forgotten if the worker restarts
and the leader changes before the repair.

**Tests.** `test_damage_that_get_has_met_outlasts_a_restart_of_all_processes` and `test_rm_deletes_the_damage_file` in
test_known_damage.py.
